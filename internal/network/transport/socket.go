package transport

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// lingerTimeout and lingerSize bound the wait for the remote side to read a refusal.
const (
	lingerTimeout = 2 * time.Second
	lingerSize    = 1 << 20
)

// socket is the layer between crypto/tls and TCP. crypto/tls reads and writes one
// record at a time; socket turns many records into one system call.
type socket struct {
	net.Conn
	raw      syscall.RawConn  // Nil unless Conn is a *net.TCPConn.
	options  syscall.RawConn  // Takes the TCP options: raw, or that of the carrier of a tunnel.
	meter    *connectionMeter // A tunnel shares that of its carrier.
	isTunnel bool             // Its carrier meters the bytes.
	// stallTimeout bounds each wait for the network. Zero leaves the deadlines unchanged.
	stallTimeout time.Duration
	writeTimeout time.Duration // Unless zero, it replaces stallTimeout for writes.

	input  *buffer
	unread []byte // The part of input that Read has not returned.

	expectedByteCount int64 // A lower bound of the input that will arrive without a reply.
	lowWaterMark      int   // Zero is the default.

	handshakeSlots slotSemaphore // Nil after the handshake.
	// crypto/tls closes the socket when a handshake times out, so Close sets hasLostFirstSegment unless isEstablished.
	isEstablished, hasLostFirstSegment atomic.Bool

	// defersLastFlight sets isBuffered when the server has answered, so that the client's last flight shares a packet with its first request.
	defersLastFlight bool
	isBuffered       bool       // False during the handshake, whose writes go straight to TCP.
	outputMutex      sync.Mutex // crypto/tls also writes from its Read method.
	output           *buffer
}

// newSocket uses system calls directly if conn is a *net.TCPConn, and otherwise only the methods of net.Conn.
func newSocket(conn net.Conn, traffic *trafficMeter) *socket {
	if t, isTunnel := conn.(*tunnel); isTunnel {
		return &socket{Conn: conn, options: t.carrier.socket.options, meter: t.carrier.socket.meter, isTunnel: true}
	}
	s := &socket{Conn: conn, meter: traffic.addConnection(conn)}
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		s.raw, _ = tcp.SyscallConn() // It fails only for a nil connection.
		s.options = s.raw
	}
	return s
}

// receiveBlocking returns at least one byte. It holds the buffer while it waits, so the buffer is small.
func (s *socket) receiveBlocking() (*buffer, error) {
	const readSize = 16 << 10
	input := smallBuffers.acquireBuffer()
	input.bytes = slices.Grow(input.bytes, readSize)[:readSize]
	count, err := io.ReadAtLeast(s.Conn, input.bytes, 1)
	if err != nil {
		return nil, err
	}
	input.bytes = input.bytes[:count]
	return input, nil
}

func (s *socket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		s.handshakeSlots.releaseSlot()
		input, err := s.receiveInput()
		if err == nil && !s.isTunnel {
			s.meter.recordInput(len(input.bytes))
		}
		s.handshakeSlots.acquireSlot()
		if err != nil {
			return 0, err
		}
		s.input, s.unread = input, input.bytes
		if s.defersLastFlight {
			s.defersLastFlight, s.isBuffered = false, true
		}
	}
	count := copy(destination, s.unread)
	s.unread = s.unread[count:]
	if len(s.unread) == 0 {
		s.input.releaseBuffer()
		s.input, s.unread = nil, nil
	}
	return count, nil
}

// Write collects records for takeOutput. After the handshake it never blocks.
func (s *socket) Write(records []byte) (int, error) {
	if !s.isBuffered {
		return len(records), s.writeAll(records)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output = bulkBuffers.acquireBuffer()
	}
	s.output.bytes = append(s.output.bytes, records...)
	return len(records), nil
}

// takeOutput returns the collected records, or nil if there are none.
func (s *socket) takeOutput() *buffer {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	output := s.output
	s.output = nil
	return output
}

// writeWithoutBlocking returns how many bytes both the upload limit and the kernel accept at once.
func (s *socket) writeWithoutBlocking(bytes []byte) int {
	return s.meter.writeIfAllowed(len(bytes), func() int { return s.writeAvailable(bytes) })
}

// writeAll blocks until the upload limit and the kernel have accepted all bytes, or the kernel none for stallTimeout.
func (s *socket) writeAll(bytes []byte) error {
	if s.isTunnel {
		_, err := s.writeChunk(bytes)
		return err
	}
	for len(bytes) > 0 {
		// Connections take turns. Two chunks leave headroom for the TLS framing of a stream's chunk.
		chunk := s.meter.shaper.limitChunk(bytes, 2)
		if err := s.waitForOutput(len(chunk)); err != nil {
			return err
		}
		count, err := s.writeChunk(chunk)
		s.meter.recordOutput(count)
		if err != nil {
			return err
		}
		bytes = bytes[count:]
	}
	return nil
}

func (s *socket) waitForOutput(byteCount int) error {
	if !s.meter.shaper.isLimited() {
		return nil
	}
	s.handshakeSlots.releaseSlot()
	defer s.handshakeSlots.acquireSlot()
	return s.meter.waitForOutput(byteCount)
}

func (s *socket) writeChunk(chunk []byte) (int, error) {
	written := s.writeAvailable(chunk)
	for written < len(chunk) {
		if timeout := cmp.Or(s.writeTimeout, s.stallTimeout); timeout > 0 {
			_ = s.SetWriteDeadline(time.Now().Add(timeout)) // If the socket is closed, the write fails too.
		}
		count, err := s.Conn.Write(chunk[written:])
		written += count
		if err != nil && (count == 0 || !errors.Is(err, os.ErrDeadlineExceeded)) {
			return written, err
		}
	}
	return written, nil
}

// enableKeepAlive keeps an idle connection in the tables of routers, and fails it if the remote side has vanished.
func (s *socket) enableKeepAlive(idleDuration time.Duration) {
	if tcp, isTCP := s.Conn.(*net.TCPConn); isTCP {
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: idleDuration}) // The option only tunes timing.
	}
}

// skipShutdown makes Close send one reset, instead of the three packets of an orderly shutdown. It discards unsent bytes.
func (s *socket) skipShutdown() {
	if tcp, isTCP := s.Conn.(*net.TCPConn); isTCP {
		_ = tcp.SetLinger(0) // The option only saves packets.
	}
}

func (s *socket) Close() error {
	if !s.isEstablished.Load() && s.hasLostOnlyFirstSegment() {
		s.hasLostFirstSegment.Store(true)
	}
	s.meter.cancel()
	return s.Conn.Close()
}

func (s *socket) closeWrite() error {
	if closer, canCloseWrite := s.Conn.(interface{ CloseWrite() error }); canCloseWrite {
		return closer.CloseWrite()
	}
	return errors.ErrUnsupported
}

// discardInput signals the end of output, and discards input until the remote side closes or a linger limit
// is reached. Closing a socket with unread input resets it, which can destroy the last bytes sent.
func (s *socket) discardInput() {
	if s.closeWrite() == nil && s.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		if count, _ := io.CopyN(io.Discard, s.Conn, lingerSize); !s.isTunnel {
			s.meter.recordInput(int(count))
		}
	}
}
