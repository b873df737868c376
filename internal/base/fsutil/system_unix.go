//go:build unix

package fsutil

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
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

// IsOnReadOnlyFileSystem reports whether the file system of directory is known to be mounted read-only.
func IsOnReadOnlyFileSystem(directory string) bool {
	return errors.Is(unix.Access(directory, unix.W_OK), unix.EROFS)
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

// FindUnprivilegedOwner returns the owner of path if the process runs as root and path belongs to another user.
func FindUnprivilegedOwner(path string) (userID int, isFound bool) {
	var status unix.Stat_t
	if os.Geteuid() != 0 || unix.Stat(path, &status) != nil {
		return 0, false
	}
	return int(status.Uid), status.Uid != 0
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

// InheritTreeOwner is InheritDirectoryOwner for the files of directory, the named subdirectories, and their files.
// It does nothing unless the owner of directory also owns the file referenceName in it.
func InheritTreeOwner(directory, referenceName string, subdirectoryNames ...string) {
	if os.Geteuid() != 0 {
		return
	}
	parent, err := os.Open(directory)
	if err != nil {
		return
	}
	defer parent.Close()
	var owner, reference unix.Stat_t
	if unix.Fstat(int(parent.Fd()), &owner) == nil && owner.Uid != 0 &&
		unix.Fstatat(int(parent.Fd()), referenceName, &reference, 0) == nil && reference.Uid == owner.Uid {
		changeEntryOwners(parent, &owner, subdirectoryNames)
	}
}

// changeEntryOwners uses descriptors and follows no link, because owner may replace any entry by a link to a file of root.
func changeEntryOwners(parent *os.File, owner *unix.Stat_t, subdirectoryNames []string) {
	names, _ := parent.Readdirnames(0) // An entry that keeps its owner fails when that user opens it.
	for _, name := range names {
		descriptor, err := unix.Openat(int(parent.Fd()), name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		entry := os.NewFile(uintptr(descriptor), name)
		if status := (unix.Stat_t{}); unix.Fstat(descriptor, &status) == nil {
			isSubdirectory := status.Mode&unix.S_IFMT == unix.S_IFDIR && slices.Contains(subdirectoryNames, name)
			if status.Uid == 0 && (isSubdirectory || status.Mode&unix.S_IFMT == unix.S_IFREG && status.Nlink == 1) {
				_ = errors.Join(entry.Chown(int(owner.Uid), int(owner.Gid)), entry.Sync()) // Some file systems have no owners.
			}
			if isSubdirectory {
				changeEntryOwners(entry, owner, nil)
			}
		}
		_ = entry.Close()
	}
}
