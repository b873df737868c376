package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestS3ConfigHidesItsOutputFileFromOtherAccounts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	output := testassert.RequireValue(os.Create(filepath.Join(t.TempDir(), "config")))
	defer output.Close()
	testassert.RequireNoError(t, output.Chmod(0o644))
	command := cluster.NewCommand("s3-config", "--profile", cluster.GetClientProfilePath())
	command.Stdout = output
	command.WaitForOutput().ExpectExitCode(0)
	if status := testassert.RequireValue(output.Stat()); status.Mode() != 0o600 || status.Size() == 0 {
		t.Errorf("the file has mode %s and %d bytes, expected 0600 and the settings", status.Mode(), status.Size())
	}
}
