//go:build unix

package fsutil

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// WriteFileErasingPrevious is like WriteFile, and then overwrites the replaced contents with zeros, unless another
// hard link names them. Flash memory, copy-on-write file systems and a crash before the overwrite can keep them.
func WriteFileErasingPrevious(path string, data []byte, mode fs.FileMode) error {
	previous, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return WriteFile(path, data, mode) // An absent or read-only file must not prevent its replacement.
	}
	defer previous.Close()
	if err := WriteFile(path, data, mode); err != nil {
		return err
	}
	info, err := previous.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 {
		return err
	}
	_, err = previous.Write(make([]byte, info.Size()))
	return errors.Join(err, SyncData(previous))
}
