package fsutil

import (
	"errors"
	"os"
)

// TemporaryFile is a file that lasts until Close. Where an open file can be
// unlinked, which excludes Windows, a crash leaves nothing behind either.
type TemporaryFile struct {
	*os.File
	isLinked bool
}

// CreateTemporaryFile creates a file with mode 0600 in directory, or in os.TempDir if that is empty.
func CreateTemporaryFile(directory, namePrefix string) (*TemporaryFile, error) {
	file, err := os.CreateTemp(directory, namePrefix)
	if err != nil {
		return nil, err
	}
	return &TemporaryFile{File: file, isLinked: os.Remove(file.Name()) != nil}, nil
}

// Close closes and removes the file.
func (f *TemporaryFile) Close() error {
	err := f.File.Close()
	if f.isLinked {
		err = errors.Join(err, os.Remove(f.Name()))
	}
	return err
}
