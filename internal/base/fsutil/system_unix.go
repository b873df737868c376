//go:build unix

package fsutil

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// SyncDirectory makes the creation, renaming and removal of the directory's entries durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return syncAndCloseDirectory(file)
}

// GetFreeBytes returns the space available to an unprivileged user on the file system of directory.
func GetFreeBytes(directory string) (int64, error) {
	var statistics unix.Statfs_t
	if err := unix.Statfs(directory, &statistics); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: directory, Err: err}
	}
	return int64(statistics.Bavail) * getBlockSize(&statistics), nil
}

// LacksFreeInode reports whether the file system of directory is known to have reached its limit of files.
func LacksFreeInode(directory string) bool {
	var statistics unix.Statfs_t
	return unix.Statfs(directory, &statistics) == nil && statistics.Files > 0 && statistics.Ffree == 0
}

// GetAllocatedBytes returns the disk space of a file, which excludes its holes.
func GetAllocatedBytes(information os.FileInfo) int64 {
	const blockSize = 512
	return information.Sys().(*syscall.Stat_t).Blocks * blockSize
}

// unwritableErrors are those of a read-only or failing file system.
var unwritableErrors = []error{unix.EROFS, unix.EIO}

// IsNoSpace reports whether err was caused by a full file system or an exhausted disk quota.
func IsNoSpace(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

func lockFile(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// preserveOwner gives replacement the owner of path if the process runs as root, because that owner could otherwise
// not read its file any more. The owner must also own the directory: anyone can create a file in a shared one.
func preserveOwner(replacement *os.File, path string) {
	if os.Geteuid() != 0 {
		return
	}
	var file, directory unix.Stat_t
	if unix.Lstat(path, &file) == nil && unix.Stat(filepath.Dir(path), &directory) == nil && file.Uid == directory.Uid {
		_ = replacement.Chown(int(file.Uid), int(file.Gid)) // Some file systems have no owners.
	}
}

// InheritDirectoryOwner gives a file that root has created the owner of its directory, who could otherwise not read it.
func InheritDirectoryOwner(path string) {
	if os.Geteuid() != 0 {
		return
	}
	// That owner may have replaced the file by a link to another file of root.
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer func() { _ = unix.Close(descriptor) }()
	var file, directory unix.Stat_t
	if unix.Fstat(descriptor, &file) == nil && unix.Stat(filepath.Dir(path), &directory) == nil && file.Nlink == 1 && file.Uid == 0 && directory.Uid != 0 {
		_ = errors.Join(unix.Fchown(descriptor, int(directory.Uid), int(directory.Gid)), unix.Fsync(descriptor)) // Some file systems have no owners.
	}
}
