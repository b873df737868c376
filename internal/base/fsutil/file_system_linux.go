package fsutil

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// FileSystem makes many files durable with one system call.
type FileSystem struct {
	directory *os.File
	status    *syscall.Stat_t
}

// OpenFileSystem returns the file system of directory. The error matches errors.ErrUnsupported unless syncfs is as strong
// there as an fsync of each file: before Linux 5.17 it can hide a failed journal commit, and FUSE does not pass it on.
func OpenFileSystem(directory string) (*FileSystem, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	var statistics unix.Statfs_t
	status := &syscall.Stat_t{}
	err = callWithDescriptor(file, "identify the file system of", func(descriptor int) error {
		return errors.Join(unix.Fstatfs(descriptor, &statistics), syscall.Fstat(descriptor, status))
	})
	supportedTypes := []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC}
	if err == nil && (!slices.Contains(supportedTypes, uint32(statistics.Type)) || !reportsSyncErrors(getKernelRelease())) {
		err = fmt.Errorf("syncfs of %s: %w", directory, errors.ErrUnsupported)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &FileSystem{directory: file, status: status}, nil
}

func getKernelRelease() string {
	var system unix.Utsname
	_ = unix.Uname(&system) // An empty release counts as old.
	return unix.ByteSliceToString(system.Release[:])
}

func reportsSyncErrors(kernelRelease string) bool {
	var major, minor int
	_, err := fmt.Sscanf(kernelRelease, "%d.%d", &major, &minor)
	return err == nil && (major > 5 || major == 5 && minor >= 17)
}

// ContainsFile reports whether SyncFiles covers file. It does not below another mount point.
func (s *FileSystem) ContainsFile(file *os.File) bool {
	status, err := file.Stat()
	return err == nil && status.Sys().(*syscall.Stat_t).Dev == s.status.Dev
}

// GetUnwrittenSize returns the bytes that wait for a write to any disk, which bounds the work of SyncFiles.
func (*FileSystem) GetUnwrittenSize() (int64, error) {
	report, err := os.ReadFile("/proc/meminfo")
	if err != nil {
		return 0, err
	}
	return parseUnwrittenSize(string(report))
}

func parseUnwrittenSize(memoryReport string) (size int64, err error) {
	for _, field := range []string{"Dirty", "Writeback"} {
		var kibibyteCount int64
		_, value, _ := strings.Cut(memoryReport, "\n"+field+":")
		if _, err := fmt.Sscanf(value, "%d kB", &kibibyteCount); err != nil {
			return 0, fmt.Errorf("parse the field %s of /proc/meminfo: %w", field, err)
		}
		size += kibibyteCount << 10
	}
	return size, nil
}

// SyncFiles makes all earlier writes durable, also those of other processes.
// It reports each write that has failed since OpenFileSystem, but only once.
func (s *FileSystem) SyncFiles() error {
	// ext4 without a journal writes metadata after the cache flush of syncfs, so the fsync adds another flush.
	return errors.Join(callWithDescriptor(s.directory, "syncfs", unix.Syncfs), s.directory.Sync())
}

// Close releases the directory.
func (s *FileSystem) Close() error { return s.directory.Close() }
