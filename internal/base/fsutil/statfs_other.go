//go:build unix && !linux

package fsutil

import "golang.org/x/sys/unix"

// getBlockSize returns the unit of the block counts in statistics.
func getBlockSize(statistics *unix.Statfs_t) int64 { return int64(statistics.Bsize) }
