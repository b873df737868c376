package clients

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestKnownIssueChunksOfAnOpenUploadCountAsLostDocuments(t *testing.T) {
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
	findFalseLoss := func(condition string, state admin.PeerState) error {
		status := cluster.WaitForSurvey(condition, func(survey *admin.Survey) bool {
			return !survey.Status.IsPartial && harness.FindSurveyedPeer(survey, holder.ID).State == state
		}).Status
		report := testassert.RequireValue(cluster.Admin.AuditArchive(t.Context(), admin.AuditOptions{}))
		if counts := [...]int64{status.LostCount, status.StrandedCount, report.LostCount, report.StrandedCount}; counts != [4]int64{} {
			return fmt.Errorf("once %s, the lost and stranded counts of the status and the audit are %v, expected zeros", condition, counts)
		}
		return nil
	}
	holder.Kill()
	violation := findFalseLoss("the holder is unreachable", admin.StateUnreachable)
	harness.KillAndRevokePeers(cluster, holder)
	testassert.ExpectKnownIssue(t, errors.Join(violation, findFalseLoss("the holder is revoked", admin.StateRevoked)))
}
