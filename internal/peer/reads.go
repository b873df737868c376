package peer

import (
	"io"

	"custody/internal/core/holder"
	"custody/internal/network/stream"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

// readConnection passes the answers of the holder.ReadServer to the goroutine of a reader's connection.
type readConnection struct {
	peer     *Peer
	exchange *transport.Stream
	answers  chan pendingAnswer // The server gives one answer at a time.
}

type pendingAnswer struct {
	holder.ReadAnswer
	done func(holder.ReadDelivery)
}

func (p *Peer) newReadConnection(exchange *transport.Stream) readConnection {
	return readConnection{p, exchange, make(chan pendingAnswer, 1)}
}

func (p *Peer) announceRead(announcement protocol.ReadAnnouncement) {
	p.host.Run(func() { p.node.Reads.AnnounceRead(announcement) })
}

func (p *Peer) serveRead(exchange *transport.Stream, request *protocol.ReadRequest) {
	if role := exchange.GetRemote().Role; request.KeptVersion != 0 && role != protocol.RoleAdministrator {
		// The connection closes whatever the result.
		_ = exchange.WriteMessage(protocol.NewError(protocol.CodeDenied, "role %s may not read a kept version", role))
		return
	}
	connection := p.newReadConnection(exchange)
	p.host.Run(func() { p.node.Reads.ServeRead(request, connection.queueAnswer) })
	connection.answerObject(exchange)
}

func (p *Peer) serveReadBatch(exchange *transport.Stream, request *protocol.ReadBatchRequest) {
	connection := p.newReadConnection(exchange)
	var refusal *protocol.Error
	if p.host.Run(func() { refusal = p.node.Reads.ServeReadBatch(request, connection.queueAnswer) }); refusal != nil {
		_ = exchange.WriteMessage(refusal) // The connection closes whatever the result.
		return
	}
	answeredCount := 0
	stream.ServeReadBatch(exchange, len(request.Objects), func(part stream.Exchange, _ int) {
		connection.answerObject(part)
		answeredCount++
	})
	if answeredCount < len(request.Objects) {
		connection.deliverNext(func(holder.ReadAnswer) holder.ReadDelivery { return holder.ReadDelivery{IsDisconnected: true} })
	}
}

// queueAnswer is a holder.ReadResponder.
func (c readConnection) queueAnswer(answer holder.ReadAnswer, done func(holder.ReadDelivery)) {
	c.answers <- pendingAnswer{answer, done}
}

// answerObject returns when one object has its reply, or the peer stops.
func (c readConnection) answerObject(exchange stream.Exchange) {
	for needsAnswer := true; needsAnswer; {
		needsAnswer = c.deliverNext(func(answer holder.ReadAnswer) holder.ReadDelivery {
			if answer.StallTimeout > 0 {
				c.exchange.SetStallTimeout(answer.StallTimeout)
			}
			return c.peer.sendAnswer(exchange, answer, c.flushOutput)
		})
	}
}

func (c readConnection) deliverNext(send func(holder.ReadAnswer) holder.ReadDelivery) (needsAnswer bool) {
	select {
	case pending := <-c.answers:
		delivery := send(pending.ReadAnswer)
		c.peer.host.Run(func() { pending.done(delivery) })
		return delivery.NeedsAnswer
	case <-c.peer.host.GetStopSignal():
		return false
	}
}

func (p *Peer) sendAnswer(exchange stream.Exchange, answer holder.ReadAnswer, flush func()) (delivery holder.ReadDelivery) {
	switch {
	case answer.Refusal != nil:
		stream.Reply(exchange, answer.Refusal)
	case !answer.HasCopy:
		stream.Reply(exchange, answer.Header)
	default:
		ref := answer.Header.Location.Copy
		writer := &pacedWriter{rate: answer.Rate, getRate: p.getReadRate, flush: flush}
		isAnswered, err := stream.ServeRead(exchange, answer.Header, func(destination io.Writer) error {
			writer.destination = destination
			return p.readPacer.paceBody(ref.Object, writer, func(paced io.Writer) error {
				err := p.disk.store.CopyRange(paced, p.getGroup(ref.Object), ref, answer.Offset, answer.Header.Length)
				p.saveDamage(ref, protocol.GetCode(err))
				return err
			})
		})
		delivery = holder.ReadDelivery{CopyErr: err, NeedsAnswer: !isAnswered, ByteCount: writer.byteCount}
	}
	return delivery
}

// saveDamage returns once the damage that a read has found is durable, so that a restart cannot hide what the reader is told.
func (p *Peer) saveDamage(ref protocol.CopyRef, code protocol.Code) {
	if code == protocol.CodeMissing || code == protocol.CodeCorrupt {
		p.host.Run(func() { p.node.Holder.Scrubber.ReportDamage(code, ref) })
		_ = p.disk.saveDamageRecord() // The maintenance repeats and logs a failed write.
	}
}

func (c readConnection) flushOutput() {
	_ = c.exchange.Flush() // The next write returns the error again.
}

func (p *Peer) getReadRate() (readRate int64) {
	p.host.Run(func() { readRate = p.node.Reads.GetRate() })
	return readRate
}

func (p *Peer) getGroup(object protocol.ObjectID) protocol.GroupID {
	return object.GetGroup(p.disk.Invitation.Archive.GroupCount)
}
