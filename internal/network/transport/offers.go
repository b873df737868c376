package transport

import (
	"context"
	"time"

	"custody/internal/protocol"
)

// isHandoffOffer reports whether a stream to the same peer follows if the request is accepted.
// Without a control connection such a request travels on a data connection, so that a handoff needs one handshake.
func isHandoffOffer(request protocol.Message) bool {
	offer, isOffer := request.(*protocol.Offer)
	return isOffer && offer.Purpose != protocol.PurposeStore
}

// queueOfferLocked sends the offers to one peer in turn, so that an unreachable peer costs one dial at a time.
func (e *Endpoint) queueOfferLocked(peer protocol.PeerID, l *link, envelope protocol.Envelope) {
	const maxQueuedCount = 32
	if len(l.offers) == maxQueuedCount {
		e.statistics.DroppedCount++
	} else if l.offers = append(l.offers, envelope); len(l.offers) == 1 {
		e.startLocked(func() { e.sendOffer(peer, l, envelope) })
	}
}

// sendOffer runs the call of an envelope as one exchange, and delivers the reply like that of a control connection.
// A failure also discards the offers behind it.
func (e *Endpoint) sendOffer(peer protocol.PeerID, l *link, envelope protocol.Envelope) {
	remote, reply, err := e.exchangeMessage(e.lifetime, peer, envelope.Body.Message)
	e.mutex.Lock()
	if l.offers = l.offers[1:]; err != nil || len(l.offers) == 0 {
		l.offers = nil
	} else {
		next := l.offers[0]
		e.startLocked(func() { e.sendOffer(peer, l, next) })
	}
	isDisconnected := l.current == nil && !l.isDialling
	e.mutex.Unlock()
	if err == nil {
		envelope.IsReply, envelope.Body.Message = true, reply
		e.config.Deliver(remote, []protocol.Envelope{envelope}, func(protocol.Envelope) {})
	} else if isDisconnected {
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

// serveOffer is the StreamHandler of an offer. As on a control connection, the reply may follow in a later event.
// The sender waits for at most StallTimeout, so without a reply by then the connection closes.
func serveOffer(stream *Stream, offer protocol.Message) {
	stream.shaper = nil
	replies := make(chan protocol.Message, 1)
	request := protocol.Envelope{Call: 1, Body: protocol.Payload{Message: offer}}
	stream.endpoint.config.Deliver(stream.remote, []protocol.Envelope{request}, func(reply protocol.Envelope) {
		select {
		case replies <- reply.Body.Message:
		default: // An event must not block, and only the first reply counts.
		}
	})
	select {
	case reply := <-replies:
		if stream.WriteMessage(reply) == nil {
			stream.Release()
		}
	case <-time.After(stream.stallTimeout):
	case <-stream.lifetime.Done():
	}
}
