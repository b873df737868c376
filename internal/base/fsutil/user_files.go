package fsutil

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"time"
)

// OpenInterruptibly is os.OpenFile for an existing path that may be a FIFO, whose open waits for the other end.
// It gives up after timeout or when ctx ends. The end of ctx also interrupts the reads and writes of a FIFO.
func OpenInterruptibly(ctx context.Context, path string, flag int, timeout time.Duration) (*os.File, error) {
	opening, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var file *os.File
	result := make(chan error)
	go func() {
		var err error
		file, err = os.OpenFile(path, flag, 0)
		select {
		case result <- err:
		case <-opening.Done():
			_ = file.Close()
		}
	}()
	select {
	case err := <-result:
		if err == nil {
			context.AfterFunc(ctx, func() { _ = file.SetDeadline(time.Now()) })
		}
		return file, err
	case <-opening.Done():
		return nil, fmt.Errorf("no process has opened the other end of %s: %w", path, opening.Err())
	}
}

// CheckUnmodified fails if a regular file has another size or modification time than it had before it was read.
func CheckUnmodified(file *os.File, before fs.FileInfo) error {
	after, err := file.Stat()
	if err == nil && before.Mode().IsRegular() && (after.Size() != before.Size() || !after.ModTime().Equal(before.ModTime())) {
		err = fmt.Errorf("%s changed while it was read: run the command again when nothing writes to it", file.Name())
	}
	return err
}

// TryLockFile locks file until it is closed, or returns ErrLocked.
func TryLockFile(file *os.File) error { return lockFile(file) }
