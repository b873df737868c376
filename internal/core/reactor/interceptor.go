package reactor

import (
	"maps"
	"reflect"

	"custody/internal/protocol"
)

// Intercept makes interceptor run instead of the registered handler of one message type, which it gets as next.
func Intercept[Message protocol.Message](r *Reactor, interceptor func(request Request, message Message, next func(Request, Message))) {
	handler := r.handlers[reflect.TypeFor[Message]()]
	next := func(request Request, message Message) { handler(request, message) }
	Handle(r, func(request Request, message Message) { interceptor(request, message, next) })
}

// RefuseRequests replaces each registered handler, except that of the type of exempt, by one that replies with refusal.
func (r *Reactor) RefuseRequests(refusal *protocol.Error, exempt protocol.Message) (restoreHandlers func()) {
	original := maps.Clone(r.handlers)
	for messageType := range r.handlers {
		if messageType != reflect.TypeOf(exempt) {
			r.handlers[messageType] = func(request Request, _ protocol.Message) { request.Reply(refusal) }
		}
	}
	return func() { maps.Copy(r.handlers, original) }
}

// MapReply returns a Request that sends the result of convert instead of its reply.
func (q Request) MapReply(convert func(protocol.Message) protocol.Message) Request {
	send := q.send
	q.send = func(envelope protocol.Envelope) {
		envelope.Body.Message = convert(envelope.Body.Message)
		send(envelope)
	}
	return q
}
