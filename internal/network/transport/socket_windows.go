package transport

import (
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/windows"
)

const windowsReadSize = 16 << 10

// receiveBytes returns at least one byte. Overlapped I/O holds the buffer while it waits, so the buffer is small.
func (s *socket) receiveBytes() (*buffer, error) {
	input := smallBuffers.acquireBuffer()
	input.bytes = slices.Grow(input.bytes, windowsReadSize)[:windowsReadSize]
	count, err := s.Conn.Read(input.bytes)
	if count == 0 {
		return nil, err
	}
	input.bytes = input.bytes[:count]
	return input, nil
}

// writeAvailable writes nothing, because an overlapped socket has no non-blocking write.
func (s *socket) writeAvailable([]byte) int { return 0 }

// setRetransmissionTimeout makes the kernel fail the connection if sent bytes stay unacknowledged.
// Zero leaves that to the stall timeout.
func (s *socket) setRetransmissionTimeout(timeout time.Duration) {
	seconds := int(timeout.Seconds())
	if timeout == 0 {
		seconds = -1
	}
	_ = s.raw.Control(func(handle uintptr) {
		_ = windows.SetsockoptInt(windows.Handle(handle), windows.IPPROTO_TCP, windows.TCP_MAXRT, seconds)
	})
}

// limitUnsentBytes does nothing, because Windows has no such option.
func (s *socket) limitUnsentBytes() {}

// deferPortSelection does nothing, because only Linux has such an option.
func deferPortSelection(string, string, syscall.RawConn) error { return nil }
