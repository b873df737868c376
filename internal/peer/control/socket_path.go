package control

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
)

const (
	socketName = "control.sock"
	// maxSocketPathSize is the smallest limit of a supported platform, that of macOS.
	maxSocketPathSize = 103
)

// findSocketDirectory returns dataDirectory, unless a file in the socket's place names the parent of another directory.
// That directory's name derives from the path of dataDirectory, so that a copy does not lead to the original's peer.
func findSocketDirectory(dataDirectory string) string {
	parent, err := os.ReadFile(filepath.Join(dataDirectory, socketName)) // A socket cannot be read.
	if err != nil || len(parent) == 0 {
		return dataDirectory
	}
	path, err := filepath.Abs(dataDirectory)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return dataDirectory
	}
	return filepath.Join(string(parent), fmt.Sprintf("custody-control-%.8x", sha256.Sum256([]byte(path))))
}

// useSocketPath calls use with a path of the directory's socket that fits a socket address.
// If the direct path is too long, that path leads through a temporary symbolic link.
func useSocketPath[Result any](directory string, use func(path string) (Result, error)) (result Result, err error) {
	if path := filepath.Join(directory, socketName); len(path) <= maxSocketPathSize {
		return use(path)
	}
	target, err := filepath.Abs(directory)
	if err != nil {
		return result, err
	}
	temporary, err := os.MkdirTemp("", "custody")
	if err != nil {
		return result, fmt.Errorf("shorten the socket path in %s: %w", directory, err)
	}
	defer os.RemoveAll(temporary)
	link := filepath.Join(temporary, "link")
	if err := os.Symlink(target, link); err != nil {
		return result, fmt.Errorf("shorten the socket path in %s: %w", directory, err)
	}
	return use(filepath.Join(link, socketName))
}
