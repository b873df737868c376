package operator

import (
	"context"
	"fmt"
	"testing"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestGatherersPollPeersForAStatus(t *testing.T) {
	t.Parallel()
	const peerCount = protocol.MinGatherTargetCount + 4
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: peerCount, GroupCount: 1, PausesRotation: true})
	killed := harness.ListNonWitnesses(cluster)[0]
	killed.Kill()
	cluster.WaitUntil("a survey reaches each running peer, and dials fewer than half", func(ctx context.Context) error {
		surveyor := openAdmin(t, cluster, admin.Options{})
		defer surveyor.Close()
		survey, err := surveyor.SurveyArchive(ctx)
		testassert.RequireNoError(t, err)
		if harness.FindSurveyedPeer(survey, killed.ID).IsReachable {
			t.Fatalf("the killed peer %s is reported as reachable", killed.ID)
		}
		status, dialCount := survey.Status, surveyor.GetSession().GetStatistics().DialCount
		if status.PeerCount != peerCount || status.UnreachablePeerCount != 1 || status.UnpolledPeerCount != 0 || dialCount >= peerCount/2 {
			return fmt.Errorf("the status is %+v after %d dials", status, dialCount)
		}
		return nil
	})
}
