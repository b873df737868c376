//go:build unix

package fsutil

import (
	"fmt"
	"os"
	"syscall"
)

// CreatePrivateDirectory creates a directory that only this user can change. It refuses an existing path that is not one.
func CreatePrivateDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	information, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if owner := int(information.Sys().(*syscall.Stat_t).Uid); !information.IsDir() || owner != os.Geteuid() || information.Mode()&0o022 != 0 {
		return fmt.Errorf("%s has owner %d and mode %s, expected a directory that only user %d can write", path, owner, information.Mode(), os.Geteuid())
	}
	return nil
}

// IsOwnFile reports whether status is that of a regular file of this user that has no second name.
func IsOwnFile(status os.FileInfo) bool {
	details := status.Sys().(*syscall.Stat_t)
	return status.Mode().IsRegular() && int(details.Uid) == os.Geteuid() && details.Nlink == 1
}
