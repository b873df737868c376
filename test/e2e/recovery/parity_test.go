package recovery

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func waitForGroupStatus(cluster *testcluster.Cluster, condition string, isSatisfied func(*protocol.GroupStatus) bool) (status *protocol.GroupStatus) {
	cluster.WaitUntil(condition, func(ctx context.Context) (err error) {
		if _, status, err = cluster.Admin.GetGroupStatus(ctx, 0, protocol.GetGroupStatus{IncludeHolders: true}); err == nil && !isSatisfied(status) {
			return fmt.Errorf("status is %+v", status)
		}
		return err
	})
	return status
}

func TestEveryDocumentSurvivesTheLossOfItsMajorityAndItsHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 22, GroupCount: 1, Epoch: 4 * time.Second, Parity: true})
	documents := harness.StoreGeneratedDocuments(cluster, 200)
	cluster.WaitForHandoffs(1, documents.ListNames()...)
	cluster.PauseRotation()
	status := waitForGroupStatus(cluster, "every document survives two holders", func(status *protocol.GroupStatus) bool {
		return status.Parity.UnprotectedCount+status.Parity.UndispersedCount == 0 && status.Parity.ToleratedLossCount >= 2 && status.PendingTransferCount == 0
	})
	slices.SortFunc(status.Holders, func(left, right protocol.HolderLoad) int { return int(right.ObjectCount - left.ObjectCount) })
	lostCount := status.Holders[0].ObjectCount + status.Holders[1].ObjectCount
	destroyed := slices.Concat(cluster.GetWitnesses(0)[1:], []*testcluster.Peer{cluster.GetPeer(status.Holders[0].Holder), cluster.GetPeer(status.Holders[1].Holder)})
	lostName := documents.ListNames()[slices.IndexFunc(documents.ListNames(), func(name string) bool { return slices.Contains(destroyed, cluster.GetHolder(name)) })]
	harness.DestroyPeers(cluster, destroyed...)

	report := harness.RunReportCommand[recovery.Report](t, cluster, 4, "recover-group", "0", "--accept-lost-writes", "--accept-loss")
	if !report.IsFinished || report.DecodableCount != lostCount || report.UnrecoveredCount != lostCount || report.NamelessCount != 0 ||
		int64(report.AdoptedCount) != int64(len(documents))-lostCount {
		t.Fatalf("the recovery reported %+v, expected that %d of %d documents await consent, and that no parity counts as adopted", report, lostCount, len(documents))
	}
	harness.ExpectOutputText(t, cluster.RunCommand("recover-group", "--all").ExpectExitCode(4).Stdout, fmt.Sprint(lostCount, " documents"), "--accept-decoded")
	cluster.RunCommand("get", lostName, "-").ExpectExitCode(4)

	if report = harness.RunReportCommand[recovery.Report](t, cluster, 0, "recover-group", "0", "--accept-decoded"); report.DecodedCount != lostCount || report.UnrecoveredCount != 0 {
		t.Fatalf("the consent reported %+v, expected %d decoded documents and no unrecovered one", report, lostCount)
	}
	cluster.ExpectDocuments(documents)
	cluster.ResumeRotation()
	waitForGroupStatus(cluster, "every document is rebuilt", func(status *protocol.GroupStatus) bool {
		return status.DamagedCount == 0 && status.Parity.RebuiltCount == uint64(lostCount)
	})
	harness.ExpectWorkingArchive(t, cluster, documents, destroyed...)
}
