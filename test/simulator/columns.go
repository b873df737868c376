package simulator

import (
	"slices"
	"time"

	"custody/internal/core/holder"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// columnReply is a holder's answer for one column.
type columnReply struct {
	header *protocol.ColumnHeader
	label  protocol.Label // Of the intact copy whose bytes were sent, if the answering peer is the holder.
	err    error
}

// columnExchange is one ColumnRequest on a data connection.
type columnExchange struct {
	cluster           *cluster
	requester, target *simnet.Process // The target is nil if the dial has failed.
	source            *host
	request           protocol.ColumnRequest
	arrivedAt         time.Duration
	progressAt        time.Duration
	replies           []columnReply // Those that have been sent.
	arrivedCount      int
	unsharedBytes     int64 // Sent outside the link model.
	flow              *flow // Of the body that is being sent, or nil.
	flowBytes         float64
	done              func([]columnReply) // Nil once it has run.
}

// requestColumns runs done once, as an event of requester, with one reply for each column.
func (c *cluster) requestColumns(requester *simnet.Process, peer protocol.PeerID, request *protocol.ColumnRequest, done func([]columnReply)) (cancel func()) {
	e := &columnExchange{cluster: c, requester: requester, target: requester.Dial(peer), source: c.hostsByID[peer], progressAt: c.GetNow(), done: done}
	c.assertNoError(protocol.Decode(protocol.Encode(request), &e.request))
	if h := c.hostsByID[requester.Caller.ID]; h == e.source && h != nil {
		e.target = requester
	} else if h != nil && (requester.ResolveAddress(peer) == "" || h.dropsStreams) || e.source == nil || e.source.dropsStreams {
		e.target = nil
	}
	e.watchProgress(connectionTimeout)
	if e.isLinkUp() {
		started := e.source.node
		e.target.Post(c.DrawDelay(requester.Caller.ID, peer), func() {
			e.arrivedAt = c.GetNow()
			if refusal := started.Reads.ServeColumns(e.target.AuthenticateCaller(requester), &e.request, e.sendAnswer); refusal != nil {
				requester.Post(c.DrawDelay(peer, requester.Caller.ID), func() { e.finishExchange(refusal) })
			}
		})
	}
	return func() { requester.Post(0, e.breakConnection) }
}

func (e *columnExchange) isLinkUp() bool {
	if e.target == nil || e.target.IsCrashed() || e.requester.IsCrashed() {
		return false
	}
	from, to := e.requester.Caller.ID, e.source.record.ID
	return !e.cluster.IsCut(from, to) && !e.cluster.IsCut(to, from)
}

// watchProgress breaks the connection if the requester receives nothing for timeout.
func (e *columnExchange) watchProgress(timeout time.Duration) {
	e.requester.Post(timeout, func() {
		if e.flow != nil && e.flow.remainingBytes < e.flowBytes {
			e.flowBytes, e.progressAt = e.flow.remainingBytes, e.cluster.GetNow()
		}
		if e.done != nil && e.cluster.GetNow()-e.progressAt < timeout {
			e.watchProgress(streamStallTimeout)
		} else {
			e.breakConnection()
		}
	})
}

func (e *columnExchange) breakConnection() {
	e.finishExchange(protocol.NewError(protocol.CodeUnreachable, "the data connection is closed"))
}

// finishExchange gives err to the columns that have no reply.
func (e *columnExchange) finishExchange(err error) {
	done := e.done
	if done == nil {
		return
	}
	e.done = nil
	done(append(e.replies[:e.arrivedCount], slices.Repeat([]columnReply{{err: err}}, len(e.request.Columns)-e.arrivedCount)...))
}

func (e *columnExchange) isOpen() bool { return e.done != nil && e.isLinkUp() }

// sendAnswer is a holder.ReadResponder.
func (e *columnExchange) sendAnswer(answer holder.ReadAnswer, done func(holder.ReadDelivery)) {
	finish := func(delivery holder.ReadDelivery) { e.target.Post(0, func() { done(delivery) }) }
	if answer.Refusal != nil {
		finish(e.sendReply(columnReply{err: answer.Refusal}, 0))
		return
	}
	location := answer.Header.Location
	reply := columnReply{header: &protocol.ColumnHeader{Holder: location.Holder, Length: answer.Header.Length, Contacts: location.Contacts}}
	if !answer.HasCopy {
		finish(e.sendReply(reply, 0))
		return
	}
	e.checkAnswer(answer)
	code := e.source.disk.readCopy(location.Copy)
	if code == protocol.CodeMissing && !e.cluster.oracle.lostCopies[getCopyKey(location.Copy)] {
		code = protocol.CodeSuperseded // It was wiped while earlier columns were sent.
	}
	if code != protocol.CodeOK {
		finish(holder.ReadDelivery{CopyErr: protocol.NewError(code, "copy %+v is %s", location.Copy, code), NeedsAnswer: true})
		return
	}
	reply.label = e.source.disk.copies[getCopyKey(location.Copy)].label
	if e.source.disk.sendsWrongColumns {
		reply.label.Digest[0] ^= 1
	}
	e.sendBody(answer, func() { finish(e.sendReply(reply, answer.Header.Length)) })
}

func (e *columnExchange) checkAnswer(answer holder.ReadAnswer) {
	ref := answer.Header.Location.Copy
	if hasKey := answer.Key != (protocol.MemberKey{}); hasKey == ref.Object.IsParity() {
		e.cluster.failRun("peer %s sends shard %+v with hasKey %t, expected a key exactly for a member", e.source, ref, hasKey)
	}
	e.cluster.oracle.checkServedColumn(e.source, e.requester.Caller, &e.request, ref, e.arrivedAt)
}

// sendBody runs done when the body has left, or the connection has closed. Small bodies enter the link model together, with the last of them.
func (e *columnExchange) sendBody(answer holder.ReadAnswer, done func()) {
	c := e.cluster
	e.unsharedBytes += answer.Header.Length
	if e.unsharedBytes <= maxUnsharedSize || c.links.isUnlimited || e.target == e.requester {
		done()
		return
	}
	sent := &flow{
		uplink: &e.source.uplink, downlink: &direction{}, roundTrip: 2 * c.GetLatency(e.requester.Caller.ID, e.source.record.ID), isRead: true,
		remainingBytes: float64(e.unsharedBytes), maxRate: float64(answer.Rate), pacer: e.source, onLastByte: done, onReset: e.breakConnection,
	}
	sent.sharesRate = answer.IsForDerivation && c.links.sharesDerivationRate
	reads := e.source.node.Reads
	sent.isSuspended = func() bool {
		sent.maxRate = float64(reads.GetRate()) // A running body follows the rate, which an evacuation lowers.
		return e.target.IsPaused() || e.requester.IsPaused()
	}
	sent.isClosed = func() bool {
		if !e.isOpen() {
			done() // The link model forgets a closed flow at once.
		}
		return !e.isOpen()
	}
	if h := c.hostsByID[e.requester.Caller.ID]; h != nil {
		sent.downlink = &h.downlink
	}
	c.addFlow(sent)
	if e.flow != nil {
		sent.windowSize, sent.lossAt = e.flow.windowSize, e.flow.lossAt
	}
	e.flow, e.flowBytes, e.unsharedBytes = sent, sent.remainingBytes, 0
}

func (e *columnExchange) sendReply(reply columnReply, byteCount int64) holder.ReadDelivery {
	c := e.cluster
	if !e.isOpen() {
		return holder.ReadDelivery{IsDisconnected: true}
	}
	e.replies = append(e.replies, reply)
	e.requester.Post(c.DrawDelay(e.source.record.ID, e.requester.Caller.ID), func() {
		if e.done == nil {
			return
		}
		e.arrivedCount, e.progressAt = e.arrivedCount+1, c.GetNow()
		if e.arrivedCount == len(e.request.Columns) {
			e.finishExchange(nil)
		}
	})
	return holder.ReadDelivery{ByteCount: byteCount}
}
