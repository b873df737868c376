package clients

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestRepairStoresOnlyLostDocuments(t *testing.T) {
	t.Parallel()
	cluster, source := testcluster.Start(t, testcluster.Options{PeerCount: 8, GroupCount: 8, PausesRotation: true}), t.TempDir()
	files := testcluster.GenerateDocuments("files", 100, 100)
	harness.WriteFileTree(t, source, files)
	cluster.RunCommand("import", source, "b").ExpectExitCode(0)
	kept := testcluster.Documents{}
	for index, path := range files.ListNames() {
		if index%2 == 0 {
			kept["b/"+path] = files[path]
		} else {
			testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), "b/"+path, client.DeleteOptions{}))
		}
	}
	holder, lostNames := harness.FindLargestHolder(cluster, kept)
	intactName := slices.DeleteFunc(kept.ListNames(), func(name string) bool { return slices.Contains(lostNames, name) })[0]
	harness.WriteFileTree(t, source, testcluster.Documents{"unpublished": nil, intactName[len("b/"):]: []byte("draft"), lostNames[0][len("b/"):]: []byte("draft")})
	holder.Kill()
	expected := harness.TreeSummary{UnreadableCount: len(lostNames), UnchangedCount: len(kept) - len(lostNames) - 1}
	harness.ExpectTreeSummary(t, cluster.RunCommand("import", source, "b", "--repair-only", "--json"), 4, expected)

	cluster.RunCommand("revoke", holder.ID.String(), "--force").ExpectExitCode(0)
	cluster.WaitUntil("every group knows of the revocation", func(ctx context.Context) error {
		for _, name := range lostNames {
			if err := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{}).FindLoss(ctx, name); err == nil {
				return fmt.Errorf("%s is not lost", name)
			}
		}
		return nil
	})
	expected.UnreadableCount, expected.CopiedCount, expected.ConflictCount = 0, len(lostNames)-1, 1
	harness.ExpectTreeSummary(t, cluster.RunCommand("import", source, "b", "--repair-only", "--force", "--json"), 1, expected)
	harness.ExpectOutputText(t, cluster.RunCommand("import", source, "b", "--repair-only", "--overwrite").ExpectExitCode(0).Stderr, "Skipped 52 files")
	kept[lostNames[0]] = []byte("draft")
	harness.ExpectListedNames(t, cluster.Client, client.ListOptions{}, kept.ListNames()...)
	cluster.ExpectDocuments(kept)
}
