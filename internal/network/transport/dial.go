package transport

import (
	"context"
	"net"
	"net/netip"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

// parallelDialInterval is the delay before another TCP connect joins those still pending.
// The kernel's own SYN retransmissions back off exponentially, and would delay recovery from a partition.
const parallelDialInterval = 2 * time.Second

// Probe checks that the peer completes a handshake on a new connection to address.
func (e *Endpoint) Probe(ctx context.Context, peer protocol.PeerID, address string) error {
	c, err := e.dialAddress(ctx, identity.Target{Peer: peer, Channel: identity.ChannelProbe}, func() string { return address })
	if err == nil {
		_ = c.close(errClosed)
	}
	return err
}

func (e *Endpoint) dialPeer(ctx context.Context, target identity.Target) (*connection, error) {
	return e.dialAddress(ctx, target, func() string { return e.config.ResolveAddress(target.Peer) })
}

func (e *Endpoint) dialAddress(ctx context.Context, target identity.Target, resolve func() string) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, e.config.DialTimeout)
	defer cancel()
	defer context.AfterFunc(e.lifetime, cancel)()
	c, err := e.connectSecurely(ctx, target, resolve)
	if err != nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.statistics.FailedDialCount++
		return nil, e.classifyError(err)
	}
	return c, nil
}

func (e *Endpoint) connectSecurely(ctx context.Context, target identity.Target, resolve func() string) (*connection, error) {
	// Only a peer has requests that it may send with an expired certificate.
	if err := e.config.Identity.CheckExpiry(); err != nil && e.config.Identity.Role != protocol.RolePeer {
		return nil, err
	}
	if err := e.checkRevocation(protocol.Caller{ID: target.Peer, Role: protocol.RolePeer}); err != nil && !target.AcceptsRestricted {
		return nil, err
	}
	result := e.connectInParallel(ctx, resolve)
	if result.err != nil {
		return nil, result.err
	}
	return e.initiateHandshake(ctx, result.tcp, target, result.address)
}

func (e *Endpoint) checkRevocation(remote protocol.Caller) error {
	if e.config.IsRevoked(remote) {
		return newRevokedError(remote.ID)
	}
	return nil
}

type connectResult struct {
	tcp     *net.TCPConn
	address string
	err     error
}

// connectInParallel returns the first result of its attempts. Each attempt resolves the address again.
func (e *Endpoint) connectInParallel(ctx context.Context, resolve func() string) connectResult {
	results, finished := make(chan connectResult), make(chan struct{})
	defer close(finished)
	for {
		address := resolve()
		if address == "" {
			return connectResult{err: protocol.NewError(protocol.CodeUnreachable, "the directory has no address for the peer")}
		}
		go func() {
			generic, err := e.newDialer(address).DialContext(ctx, "tcp", address)
			tcp, _ := generic.(*net.TCPConn)
			select {
			case results <- connectResult{tcp: tcp, address: address, err: err}:
			case <-finished:
				if err == nil {
					tcp.Close()
				}
			}
		}()
		select {
		case result := <-results:
			return result
		case <-time.After(parallelDialInterval):
		}
	}
}

// newDialer dials from the IP address that the endpoint listens on, if it is a specific one of the
// destination's kind, so that the source address that others see is one that accepts connections.
func (e *Endpoint) newDialer(address string) *net.Dialer {
	dialer := &net.Dialer{KeepAlive: -1}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	destination, err := netip.ParseAddrPort(address)
	if err != nil || e.listener == nil {
		return dialer
	}
	source, target := e.listener.Addr().(*net.TCPAddr).AddrPort().Addr().Unmap(), destination.Addr()
	if !source.IsUnspecified() && source.Is4() == target.Is4() && source.IsLoopback() == target.IsLoopback() {
		dialer.LocalAddr, dialer.Control = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0)), deferPortSelection
	}
	return dialer
}
