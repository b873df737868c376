package filetree

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"custody/test/testassert"
)

// A link in /proc leads to an open file, and its text may name another.
func TestLinkWhoseTextNamesAnotherDirectoryIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tree")
	testassert.RequireNoError(t, errors.Join(os.Mkdir(path, 0o700), os.Mkdir(path+" (deleted)", 0o700)))
	opened := testassert.RequireValue(os.Open(path))
	defer opened.Close()
	testassert.RequireNoError(t, os.Remove(path))
	_, err := resolveDirectory(fmt.Sprintf("/proc/self/fd/%d", opened.Fd()))
	testassert.RequireErrorText(t, err, "another file")
}
