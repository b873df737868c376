package access

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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

func TestDepositorRepeatsAnImportOnlyWhileItsDocumentIsDecodable(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, harness.GetParityOptions())
	_, arguments := depositLetter(t, cluster)
	reader := cluster.OpenClient(cluster.GetAdminProfilePath(), client.Options{})
	holder := cluster.GetPeer(testassert.RequireValue(reader.StatRecord(t.Context(), "letters/a")).Holder)
	holder.Kill()
	harness.ExpectWithClient(t, reader, testcluster.Documents{"letters/a": []byte("contents")})
	cluster.RunCommand(arguments...).ExpectExitCode(0)

	// The ledger has not marked these holders as missing yet.
	harness.KillEachPeer(slices.DeleteFunc(harness.ListNonWitnesses(cluster), func(peer *testcluster.Peer) bool { return peer == holder }))
	if output := cluster.RunCommand(append(arguments, "--timeout", "5s")...); output.ExitCode == 0 {
		t.Errorf("the import succeeds without any holder of a shard: %s", output.Stdout)
	}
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
