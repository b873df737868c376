package fsutil

import "io/fs"

// WriteFileErasingPrevious is WriteFile on this platform, which does not replace an open file.
func WriteFileErasingPrevious(path string, data []byte, mode fs.FileMode) error {
	return WriteFile(path, data, mode)
}
