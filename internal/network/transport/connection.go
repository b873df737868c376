package transport

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"time"

	"custody/internal/access/identity"
)

// retransmissionTimeout fails a connection whose bytes stay unacknowledged. TCP retransmits after
// about 0.2, 0.6, 1.4, 3 and 6.2 s, so no more than 3 s pass between attempts to reach a peer.
const retransmissionTimeout = 6 * time.Second

// connection is an authenticated connection of either protocol.
type connection struct {
	endpoint       *Endpoint
	socket         *socket
	tls            *tls.Conn
	remote         Remote
	dialledAddress string // Empty for an accepted connection.

	lastUsed     time.Time
	evict        func()      // Ends the connection without failing a request. Nil while that is impossible.
	hasOpenCalls func() bool // Reports whether either side awaits a reply. Nil for a data connection.
	closeCause   error       // Nil while the connection is open.
}

// completeHandshake authenticates the remote side and registers the connection. After an error the caller closes s.
func (e *Endpoint) completeHandshake(ctx context.Context, s *socket, secured *tls.Conn, dialledAddress string) (*connection, error) {
	if s.handshakeSlots = e.inboundSlots; dialledAddress != "" {
		s.handshakeSlots = e.outboundSlots
	}
	s.handshakeSlots.acquireSlot()
	err := secured.HandshakeContext(ctx)
	s.handshakeSlots.releaseSlot()
	if s.handshakeSlots = nil; err != nil {
		return nil, err
	}
	s.isBuffered = true
	address := s.RemoteAddr().(*net.TCPAddr).AddrPort()
	c := &connection{endpoint: e, socket: s, tls: secured, dialledAddress: dialledAddress, remote: Remote{
		Caller:  identity.GetRemoteSubject(secured.ConnectionState()),
		Address: netip.AddrPortFrom(address.Addr().Unmap(), address.Port()),
	}}
	if err := e.registerConnection(c); err != nil {
		return nil, err
	}
	// A revocation during the handshake precedes the registration, so CloseRevoked did not see the connection.
	if err := e.checkRevocation(c.remote.ID); err != nil {
		return nil, c.close(err)
	}
	return c, nil
}

func (e *Endpoint) registerConnection(c *connection) error {
	defer e.Flush()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lifetime.Err() != nil {
		return errClosed
	}
	c.lastUsed = time.Now()
	e.connections[c] = struct{}{}
	if c.isOutbound() {
		e.statistics.OutboundCount++
		e.statistics.DialCount++
		e.enforceOutboundLimitLocked()
	} else {
		e.statistics.InboundCount++
	}
	e.enforceConnectionLimitLocked()
	e.scheduleSweepLocked()
	return nil
}

func (c *connection) isOutbound() bool { return c.dialledAddress != "" }

// encryptRecords returns the TLS records for plaintext, which must not be empty, with at most recordSize bytes in each.
func (c *connection) encryptRecords(plaintext []byte, recordSize int) (*buffer, error) {
	for len(plaintext) > 0 {
		count, err := c.tls.Write(plaintext[:min(recordSize, len(plaintext))])
		if err != nil {
			return nil, err
		}
		plaintext = plaintext[count:]
	}
	return c.socket.takeOutput(), nil
}

// transmitBytes encrypts plaintext, and blocks until the kernel has accepted it.
func (c *connection) transmitBytes(plaintext []byte, recordSize int) error {
	records, err := c.encryptRecords(plaintext, recordSize)
	if err != nil {
		return err
	}
	defer records.releaseBuffer()
	return c.socket.writeAll(records.bytes)
}

// close closes the connection, and returns the cause of the first call.
func (c *connection) close(cause error) error {
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	c.closeLocked(cause)
	return c.closeCause
}

// closeLocked sends no TLS close_notify alert: every transmission has a known length, so truncation is evident.
func (c *connection) closeLocked(cause error) {
	if c.closeCause != nil {
		return
	}
	e := c.endpoint
	c.closeCause, c.evict = e.classifyError(cause), nil
	delete(e.connections, c)
	if c.isOutbound() {
		e.statistics.OutboundCount--
		e.removeIdleLocked(c)
	} else {
		e.statistics.InboundCount--
	}
	c.socket.Close()
}
