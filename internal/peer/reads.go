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
	peer         *Peer
	exchange     *transport.Stream
	isForColumns bool
	answers      chan pendingAnswer // The server gives one answer at a time.
	writer       pacedWriter        // All bodies share it, so that it also flushes a slow series of small ones.
}

type pendingAnswer struct {
	holder.ReadAnswer
	done func(holder.ReadDelivery)
}

func (p *Peer) newReadConnection(exchange *transport.Stream) *readConnection {
	flush := func() { _ = exchange.Flush() } // The next write returns the error again.
	return &readConnection{
		peer: p, exchange: exchange, answers: make(chan pendingAnswer, 1), writer: pacedWriter{getRate: p.getReadRate, flush: flush},
	}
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
	connection.answerObjects(len(request.Objects), func() *protocol.Error { return p.node.Reads.ServeReadBatch(request, connection.queueAnswer) })
}

// answerObjects runs startAnswers as an event, and sends its refusal or else the objectCount answers that follow.
func (c *readConnection) answerObjects(objectCount int, startAnswers func() *protocol.Error) {
	var refusal *protocol.Error
	c.peer.host.Run(func() { refusal = startAnswers() })
	if refusal != nil {
		_ = c.exchange.WriteMessage(refusal) // The connection closes whatever the result.
		return
	}
	answeredCount := 0
	stream.ServeReadBatch(c.exchange, objectCount, func(part stream.Exchange, _ int) {
		c.answerObject(part)
		answeredCount++
	})
	if answeredCount < objectCount {
		c.deliverNext(func(holder.ReadAnswer) holder.ReadDelivery { return holder.ReadDelivery{IsDisconnected: true} })
	}
}

// queueAnswer is a holder.ReadResponder.
func (c *readConnection) queueAnswer(answer holder.ReadAnswer, done func(holder.ReadDelivery)) {
	c.answers <- pendingAnswer{answer, done}
}

// answerObject returns when one object has its reply, or the peer stops.
func (c *readConnection) answerObject(exchange stream.Exchange) {
	for needsAnswer := true; needsAnswer; {
		needsAnswer = c.deliverNext(func(answer holder.ReadAnswer) holder.ReadDelivery {
			if answer.StallTimeout > 0 {
				c.exchange.SetStallTimeout(answer.StallTimeout)
			}
			return c.sendAnswer(exchange, &answer)
		})
	}
}

func (c *readConnection) deliverNext(send func(holder.ReadAnswer) holder.ReadDelivery) (needsAnswer bool) {
	select {
	case pending := <-c.answers:
		delivery := send(pending.ReadAnswer)
		c.peer.host.Run(func() { pending.done(delivery) })
		return delivery.NeedsAnswer
	case <-c.peer.host.GetStopSignal():
		return false
	}
}

func (c *readConnection) sendAnswer(exchange stream.Exchange, answer *holder.ReadAnswer) holder.ReadDelivery {
	if answer.Refusal != nil {
		stream.Reply(exchange, answer.Refusal)
		return holder.ReadDelivery{}
	}
	serveBody := stream.ServeRead
	if c.isForColumns {
		serveBody = serveColumn
	}
	c.writer.rate, c.writer.isForDerivation, c.writer.byteCount = answer.Rate, answer.IsForDerivation, 0
	isAnswered, err := serveBody(exchange, answer.Header, func(destination io.Writer) error {
		if !answer.HasCopy {
			return nil
		}
		c.writer.destination = destination
		return c.peer.readPacer.paceBody(answer.Header.Location.Copy.Object, &c.writer, func(paced io.Writer) error { return c.peer.writeBody(paced, answer) })
	})
	return holder.ReadDelivery{CopyErr: err, NeedsAnswer: !isAnswered, ByteCount: c.writer.byteCount}
}

// saveDamage returns once the damage that a read has found is durable, so that a restart cannot hide what the reader is told.
func (p *Peer) saveDamage(ref protocol.CopyRef, code protocol.Code) {
	if code == protocol.CodeMissing || code == protocol.CodeCorrupt {
		p.host.Run(func() { p.node.Holder.Scrubber.ReportDamage(code, ref) })
		_ = p.disk.saveDamageRecord() // The maintenance repeats and logs a failed write.
	}
}

func (p *Peer) getReadRate() (readRate int64) {
	p.host.Run(func() { readRate = p.node.Reads.GetRate() })
	return readRate
}

func (p *Peer) getGroup(object protocol.ObjectID) protocol.GroupID {
	return object.GetGroup(p.disk.Invitation.Archive.GroupCount)
}
