package recovery

import (
	"os"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestImportIntoARecoveringGroupReplacesNothing(t *testing.T) {
	t.Parallel()
	for name, survivorCount := range map[string]int{"unrecorded": 0, "unrecovered": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _ := startPausedGroup(t, 1)
			original, other := t.TempDir(), t.TempDir()
			harness.WriteFileTree(t, original, testcluster.Documents{"0001.tif": []byte("first box")})
			harness.WriteFileTree(t, other, testcluster.Documents{"0001.tif": []byte("second box")})
			cluster.RunCommand("import", original, "scans").ExpectExitCode(0)
			cluster.PutDocuments(testcluster.GenerateDocuments("later", 1, 100))
			holder := cluster.GetHolder("scans/0001.tif")
			holder.Kill()
			harness.DestroyPeers(cluster, cluster.GetWitnesses(0)[survivorCount:]...)
			cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-stale").ExpectExitCode(4)
			for _, source := range []string{other, original} {
				output := cluster.RunCommand("import", source, "scans", "--json")
				if summary := testcluster.ParseJSON[harness.TreeSummary](output); summary.CopiedCount > 0 || output.ExitCode == 0 {
					t.Fatalf("the import reported %+v and exit code %d, expected a refusal", summary, output.ExitCode)
				}
				harness.ExpectOutputText(t, output.Stderr, "--overwrite")
			}

			// Once the document is known to be lost, its own contents need no flag.
			harness.DestroyPeers(cluster, holder)
			cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
			harness.ExpectTreeSummary(t, cluster.RunCommand("import", original, "scans", "--json"), 0, harness.TreeSummary{CopiedCount: 1})
			cluster.ExpectDocuments(testcluster.Documents{"scans/0001.tif": []byte("first box")})
		})
	}
}

func TestRepairStoresAnUnrecoveredDocumentOnlyWithForce(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	originals := t.TempDir()
	cluster.RunCommand("export", "papers", originals).ExpectExitCode(0)
	recoverWithoutADelete(t, cluster)

	output := cluster.RunCommand("import", originals, "papers", "--repair-only", "--json")
	harness.ExpectTreeSummary(t, output, 4, harness.TreeSummary{UnreadableCount: 1})
	harness.ExpectOutputText(t, output.Stderr, "deleted or lost", "--force")
	expectUnrecovered(t, cluster, "get", "papers/0", os.DevNull)
	harness.ExpectTreeSummary(t, cluster.RunCommand("import", originals, "papers", "--repair-only", "--force", "--json"), 0, harness.TreeSummary{CopiedCount: 1})
	cluster.ExpectDocuments(documents)
}
