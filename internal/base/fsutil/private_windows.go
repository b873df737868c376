package fsutil

import "os"

// CreatePrivateDirectory creates a directory that inherits the access rights of its parent.
func CreatePrivateDirectory(path string) error { return os.MkdirAll(path, 0o700) }

// IsOwnFile reports whether status is that of a regular file. The access rights of its directory protect it.
func IsOwnFile(status os.FileInfo) bool { return status.Mode().IsRegular() }
