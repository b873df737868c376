//go:build !linux

package fsutil

import (
	"errors"
	"os"
)

// FileSystem has no instance on this platform.
type FileSystem struct{}

// OpenFileSystem returns errors.ErrUnsupported on this platform.
func OpenFileSystem(string) (*FileSystem, error) { return nil, errors.ErrUnsupported }

// ContainsFile returns false on this platform.
func (*FileSystem) ContainsFile(*os.File) bool { return false }

// GetUnwrittenSize returns errors.ErrUnsupported on this platform.
func (*FileSystem) GetUnwrittenSize() (int64, error) { return 0, errors.ErrUnsupported }

// SyncFiles returns errors.ErrUnsupported on this platform.
func (*FileSystem) SyncFiles() error { return errors.ErrUnsupported }

// Close does nothing on this platform.
func (*FileSystem) Close() error { return nil }
