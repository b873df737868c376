package blobstore

import (
	"os"
	"os/exec"
	"testing"

	"custody/test/testassert"
)

// The test runs itself again under strace, which fails the system calls.
func TestStoreWorksWithoutOptionalSystemCalls(t *testing.T) {
	const childVariable, systemCalls = "CUSTODY_TEST_LACKS_SYSTEM_CALLS", "statx,fallocate,fadvise64"
	if os.Getenv(childVariable) != "" {
		store, _ := openTestStore(t, t.TempDir(), Options{})
		labels := storeObjects(t, store, 1, 100, 100_000)
		testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[0])))
		requireReadable(t, store, labels[1])
		return
	}
	if output, err := exec.Command("strace", "-o", os.DevNull, "true").CombinedOutput(); err != nil {
		testassert.SkipOutsideCI(t, "the test needs strace: %v: %s", err, output)
	}
	child := exec.Command("strace", "-f", "-o", os.DevNull, "-e", "inject="+systemCalls+":error=ENOSYS", os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("the store fails without %s: %v\n%s", systemCalls, err, output)
	}
}
