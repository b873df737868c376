package fsutil

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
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
		err = newChangeError(file)
	}
	return err
}

// TryLockFile locks file until it is closed, or returns ErrLocked.
func TryLockFile(file *os.File) error { return lockFile(file) }

// SnapshotReader reads a file from its current offset, and can then tell whether the bytes are one state of it.
type SnapshotReader struct {
	file           *os.File
	status         fs.FileInfo
	offset, length int64
	hash           maphash.Hash
}

// NewSnapshotReader takes the status that file had before its first read.
func NewSnapshotReader(file *os.File, status fs.FileInfo) *SnapshotReader {
	offset, _ := file.Seek(0, io.SeekCurrent) // A pipe has none, and is not read again.
	return &SnapshotReader{file: file, status: status, offset: offset}
}

func (r *SnapshotReader) Read(buffer []byte) (int, error) {
	count, err := r.file.Read(buffer)
	r.length += int64(count)
	_, _ = r.hash.Write(buffer[:count]) // It never fails.
	return count, err
}

// Seek only reports the offset of a regular file, or returns to the offset of the first read, which begins a new snapshot.
func (r *SnapshotReader) Seek(offset int64, whence int) (int64, error) {
	switch {
	case r.status.Mode().IsRegular() && offset == 0 && whence == io.SeekCurrent:
		return r.offset + r.length, nil
	case r.status.Mode().IsRegular() && offset == r.offset && whence == io.SeekStart:
		r.length = 0
		r.hash.Reset()
		return r.file.Seek(offset, whence)
	}
	return 0, fmt.Errorf("seek in %s to offset %d with whence %d: %w", r.file.Name(), offset, whence, errors.ErrUnsupported)
}

// Size returns the expected length of all reads of a regular file. A client.BulkWriter reserves 64 MiB for a body without this method.
func (r *SnapshotReader) Size() int64 { return r.status.Size() - r.offset }

// DescribeSource returns a text that is equal for each read of one regular file, and empty for any other file.
func (r *SnapshotReader) DescribeSource() string {
	if !r.status.Mode().IsRegular() {
		return ""
	}
	if path, err := filepath.Abs(r.file.Name()); err == nil {
		if named, err := os.Lstat(path); err == nil && os.SameFile(named, r.status) { // A descriptor such as /dev/stdin has one path for all files.
			return path
		}
	}
	return fmt.Sprint(r.status.Name(), r.offset, r.status.Size(), r.status.ModTime().UnixNano())
}

// CheckSnapshot is CheckUnmodified after the last Read. It also reads a regular file again,
// because a write through a memory mapping, or within the resolution of the clock, changes no time.
func (r *SnapshotReader) CheckSnapshot() error {
	// A file in /proc has contents beyond its size, which may differ in each read.
	if r.status.Mode().IsRegular() && r.offset+r.length == r.status.Size() {
		var repeated maphash.Hash
		repeated.SetSeed(r.hash.Seed())
		buffer := make([]byte, min(r.length+1, 256<<10))
		if _, err := io.CopyBuffer(&repeated, io.NewSectionReader(r.file, r.offset, r.length), buffer); err != nil {
			return err
		}
		if repeated.Sum64() != r.hash.Sum64() {
			return newChangeError(r.file)
		}
	}
	return CheckUnmodified(r.file, r.status)
}

func newChangeError(file *os.File) error {
	return fmt.Errorf("%s changed while it was read: run the command again when nothing writes to it", file.Name())
}
