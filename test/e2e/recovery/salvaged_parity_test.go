package recovery

import (
	"slices"
	"testing"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

// The survivor misses the handoffs of a peer's parity, so the rebuilt group records that parity on an empty disk.
func TestSalvageSucceedsBesideOutdatedParityRecordsOfARecovery(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Parity: true, PeerCount: 12, GroupCount: 1, PausesRotation: true, Epoch: testcluster.Timeout})
	harness.StoreProtectedDocuments(t, cluster, testcluster.Documents{"notes/first": []byte("contents")})
	survivor := cluster.GetLeader(0)
	_, status := cluster.WaitForGroup(0)
	source := cluster.GetPeer(status.Holders[slices.IndexFunc(status.Holders, func(load protocol.HolderLoad) bool { return load.ObjectCount == 0 })].Holder)
	survivor.Kill()
	harness.RunOnPeerDirectory(cluster, source, "danger", "--wait").ExpectExitCode(0)
	destroyed := slices.DeleteFunc(slices.Clone(cluster.GetPeers()), func(peer *testcluster.Peer) bool { return peer == survivor })
	harness.KillEachPeer(destroyed)
	cluster.StartPeer(survivor)
	for range 3 {
		cluster.JoinPeer()
	}
	harness.DestroyPeers(cluster, destroyed...)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--reply-timeout", "2s")
	if _, status := cluster.WaitForGroup(0); !status.Recovering || status.Parity.ObjectCount == 0 {
		t.Fatalf("the group's status is %+v, expected a running recovery with records of parity", status)
	}

	cluster.StartPeer(source)
	if result := harness.RunReportCommand[admin.SalvageResult](t, cluster, 0, "salvage", source.ID.String()); result.RecordedCount != 0 {
		t.Errorf("recorded_count is %d, expected 0", result.RecordedCount)
	}
}
