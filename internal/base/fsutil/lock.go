package fsutil

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// LockFileName is the empty file that LockDirectory creates in the directory.
const LockFileName = "lock"

// LockDirectory outlasts a concurrent IsDirectoryLocked with lockAttemptCount attempts.
const (
	lockAttemptCount = 20
	lockRetryDelay   = 25 * time.Millisecond
)

// ErrLocked is returned by LockDirectory if the directory is already locked.
var ErrLocked = errors.New("in use by another process")

// Lock is an exclusive lock on a directory. The operating system releases it when the process exits.
// The caller must keep it reachable, because garbage collection also releases it.
type Lock struct {
	file *os.File
}

// LockDirectory locks an existing directory without waiting for its owner to exit.
func LockDirectory(directory string) (*Lock, error) {
	file, _, err := OpenOrCreate(filepath.Join(directory, LockFileName), 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock directory %s: %w", directory, err)
	}
	err = lockFile(file)
	for attempt := 1; attempt < lockAttemptCount && errors.Is(err, ErrLocked); attempt++ {
		time.Sleep(lockRetryDelay)
		err = lockFile(file)
	}
	if err != nil {
		_ = file.Close()
		if errors.Is(err, ErrLocked) {
			return nil, fmt.Errorf("directory %s is %w: stop that process or use another directory", directory, err)
		}
		return nil, fmt.Errorf("lock directory %s: %w", directory, err)
	}
	return &Lock{file: file}, nil
}

// IsDirectoryLocked reports whether a process holds the Lock of directory. It creates no file.
func IsDirectoryLocked(directory string) (bool, error) {
	file, err := os.Open(filepath.Join(directory, LockFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	if err = lockFile(file); errors.Is(err, ErrLocked) {
		return true, nil
	}
	return false, err
}

// Check returns an error that matches fs.ErrNotExist if the locked directory was removed or replaced.
func (l *Lock) Check() error { return CheckLinked(l.file) }

// Close releases the lock.
func (l *Lock) Close() error { return l.file.Close() }

// SerializeDirectoryAccess waits until no other caller has directory, and holds it until release is called.
// It is independent of LockDirectory, and needs no free space. It does nothing where a directory cannot be locked, as on Windows.
func SerializeDirectoryAccess(directory string) (release func()) {
	file, err := os.Open(directory)
	if err != nil {
		return func() {}
	}
	for errors.Is(lockFile(file), ErrLocked) {
		time.Sleep(lockRetryDelay)
	}
	return func() { _ = file.Close() }
}
