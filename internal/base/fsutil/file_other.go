//go:build !linux

package fsutil

import (
	"errors"
	"os"
)

// SyncData makes the contents and the size of file durable. On macOS it uses F_FULLFSYNC.
func SyncData(file *os.File) error { return file.Sync() }

// CheckNotDeleted is CheckLinked on this platform.
func CheckNotDeleted(file *os.File) error { return CheckLinked(file) }

// AllocateRange returns errors.ErrUnsupported on this platform.
func AllocateRange(*os.File, int64, int64) error { return errors.ErrUnsupported }

// PunchHole returns errors.ErrUnsupported on this platform.
func PunchHole(*os.File, int64, int64) error { return errors.ErrUnsupported }

// DropCache does nothing on this platform.
func DropCache(*os.File) error { return nil }

// EnableDirectIO does nothing on this platform.
func EnableDirectIO(*os.File, int) error { return nil }
