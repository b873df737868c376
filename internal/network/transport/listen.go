package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

const (
	// acceptRetryDelay is the pause after a failed accept, for example without a free file descriptor.
	acceptRetryDelay = 100 * time.Millisecond
	// windowsAddressInUse is WSAEADDRINUSE.
	windowsAddressInUse = syscall.Errno(10048)
)

// Listen binds a TCP address for Endpoint.Serve.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false) // Multipath sockets do not support every TCP option.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, windowsAddressInUse) {
		return nil, fmt.Errorf("%w: stop the process that uses the port, or choose another address with --listen or in peer.toml", err)
	}
	return listener, err
}

// Serve accepts connections from a TCP listener in the background, until Close closes it.
// Call it at most once, before the first Send.
func (e *Endpoint) Serve(listener net.Listener, handler StreamHandler) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.listener, e.handler = listener, handler
	e.startLocked(func() {
		for {
			accepted, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				e.config.Logger.Warn("accept failed", "error", err)
				time.Sleep(acceptRetryDelay)
				continue
			}
			e.ServeConnection(accepted)
		}
	})
}

// ServeConnection runs the TLS server on conn in the background, whichever side dialled, and serves
// the channel that the caller asks for. It takes ownership of conn. Serve must have been called.
func (e *Endpoint) ServeConnection(conn net.Conn) {
	s := newSocket(conn, &e.traffic)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lifetime.Err() != nil {
		s.Close()
		return
	}
	// A caller sends its ClientHello with its first packet, so the oldest socket is less likely to be one than the newest.
	if len(e.pending.entries) >= e.config.MaxPendingCount {
		e.pending.evictSocket(1)
	}
	e.pending.addSocket(s)
	e.startLocked(func() {
		startedAt := time.Now()
		if err := e.serveSocket(s); err != nil {
			e.config.Logger.Debug("handshake failed", "remote_address", s.RemoteAddr(), "error", err)
			s.Close()
			e.detectBlackHole(s, startedAt, false)
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.pending.removeSocket(s)
			// ProbePort closes without a byte.
			if !errors.Is(err, io.EOF) {
				e.statistics.RefusedCount++
			}
		}
	})
}

// serveSocket serves the connection on a new goroutine, which releases the large stack of the handshake.
func (e *Endpoint) serveSocket(s *socket) error {
	ctx, cancel := context.WithTimeout(e.lifetime, e.config.DialTimeout)
	defer cancel()
	hello, err := e.readHello(ctx, s)
	if err != nil {
		return err
	}
	if err := e.admitHandshake(s); err != nil {
		return err
	}
	c, err := e.acceptHandshake(ctx, s, hello)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.handshakes.removeSocket(s); err != nil {
		return err
	}
	if s.raw != nil && s.LocalAddr().(*net.TCPAddr).Port == e.listener.Addr().(*net.TCPAddr).Port {
		e.lastCaller, e.lastCallerAt = c.remote.Address, time.Now()
	}
	e.serveChannelLocked(c, hello.Channel)
	return nil
}

func (e *Endpoint) serveChannelLocked(c *connection, channel identity.Channel) {
	switch channel {
	case identity.ChannelControl:
		c.socket.setRetransmissionTimeout(RetransmissionTimeout)
		startControlLocked(c)
	case identity.ChannelData:
		c.socket.limitUnsentBytes(defaultUnsentSize)
		e.startLocked(func() { serveStreams(c, e.handler) })
	case identity.ChannelReversed:
		e.acceptReversalLocked(c)
	default:
		c.closeLocked(errClosed)
	}
}

// readHello returns a valid ClientHello, or rejects the caller.
func (e *Endpoint) readHello(ctx context.Context, s *socket) (identity.Hello, error) {
	defer context.AfterFunc(ctx, func() { s.Close() })()
	hello, err := e.config.Identity.ReadHello(s)
	isOutdated := errors.Is(err, identity.ErrWireVersion1)
	if isOutdated {
		e.warnAboutWireVersion(s, 1)
	}
	if (isOutdated || errors.Is(err, identity.ErrInvalidToken)) && identity.RejectHello(s) == nil {
		s.discardInput()
	}
	return hello, err
}

// admitHandshake moves s to handshakes, or refuses it before the key exchange. At a limit it displaces a handshake only of
// a source that then still has as many as that of s. Sources of equal load so displace none, and an overload still finishes handshakes.
func (e *Endpoint) admitHandshake(s *socket) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.pending.removeSocket(s)
	handshakeCount := len(e.handshakes.entries)
	isFull := handshakeCount >= e.config.MaxHandshakeCount || handshakeCount+e.statistics.InboundCount >= e.config.MaxInboundCount
	if isFull && !e.handshakes.evictSocket(e.handshakes.countSourceSockets(s)+2) {
		return protocol.NewError(protocol.CodeOverloaded, "%d handshakes and %d inbound connections reach a limit", handshakeCount, e.statistics.InboundCount)
	}
	e.handshakes.addSocket(s)
	return nil
}
