package fsutil

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"custody/test/testassert"
)

func TestReplacementByRootKeepsTheOwner(t *testing.T) {
	const ownerID = 1000
	path := filepath.Join(t.TempDir(), "identity.toml")
	testassert.RequireNoError(t, WriteFile(path, nil, 0o600))
	if err := errors.Join(os.Chown(path, ownerID, ownerID), os.Chown(filepath.Dir(path), ownerID, ownerID)); err != nil {
		t.Skipf("changing the owner needs root: %v", err)
	}
	testassert.RequireNoError(t, WriteFile(path, []byte("renewed"), 0o600))
	if actual := testassert.RequireValue(os.Stat(path)).Sys().(*syscall.Stat_t).Uid; actual != ownerID {
		t.Errorf("the owner is %d, expected %d", actual, ownerID)
	}
}
