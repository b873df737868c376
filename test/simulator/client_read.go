package simulator

import (
	"time"

	"custody/internal/protocol"
)

const (
	// missesBeforeDelay is the number of redirects after which a reader asks the leader to delay stores.
	missesBeforeDelay = 3
	holderTimeout     = 5 * time.Second
)

// readCall is one read of an object, across its redirects and retries.
type readCall struct {
	*client
	op        *operation
	deadline  time.Duration
	missCount int
	done      func()
}

// readReply is a holder's answer on a data connection.
type readReply struct {
	holder protocol.PeerID
	label  protocol.Label // Of the bytes sent, if the answering peer is the holder.
	err    error
}

func (cl *client) readObject(object protocol.ObjectID, done func()) *operation {
	op := cl.cluster.history.beginOperation(operation{kind: kindRead, object: object})
	call := &readCall{client: cl, op: op, deadline: cl.cluster.GetNow() + operationTimeout, done: done}
	if cached := cl.holders[object]; cached != 0 {
		call.askHolder(cached)
	} else {
		call.locateObject()
	}
	return op
}

func (r *readCall) locateObject() {
	r.askGroup(&protocol.Locate{Object: r.op.object, DelayStores: r.missCount >= missesBeforeDelay})
}

func (r *readCall) askGroup(query protocol.Message) {
	callGroup(r.client, r.op.object, query, r.deadline, func(location *protocol.Location, err error) {
		switch {
		case err != nil:
			r.finishRead(protocol.Label{}, convertCode(protocol.GetCode(err)))
		case location.Holder == 0:
			r.askGroup(&protocol.ConfirmRead{Object: r.op.object})
		default:
			r.askHolder(location.Holder)
		}
	})
}

func (r *readCall) askHolder(peer protocol.PeerID) {
	r.holders[r.op.object] = peer
	r.requestCopy(peer, r.op.object, func(reply readReply) {
		switch code := protocol.GetCode(reply.err); {
		case code == protocol.CodeOK && reply.holder == peer:
			r.finishRead(reply.label, resultOK)
		case code == protocol.CodeNotFound || code == protocol.CodeMissing || code == protocol.CodeCorrupt:
			r.finishRead(protocol.Label{}, convertCode(code))
		case code != protocol.CodeOK:
			delete(r.holders, r.op.object)
			r.scheduleRetry(r.locateObject)
		case r.missCount+1 < missesBeforeDelay:
			r.missCount++
			r.askHolder(reply.holder)
		default:
			r.missCount++
			r.locateObject()
		}
	})
}

func (r *readCall) finishRead(label protocol.Label, outcome result) {
	r.op.value = getValue(label.Digest)
	if outcome != resultRefused {
		r.lastSeen[r.op.object] = versionedValue{label.Version, r.op.value}
	}
	r.endOperation(r.op, outcome)
	r.done()
}

// requestCopy simulates a ReadRequest on a data connection, and runs callback exactly once.
func (cl *client) requestCopy(peer protocol.PeerID, object protocol.ObjectID, callback func(readReply)) {
	c, self := cl.cluster, cl.process.Caller.ID
	timer := cl.process.Reactor.RunAfter(holderTimeout, func() {
		cl.process.Reactor.MarkSuspect(peer)
		callback(readReply{err: protocol.NewError(protocol.CodeUnreachable, "holder %s did not reply", peer)})
	})
	isLinkUp := func() bool { return !c.IsCut(self, peer) && !c.IsCut(peer, self) }
	target := cl.process.Dial(peer)
	if target == nil || !isLinkUp() {
		return
	}
	target.Post(c.DrawDelay(self, peer), func() {
		c.hostsByID[peer].serveRead(object, func(reply readReply) {
			cl.process.Post(c.DrawDelay(peer, self), func() {
				if timer.IsRunning() && isLinkUp() {
					timer.Stop()
					callback(reply)
				}
			})
		})
	})
}

// serveRead is the peer's side of a read.
func (h *host) serveRead(object protocol.ObjectID, reply func(readReply)) {
	c, arrivedAt := h.cluster, h.cluster.GetNow()
	h.node.Holder.ConfirmRead(object, func(location protocol.Location, label protocol.Label, err error) {
		if err != nil || location.Holder != h.record.ID {
			reply(readReply{holder: location.Holder, err: err})
			return
		}
		ref := label.GetRef()
		c.oracle.checkServedCopy(h, ref, arrivedAt)
		if code := h.disk.checkCopy(ref); code != protocol.CodeOK {
			h.node.Holder.ReportDamage(c.getGroup(object), code, []protocol.CopyRef{ref})
			reply(readReply{err: protocol.NewError(code, "copy %+v is %s", ref, code)})
			return
		}
		reply(readReply{holder: location.Holder, label: h.disk.copies[getCopyKey(ref)].label})
	})
}
