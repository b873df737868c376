package stream

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"custody/internal/protocol"
)

const (
	formatVersion     = 1
	messageHeaderSize = 5
)

// Conn frames the exchanges of one data connection. Its methods block, and are not safe for concurrent use.
// A failure of the connection is an error with CodeUnreachable.
type Conn struct {
	socket       net.Conn
	stallTimeout time.Duration
	readDeadline time.Time
	isBroken     atomic.Bool
	isBusy       bool // Whether an exchange has begun and is not complete.
	header       [messageHeaderSize]byte
}

// NewConn returns a Conn whose operations fail if the socket makes no progress for about stallTimeout.
func NewConn(socket net.Conn, stallTimeout time.Duration) *Conn {
	return &Conn{socket: socket, stallTimeout: stallTimeout}
}

// IsReusable reports whether the last exchange was complete, so that the socket can carry another.
// Otherwise the caller must close the socket.
func (c *Conn) IsReusable() bool { return !c.isBusy && !c.isBroken.Load() }

// ReceiveRequest waits up to idleTimeout for the message that opens the next exchange.
// The caller continues with ReceiveBatch for a StreamHeader, and otherwise with ServeRead, Redirect or Refuse.
func (c *Conn) ReceiveRequest(idleTimeout time.Duration) (protocol.Message, error) {
	c.isBusy = true
	c.setReadTimeout(idleTimeout)
	return c.readMessage()
}

// Refuse completes an exchange other than a transfer with an Error.
func (c *Conn) Refuse(cause error) error {
	c.isBusy = false
	return c.writeMessages(protocol.ConvertError(cause))
}

// interrupt makes current and later operations fail. It may be called from any goroutine.
func (c *Conn) interrupt() {
	c.isBroken.Store(true)
	_ = c.socket.SetDeadline(time.Unix(1, 0))
}

// watchContext interrupts the connection if ctx ends before the returned function is called.
func (c *Conn) watchContext(ctx context.Context) (stopWatching func()) {
	stop := context.AfterFunc(ctx, c.interrupt)
	return func() {
		if !stop() {
			c.isBroken.Store(true)
		}
	}
}

// setDeadline applies a deadline without undoing a concurrent interrupt.
func (c *Conn) setDeadline(apply func(time.Time) error, deadline time.Time) {
	if apply(deadline) != nil || c.isBroken.Load() {
		c.interrupt()
	}
}

func (c *Conn) setReadTimeout(timeout time.Duration) {
	c.readDeadline = time.Time{}
	c.setDeadline(c.socket.SetReadDeadline, time.Now().Add(timeout))
}

// readSome reads under the stall timeout. It moves the deadline only when an eighth of it has passed.
func (c *Conn) readSome(buffer []byte) (int, error) {
	if time.Until(c.readDeadline) < c.stallTimeout {
		c.readDeadline = time.Now().Add(c.stallTimeout + c.stallTimeout/8)
		c.setDeadline(c.socket.SetReadDeadline, c.readDeadline)
	}
	count, err := c.socket.Read(buffer)
	if count > 0 {
		return count, nil // A failed socket fails again at the next call.
	}
	return 0, c.convertFailure(err)
}

func (c *Conn) write(data []byte) error {
	c.setDeadline(c.socket.SetWriteDeadline, time.Now().Add(c.stallTimeout))
	_, err := c.socket.Write(data)
	return c.convertFailure(err)
}

// convertFailure marks the connection as broken and classifies err. It returns nil for nil.
func (c *Conn) convertFailure(err error) error {
	if err == nil {
		return nil
	}
	c.isBroken.Store(true)
	switch {
	case protocol.GetCode(err) != protocol.CodeInternal:
		return err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return protocol.NewError(protocol.CodeUnreachable, "data connection to %s stalled or was cancelled", c.socket.RemoteAddr())
	}
	return protocol.NewError(protocol.CodeUnreachable, "data connection to %s failed: %v", c.socket.RemoteAddr(), err)
}

func (c *Conn) rejectInput(format string, arguments ...any) error {
	return c.convertFailure(protocol.NewError(protocol.CodeInvalid, format, arguments...))
}

// readMessage reads one message under the read deadline that the caller set.
func (c *Conn) readMessage() (protocol.Message, error) {
	if _, err := io.ReadFull(c.socket, c.header[:]); err != nil {
		return nil, c.convertFailure(err)
	}
	if version := c.header[0]; version != formatVersion {
		return nil, c.rejectInput("stream format version is %d, expected %d", version, formatVersion)
	}
	length := binary.BigEndian.Uint32(c.header[1:])
	if length > bufferSize {
		return nil, c.rejectInput("stream message has %d bytes, expected at most %d", length, bufferSize)
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(c.socket, encoded); err != nil {
		return nil, c.convertFailure(err)
	}
	var payload protocol.Payload
	if err := protocol.Decode(encoded, &payload); err != nil {
		return nil, c.convertFailure(err)
	}
	return payload.Message, nil
}

// writeMessages sends the messages with one write.
func (c *Conn) writeMessages(messages ...protocol.Message) error {
	var frames []byte
	for _, message := range messages {
		frames = appendMessage(frames, message)
	}
	return c.write(frames)
}

func appendMessage(buffer []byte, message protocol.Message) []byte {
	encoded := protocol.Encode(protocol.Payload{Message: message})
	buffer = append(slices.Grow(buffer, messageHeaderSize+len(encoded)), formatVersion)
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(encoded))), encoded...)
}
