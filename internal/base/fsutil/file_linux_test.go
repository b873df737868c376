package fsutil

import (
	"testing"

	"golang.org/x/sys/unix"
)

// A FUSE or network file system may report a preferred transfer size far above the unit of its block counts.
func TestFreeBlocksAreCountedInFragments(t *testing.T) {
	if size := getBlockSize(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); size != 4096 {
		t.Errorf("block size is %d, expected Frsize 4096", size)
	}
}
