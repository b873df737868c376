package transport

import (
	"context"
	"math/rand/v2"
	"net"
	"strconv"
	"time"

	"custody/internal/access/identity"
	"custody/internal/base/concurrency"
	"custody/internal/protocol"
)

// In a simultaneous open both peers dial each other, from and to one port. Each router then takes the
// other side's SYN for the answer to its own host's, provided that both routers keep source ports.

const (
	// The ports are below the ephemeral range of every supported system, so they are nearly always free on both sides.
	firstSimultaneousPort = 10000
	simultaneousPortCount = 22000
	// simultaneousOpenTimeout allows the kernel to repeat its SYN twice.
	simultaneousOpenTimeout = 4 * time.Second
	// refusedSYNDelay follows a reset, with which some routers answer a SYN that precedes their host's.
	refusedSYNDelay = 200 * time.Millisecond
)

func (e *Endpoint) connectBySimultaneousOpen(ctx context.Context, target identity.Target, relay protocol.PeerID) (*connection, error) {
	port := firstSimultaneousPort + rand.N[uint16](simultaneousPortCount)
	if err := e.requestIntroduction(ctx, relay, &protocol.Introduce{Target: target.Peer, Introduction: protocol.Introduction{Port: port}}); err != nil {
		return nil, err
	}
	conn, err := e.openSimultaneously(ctx, target.Peer, port)
	if err != nil {
		return nil, err
	}
	return e.initiateHandshake(ctx, conn, target, indirectRoute)
}

func (e *Endpoint) acceptSimultaneousOpen(ctx context.Context, introduction *protocol.Introduction) error {
	conn, err := e.openSimultaneously(ctx, introduction.Caller, introduction.Port)
	if err == nil {
		e.ServeConnection(conn)
	}
	return err
}

func (e *Endpoint) openSimultaneously(ctx context.Context, peer protocol.PeerID, port uint16) (net.Conn, error) {
	host, _, err := net.SplitHostPort(e.config.GetRecord(peer).Address)
	if err != nil {
		return nil, errNoAddress
	}
	if port < firstSimultaneousPort {
		return nil, protocol.NewError(protocol.CodeInvalid, "the port of a simultaneous open is %d, expected at least %d", port, firstSimultaneousPort)
	}
	ctx, cancel := context.WithTimeout(ctx, simultaneousOpenTimeout)
	defer cancel()
	dialer := net.Dialer{KeepAlive: -1, Control: e.applySegmentLimit, LocalAddr: &net.TCPAddr{Port: int(port)}}
	for {
		conn, err := e.traffic.dialTCP(ctx, &dialer, FamilyAny, net.JoinHostPort(host, strconv.Itoa(int(port))))
		if err == nil || concurrency.SleepFor(ctx, refusedSYNDelay) != nil {
			return conn, err
		}
	}
}
