package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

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
