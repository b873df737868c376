package clients

import (
	"slices"
	"testing"

	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestChunksOfAnOpenUploadAreNoLostDocuments(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	upload := testassert.RequireValue(cluster.Client.BeginUpload(t.Context(), videoName))
	var holder *testcluster.Peer
	for chunkCount := 1; holder == nil; chunkCount++ {
		testassert.RequireValue(upload.PutPart(t.Context(), harness.NewSeededReader(1, 1000)))
		for _, chunk := range harness.WaitForChunkCount(cluster, chunkCount) {
			if peer := cluster.GetPeer(chunk.GetHolder()); slices.Contains(harness.ListNonWitnesses(cluster), peer) {
				holder = peer
			}
		}
	}
	expectNoLoss := func(condition string, state admin.PeerState) {
		t.Helper()
		status := cluster.WaitForSurvey(condition, func(survey *admin.Survey) bool {
			return !survey.Status.IsPartial && harness.FindSurveyedPeer(survey, holder.ID).State == state
		}).Status
		report := testassert.RequireValue(cluster.Admin.AuditArchive(t.Context(), admin.AuditOptions{}))
		if counts := [...]int64{status.LostCount, status.StrandedCount, report.LostCount, report.StrandedCount}; counts != [4]int64{} {
			t.Errorf("once %s, the lost and stranded counts of the status and the audit are %v, expected zeros", condition, counts)
		}
	}
	holder.Kill()
	expectNoLoss("the holder is unreachable", admin.StateUnreachable)
	harness.KillAndRevokePeers(cluster, holder)
	expectNoLoss("the holder is revoked", admin.StateRevoked)
}
