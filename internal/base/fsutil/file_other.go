//go:build !linux

package fsutil

import (
	"errors"
	"os"
)

// SyncData makes the contents and the size of file durable. On macOS it uses F_FULLFSYNC.
func SyncData(file *os.File) error {
	countSync(file)
	return file.Sync()
}

// CheckNotDeleted is CheckLinked on this platform.
func CheckNotDeleted(file *os.File) error { return CheckLinked(file) }

// AllocateRange returns errors.ErrUnsupported on this platform.
func AllocateRange(*os.File, int64, int64) error { return errors.ErrUnsupported }

// PunchHole returns errors.ErrUnsupported on this platform.
func PunchHole(*os.File, int64, int64) error { return errors.ErrUnsupported }

// IsHole returns false on this platform.
func IsHole(*os.File, int64, int64) bool { return false }

// dropCachedRange does nothing on this platform.
func dropCachedRange(*os.File, int64, int64) error { return nil }

// DisableCopyOnWrite does nothing on this platform.
func DisableCopyOnWrite(*os.File) {}

// EnableDirectIO does nothing on this platform.
func EnableDirectIO(*os.File, int) (isEnabled bool) { return false }

// enableDirectReads does nothing on this platform.
func enableDirectReads(*os.File) (isEnabled, isGuaranteed bool) { return false, false }

// RenameWithoutReplacing is supported only on Linux.
func RenameWithoutReplacing(*os.File, string, string) error { return errors.ErrUnsupported }

// mapHugePage returns nil on this platform.
func mapHugePage() (page []byte, unmap func()) { return nil, nil }
