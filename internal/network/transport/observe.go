package transport

import (
	"context"
	"net"
	"net/netip"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

// Family is an IP version, as the name of a network of package net.
type Family string

// The families.
const (
	FamilyAny  Family = "tcp"
	FamilyIPv4 Family = "tcp4"
	FamilyIPv6 Family = "tcp6"
)

// SocketAddresses has the two ends of a connection, as this side sees them.
type SocketAddresses struct{ Local, Remote netip.AddrPort }

// RequestDialBack sends query to an observer on a new, direct connection of one family,
// also if the directory says that the observer cannot be dialled.
func (e *Endpoint) RequestDialBack(
	ctx context.Context, observer protocol.PeerRecord, family Family, query *protocol.DialBack,
) (observed *protocol.DialBackResult, ends SocketAddresses, err error) {
	observer.Reachability.IsOutboundOnly = false
	c, err := e.dialAddresses(ctx, identity.Target{Peer: observer.ID, Channel: identity.ChannelControl}, family, listDirectAddresses(observer)...)
	if err != nil {
		return nil, ends, err
	}
	ends = SocketAddresses{Local: convertAddress(c.socket.LocalAddr()), Remote: convertAddress(c.socket.RemoteAddr())}
	observed, err = protocol.CastReply[*protocol.DialBackResult](c.callOnce(ctx, query))
	return observed, ends, err
}

func convertAddress(address net.Addr) netip.AddrPort {
	converted := address.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(converted.Addr().Unmap(), converted.Port())
}

// Probe checks that the peer completes a handshake on a new connection to address.
func (e *Endpoint) Probe(ctx context.Context, peer protocol.PeerID, address string) error {
	c, err := e.dialAddresses(ctx, identity.Target{Peer: peer, Channel: identity.ChannelProbe}, FamilyAny, address)
	if err == nil {
		_ = c.close(errClosed)
	}
	return err
}

// ProbePort checks that any program accepts a TCP connection to address.
func (e *Endpoint) ProbePort(ctx context.Context, address string) error {
	conn, err := e.traffic.dialTCP(ctx, e.newDialer(address), FamilyAny, address)
	if err == nil {
		newSocket(conn, &e.traffic).Close()
	}
	return err
}

// GetLastCaller returns the source of the last handshake on the listener's port, and its age.
func (e *Endpoint) GetLastCaller() (netip.AddrPort, time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.lastCaller, time.Since(e.lastCallerAt)
}
