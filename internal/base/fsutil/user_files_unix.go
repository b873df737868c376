//go:build unix

package fsutil

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// OpenInheritedDescriptor returns a duplicate of the descriptor that a path such as /dev/fd/3 or /dev/stderr names,
// or nil if it names none. A descriptor that the process has opened itself is an error.
func OpenInheritedDescriptor(path string) (*os.File, error) {
	const maxLinkCount = 40
	descriptors, err := filepath.EvalSymlinks("/dev/fd")
	for count, current := 0, path; err == nil && count < maxLinkCount; count++ {
		directory, name := filepath.Split(current)
		if directory, err = filepath.EvalSymlinks(directory + "."); err != nil {
			break
		}
		if number, err := strconv.Atoi(name); err == nil && directory == descriptors {
			return duplicateInherited(number, path)
		}
		if current, err = os.Readlink(current); err == nil && !filepath.IsAbs(current) {
			current = directory + "/" + current
		}
	}
	return nil, nil
}

func duplicateInherited(number int, path string) (*os.File, error) {
	if flags, err := unix.FcntlInt(uintptr(number), unix.F_GETFD, 0); err != nil || flags&unix.FD_CLOEXEC != 0 {
		return nil, fmt.Errorf("%s names descriptor %d, which the command has not inherited", path, number)
	}
	duplicate, err := unix.FcntlInt(uintptr(number), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "dup", Path: path, Err: err}
	}
	return os.NewFile(uintptr(duplicate), path), nil
}

// SetModificationTime also accepts the times outside the years 1678 to 2262, which os.Chtimes cannot express.
func SetModificationTime(path string, modifiedAt time.Time) error {
	stamp, err := unix.TimeToTimespec(modifiedAt)
	if err == nil {
		err = unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{unix.NsecToTimespec(time.Now().UnixNano()), stamp}, unix.AT_SYMLINK_NOFOLLOW)
	}
	if err != nil {
		return &os.PathError{Op: "utimensat", Path: path, Err: err}
	}
	return nil
}
