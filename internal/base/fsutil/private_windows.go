package fsutil

import "os"

// CreatePrivateDirectory creates a directory that inherits the access rights of its parent.
func CreatePrivateDirectory(path string) error { return os.MkdirAll(path, 0o700) }
