package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/windows"
)

// receiveBytes returns at least one byte. Overlapped I/O holds the buffer while it waits.
func (s *socket) receiveBytes() (*buffer, error) { return s.receiveBlocking() }

// writeAvailable writes nothing, because an overlapped socket has no non-blocking write.
func (s *socket) writeAvailable([]byte) int { return 0 }

// setRetransmissionTimeout makes the kernel fail the connection if sent bytes stay unacknowledged.
// Zero leaves that to the stall timeout.
func (s *socket) setRetransmissionTimeout(timeout time.Duration) {
	if s.options == nil {
		return
	}
	seconds := int(timeout.Seconds())
	if timeout == 0 {
		seconds = -1
	}
	_ = s.options.Control(func(handle uintptr) {
		_ = windows.SetsockoptInt(windows.Handle(handle), windows.IPPROTO_TCP, windows.TCP_MAXRT, seconds)
	})
}

// limitUnsentBytes does nothing, because Windows has no such option.
func (s *socket) limitUnsentBytes(int) {}

// DeferPortSelection does nothing, because only Linux has such an option.
func DeferPortSelection(string, string, syscall.RawConn) error { return nil }
