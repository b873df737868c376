package fsutil

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// SyncData makes the contents and the size of file durable, but not its timestamps.
func SyncData(file *os.File) error {
	countSync(file)
	return callWithDescriptor(file, "fdatasync", unix.Fdatasync)
}

// CheckNotDeleted returns an error that matches fs.ErrNotExist if file has no
// name, so that its contents would not survive a restart. It is cheaper than CheckLinked.
func CheckNotDeleted(file *os.File) error {
	return callWithDescriptor(file, "check the link count of", func(descriptor int) error {
		// Unlike fstat, this does not query timestamps, after which every write would dirty the inode.
		var status unix.Statx_t
		err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_NLINK, &status)
		isDeleted := status.Nlink == 0
		if err != nil { // Linux before 4.11 and some sandboxes lack statx.
			var fullStatus unix.Stat_t
			err = unix.Fstat(descriptor, &fullStatus)
			isDeleted = fullStatus.Nlink == 0
		}
		if err == nil && isDeleted {
			return unix.ENOENT
		}
		return err
	})
}

// AllocateRange assigns disk blocks to a range of file and extends the file to include it.
// The error matches errors.ErrUnsupported if the file system cannot do so.
func AllocateRange(file *os.File, offset, length int64) error {
	return callWithDescriptor(file, "fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, 0, offset, length)
	})
}

// PunchHole frees the disk blocks of a range of file, which then reads as zeros.
// The error matches errors.ErrUnsupported if the file system cannot do so.
func PunchHole(file *os.File, offset, length int64) error {
	return callWithDescriptor(file, "punch hole in", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

// IsHole reports whether the file system's metadata shows that a range of file has no written block. It moves the file's offset.
func IsHole(file *os.File, offset, length int64) bool {
	dataOffset, err := file.Seek(offset, unix.SEEK_DATA)
	return errors.Is(err, unix.ENXIO) || err == nil && dataOffset >= offset+length
}

// dropCachedRange evicts the clean pages within a range of file from the page cache. A length of 0 means up to its end.
// It does nothing on a kernel without that system call, like the other platforms.
func dropCachedRange(file *os.File, offset, length int64) error {
	err := callWithDescriptor(file, "fadvise", func(descriptor int) error {
		return unix.Fadvise(descriptor, offset, length, unix.FADV_DONTNEED)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// DisableCopyOnWrite makes btrfs overwrite the blocks of file in place, which needs no free space and leaves
// no previous version. It has no effect unless file is empty, or on other file systems.
func DisableCopyOnWrite(file *os.File) {
	const noCopyOnWriteFlag = 0x00800000 // FS_NOCOW_FL in linux/fs.h.
	_ = callWithDescriptor(file, "set the flags of", func(descriptor int) error {
		var statistics unix.Statfs_t
		if err := unix.Fstatfs(descriptor, &statistics); err != nil || uint32(statistics.Type) != unix.BTRFS_SUPER_MAGIC {
			return err
		}
		flags, err := unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS)
		if err != nil {
			return err
		}
		return unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWriteFlag))
	})
}

// getBlockSize returns the unit of the block counts in statistics. Bsize is only the preferred size of a transfer.
func getBlockSize(statistics *unix.Statfs_t) int64 {
	return int64(statistics.Frsize) //nolint:unconvert // The field type varies by architecture.
}

// EnableDirectIO makes reads and writes of file bypass the page cache if the
// file system accepts direct I/O at multiples of alignment, and otherwise does
// nothing. Offsets and lengths must then be multiples of alignment, and
// buffers must come from NewAlignedBuffer.
func EnableDirectIO(file *os.File, alignment int) (isEnabled bool) {
	required, isReported := getDirectAlignment(file)
	return isReported && required != 0 && required <= alignment && setDirectFlag(file)
}

// enableDirectReads is EnableDirectIO for reads of whole pages, and also tries a file system that reports no alignment, such as
// btrfs or any before Linux 6.1. Those accept whole pages, but may still answer from the page cache, so isGuaranteed is false.
func enableDirectReads(file *os.File) (isEnabled, isGuaranteed bool) {
	if _, isReported := getDirectAlignment(file); !isReported {
		return setDirectFlag(file), false
	}
	isEnabled = EnableDirectIO(file, PageSize)
	return isEnabled, isEnabled
}

// getDirectAlignment returns 0 if the file system reports that file supports no direct I/O.
func getDirectAlignment(file *os.File) (alignment int, isReported bool) {
	var status unix.Statx_t
	err := callWithDescriptor(file, "statx", func(descriptor int) error {
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
	})
	return int(max(status.Dio_offset_align, status.Dio_mem_align)), err == nil && status.Mask&unix.STATX_DIOALIGN != 0
}

func setDirectFlag(file *os.File) (isSet bool) {
	return callWithDescriptor(file, "enable direct I/O on", func(descriptor int) error {
		_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT)
		return err
	}) == nil
}

// callWithDescriptor runs a system call while file cannot be closed, and repeats it after EINTR.
func callWithDescriptor(file *os.File, operation string, call func(descriptor int) error) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = connection.Control(func(descriptor uintptr) {
		for callErr = unix.EINTR; errors.Is(callErr, unix.EINTR); {
			callErr = call(int(descriptor))
		}
	})
	if err = errors.Join(err, callErr); err != nil {
		return &os.PathError{Op: operation, Path: file.Name(), Err: err}
	}
	return nil
}

// RenameWithoutReplacing renames an entry of directory, or fails with fs.ErrExist. Some file systems, such as NFS, do not support it.
func RenameWithoutReplacing(directory *os.File, sourceName, targetName string) error {
	return callWithDescriptor(directory, "renameat2", func(descriptor int) error {
		return unix.Renameat2(descriptor, sourceName, descriptor, targetName, unix.RENAME_NOREPLACE)
	})
}

// mapHugePage returns ContiguousBufferSize bytes outside the Go heap, or nil. Without transparent huge pages they are ordinary pages.
func mapHugePage() (page []byte, unmap func()) {
	// Only an aligned range can be a huge page. The rest of the mapping is never touched, and so occupies no memory.
	mapping, err := unix.Mmap(-1, 0, 2*ContiguousBufferSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, nil
	}
	page = alignBuffer(mapping, ContiguousBufferSize, ContiguousBufferSize)
	_ = unix.Madvise(page, unix.MADV_HUGEPAGE)
	return page, func() { _ = unix.Munmap(mapping) }
}
