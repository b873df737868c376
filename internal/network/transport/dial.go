package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

const (
	// parallelDialInterval is the delay before another TCP connect joins those still pending.
	// The kernel's own SYN retransmissions follow after at most 1 and 3 s. Later ones would delay recovery from a partition.
	parallelDialInterval = 5 * time.Second
	fallbackDelay        = 2 * time.Second
	// secondAddressDelay is the Connection Attempt Delay of RFC 8305.
	secondAddressDelay = 250 * time.Millisecond
)

type connectFunc func(context.Context, identity.Target) (*connection, error)

func (e *Endpoint) dialPeer(ctx context.Context, target identity.Target) (*connection, error) {
	return e.dialWith(ctx, target, e.connectByAnyPath)
}

func (e *Endpoint) dialAddresses(ctx context.Context, target identity.Target, family Family, addresses ...string) (*connection, error) {
	return e.dialWith(ctx, target, func(ctx context.Context, target identity.Target) (*connection, error) {
		conn, err := e.connectInParallel(ctx, family, func() []string { return addresses }, nil)
		if err != nil {
			return nil, err
		}
		return e.initiateHandshake(ctx, conn, target, conn.RemoteAddr().String())
	})
}

// dialWith adds the timeout, the checks and the statistics of every dial to connect.
func (e *Endpoint) dialWith(ctx context.Context, target identity.Target, connect connectFunc) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, e.config.DialTimeout)
	defer cancel()
	defer context.AfterFunc(e.lifetime, cancel)()
	c, err := e.connectSecurely(ctx, target, connect)
	countDial(ctx, target.Channel, err)
	if err != nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.statistics.FailedDialCount++
		return nil, e.classifyError(err)
	}
	return c, nil
}

func (e *Endpoint) connectSecurely(ctx context.Context, target identity.Target, connect connectFunc) (*connection, error) {
	// Only a peer has requests that it may send with an expired certificate.
	if err := e.config.Identity.CheckExpiry(); err != nil && e.config.Identity.Role != protocol.RolePeer {
		return nil, err
	}
	if err := e.checkRevocation(protocol.Caller{ID: target.Peer, Role: protocol.RolePeer}); err != nil && !target.AcceptsRestricted {
		return nil, err
	}
	return connect(ctx, target)
}

func (e *Endpoint) connectDirectly(ctx context.Context, target identity.Target) (*connection, error) {
	var fallback func(context.Context) net.Conn
	if e.config.Identity.Role != protocol.RolePeer {
		fallback = func(ctx context.Context) net.Conn { return e.openHairpinTunnel(ctx, target.Peer) }
	}
	var record protocol.PeerRecord
	conn, err := e.connectInParallel(ctx, FamilyAny, func() []string {
		record = e.config.GetRecord(target.Peer)
		return listDirectAddresses(record)
	}, fallback)
	if err != nil {
		return nil, err
	}
	return e.initiateHandshake(ctx, conn, target, getGroupConfig(record))
}

func (e *Endpoint) checkRevocation(remote protocol.Caller) error {
	if e.config.IsRevoked(remote) {
		return newRevokedError(remote.ID)
	}
	return nil
}

// connectInParallel returns the first result of its attempts. Each attempt lists the addresses again.
// fallback, if not nil, runs once when an attempt has failed or has taken fallbackDelay. It returns nil for a failure.
func (e *Endpoint) connectInParallel(ctx context.Context, family Family, listAddresses func() []string, fallback func(context.Context) net.Conn) (net.Conn, error) {
	closeConn := func(conn net.Conn) { conn.Close() }
	pending := newRace(ctx, closeConn)
	defer pending.endRace()
	var fallbackTimer *time.Timer
	if fallback != nil {
		fallbackTimer = time.AfterFunc(fallbackDelay, func() {
			if conn := fallback(pending.ctx); conn != nil {
				pending.reportResult(conn, nil)
			}
		})
		defer fallbackTimer.Stop()
	}
	for {
		var attempts []attempt[net.Conn]
		for _, address := range listAddresses() {
			attempts = append(attempts, func(ctx context.Context) (net.Conn, error) {
				return e.traffic.dialTCP(ctx, e.newDialer(address), family, address)
			})
		}
		if len(attempts) == 0 {
			return nil, errNoAddress
		}
		pending.startAttempt(func(ctx context.Context) (net.Conn, error) {
			return raceAttempts(ctx, attempts, secondAddressDelay, closeConn)
		})
		select {
		case result := <-pending.results:
			if result.err != nil && fallback != nil && fallbackTimer.Stop() {
				if conn := fallback(ctx); conn != nil {
					return conn, nil
				}
			}
			return result.connection, result.err
		case <-time.After(parallelDialInterval):
		}

	}
}

// newDialer dials from the IP address that the endpoint listens on, if it is a specific one of the
// destination's kind, so that the source address that others see is one that accepts connections.
func (e *Endpoint) newDialer(address string) *net.Dialer {
	dialer := &net.Dialer{KeepAlive: -1, Control: e.applySegmentLimit}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	destination, err := netip.ParseAddrPort(address)
	if err != nil || e.listener == nil {
		return dialer
	}
	source, target := e.listener.Addr().(*net.TCPAddr).AddrPort().Addr().Unmap(), destination.Addr()
	if !source.IsUnspecified() && source.Is4() == target.Is4() && source.IsLoopback() == target.IsLoopback() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
		dialer.Control = func(network, address string, raw syscall.RawConn) error {
			return errors.Join(DeferPortSelection(network, address, raw), e.applySegmentLimit(network, address, raw))
		}
	}
	return dialer
}
