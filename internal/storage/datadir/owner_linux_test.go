package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"custody/internal/base/fsutil"
	"custody/internal/core/holder"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestFilesThatRootCreatesBelongToTheOwnerOfTheDirectory(t *testing.T) {
	const ownerID = 1000
	locked, _ := createLocked(t)
	_ = os.Remove(locked.getFilePath(stateFileName)) // A directory of an earlier release may lack it.
	if err := filepath.Walk(locked.Path, func(path string, _ fs.FileInfo, _ error) error { return os.Chown(path, ownerID, ownerID) }); err != nil {
		t.Skipf("changing the owner needs root: %v", err)
	}
	testassert.RequireNoError(t, errors.Join(locked.WriteDamageRecord(holder.DamageRecord{}), locked.WriteState(protocol.PeerActive)))
	for _, name := range []string{damageFileName, stateFileName} {
		if actual := testassert.RequireValue(os.Stat(locked.getFilePath(name))).Sys().(*syscall.Stat_t).Uid; actual != ownerID {
			t.Errorf("the owner of %s is %d, expected %d", name, actual, ownerID)
		}
	}
}

func TestLockOfRootLeavesEveryEntryToTheOwnerOfTheDirectory(t *testing.T) {
	const ownerID = 1000
	created, _ := createLocked(t)
	testassert.RequireNoError(t, errors.Join(created.Close(), os.RemoveAll(created.GetCopiesPath()), os.RemoveAll(created.GetWitnessPath()),
		os.Remove(created.getFilePath(fsutil.LockFileName))))
	if err := filepath.Walk(created.Path, func(path string, _ fs.FileInfo, _ error) error { return os.Chown(path, ownerID, ownerID) }); err != nil {
		testassert.SkipOutsideCI(t, "changing the owner needs root: %v", err)
	}
	expectOwner := func(directory string, expected uint32) {
		t.Helper()
		testassert.RequireNoError(t, filepath.Walk(directory, func(path string, information fs.FileInfo, err error) error {
			if actual := information.Sys().(*syscall.Stat_t).Uid; actual != expected && filepath.Ext(path) != ".link" {
				t.Errorf("the owner of %s is %d, expected %d", path, actual, expected)
			}
			return err
		}))
	}
	locked, foreignDirectory := testassert.RequireValue(created.Lock()), t.TempDir()
	expectOwner(locked.Path, ownerID)
	hardTarget, symbolicTarget := filepath.Join(foreignDirectory, "hard"), filepath.Join(foreignDirectory, "symbolic")
	for _, path := range []string{hardTarget, symbolicTarget, locked.getFilePath(orderFileName), filepath.Join(locked.GetCopiesPath(), "ballast")} {
		testassert.RequireNoError(t, os.WriteFile(path, nil, fileMode))
	}
	testassert.RequireNoError(t, errors.Join(os.Link(hardTarget, locked.getFilePath("hard.link")), os.Symlink(symbolicTarget, locked.getFilePath("file.link")),
		os.Symlink(foreignDirectory, locked.getFilePath("directory.link")), locked.Close()))
	expectOwner(locked.Path, ownerID)
	expectOwner(foreignDirectory, 0)
}
