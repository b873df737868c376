package fsutil

import (
	"errors"
	"io/fs"
	"os"
)

// WriteFileErasingPrevious is WriteFile on this platform, which does not replace an open file.
func WriteFileErasingPrevious(path string, data []byte, mode fs.FileMode) error {
	return WriteFile(path, data, mode)
}

// OverwriteFile is like WriteFile for a full file system. It removes the file first, and is therefore not atomic.
func OverwriteFile(path string, data []byte, mode fs.FileMode) error {
	return errors.Join(RemoveFile(path), WriteFile(path, data, mode))
}

// EraseReplacedFile does nothing, because Windows cannot replace an open file.
func EraseReplacedFile(*os.File) error { return nil }
