package fsutil

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

// SyncDirectory makes the creation, renaming and removal of the directory's entries durable.
func SyncDirectory(directory string) error {
	// FlushFileBuffers needs write access, which a directory grants only with backup semantics.
	file, err := os.OpenFile(directory, os.O_RDWR|windows.O_FILE_FLAG_BACKUP_SEMANTICS, 0)
	if err != nil {
		return err
	}
	return syncAndCloseDirectory(file)
}

// GetFreeBytes returns the space available to the current user on the file system of directory.
func GetFreeBytes(directory string) (int64, error) {
	var freeBytes uint64
	name, err := windows.UTF16PtrFromString(directory)
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(name, &freeBytes, nil, nil)
	}
	if err != nil {
		return 0, &os.PathError{Op: "GetDiskFreeSpaceEx", Path: directory, Err: err}
	}
	return int64(freeBytes), nil
}

// LacksFreeInode reports false, because this platform reports no limit of files.
func LacksFreeInode(string) bool { return false }

// IsOnReadOnlyFileSystem reports false, because this platform shows that only by a failed write.
func IsOnReadOnlyFileSystem(string) bool { return false }

// GetAllocatedBytes returns the size of a file, because this package creates no holes on this platform.
func GetAllocatedBytes(information os.FileInfo) int64 { return information.Size() }

// unwritableErrors are those of a read-only or failing file system. Windows never returns syscall.EROFS or syscall.EIO.
var unwritableErrors = []error{
	windows.ERROR_WRITE_PROTECT, windows.ERROR_WRITE_FAULT, windows.ERROR_CRC, windows.ERROR_SECTOR_NOT_FOUND, windows.ERROR_IO_DEVICE,
	windows.ERROR_DEVICE_HARDWARE_ERROR, windows.ERROR_DISK_OPERATION_FAILED, windows.ERROR_FILE_CORRUPT, windows.ERROR_DISK_CORRUPT,
}

// IsNoSpace reports whether err was caused by a full file system or an exhausted disk quota.
func IsNoSpace(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL)
}

func lockFile(file *os.File) error {
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	err := windows.LockFileEx(windows.Handle(file.Fd()), flags, 0, 1, 0, new(windows.Overlapped))
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrLocked
	}
	return err
}

// preserveOwner does nothing, because a new file inherits the access rights of its directory.
func preserveOwner(*os.File, string) {}

// FindUnprivilegedOwner finds none, because Windows has no root.
func FindUnprivilegedOwner(string) (userID int, isFound bool) { return 0, false }

// InheritDirectoryOwner does nothing, because a new file inherits the access rights of its directory.
func InheritDirectoryOwner(string) {}

// InheritTreeOwner does nothing, because a new file inherits the access rights of its directory.
func InheritTreeOwner(string, string, ...string) {}
