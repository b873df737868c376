package control

import (
	"fmt"
	"os"
	"path/filepath"
)

const (
	socketName = "control.sock"
	// maxSocketPathSize is the smallest limit of a supported platform, that of macOS.
	maxSocketPathSize = 103
)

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
