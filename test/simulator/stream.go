package simulator

import (
	"time"

	"custody/internal/core/holder"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

const (
	// streamStallTimeout is how long each end of a stream waits without progress.
	streamStallTimeout = 15 * time.Second
	// streamReplyTimeout is how long a sender waits for the final reply after its last byte.
	streamReplyTimeout = 45 * time.Second
	streamStepInterval = 500 * time.Millisecond
)

// stream is one transfer on a data connection. It is the sender's holder.SendHandle and the receiver's holder.IncomingStream.
type stream struct {
	cluster  *cluster
	sender   *simnet.Process
	receiver *host
	target   *simnet.Process // The receiver's process when the stream opened, or nil.
	header   protocol.StreamHeader
	// readSource reports whether the sender has intact bytes for a label of the header.
	readSource func(index int) bool
	// reportResult is the sender's callback. It is nil once the sender has closed the connection.
	reportResult func(reply protocol.Message, err error)
	onLastByte   func() // Nil for a store.

	sentBytes    int64
	deadline     time.Duration // When the sender stops waiting.
	verified     []protocol.Label
	hasKeysBegun bool
	isFinished   bool
}

// Send implements holder.Streamer.
func (h *host) Send(outgoing holder.OutgoingStream, done func(holder.SendResult)) holder.SendHandle {
	h.cluster.oracle.checkStream(h, outgoing)
	h.cluster.observeStep(stepStreamOpened, h)
	var result holder.SendResult
	readSource := func(index int) bool {
		source := outgoing.Sources[index]
		code := h.disk.readCopy(source)
		if receiver := h.cluster.hostsByID[outgoing.Receiver].disk; code == protocol.CodeOK && receiver.drawFault(receiver.rejectionProbability) {
			h.cluster.recordEvent("rejected copy", "peer", receiver.host)
			code = protocol.CodeCorrupt
			// The sender cannot tell this from a first failed read.
			counts := h.cluster.oracle.failedReadCounts
			counts[getCopyKey(source)] = max(counts[getCopyKey(source)], 1)
		}
		switch code {
		case protocol.CodeMissing:
			result.Missing = append(result.Missing, source)
		case protocol.CodeCorrupt:
			result.Corrupt = append(result.Corrupt, source)
		}
		return code == protocol.CodeOK && h.disk.copies[getCopyKey(source)].label.Digest == outgoing.Header.Labels[index].Digest
	}
	opened := h.cluster.openStream(h.process, outgoing.Receiver, outgoing.Header, readSource, func(reply protocol.Message, err error) {
		_, result.Err = protocol.CastReply[*protocol.Outcome](reply, err)
		done(result)
	})
	opened.onLastByte = outgoing.OnLastByte
	return opened
}

func (c *cluster) openStream(
	sender *simnet.Process, receiver protocol.PeerID, header protocol.StreamHeader,
	readSource func(index int) bool, reportResult func(protocol.Message, error),
) *stream {
	s := &stream{
		cluster: c, sender: sender, receiver: c.hostsByID[receiver], target: sender.Dial(receiver),
		readSource: readSource, reportResult: reportResult, deadline: c.GetNow() + streamStallTimeout,
	}
	c.assertNoError(protocol.Decode(protocol.Encode(&header), &s.header))
	if s.receiver == nil { // It is one of addVanishedPeers.
		s.receiver = &host{record: protocol.PeerRecord{ID: receiver}}
	}
	if sender.Caller.Role == protocol.RolePeer && sender.ResolveAddress(receiver) == "" {
		s.target = nil // A handoff needs a new connection.
	}
	if s.target == nil && c.DrawChance(0.5) {
		s.closeSender(s.getLatency(), nil, "was refused")
		return s
	}
	s.watchDeadline()
	if s.isLinkUp() {
		started := s.receiver.node
		s.target.Post(s.getLatency(), func() { started.Holder.AcceptStream(s.target.AuthenticateCaller(sender), &s.header, s) })
	}
	return s
}

func (s *stream) getLatency() time.Duration {
	return s.cluster.DrawDelay(s.sender.Caller.ID, s.receiver.record.ID)
}

// isLinkUp reports whether bytes and their acknowledgements get through.
func (s *stream) isLinkUp() bool {
	from, to := s.sender.Caller.ID, s.receiver.record.ID
	return s.target != nil && !s.target.IsCrashed() && !s.cluster.IsCut(from, to) && !s.cluster.IsCut(to, from)
}

func (s *stream) watchDeadline() {
	s.sender.Post(min(s.deadline-s.cluster.GetNow(), streamStallTimeout), func() {
		if s.reportResult != nil && s.cluster.GetNow() < s.deadline {
			s.watchDeadline()
		} else {
			s.closeSender(0, nil, "stalled")
		}
	})
}

// closeSender ends the sender's side with a reply, or else with an error that names the failure.
func (s *stream) closeSender(delay time.Duration, reply protocol.Message, failure string) {
	if s.reportResult == nil {
		return
	}
	s.sender.Post(delay, func() {
		reportResult := s.reportResult
		s.reportResult = nil
		switch {
		case reportResult == nil:
		case reply != nil:
			reportResult(reply, nil)
		default:
			reportResult(nil, protocol.NewError(protocol.CodeUnreachable, "stream to %s %s", s.receiver, failure))
		}
	})
}

// GetSentBytes implements holder.SendHandle.
func (s *stream) GetSentBytes() int64 { return s.sentBytes }

// Cancel implements holder.SendHandle.
func (s *stream) Cancel() { s.closeSender(0, nil, "was cancelled") }

// ReceiveBytes implements holder.IncomingStream.
func (s *stream) ReceiveBytes(done func([]protocol.Label, error)) {
	var remainingBytes int64
	for _, label := range s.header.Labels {
		remainingBytes += label.Size
	}
	s.moveBytes(remainingBytes, s.cluster.GetNow(), done)
}

// moveBytes advances the stream by one step of at most streamStepInterval.
func (s *stream) moveBytes(remainingBytes int64, lastProgressAt time.Duration, done func([]protocol.Label, error)) {
	c, rate := s.cluster, s.receiver.downloadRate
	stepBytes := min(remainingBytes, rate*int64(streamStepInterval)/int64(time.Second))
	delay := time.Duration(stepBytes*int64(time.Second)/rate) + time.Millisecond
	if lastProgressAt < c.GetNow() {
		delay = streamStepInterval
	}
	s.target.Post(delay, func() {
		isSenderUp := s.isLinkUp() && !s.sender.IsCrashed() && !s.sender.IsPaused()
		switch {
		case isSenderUp && s.reportResult == nil, c.GetNow()-lastProgressAt > streamStallTimeout, c.DrawChance(c.Conditions.LossProbability):
			done(nil, protocol.NewError(protocol.CodeUnreachable, "stream from %s broke", s.sender.Caller.ID))
		case !isSenderUp:
			s.moveBytes(remainingBytes, lastProgressAt, done)
		case stepBytes < remainingBytes:
			s.sentBytes, s.deadline = s.sentBytes+stepBytes, c.GetNow()+streamStallTimeout
			s.moveBytes(remainingBytes-stepBytes, c.GetNow(), done)
		default:
			s.sentBytes, s.deadline = s.sentBytes+stepBytes, c.GetNow()+streamReplyTimeout
			for index, label := range s.header.Labels {
				if s.readSource(index) {
					s.verified = append(s.verified, label)
				}
			}
			s.sender.Post(0, s.reportLastByte)
			c.observeStep(stepBytesReceived, s.receiver)
			if d := s.receiver.disk; d.drawFault(d.corruptionProbability) { // The damage that the read-back detects.
				d.hasCausedDamage = true
				s.receiver.node.Holder.ReportDamagedWrite()
				done(nil, errWriteFailed)
				return
			}
			if s.receiver.disk.isFull { // The store allocates the space of the labels with that of the bytes.
				done(nil, errWriteFailed)
				return
			}
			done(s.verified, nil)
		}
	})
}

func (s *stream) reportLastByte() {
	if s.reportResult != nil && s.onLastByte != nil {
		s.onLastByte()
	}
}

// WriteKeys implements holder.IncomingStream.
func (s *stream) WriteKeys(done func(error)) {
	if s.hasKeysBegun || s.isFinished {
		s.cluster.failRun("peer %s calls WriteKeys for transfer %d twice or after Finish", s.receiver, s.header.Transfer)
	}
	s.hasKeysBegun = true
	s.receiver.disk.writeCopies(s.verified, done)
}

// Finish implements holder.IncomingStream.
func (s *stream) Finish(reply protocol.Message) {
	if s.isFinished {
		s.cluster.failRun("peer %s calls Finish for transfer %d twice", s.receiver, s.header.Transfer)
	}
	s.isFinished = true
	switch {
	case !s.isLinkUp():
		s.closeSender(streamStallTimeout, nil, "stalled before its reply")
	case s.cluster.DrawChance(s.cluster.Conditions.LossProbability):
		s.closeSender(s.getLatency(), nil, "broke before its reply")
	default:
		s.closeSender(s.getLatency(), reply, "")
	}
}
