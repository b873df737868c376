//go:build !linux

package transport

import "syscall"

func setSegmentSize(syscall.RawConn, int) {}

func (s *socket) getSegmentSize() int { return 0 }

// hasLostOnlyFirstSegment reports false, because only Linux has the counters.
func (s *socket) hasLostOnlyFirstSegment() bool { return false }
