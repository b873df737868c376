package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"custody/internal/protocol"
)

// parallelDialInterval is the delay before another TCP connect joins those still pending.
// The kernel's own SYN retransmissions back off exponentially, and would delay recovery from a partition.
const parallelDialInterval = 2 * time.Second

// Probe checks that the peer completes a handshake on a new connection to address.
func (e *Endpoint) Probe(ctx context.Context, peer protocol.PeerID, address string) error {
	c, err := e.dialAddress(ctx, peer, dataProtocol, func() string { return address })
	if err == nil {
		_ = c.close(errClosed)
	}
	return err
}

func (e *Endpoint) dialPeer(ctx context.Context, peer protocol.PeerID, protocolName string) (*connection, error) {
	return e.dialAddress(ctx, peer, protocolName, func() string { return e.config.ResolveAddress(peer) })
}

func (e *Endpoint) dialAddress(ctx context.Context, peer protocol.PeerID, protocolName string, resolve func() string) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, e.config.DialTimeout)
	defer cancel()
	defer context.AfterFunc(e.lifetime, cancel)()
	c, err := e.connectSecurely(ctx, peer, protocolName, resolve)
	if err != nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.statistics.FailedDialCount++
		return nil, e.classifyError(err)
	}
	return c, nil
}

func (e *Endpoint) connectSecurely(ctx context.Context, peer protocol.PeerID, protocolName string, resolve func() string) (*connection, error) {
	if err := e.config.Identity.CheckExpiry(); err != nil {
		return nil, err
	}
	if err := e.checkRevocation(peer); err != nil {
		return nil, err
	}
	result := connectInParallel(ctx, resolve)
	if result.err != nil {
		return nil, result.err
	}
	s := newSocket(result.tcp, &e.traffic)
	s.setRetransmissionTimeout(retransmissionTimeout)
	c, err := e.completeHandshake(ctx, s, tls.Client(s, e.config.Identity.NewClientConfig(peer, protocolName)), result.address)
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("handshake with %s: %w", result.address, err)
	}
	return c, nil
}

func (e *Endpoint) checkRevocation(id protocol.PeerID) error {
	if e.config.IsRevoked(id) {
		return newRevokedError(id)
	}
	return nil
}

type connectResult struct {
	tcp     *net.TCPConn
	address string
	err     error
}

// connectInParallel returns the first result of its attempts. Each attempt resolves the address again.
func connectInParallel(ctx context.Context, resolve func() string) connectResult {
	results, finished := make(chan connectResult), make(chan struct{})
	defer close(finished)
	for {
		address := resolve()
		if address == "" {
			return connectResult{err: protocol.NewError(protocol.CodeUnreachable, "the directory has no address for the peer")}
		}
		go func() {
			dialer := net.Dialer{KeepAlive: -1}
			generic, err := dialer.DialContext(ctx, "tcp", address)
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
