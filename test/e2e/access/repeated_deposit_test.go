package access

import (
	"errors"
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

// depositLetter imports one file as the depositor of a collection, and returns the arguments of that command.
func depositLetter(t *testing.T, cluster *testcluster.Cluster) (path string, arguments []string) {
	harness.CreateCollection(t, cluster, "letters")
	path = filepath.Join(t.TempDir(), "a")
	testassert.RequireNoError(t, os.WriteFile(path, []byte("contents"), 0o600))
	arguments = []string{"import", filepath.Dir(path), "letters", "--profile", harness.InviteToCollections(t, cluster, protocol.RoleDepositor, "letters").Path}
	cluster.RunCommand(arguments...).ExpectExitCode(0)
	cluster.RunCommand(arguments...).ExpectExitCode(0)
	return path, arguments
}

func TestDepositorRepeatsAnImportWithOtherTimes(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	path, arguments := depositLetter(t, cluster)
	testassert.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Unix(1_700_000_000, 0)))
	cluster.RunCommand(arguments...).ExpectExitCode(0)
	testassert.RequireNoError(t, os.WriteFile(path, []byte("CONTENTS"), 0o600))
	harness.ExpectOutputText(t, cluster.RunCommand(arguments...).ExpectExitCode(1).Stderr, "another name")
}

func TestKnownIssueDepositorCannotRepeatAnImportBesideAnAbsentHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, harness.GetParityOptions())
	_, arguments := depositLetter(t, cluster)
	reader := cluster.OpenClient(cluster.GetAdminProfilePath(), client.Options{})
	cluster.GetPeer(testassert.RequireValue(reader.StatRecord(t.Context(), "letters/a")).Holder).Kill()
	harness.ExpectWithClient(t, reader, testcluster.Documents{"letters/a": []byte("contents")})
	var violation error
	if output := cluster.RunCommand(arguments...); output.ExitCode != 0 {
		harness.ExpectOutputText(t, output.Stderr, "cannot be confirmed")
		violation = fmt.Errorf("the repeated import exits with %d: %s", output.ExitCode, output.Stderr)
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestDepositBesideADeleteNeverReportsAnAbsence(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	harness.CreateCollection(t, cluster, "letters")
	depositor := cluster.OpenClient(harness.InviteToCollections(t, cluster, protocol.RoleDepositor, "letters").Path, client.Options{})
	writer := cluster.OpenClient(cluster.GetAdminProfilePath(), client.Options{})
	for index := range 100 {
		name, deleted := fmt.Sprint("letters/", index), make(chan error)
		testassert.RequireValue(harness.PutText(t.Context(), writer, name, "first", client.PutOptions{}))
		go func() { deleted <- writer.Delete(t.Context(), name, client.DeleteOptions{}) }()
		_, err := harness.PutText(t.Context(), depositor, name, "second", client.PutOptions{})
		if testassert.RequireNoError(t, <-deleted); errors.Is(err, client.ErrNotFound) {
			t.Fatalf("the deposit returned %v, expected a success or a denial", err)
		}
	}
}
