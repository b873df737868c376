package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// setSegmentSize limits both directions of the connections that raw, which may be nil, opens or accepts. Zero removes the limit.
func setSegmentSize(raw syscall.RawConn, size int) {
	(&socket{options: raw}).setOption(unix.TCP_MAXSEG, size)
}

func (s *socket) getSegmentSize() int {
	info, _ := s.getTCPInfo()
	return int(info.Snd_mss)
}

// hasLostOnlyFirstSegment reports whether, in either direction, a later segment has arrived and the first has not.
func (s *socket) hasLostOnlyFirstSegment() bool {
	info, _ := s.getTCPInfo()
	// The SYN counts as one acknowledged byte and as one delivered segment.
	return info.Bytes_acked == 1 && info.Delivered > 1 || info.Bytes_received == 0 && info.Rcv_ooopack > 0
}
