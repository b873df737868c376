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
	return EraseReplacedFile(previous)
}

// EraseReplacedFile durably overwrites an open file with zeros, unless it still has a name.
func EraseReplacedFile(replaced *os.File) error {
	info, err := replaced.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 {
		return err
	}
	const chunkSize = 256 << 10   // Bounds the memory, and is aligned for direct I/O.
	zeros, unmap := mapHugePage() // While it is only read, it occupies no memory.
	if zeros == nil {
		zeros, unmap = NewAlignedBuffer(chunkSize), func() {}
	}
	defer unmap()
	for offset := int64(0); offset < info.Size() && err == nil; offset += chunkSize {
		_, err = replaced.WriteAt(zeros[:min(chunkSize, info.Size()-offset)], offset)
	}
	return errors.Join(err, SyncData(replaced))
}

// OverwriteFile is like WriteFileErasingPrevious for a full file system. It reuses the file's blocks, and is therefore not atomic.
// If it cannot, it removes the file first.
func OverwriteFile(path string, data []byte, mode fs.FileMode) error {
	if overwriteInPlace(path, data) == nil {
		return nil
	}
	return errors.Join(RemoveFile(path), WriteFile(path, data, mode))
}

func overwriteInPlace(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Sys().(*syscall.Stat_t).Nlink > 1 {
		return errors.ErrUnsupported
	}
	padded := make([]byte, max(info.Size(), int64(len(data))))
	copy(padded, data)
	_, err = file.Write(padded)
	return errors.Join(err, SyncData(file), file.Truncate(int64(len(data))), file.Sync())
}
