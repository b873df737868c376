package recovery

import (
	"strings"
	"testing"

	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestRepeatedRecoverSaysThatNoListIsComplete(t *testing.T) {
	t.Parallel()
	for survivorCount, name := range []string{"without a survivor", "with a survivor"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _ := startPausedGroup(t, 1)
			var seizedIDs []string
			for _, witness := range cluster.GetWitnesses(0)[survivorCount:] {
				witness.Kill()
				seizedIDs = append(seizedIDs, witness.ID.String())
			}
			listPath := harness.WriteInputFile(t, "seized", strings.Join(seizedIDs, "\n"))
			for range 2 {
				output := cluster.RunCommand("recover", "--seized", listPath, "--accept-lost-writes", "--accept-stale", "--accept-decoded").ExpectExitCode(0).Stdout
				if lacksLedger := survivorCount == 0; strings.Contains(output, "No witness has survived") != lacksLedger || strings.Contains(output, "Lost documents: 0") == lacksLedger {
					t.Errorf("the report is %q, expected one for %d survivors", output, survivorCount)
				}
			}
		})
	}
}

func TestSalvageEndsTheCountOfRebuiltCopies(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, harness.GetParityOptions())
	harness.StoreProtectedDocuments(t, cluster, testcluster.Documents{"papers/a": []byte("contents")})
	holder := cluster.GetHolder("papers/a")
	harness.DestroyPeers(cluster, holder)
	cluster.WaitForSurvey("the revoked peer has a rebuilt copy", func(survey *admin.Survey) bool {
		return harness.FindSurveyedPeer(survey, holder.ID).RebuiltCopyCount == 1
	})
	cluster.StartPeer(holder)
	cluster.RunCommand("salvage", holder.ID.String()).ExpectExitCode(0)
	harness.ExpectEmptyDisk(t, holder)
	if peer := harness.FindSurveyedPeer(cluster.WaitForSurvey("the groups answer", func(survey *admin.Survey) bool { return !survey.Status.IsPartial }), holder.ID); peer.RebuiltCopyCount > 0 {
		t.Errorf("the salvaged peer is %+v, expected no rebuilt copy", peer)
	}
}
