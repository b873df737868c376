//go:build unix

package admin

import (
	"math"
	"syscall"
)

// getFileLimit returns the number of files and sockets that this process may have open.
func getFileLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return maxConnectionCount
	}
	return int(min(limit.Cur, math.MaxInt32/4))
}
