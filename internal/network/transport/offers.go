package transport

import (
	"context"
	"errors"
	"time"

	"custody/internal/protocol"
)

var errOfferExpired = errors.New("the offer's call has timed out")

// queuedOffer is an envelope for which IsHandoffOffer holds.
type queuedOffer struct {
	protocol.Envelope
	deadline time.Time // Zero for none.
}

// queueOfferLocked sends the offers to one peer in turn, so that an unreachable peer costs one dial at a time.
func (e *Endpoint) queueOfferLocked(peer protocol.PeerID, l *link, envelope protocol.Envelope) {
	if len(l.offers) == MaxQueuedOfferCount {
		e.statistics.DroppedCount++
		return
	}
	offer := queuedOffer{Envelope: envelope}
	if envelope.Timeout != 0 {
		offer.deadline = time.Now().Add(envelope.Timeout)
	}
	l.offers = append(l.offers, offer)
	if len(l.offers) == 1 {
		e.startLocked(func() { e.sendOffer(peer, l, offer) })
	}
}

// sendOffer runs the call of an offer as one exchange, and delivers the reply like that of a control connection.
// A failure also discards the offers behind it. An expiry is no failure of the connection, and concerns no other call.
func (e *Endpoint) sendOffer(peer protocol.PeerID, l *link, offer queuedOffer) {
	remote, reply, err := e.exchangeOffer(peer, offer)
	hasFailed := err != nil && !errors.Is(err, errOfferExpired)
	e.mutex.Lock()
	l.offers = l.offers[1:]
	if hasFailed || len(l.offers) == 0 {
		l.offers = nil
	} else {
		next := l.offers[0]
		e.startLocked(func() { e.sendOffer(peer, l, next) })
	}
	isDisconnected := l.current == nil && !l.isDialling
	e.mutex.Unlock()
	if err == nil {
		envelope := protocol.Envelope{Call: offer.Call, IsReply: true, Body: protocol.Payload{Message: reply}}
		e.config.Deliver(remote, []protocol.Envelope{envelope}, func(protocol.Envelope) {})
	} else if hasFailed && isDisconnected {
		e.config.ReportDisconnect(peer, err)
	}
}

// exchangeOffer returns errOfferExpired if the offer has no connection by its deadline. On saturated processors,
// handshakes for which no caller waits would delay those of the next offers, which would then expire too.
// An offer that has been sent awaits its reply, because a late reply is a latency sample and leaves a usable connection.
func (e *Endpoint) exchangeOffer(peer protocol.PeerID, offer queuedOffer) (Remote, protocol.Message, error) {
	ctx, cancel := context.WithCancel(addDialCause(e.lifetime, offer.Body.Message))
	defer cancel()
	stopExpiry := func() bool { return true }
	if !offer.deadline.IsZero() {
		if time.Now().After(offer.deadline) {
			return Remote{}, nil, errOfferExpired
		}
		stopExpiry = time.AfterFunc(time.Until(offer.deadline), cancel).Stop
	}
	stream, err := e.OpenStream(ctx, peer)
	if !stopExpiry() {
		return Remote{}, nil, errOfferExpired // The end of ctx closes any stream.
	}
	if err != nil {
		return Remote{}, nil, err
	}
	return exchangeOnStream(stream, offer.Body.Message)
}

// exchangeMessage runs one call on a data connection.
func (e *Endpoint) exchangeMessage(ctx context.Context, peer protocol.PeerID, request protocol.Message) (Remote, protocol.Message, error) {
	stream, err := e.OpenStream(addDialCause(ctx, request), peer)
	if err != nil {
		return Remote{}, nil, err
	}
	return exchangeOnStream(stream, request)
}

func exchangeOnStream(stream *Stream, request protocol.Message) (Remote, protocol.Message, error) {
	defer stream.Close()
	stream.class = classControl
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
// Without a reply in time the connection closes.
func serveOffer(stream *Stream, offer protocol.Message) {
	stream.class = classControl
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
	case <-time.After(min(MaxOfferReplyDelay, stream.stallTimeout)):
	case <-stream.lifetime.Done():
	}
}
