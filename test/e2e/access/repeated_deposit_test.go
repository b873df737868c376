package access

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// depositLetter imports one file as the depositor of a collection. repeatImport returns an error if a repetition fails with the expected message.
func depositLetter(t *testing.T, cluster *testcluster.Cluster) (path string, repeatImport func(expectedMessage string) error) {
	harness.CreateCollection(t, cluster, "letters")
	path = filepath.Join(t.TempDir(), "a")
	testassert.RequireNoError(t, os.WriteFile(path, []byte("contents"), 0o600))
	arguments := []string{"import", filepath.Dir(path), "letters", "--profile", harness.InviteToCollections(t, cluster, protocol.RoleDepositor, "letters").Path}
	cluster.RunCommand(arguments...).ExpectExitCode(0)
	cluster.RunCommand(arguments...).ExpectExitCode(0)
	return path, func(expectedMessage string) error {
		output := cluster.RunCommand(arguments...)
		if output.ExitCode == 0 {
			return nil
		}
		harness.ExpectOutputText(t, output.Stderr, expectedMessage)
		return fmt.Errorf("the repeated import exits with %d: %s", output.ExitCode, output.Stderr)
	}
}

func TestKnownIssueDepositorCannotRepeatAnImportWithOtherTimes(t *testing.T) {
	t.Parallel()
	path, repeatImport := depositLetter(t, startCollectionCluster(t))
	testassert.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Unix(1_700_000_000, 0)))
	testassert.ExpectKnownIssue(t, repeatImport("another name"))
}

func TestKnownIssueDepositorCannotRepeatAnImportBesideAnAbsentHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, harness.GetParityOptions())
	_, repeatImport := depositLetter(t, cluster)
	reader := cluster.OpenClient(cluster.GetAdminProfilePath(), client.Options{})
	cluster.GetPeer(testassert.RequireValue(reader.StatRecord(t.Context(), "letters/a")).Holder).Kill()
	harness.ExpectWithClient(t, reader, testcluster.Documents{"letters/a": []byte("contents")})
	testassert.ExpectKnownIssue(t, repeatImport("cannot be confirmed"))
}
