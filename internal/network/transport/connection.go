package transport

import (
	"crypto/tls"
	"time"
)

// connection is an authenticated connection of any channel.
type connection struct {
	endpoint       *Endpoint
	socket         *socket
	tls            *tls.Conn
	remote         Remote
	remoteExpiry   time.Time // Of the certificate that the remote side presented.
	dialledAddress string    // Empty for an accepted connection.

	lastUsed     time.Time
	evict        func()      // Ends the connection without failing a request. Nil while that is impossible.
	hasOpenCalls func() bool // Reports whether either side awaits a reply. Nil for a data connection.
	closeCause   error       // Nil while the connection is open.
}

func (e *Endpoint) registerConnection(c *connection) error {
	defer e.Flush()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lifetime.Err() != nil {
		return errClosed
	}
	if err := e.checkCallerLimitLocked(c); err != nil {
		return err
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
