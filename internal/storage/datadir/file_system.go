package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"custody/internal/base/fsutil"
)

// checkFileSystem makes a new data directory private, and names a feature that its file system lacks and that a peer needs.
// A peer does without the others: sockets, hard links, holes, preallocation and direct I/O.
func checkFileSystem(path string) error {
	for _, feature := range []struct {
		description string
		check       func(path string) error
	}{
		{"keep the peer's key from other users (mount it with umask=077)", makePrivate},
		{"lock a file, which keeps a second peer out of the directory", checkLock},
		{"make a directory durable", fsutil.SyncDirectory},
	} {
		if err := feature.check(path); fsutil.IsUnwritable(err) {
			return err
		} else if err != nil {
			return fmt.Errorf("its file system cannot %s: %w. Pass a --data-dir on another one", feature.description, err)
		}
	}
	return nil
}

// makePrivate checks the result, because FAT and its relatives take every mode from the mount, and ignore or refuse a change.
func makePrivate(path string) error {
	const otherUsersMask = 0o077
	changeErr := os.Chmod(path, directoryMode)
	information, err := os.Stat(path)
	if err != nil || runtime.GOOS == "windows" || information.Mode()&otherUsersMask == 0 { // Windows reports no real mode.
		return err
	}
	return errors.Join(fmt.Errorf("the mode is %s, expected %s", information.Mode().Perm(), directoryMode), changeErr)
}

func checkLock(path string) error {
	lock, err := fsutil.LockDirectory(path)
	if err == nil {
		err = lock.Close()
	}
	return errors.Join(err, os.RemoveAll(filepath.Join(path, fsutil.LockFileName)))
}
