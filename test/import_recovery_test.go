package test

import (
	"testing"

	"custody/test/testcluster"
)

func TestImportIntoARecoveringGroupReplacesNothing(t *testing.T) {
	t.Parallel()
	for name, survivorCount := range map[string]int{"unrecorded": 0, "unrecovered": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _ := startPausedGroup(t, 1)
			original, other := t.TempDir(), t.TempDir()
			writeFileTree(t, original, testcluster.Documents{"0001.tif": []byte("first box")})
			writeFileTree(t, other, testcluster.Documents{"0001.tif": []byte("second box")})
			cluster.RunCommand("import", original, "scans").ExpectExitCode(0)
			cluster.PutDocuments(testcluster.GenerateDocuments("later", 1, 100))
			holder := cluster.GetHolder("scans/0001.tif")
			holder.Kill()
			destroyPeers(cluster, cluster.GetWitnesses(0)[survivorCount:]...)
			cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-stale").ExpectExitCode(4)
			for _, source := range []string{other, original} {
				output := cluster.RunCommand("import", source, "scans", "--json")
				if summary := testcluster.ParseJSON[treeSummary](output); summary.CopiedCount > 0 || output.ExitCode == 0 {
					t.Fatalf("the import reported %+v and exit code %d, expected a refusal", summary, output.ExitCode)
				}
				expectOutputText(t, output.Stderr, "--overwrite")
			}

			// Once the document is known to be lost, its own contents need no flag.
			destroyPeers(cluster, holder)
			cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
			expectTreeSummary(t, cluster.RunCommand("import", original, "scans", "--json"), 0, treeSummary{CopiedCount: 1})
			cluster.ExpectDocuments(testcluster.Documents{"scans/0001.tif": []byte("first box")})
		})
	}
}
