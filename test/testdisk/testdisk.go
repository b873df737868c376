// Package testdisk mounts small file systems that a test can fill. Outside CI it skips the test where it cannot mount one.
package testdisk

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"custody/internal/base/fsutil"
	"custody/test/testassert"
)

// Disk is a file system that is mounted until its test ends.
type Disk struct {
	Path string
	t    testing.TB
}

// MountTmpfs mounts a file system of size bytes that overwrites blocks in place.
func MountTmpfs(t testing.TB, size int64) *Disk {
	return mountDisk(t, "-t", "tmpfs", "-o", fmt.Sprintf("size=%d", size), "tmpfs")
}

// MountBtrfs mounts a copy-on-write file system on a sparse image of size bytes.
func MountBtrfs(t testing.TB, size int64) *Disk {
	image := filepath.Join(t.TempDir(), "image")
	runOrSkip(t, "truncate", "-s", fmt.Sprint(size), image)
	runOrSkip(t, "mkfs.btrfs", "-q", image)
	return mountDisk(t, "-o", "loop", image)
}

// MountReadOnlyView mounts directory at a second path, through which it cannot be written.
func MountReadOnlyView(t testing.TB, directory string) *Disk {
	return mountDisk(t, "-o", "bind,ro", directory)
}

func mountDisk(t testing.TB, arguments ...string) *Disk {
	disk := &Disk{Path: t.TempDir(), t: t}
	runOrSkip(t, "mount", append(arguments, disk.Path)...)
	t.Cleanup(func() { testassert.RequireNoError(t, exec.Command("umount", "--lazy", disk.Path).Run()) })
	return disk
}

func runOrSkip(t testing.TB, program string, arguments ...string) {
	if output, err := exec.Command(program, arguments...).CombinedOutput(); err != nil {
		testassert.SkipOutsideCI(t, "the test needs root and the program %s: %v: %s", program, err, output)
	}
}

// FillSpace extends a file until the file system can allocate no further block.
func (d *Disk) FillSpace() {
	filler, err := os.OpenFile(d.getFillerPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	testassert.RequireNoError(d.t, err)
	defer filler.Close()
	for range 3 { // A sync can release reserved space.
		for _, size := range []int{1 << 20, fsutil.PageSize} {
			block := make([]byte, size)
			for err = nil; err == nil; {
				_, err = filler.Write(block)
			}
			if !fsutil.IsNoSpace(err) {
				d.t.Fatalf("filling %s failed with %v, expected ENOSPC", d.Path, err)
			}
		}
		testassert.RequireNoError(d.t, exec.Command("sync", "-f", d.Path).Run())
	}
}

// ExhaustInodes creates empty files until the file system can create no further one.
func (d *Disk) ExhaustInodes() {
	var err error
	for index := 0; err == nil; index++ {
		err = os.WriteFile(fmt.Sprint(d.getFillerPath(), index), nil, 0o600)
	}
	if !fsutil.IsNoSpace(err) {
		d.t.Fatalf("creating files in %s failed with %v, expected ENOSPC", d.Path, err)
	}
}

// FreeSpace undoes FillSpace.
func (d *Disk) FreeSpace() { testassert.RequireNoError(d.t, os.Remove(d.getFillerPath())) }

func (d *Disk) getFillerPath() string { return filepath.Join(d.Path, "filler") }

// MountExt4 mounts a journaling file system on a sparse image of size bytes.
func MountExt4(t testing.TB, size int64) *Disk {
	image := filepath.Join(t.TempDir(), "image")
	runOrSkip(t, "truncate", "-s", fmt.Sprint(size), image)
	runOrSkip(t, "mkfs.ext4", "-q", image)
	return mountDisk(t, "-o", "loop", image)
}

// FreezeWrites blocks every write until thaw is called or the test ends.
func (d *Disk) FreezeWrites() (thaw func()) {
	runOrSkip(d.t, "fsfreeze", "--freeze", d.Path)
	thaw = sync.OnceFunc(func() { testassert.RequireNoError(d.t, exec.Command("fsfreeze", "--unfreeze", d.Path).Run()) })
	d.t.Cleanup(thaw)
	return thaw
}

// AbortJournal makes every later write to an ext4 file system fail, as after a device error.
func (d *Disk) AbortJournal() { runOrSkip(d.t, "mount", "-o", "remount,abort", d.Path) }

// ReplaceContents overwrites the file at path and keeps its modification time, as a device that returns outdated sectors does.
func ReplaceContents(t testing.TB, path string, contents []byte) {
	t.Helper()
	modifiedAt := testassert.RequireValue(os.Stat(path)).ModTime()
	testassert.RequireNoError(t, os.WriteFile(path, contents, 0o600))
	testassert.RequireNoError(t, os.Chtimes(path, modifiedAt, modifiedAt))
}

// MountExfat mounts a file system without sockets, links and modes on a sparse image of size bytes. Its files lack the permissions of umask.
func MountExfat(t testing.TB, size int64, umask os.FileMode) *Disk {
	image := filepath.Join(t.TempDir(), "image")
	runOrSkip(t, "truncate", "-s", fmt.Sprint(size), image)
	runOrSkip(t, "mkfs.exfat", image)
	return mountDisk(t, "-t", "exfat-fuse", "-o", fmt.Sprintf("loop,umask=%o", umask), image)
}
