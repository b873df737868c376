package fsutil

import (
	"errors"
	"testing"

	"custody/test/testassert"
)

func TestFileSystemSyncIsRefusedWhereItIsWeakerThanFsync(t *testing.T) {
	for release, expected := range map[string]bool{"": false, "4.19.0-27-amd64": false, "5.8.0": false, "5.16.9": false, "5.17.0-1-generic": true, "6.1.0": true} {
		if actual := reportsSyncErrors(release); actual != expected {
			t.Errorf("reportsSyncErrors(%q) is %t, expected %t", release, actual, expected)
		}
	}
	_, err := OpenFileSystem("/proc")
	testassert.RequireErrorIs(t, err, errors.ErrUnsupported)
}

func TestUnwrittenSizeIncludesRunningWrites(t *testing.T) {
	size, err := parseUnwrittenSize("MemTotal:  900 kB\nDirty:     30 kB\nWriteback:  2 kB\nWritebackTmp:  7 kB\n")
	if size != 32<<10 || err != nil {
		t.Errorf("size is %d with the error %v, expected %d", size, err, 32<<10)
	}
	_, err = parseUnwrittenSize("MemTotal:  900 kB\n")
	testassert.RequireErrorText(t, err, "Dirty")
}
