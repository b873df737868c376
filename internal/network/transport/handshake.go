package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

// initiateHandshake runs the TLS client on conn, whichever side dialled, and registers an outbound connection.
// Like TCP, and unlike net.Pipe, conn must buffer small writes.
// address, which must not be empty, names the route in errors and in the idle pool. After an error conn is closed.
func (e *Endpoint) initiateHandshake(ctx context.Context, conn net.Conn, target identity.Target, address string) (*connection, error) {
	s := newSocket(conn, &e.traffic)
	s.setRetransmissionTimeout(RetransmissionTimeout)
	s.defersLastFlight = target.Channel == identity.ChannelControl || target.Channel == identity.ChannelData
	target.Announcement = getAnnouncement(ctx, target.Peer)
	acceptsRevoked := target.AcceptsRestricted
	target.AcceptsRestricted = acceptsRevoked || e.config.IgnoresExpiry
	c := &connection{endpoint: e, socket: s, tls: e.config.Identity.NewClient(s, target), dialledAddress: address}
	startedAt := time.Now()
	if err := c.completeHandshake(ctx, e.outboundSlots, acceptsRevoked); err != nil {
		s.Close()
		e.detectBlackHole(s, startedAt, true)
		return nil, fmt.Errorf("handshake with %s: %w", address, explainHandshakeError(err, target.Peer))
	}
	e.recordHandshake(s)
	return c, nil
}

// acceptHandshake runs the TLS server on s, and registers an inbound connection. After an error s is closed.
func (e *Endpoint) acceptHandshake(ctx context.Context, s *socket, hello identity.Hello) (*connection, error) {
	e.reportAnnouncement(hello.Announcement)
	if hello.Channel == identity.ChannelData {
		s.meter.setClass(classDataHandshake)
		defer s.meter.setClass(classControl)
	}
	c := &connection{endpoint: e, socket: s, tls: e.config.Identity.NewServer(s, hello)}
	if err := c.completeHandshake(ctx, e.inboundSlots, true); err != nil {
		s.Close()
		return nil, err
	}
	if hello.WireVersion != protocol.WireVersion {
		e.warnAboutWireVersion(s, hello.WireVersion)
		if c.transmitBytes(appendVersionFrame(nil), maxRecordSize) == nil {
			s.discardInput()
		}
		return nil, c.close(newWireVersionError(int(hello.WireVersion)))
	}
	return c, nil
}

// completeHandshake authenticates the remote side, determines its standing and registers the connection.
func (c *connection) completeHandshake(ctx context.Context, slots slotSemaphore, acceptsRevoked bool) error {
	e, s := c.endpoint, c.socket
	s.handshakeSlots = slots
	slots.acquireSlot()
	err := c.tls.HandshakeContext(ctx)
	slots.releaseSlot()
	if s.handshakeSlots = nil; err != nil {
		return err
	}
	s.isBuffered = true
	s.isEstablished.Store(true)
	certificate := identity.DescribeRemote(c.tls)
	c.remote, c.remoteExpiry = Remote{Caller: certificate.Subject, Address: getRemoteAddress(s)}, certificate.Expiry
	if c.hasRemoteExpired(time.Now()) {
		c.remote.Standing = protocol.CredentialExpired
	}
	if acceptsRevoked && e.config.IsRevoked(c.remote.Caller) {
		c.remote.Standing = protocol.CredentialRevoked
	}
	if err := e.registerConnection(c); err != nil || c.remote.Standing == protocol.CredentialRevoked {
		return err
	}
	// CloseRevoked does not see a connection whose revocation precedes its registration.
	if err := e.checkRevocation(c.remote.Caller); err != nil {
		return c.close(err)
	}
	return nil
}

func (c *connection) hasRemoteExpired(now time.Time) bool {
	return now.After(c.remoteExpiry) && !c.endpoint.config.IgnoresExpiry
}

// getRemoteAddress returns an invalid address unless conn is a TCP connection.
func getRemoteAddress(conn net.Conn) netip.AddrPort {
	address, _ := conn.RemoteAddr().(*net.TCPAddr)
	return netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port())
}

// explainHandshakeError names the causes that the TLS client can only infer from an alert.
func explainHandshakeError(err error, peer protocol.PeerID) error {
	failure, found := errors.AsType[*net.OpError](err)
	switch _, isNotTLS := errors.AsType[tls.RecordHeaderError](err); {
	case isNotTLS || found && failure.Op == "remote error":
		return protocol.NewError(protocol.CodeUnreachable, "the address does not belong to %s, but to another peer, another archive or another program", peer)
	case found && failure.Op == "local error" && failure.Err.Error() == "tls: bad record MAC": // crypto/tls does not export the alert's type.
		// The server answered without restoring the token, so its transcript differs.
		return protocol.NewError(protocol.CodeUnreachable, "%v (or the address belongs to another TLS server)", newWireVersionError(1))
	}
	return err
}

func newWireVersionError(remoteVersion int) error {
	outdated := "that machine"
	if remoteVersion > protocol.WireVersion {
		outdated = "this machine"
	}
	return protocol.NewError(protocol.CodeUnreachable, "the remote side uses wire version %d, expected %d: upgrade custody on %s and restart it",
		remoteVersion, protocol.WireVersion, outdated)
}

func (e *Endpoint) warnAboutWireVersion(s *socket, remoteVersion uint8) {
	e.versionWarnings.Do(func() {
		e.config.Logger.Warn("refused a caller of another release", "remote_address", s.RemoteAddr(), "error", newWireVersionError(int(remoteVersion)))
	})
}
