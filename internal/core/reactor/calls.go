package reactor

import (
	"reflect"
	"slices"
	"time"

	"custody/internal/protocol"
)

// Request is the context of one received message.
type Request struct {
	Caller protocol.Caller
	call   uint64
	send   func(protocol.Envelope)
}

// Reply answers the request. It does nothing if the sender expects no reply.
func (q Request) Reply(message protocol.Message) {
	if q.call != 0 {
		q.send(protocol.Envelope{Call: q.call, IsReply: true, Body: protocol.Payload{Message: message}})
	}
}

// Handle registers the handler of one message type. The handler runs only for authorized roles.
func Handle[Message protocol.Message](r *Reactor, handler func(Request, Message)) {
	r.handlers[reflect.TypeFor[Message]()] = func(request Request, message protocol.Message) {
		handler(request, message.(Message))
	}
}

type pendingCall struct {
	peer         protocol.PeerID
	timer        *Timer
	startedAt    Instant
	isBackground bool
	isMeasured   bool
	callback     func(protocol.Message, error) // Nil after the timeout.
}

// isLatencyMeasured excludes a ping, which costs its receiver nothing and would hide congestion, and the requests that wait for other peers.
func isLatencyMeasured(request protocol.Message) bool {
	switch request := request.(type) {
	case *protocol.Ping, *protocol.ProbePeer, *protocol.GatherRecords, *protocol.GatherPeerStatuses, *protocol.DelegatedRequest:
		return false
	case *protocol.GetView:
		return !request.ConfirmsLease
	}
	return true
}

// Call sends a request and later runs callback exactly once, never before Call returns.
// Without a reply within timeout, or if the connection fails, the error has CodeUnreachable.
func Call[Reply protocol.Message](
	r *Reactor, peer protocol.PeerID, request protocol.Message, timeout time.Duration, callback func(Reply, error),
) {
	request, handleReply := r.convertRequest(peer, request, func(message protocol.Message, err error) { callback(protocol.CastReply[Reply](message, err)) })
	r.lastCallID++
	id := r.lastCallID
	r.calls[id] = &pendingCall{
		peer:       peer,
		startedAt:  r.GetNow(),
		isMeasured: isLatencyMeasured(request),
		callback:   handleReply,
		timer:      r.RunAfter(timeout, func() { r.expireCall(id, timeout) }),
	}
	r.sendEnvelope(peer, protocol.Envelope{Call: id, Body: protocol.Payload{Message: request}, Timeout: timeout})
}

// CallInBackground is Call for a request that nothing waits for. Its timeout does not make the peer
// suspect, because it is so long that the peer may have answered many later calls.
func CallInBackground[Reply protocol.Message](
	r *Reactor, peer protocol.PeerID, request protocol.Message, timeout time.Duration, callback func(Reply, error),
) {
	Call(r, peer, request, timeout, callback)
	r.calls[r.lastCallID].isBackground = true
}

// Notify sends a message that has no reply.
func (r *Reactor) Notify(peer protocol.PeerID, message protocol.Message) {
	r.sendEnvelope(peer, protocol.Envelope{Body: protocol.Payload{Message: message}})
}

// IsConnected reports whether a message to peer needs no handshake.
func (r *Reactor) IsConnected(peer protocol.PeerID) bool {
	return peer == r.Self || r.Network.IsConnected(peer)
}

func (r *Reactor) sendEnvelope(peer protocol.PeerID, envelope protocol.Envelope) {
	if peer == r.Self {
		r.sendToSelf(envelope)
	} else if err := r.checkPeerFormat(peer, envelope.Body.Message); err != nil {
		r.Defer(func() { r.finishCall(envelope.Call, nil, err) })
	} else {
		r.Network.Send(peer, envelope)
	}
}

func (r *Reactor) sendToSelf(envelope protocol.Envelope) {
	r.Defer(func() { r.Deliver(protocol.Caller{ID: r.Self, Role: protocol.RolePeer}, envelope, r.sendToSelf) })
}

func (r *Reactor) finishCall(id uint64, reply protocol.Message, err error) {
	if call := r.calls[id]; call != nil {
		delete(r.calls, id)
		call.timer.Stop()
		if call.callback != nil {
			call.callback(reply, err)
		}
	}
}

// expireCall fails a call, and keeps its entry for lateReplyPeriod.
func (r *Reactor) expireCall(id uint64, timeout time.Duration) {
	call := r.calls[id]
	callback := call.callback
	if callback == nil {
		delete(r.calls, id)
		return
	}
	call.callback = nil
	call.timer.Reset(lateReplyPeriod)
	if !call.isBackground {
		r.MarkSuspect(call.peer)
	}
	callback(nil, protocol.NewError(protocol.CodeUnreachable, "peer %s did not reply within %s", call.peer, timeout.Round(time.Millisecond)))
}

// Deliver processes an envelope from an authenticated caller. sendReply
// returns an envelope to that caller, under the same rules as Network.Send.
func (r *Reactor) Deliver(caller protocol.Caller, envelope protocol.Envelope, sendReply func(protocol.Envelope)) {
	message := envelope.Body.Message
	if message == nil || envelope.IsReply && caller.IsRestricted() {
		return
	}
	if !caller.IsRestricted() {
		r.recordSender(caller)
	}
	if envelope.IsReply {
		if call := r.calls[envelope.Call]; call != nil && call.peer == caller.ID {
			if call.isMeasured && isLatencySample(message) {
				_, isGroup := message.(*protocol.GroupResponse)
				r.recordLatency(latencySource{caller.ID, isGroup}, r.GetNow()-call.startedAt)
			}
			r.finishCall(envelope.Call, message, nil)
		}
		return
	}
	request := Request{Caller: caller, call: envelope.Call, send: sendReply}
	message, convertReply := protocol.ConvertRequestFromBase(message)
	if convertReply != nil {
		request = request.MapReply(convertReply)
	}
	if denial := protocol.Authorize(caller, message); denial != nil {
		request.Reply(denial)
	} else if handler := r.handlers[reflect.TypeOf(message)]; handler != nil {
		handler(request, message)
	} else {
		request.Reply(protocol.NewError(protocol.CodeInvalid, "%s is not a control request", protocol.GetMessageName(message)))
	}
}

// ReportDisconnect fails the calls to a peer whose connection broke or could not be made.
// A cause with CodeDenied keeps that code; any other becomes CodeUnreachable.
func (r *Reactor) ReportDisconnect(peer protocol.PeerID, cause error) {
	r.MarkSuspect(peer)
	code := protocol.CodeUnreachable
	if protocol.GetCode(cause) == protocol.CodeDenied {
		code = protocol.CodeDenied
	}
	var ids []uint64
	for id, call := range r.calls {
		if call.peer == peer {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	for _, id := range ids {
		r.finishCall(id, nil, protocol.NewError(code, "peer %s: %v", peer, cause))
	}
	for _, observer := range r.disconnectObservers {
		observer(peer)
	}
}

// ObserveDisconnects registers a callback that runs after each ReportDisconnect.
func (r *Reactor) ObserveDisconnects(observer func(protocol.PeerID)) {
	r.disconnectObservers = append(r.disconnectObservers, observer)
}

func (r *Reactor) recordSender(caller protocol.Caller) {
	const maxRecentSenderCount = 16
	r.ClearSuspicion(caller.ID)
	if caller.Role == protocol.RolePeer && caller.ID != r.Self {
		others := slices.DeleteFunc(r.recentSenders, func(id protocol.PeerID) bool { return id == caller.ID })
		r.recentSenders = slices.Insert(others[:min(len(others), maxRecentSenderCount-1)], 0, caller.ID)
	}
}

// ListRecentSenders returns the last few other peers from which a message arrived, the latest first.
func (r *Reactor) ListRecentSenders() []protocol.PeerID { return slices.Clone(r.recentSenders) }
