//go:build unix

package transport

import "golang.org/x/sys/unix"

// limitUnsentBytes keeps the kernel's send queue short, so that a completed write indicates progress on the link.
func (s *socket) limitUnsentBytes(size int) { s.setOption(unix.TCP_NOTSENT_LOWAT, size) }

// setOption sets a TCP option. Each option only tunes timing, so a kernel may refuse it.
func (s *socket) setOption(option, value int) {
	if s.options == nil {
		return
	}
	_ = s.options.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value) })
}
