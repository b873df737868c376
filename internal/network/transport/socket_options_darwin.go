package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setRetransmissionTimeout makes the kernel fail the connection if sent bytes stay unacknowledged.
// Zero restores the system's default.
func (s *socket) setRetransmissionTimeout(timeout time.Duration) {
	s.setOption(unix.TCP_RXT_CONNDROPTIME, int(timeout.Seconds()))
}

// DeferPortSelection does nothing, because only Linux has such an option.
func DeferPortSelection(string, string, syscall.RawConn) error { return nil }
