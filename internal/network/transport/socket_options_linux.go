package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setRetransmissionTimeout makes the kernel fail the connection if sent bytes stay unacknowledged.
// Zero restores the system's default.
func (s *socket) setRetransmissionTimeout(timeout time.Duration) {
	s.setOption(unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// DeferPortSelection lets connections from one bound IP address to different destinations share a source port.
func DeferPortSelection(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}
