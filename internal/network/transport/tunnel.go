package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

// tunnel is the plaintext of a data connection to a relay, which carries another TLS connection.
type tunnel struct {
	net.Conn   // Of the carrier. It supplies the addresses and the deadlines.
	carrier    *connection
	awaitReply func() error // Reads the relay's reply once.
}

// dialRelay sends a request on a new data connection, and does not wait for the reply.
// It accepts an expired relay, because the peers behind it may have expired too, and need it for their renewal.
func (e *Endpoint) dialRelay(ctx context.Context, relay protocol.PeerID, request protocol.Message) (*connection, error) {
	if err := cmp.Or(e.checkRelay(relay), e.checkRevocation(protocol.Caller{ID: relay, Role: protocol.RolePeer})); err != nil {
		return nil, err
	}
	c, err := e.dialPeer(ctx, identity.Target{Peer: relay, Channel: identity.ChannelData, AcceptsRestricted: true})
	if err != nil {
		return nil, fmt.Errorf("relay: %w", err)
	}
	if err := c.transmitMessage(request); err != nil {
		return nil, c.close(err)
	}
	return c, nil
}

// checkRelay prevents a chain of relays, which records of different ages could even close into a cycle.
func (e *Endpoint) checkRelay(relay protocol.PeerID) error {
	if e.config.GetRecord(relay).Reachability.IsOutboundOnly {
		return protocol.NewError(protocol.CodeUnreachable, "relay %s cannot be dialled", relay)
	}
	return nil
}

func (c *connection) transmitMessage(message protocol.Message) error {
	frame, err := appendMessage(nil, protocol.Payload{Message: message})
	if err != nil {
		return err
	}
	return c.transmitBytes(frame, maxRecordSize)
}

// readRelayReply returns nil if the relay replied Done.
func (c *connection) readRelayReply() error {
	var reply protocol.Payload
	if _, err := readFrame(c.tls, &reply); err != nil {
		return err
	}
	return checkRelayReply(c.remote.ID, reply.Message)
}

// checkRelayReply hides the code of a refusal, which a caller would take for an answer of the peer behind the relay.
func checkRelayReply(relay protocol.PeerID, reply protocol.Message) error {
	if _, err := protocol.CastReply[*protocol.Done](reply, nil); err != nil {
		return protocol.NewError(protocol.CodeUnreachable, "relay %s refused: %v", relay, err)
	}
	return nil
}

func newTunnel(carrier *connection) *tunnel {
	return &tunnel{Conn: carrier.socket.Conn, carrier: carrier, awaitReply: sync.OnceValue(carrier.readRelayReply)}
}

// connectThroughRelay sends the ClientHello directly behind the request, which saves a round trip.
func (e *Endpoint) connectThroughRelay(ctx context.Context, target identity.Target, relay protocol.PeerID) (*connection, error) {
	carrier, err := e.dialRelay(ctx, relay, &protocol.Splice{Target: target.Peer})
	if err != nil {
		return nil, err
	}
	return e.initiateHandshake(ctx, newTunnel(carrier), target, indirectRoute)
}

func (t *tunnel) Read(destination []byte) (int, error) {
	if err := t.awaitReply(); err != nil {
		return 0, err
	}
	return t.carrier.tls.Read(destination)
}

// Write reports no partial success, because half a record cannot be continued.
func (t *tunnel) Write(source []byte) (int, error) {
	if err := t.carrier.transmitBytes(source, maxRecordSize); err != nil {
		return 0, err
	}
	return len(source), nil
}

func (t *tunnel) CloseWrite() error { return t.carrier.socket.closeWrite() }

// Close may run while the Endpoint's mutex is held.
func (t *tunnel) Close() error {
	go func() { _ = t.carrier.close(errClosed) }()
	return t.Conn.Close()
}

func (c *connection) isRelayed() bool {
	_, isTunnel := c.socket.Conn.(*tunnel)
	return isTunnel
}

// LimitRelayedStall lowers the stall timeout to timeout if a relay carries the stream.
func (s *Stream) LimitRelayedStall(timeout time.Duration) {
	if s.connection.isRelayed() {
		s.SetStallTimeout(min(timeout, s.stallTimeout))
	}
}
