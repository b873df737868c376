package holder

import (
	"slices"
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/protocol"
)

// maxConfirmationCount bounds how often one read follows a copy that is wiped after its confirmation.
const maxConfirmationCount = 3

// usagePeriod is the time over which the server compares the bytes that readers take with what it has reserved for them.
const usagePeriod = 2 * time.Second

// ReadResponder sends one answer on a reader's connection, and runs done as a later event.
type ReadResponder func(answer ReadAnswer, done func(ReadDelivery))

// ReadAnswer is the reply to the read of one object: Refusal, or Header and a body of Header.Length bytes.
type ReadAnswer struct {
	Refusal *protocol.Error
	Header  *protocol.ReadHeader
	// HasCopy is false for a redirect. Otherwise the body is that of Header.Location.Copy, from Offset.
	HasCopy bool
	Offset  int64
	Rate    int64 // ReadServer.GetRate, to which the responder must hold all bodies together.
	// StallTimeout replaces the stall timeout of the connection, unless it is 0.
	StallTimeout time.Duration
	// Key is zero unless the body is a member's column: the copy, padded to Header.Size and encrypted under Key.
	Key protocol.MemberKey
	// IsForDerivation makes the body share one turn with those of all other derivations, without the burst that reads have.
	// It is false for an awaited derivation, whose column is paced like a read.
	IsForDerivation bool
}

// ReadDelivery is the result of sending a ReadAnswer.
type ReadDelivery struct {
	// CopyErr is the disk's error: CodeSuperseded for a wiped copy, CodeMissing or CodeCorrupt.
	CopyErr error
	// NeedsAnswer is set if CopyErr came before anything was sent. The holder then gives another answer for the same object.
	NeedsAnswer bool
	ByteCount   int64 // Of the body, as far as it was sent.
	// IsDisconnected ends a batch.
	IsDisconnected bool
}

// ReadCounters counts the objects that readers have asked for.
type ReadCounters struct {
	ServedCount, ServedByteCount, RefusedCount uint64
}

// ReadServer admits the requests of readers, and decides on each answer. No byte leaves without a majority's confirmation for that request.
type ReadServer struct {
	*localPeer
	inventory *Inventory
	policy    *batchPolicy
	scrubber  *Scrubber
	link      *bandwidth.Link
	streamer  Streamer

	counters    ReadCounters
	announced   map[protocol.ReadAnnouncement]*announcedRead
	limiter     readLimiter
	isMeasuring bool // See measureUsage.
}

// confirmation is the group's answer about one object.
type confirmation struct {
	location                   protocol.Location
	size                       int64
	remainingHoldDuration      time.Duration
	err                        error
	key                        protocol.MemberKey
	isForDerivation, isAwaited bool
}

func repeatRefusal(refusal error, count int) []confirmation {
	return slices.Repeat([]confirmation{{err: refusal}}, count)
}

// NewReadServer returns the server of the copies of h.
func NewReadServer(h *Holder) *ReadServer {
	s := &ReadServer{
		localPeer: h.peer, inventory: h.Inventory, policy: h.policy, scrubber: h.Scrubber, link: h.link, streamer: h.sender.streamer,
		announced: map[protocol.ReadAnnouncement]*announcedRead{},
	}
	s.keepWitnessesConnected()
	return s
}

// GetCounters returns the counts since the start.
func (s *ReadServer) GetCounters() ReadCounters { return s.counters }

// ServeRead answers request with the copy, a redirect or a refusal.
func (s *ReadServer) ServeRead(request *protocol.ReadRequest, respond ReadResponder) {
	// A refusal costs no confirmation.
	err := s.limiter.checkRate(request.Object, s.GetRate())
	if err == nil {
		err = s.limiter.acquireSlot(slotRead)
	}
	if err != nil {
		s.refuseRead(err, respond, func(ReadDelivery) {})
		return
	}
	s.confirmAndAnswer(request, maxConfirmationCount-1, respond, func(ReadDelivery) { s.limiter.releaseSlot(slotRead) })
}

// ServeReadBatch answers each object of request in order, or returns the reason for which it answers none.
// It asks about all objects in one event, so those of one group share a quorum read.
func (s *ReadServer) ServeReadBatch(request *protocol.ReadBatchRequest, respond ReadResponder) *protocol.Error {
	objectCount := len(request.Objects)
	if objectCount == 0 || objectCount > protocol.MaxReadBatchCount {
		return protocol.NewError(protocol.CodeInvalid, "read batch has %d objects, expected 1 to %d", objectCount, protocol.MaxReadBatchCount)
	}
	reads := make([]protocol.ReadRequest, objectCount)
	for index, object := range request.Objects {
		reads[index] = protocol.ReadRequest{Object: object, Length: request.Length}
	}
	if refusal := s.limiter.acquireSlot(slotBatch); refusal != nil {
		s.answerInOrder(reads, repeatRefusal(refusal, objectCount), respond, func() {})
		return nil
	}
	confirmations, remainingCount := make([]confirmation, objectCount), objectCount
	for index, object := range request.Objects {
		s.confirmRead(object, nil, func(confirmed confirmation) {
			confirmations[index] = confirmed
			remainingCount--
			if remainingCount == 0 {
				s.answerInOrder(reads, confirmations, respond, func() { s.limiter.releaseSlot(slotBatch) })
			}
		})
	}
	return nil
}

// answerInOrder runs done after the last answer, or when the reader has disconnected.
func (s *ReadServer) answerInOrder(reads []protocol.ReadRequest, confirmations []confirmation, respond ReadResponder, done func()) {
	s.answerRead(&reads[0], confirmations[0], 0, respond, func(delivery ReadDelivery) {
		if len(reads) > 1 && !delivery.IsDisconnected {
			s.answerInOrder(reads[1:], confirmations[1:], respond, done)
		} else {
			done()
		}
	})
}

func (s *ReadServer) confirmAndAnswer(request *protocol.ReadRequest, retryLimit int, respond ReadResponder, done func(ReadDelivery)) {
	answer := func(confirmed confirmation) { s.answerRead(request, confirmed, retryLimit, respond, done) }
	if request.KeptVersion != 0 && !request.Object.IsParity() {
		s.confirmKeptRead(request, answer)
	} else {
		s.confirmRead(request.Object, s.takeAnnouncedRead(request), answer)
	}
}

// answerRead confirms again, at most retryLimit times, if the copy is wiped before its first byte has left.
func (s *ReadServer) answerRead(request *protocol.ReadRequest, confirmed confirmation, retryLimit int, respond ReadResponder, done func(ReadDelivery)) {
	switch {
	case confirmed.err != nil:
		s.refuseRead(confirmed.err, respond, done)
	case confirmed.location.Holder != s.reactor.Self:
		respond(ReadAnswer{Header: &protocol.ReadHeader{Location: confirmed.location}}, done)
	default:
		s.sendCopy(request, confirmed, respond, func(delivery ReadDelivery) {
			switch {
			case !delivery.NeedsAnswer:
				if !confirmed.isForDerivation {
					s.counters.ServedCount++
				}
				done(delivery)
			case protocol.GetCode(delivery.CopyErr) == protocol.CodeSuperseded && retryLimit > 0:
				s.confirmAndAnswer(request, retryLimit-1, respond, done)
			default:
				s.refuseRead(delivery.CopyErr, respond, done)
			}
		})
	}
}

func (s *ReadServer) sendCopy(request *protocol.ReadRequest, confirmed confirmation, respond ReadResponder, done func(ReadDelivery)) {
	offset, length := clampRange(request, confirmed.size)
	releaseBody, err := func() {}, error(nil)
	if !confirmed.isForDerivation { // admitColumns has counted the whole request.
		releaseBody, err = s.limiter.admitBody(request.Object, length, s.GetRate())
	}
	if err != nil {
		done(ReadDelivery{CopyErr: err, NeedsAnswer: true})
		return
	}
	if !s.isMeasuring && length > smallReadSize {
		s.measureUsage()
	}
	header := &protocol.ReadHeader{Location: confirmed.location, Size: confirmed.size, Length: length, RemainingHoldDuration: confirmed.remainingHoldDuration}
	answer := ReadAnswer{
		Header: header, HasCopy: true, Offset: offset, Rate: s.GetRate(), StallTimeout: s.limiter.getStallTimeout(length),
		Key: confirmed.key, IsForDerivation: confirmed.isForDerivation && !confirmed.isAwaited,
	}
	respond(answer, func(delivery ReadDelivery) {
		releaseBody()
		s.counters.ServedByteCount += uint64(delivery.ByteCount)
		if code := protocol.GetCode(delivery.CopyErr); code == protocol.CodeMissing || code == protocol.CodeCorrupt {
			s.scrubber.ReportDamage(code, confirmed.location.Copy)
		} else if code == protocol.CodeOK && length > 0 {
			s.scrubber.handleServedCopy(confirmed.location.Copy, length == confirmed.size)
		}
		done(delivery)
	})
}

// measureUsage tells the limiter the served rate of each usagePeriod, for as long as it has bodies.
func (s *ReadServer) measureUsage() {
	start := s.streamer.GetByteCounts()
	s.isMeasuring = true
	s.reactor.RunAfter(usagePeriod, func() {
		end := s.streamer.GetByteCounts()
		s.limiter.endPeriod(int64(float64(end.Served-end.Relayed-start.Served+start.Relayed) / usagePeriod.Seconds()))
		s.isMeasuring = false
		if s.limiter.total > 0 {
			s.measureUsage()
		}
	})
}

// refuseRead reports no overload while the disk hangs. The reads that fill the slots then never end, and a reader does not decode beside an overload.
func (s *ReadServer) refuseRead(cause error, respond ReadResponder, done func(ReadDelivery)) {
	if code := protocol.GetCode(cause); (code == protocol.CodeOverloaded || code == protocol.CodeObjectBusy) && s.getRecord().Fault == protocol.RefusalHungDisk {
		cause = protocol.NewError(protocol.CodeUnreachable, "the disk of peer %s does not answer", s.reactor.Self)
	}
	s.counters.RefusedCount++
	respond(ReadAnswer{Refusal: protocol.ConvertError(cause)}, done)
}

// GetRate returns the bytes per second that reads may use now, or 0 for no limit.
func (s *ReadServer) GetRate() int64 { return s.link.GetReadRate() }

func clampRange(request *protocol.ReadRequest, size int64) (offset, length int64) {
	offset = min(max(request.Offset, 0), size)
	if request.Length < 0 {
		return offset, size - offset
	}
	return offset, min(request.Length, size-offset)
}
