package simulator

import (
	"errors"
	"time"

	"custody/internal/core/holder"
	clientcore "custody/internal/core/operation"
	"custody/internal/protocol"
)

// readCall is one read of an object in one or two ranges. It is the Downloader of that read.
type readCall struct {
	*client
	op         *operation
	read       *clientcore.Read
	rangeCount int
	body       protocol.Label // Of the bytes that the latest exchange delivered.
	finish     func()
}

// readReply is a holder's answer on a data connection.
type readReply struct {
	header *protocol.ReadHeader
	label  protocol.Label // Of the bytes sent, if the answering peer is the holder.
	err    error
}

func (cl *client) readObject(object protocol.ObjectID, done func()) *operation {
	op := cl.cluster.history.beginOperation(operation{kind: kindRead, object: object})
	call := &readCall{client: cl, op: op, rangeCount: 1, finish: cl.watchOperation(kindRead, done)}
	call.read = cl.operations.NewRead(clientcore.ReadOptions{Object: object, Timeout: operationTimeout, Downloader: call})
	if cl.drawVariation() {
		call.rangeCount = 2
	}
	call.openFirstRange(nil)
	cl.scheduleInterruption(call.cancelRead)
	return op
}

func (r *readCall) cancelRead() {
	wasRunning := r.op.result == resultUnknown
	if r.read.Cancel(); wasRunning && r.op.result != resultRefused {
		r.cluster.failRun("a cancelled read has the result %q, expected %q", r.op.result, resultRefused)
	}
}

func (r *readCall) openFirstRange(cause error) {
	r.read.Open(clientcore.Range{Length: 1}, cause, func(header *protocol.ReadHeader, err error) {
		r.decodeBody()
		if err == nil && r.rangeCount > 1 {
			r.openSecondRange(header.Location.Copy.Version)
		} else {
			r.finishRead(err)
		}
	})
}

func (r *readCall) openSecondRange(version protocol.Version) {
	first := r.body
	r.read.Open(clientcore.Range{Offset: 1, Length: 1, Version: version}, nil, func(_ *protocol.ReadHeader, err error) {
		r.decodeBody()
		switch {
		case errors.Is(err, clientcore.ErrVersionReplaced):
			r.openFirstRange(protocol.ConvertError(err))
		case err == nil && r.body.Digest != first.Digest:
			r.cluster.failRun("P1: one read returned bytes of %+v and of %+v", first, r.body)
		default:
			r.finishRead(err)
		}
	})
}

func (r *readCall) finishRead(err error) {
	outcome := convertCode(protocol.GetCode(err))
	if err != nil {
		r.body = protocol.Label{}
	}
	r.op.value = getValue(r.body.Digest)
	if outcome != resultRefused {
		r.lastSeen[r.op.object] = versionedValue{r.body.Version, r.op.value}
	}
	r.endOperation(r.op, err)
	r.finish()
}

// download is one ReadRequest on a data connection.
type download struct {
	call *readCall
	done func(*protocol.ReadHeader, error) // Nil once it has run.
}

// RequestCopy implements operation.Downloader.
func (r *readCall) RequestCopy(peer protocol.PeerID, request *protocol.ReadRequest, done func(*protocol.ReadHeader, error)) clientcore.Exchange {
	c, self, started := r.cluster, r.process.Caller.ID, &download{call: r, done: done}
	isLinkUp := func() bool { return !c.IsCut(self, peer) && !c.IsCut(peer, self) }
	started.breakConnection(connectionTimeout)
	if target := r.process.Dial(peer); target != nil && isLinkUp() {
		target.Post(c.DrawDelay(self, peer), func() {
			h, arrivedAt, handshakeDuration := c.hostsByID[peer], c.GetNow(), time.Duration(0)
			if r.drawVariation() || r.handshakeDuration > 0 {
				h.node.Reads.AnnounceRead(request.Announcement)
				handshakeDuration = r.handshakeDuration + c.DrawDelay(peer, self) + c.DrawDelay(self, peer)
			}
			target.Post(handshakeDuration, func() {
				if handshakeDuration > 0 && started.done == nil {
					return // The reader has abandoned the handshake.
				}
				h.serveRequest(request, arrivedAt, func(reply readReply) {
					r.process.Post(c.DrawDelay(peer, self), func() {
						if isLinkUp() {
							started.deliverReply(reply)
						}
					})
				})
			})
		})
	}
	return started
}

// GetByteCount implements operation.Exchange.
func (*download) GetByteCount() int64 { return 0 }

// Cancel implements operation.Exchange.
func (d *download) Cancel() { d.breakConnection(0) }

func (d *download) breakConnection(delay time.Duration) {
	d.call.process.Post(delay, func() {
		d.deliverReply(readReply{err: protocol.NewError(protocol.CodeUnreachable, "the data connection is closed")})
	})
}

func (d *download) deliverReply(reply readReply) {
	if done := d.done; done != nil {
		d.done, d.call.body = nil, reply.label
		done(reply.header, reply.err)
	}
}

// serveRequest connects the peer's read server to the disk and to reply. arrivedAt is the arrival of the request's first part.
func (h *host) serveRequest(request *protocol.ReadRequest, arrivedAt time.Duration, reply func(readReply)) {
	process := h.process
	h.node.Reads.ServeRead(request, func(answer holder.ReadAnswer, done func(holder.ReadDelivery)) {
		var delivery holder.ReadDelivery
		switch {
		case answer.Refusal != nil:
			reply(readReply{err: answer.Refusal})
		case !answer.HasCopy:
			reply(readReply{header: answer.Header})
		default:
			ref := answer.Header.Location.Copy
			h.cluster.oracle.checkServedCopy(h, ref, arrivedAt)
			if code := h.disk.readCopy(ref); code != protocol.CodeOK {
				delivery = holder.ReadDelivery{CopyErr: protocol.NewError(code, "copy %+v is %s", ref, code), NeedsAnswer: true}
			} else {
				reply(readReply{header: answer.Header, label: h.disk.copies[getCopyKey(ref)].label})
			}
		}
		process.Post(0, func() { done(delivery) })
	})
}
