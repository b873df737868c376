package fsutil

import (
	"errors"
	"io/fs"
	"os"
	"slices"
)

// IsUnwritable reports whether err was caused by a full, read-only or failing file system, which may still be readable.
func IsUnwritable(err error) bool {
	return IsNoSpace(err) || slices.ContainsFunc(unwritableErrors, func(target error) bool { return errors.Is(err, target) })
}

// IgnoreUnwritable returns nil if IsUnwritable(err), and otherwise err.
func IgnoreUnwritable(err error) error {
	if IsUnwritable(err) {
		return nil
	}
	return err
}

// OpenOrCreate opens path for reading and writing, or only for reading if its file system is unwritable.
func OpenOrCreate(path string, mode fs.FileMode) (file *os.File, isReadOnly bool, err error) {
	if file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, mode); IsUnwritable(err) {
		if readOnly, readErr := os.Open(path); readErr == nil {
			return readOnly, true, nil
		}
	}
	return file, false, err
}
