package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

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
		return nil, fmt.Errorf("%w: stop the process that uses the port, or choose another address", err)
	}
	return listener, err
}

// Serve accepts connections from a TCP listener in the background, until Close closes it.
// Call it at most once, before the first Send.
func (e *Endpoint) Serve(listener net.Listener, handler StreamHandler) {
	admit := func(caller protocol.Caller) error { return e.checkRevocation(caller.ID) }
	config := e.config.Identity.NewServerConfig(admit, controlProtocol, dataProtocol)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.listener = listener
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
			e.admitSocket(newSocket(accepted.(*net.TCPConn), &e.traffic), config, handler)
		}
	})
}

// admitSocket starts the handshake, or closes the socket before any cryptography if a limit is reached.
func (e *Endpoint) admitSocket(s *socket, config *tls.Config, handler StreamHandler) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lifetime.Err() != nil || e.handshakeCount >= e.config.MaxHandshakeCount ||
		e.handshakeCount+e.statistics.InboundCount >= e.config.MaxInboundCount {
		e.statistics.RefusedCount++
		s.Close()
		return
	}
	e.handshakeCount++
	e.startLocked(func() { e.acceptSocket(s, config, handler) })
}

// acceptSocket serves the connection on a new goroutine, which releases the large stack of the handshake.
func (e *Endpoint) acceptSocket(s *socket, config *tls.Config, handler StreamHandler) {
	c, err := e.authenticateSocket(s, config)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.handshakeCount--
	if err != nil {
		e.statistics.RefusedCount++
		return
	}
	switch name := c.tls.ConnectionState().NegotiatedProtocol; name {
	case controlProtocol:
		s.setRetransmissionTimeout(retransmissionTimeout)
		startControlLocked(c)
	case dataProtocol:
		s.limitUnsentBytes()
		e.startLocked(func() { serveStreams(c, handler) })
	default:
		c.closeLocked(protocol.NewError(protocol.CodeInvalid, "unsupported ALPN protocol %q", name))
	}
}

func (e *Endpoint) authenticateSocket(s *socket, config *tls.Config) (*connection, error) {
	ctx, cancel := context.WithTimeout(e.lifetime, e.config.DialTimeout)
	defer cancel()
	c, err := e.completeHandshake(ctx, s, tls.Server(s, config), "")
	if err != nil {
		e.config.Logger.Debug("handshake failed", "remote_address", s.RemoteAddr(), "error", err)
		if protocol.GetCode(err) == protocol.CodeDenied {
			s.discardInput()
		}
		s.Close()
	}
	return c, err
}
