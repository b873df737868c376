package transport

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/internal/protocol"
)

const (
	// attachmentProbeInterval is far below the time after which a router forgets an idle connection.
	attachmentProbeInterval = 5 * time.Second
	// attachmentTimeout is the time without a reply after which either side ends an attachment.
	attachmentTimeout = 3 * attachmentProbeInterval
)

// AttachRelay makes a dialable peer a relay of this one, until ctx ends or the connection fails.
// lifetime ends then. Serve must have been called.
func (e *Endpoint) AttachRelay(ctx context.Context, relay protocol.PeerID, request protocol.AttachRelay) (lifetime context.Context, err error) {
	c, err := e.dialRelay(ctx, relay, &request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = c.close(errClosed) })
	c.socket.stallTimeout = attachmentTimeout
	if err := c.readRelayReply(); err != nil {
		cancel()
		return nil, e.classifyError(err)
	}
	go sendProbes(ctx, c)
	go func() {
		defer cancel()
		e.answerRelay(ctx, c)
	}()
	return ctx, nil
}

func sendProbes(ctx context.Context, c *connection) {
	for ticks := time.Tick(attachmentProbeInterval); ; {
		select {
		case <-ticks:
			_ = c.transmitBytes(appendSignal(nil, frameProbe), maxRecordSize) // The reader misses the echo.
		case <-ctx.Done():
			return
		}
	}
}

// answerRelay opens the connections that a relay asks for, until the attachment fails.
// A failure or an excess request needs no answer: the caller tries another path.
func (e *Endpoint) answerRelay(ctx context.Context, c *connection) {
	var dials errgroup.Group
	dials.SetLimit(maxTargetSpliceCount)
	offerLeg := func() error { return e.offerLeg(ctx, c.remote.ID) }
	dials.Go(offerLeg)
	for {
		var payload protocol.Payload
		if _, err := readFrame(c.tls, &payload); err != nil {
			return
		}
		switch message := payload.Message.(type) {
		case *protocol.RelayLegDemand:
			dials.TryGo(offerLeg)
		case *protocol.Introduction:
			dials.TryGo(func() error {
				if message.Port == 0 {
					return e.reverseConnection(ctx, message.Caller)
				}
				return e.acceptSimultaneousOpen(ctx, message)
			})
		}
	}
}

// offerLeg opens a connection that waits at the relay, and serves the caller that the relay joins to it.
func (e *Endpoint) offerLeg(ctx context.Context, relay protocol.PeerID) error {
	carrier, err := e.dialRelay(ctx, relay, &protocol.OfferRelayLeg{})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = carrier.close(errClosed) })()
	// As on an accepted connection, a slow reader must not count as a lost one.
	carrier.socket.setRetransmissionTimeout(0)
	carrier.socket.enableKeepAlive(legKeepAliveDelay)
	leg := newTunnel(carrier)
	if err := leg.awaitReply(); err != nil {
		return carrier.close(err)
	}
	e.ServeConnection(leg)
	return nil
}

// requestIntroduction returns once the relay has passed the request on.
func (e *Endpoint) requestIntroduction(ctx context.Context, relay protocol.PeerID, request *protocol.Introduce) error {
	if self := e.config.Identity.ID; relay == self {
		return e.passIntroduction(self, request)
	}
	if err := e.checkRelay(relay); err != nil {
		return err
	}
	_, reply, err := e.exchangeMessage(ctx, relay, request)
	if err != nil {
		return err
	}
	return checkRelayReply(relay, reply)
}
