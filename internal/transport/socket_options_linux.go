package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// setRetransmissionTimeout makes the kernel fail the connection if sent bytes stay unacknowledged.
// Zero restores the system's default.
func (s *socket) setRetransmissionTimeout(timeout time.Duration) {
	s.setOption(unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}
