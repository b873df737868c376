package transport

import (
	"context"

	"custody/internal/protocol"
)

// isHandoffOffer reports whether a stream to the same peer follows if the request is accepted.
// Without a control connection such a request travels on a data connection, so that a handoff needs one handshake.
func isHandoffOffer(request protocol.Message) bool {
	offer, isOffer := request.(*protocol.Offer)
	return isOffer && offer.Purpose != protocol.PurposeStore
}

// sendOffer runs the call of an envelope as one exchange, and delivers the reply like that of a control connection.
func (e *Endpoint) sendOffer(peer protocol.PeerID, envelope protocol.Envelope) {
	remote, reply, err := e.exchangeMessage(e.lifetime, peer, envelope.Body.Message)
	if err == nil {
		envelope.IsReply, envelope.Body.Message = true, reply
		e.config.Deliver(remote, []protocol.Envelope{envelope}, func(protocol.Envelope) {})
		return
	}
	e.mutex.Lock()
	l := e.getLinkLocked(peer)
	isDisconnected := l.current == nil && !l.isDialling
	e.mutex.Unlock()
	if isDisconnected {
		e.config.ReportDisconnect(peer, err)
	}
}

// exchangeMessage runs one call on a data connection.
func (e *Endpoint) exchangeMessage(ctx context.Context, peer protocol.PeerID, request protocol.Message) (Remote, protocol.Message, error) {
	stream, err := e.OpenStream(addDialCause(ctx, request), peer)
	if err != nil {
		return Remote{}, nil, err
	}
	defer stream.Close()
	stream.shaper = nil
	if err := stream.WriteMessage(request); err != nil {
		return Remote{}, nil, err
	}
	reply, err := stream.ReadMessage()
	if err != nil {
		return Remote{}, nil, err
	}
	stream.Release()
	return stream.remote, reply, nil
}

// serveOffer is the StreamHandler of an offer. It closes the connection unless Deliver replies before it returns.
func serveOffer(stream *Stream, offer protocol.Message) {
	stream.shaper = nil
	replies := make(chan protocol.Message, 1)
	request := protocol.Envelope{Call: 1, Body: protocol.Payload{Message: offer}}
	stream.endpoint.config.Deliver(stream.remote, []protocol.Envelope{request}, func(reply protocol.Envelope) { replies <- reply.Body.Message })
	if len(replies) > 0 && stream.WriteMessage(<-replies) == nil {
		stream.Release()
	}
}
