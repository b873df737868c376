package fsutil

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// LockFileName is the empty file that LockDirectory creates in the directory.
const LockFileName = "lock"

// ErrLocked is returned by LockDirectory if the directory is already locked.
var ErrLocked = errors.New("in use by another process")

// Lock is an exclusive lock on a directory. The operating system releases it when the process exits.
// The caller must keep it reachable, because garbage collection also releases it.
type Lock struct {
	file *os.File
}

// LockDirectory locks an existing directory without waiting.
func LockDirectory(directory string) (*Lock, error) {
	file, err := os.OpenFile(filepath.Join(directory, LockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock directory %s: %w", directory, err)
	}
	if err := lockFile(file); err != nil {
		_ = file.Close()
		if errors.Is(err, ErrLocked) {
			return nil, fmt.Errorf("directory %s is %w: stop that process or use another directory", directory, err)
		}
		return nil, fmt.Errorf("lock directory %s: %w", directory, err)
	}
	return &Lock{file: file}, nil
}

// Check returns an error that matches fs.ErrNotExist if the locked directory was removed or replaced.
func (l *Lock) Check() error { return CheckLinked(l.file) }

// Close releases the lock.
func (l *Lock) Close() error { return l.file.Close() }
