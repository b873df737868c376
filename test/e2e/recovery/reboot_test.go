package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/internal/network/session"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestKilledWitnessVotesAndRebootedOneNamesTheAbsentVoter(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	documents := testcluster.GenerateDocuments("reboot", 4, 100)
	cluster.PutDocuments(documents)
	witnesses := cluster.GetWitnesses(0)
	absent, restarted := witnesses[0], witnesses[1]
	// Without a candidate, the group cannot replace the absent witness.
	for _, peer := range cluster.GetPeers() {
		peer.Kill()
	}
	cluster.StartPeer(restarted)
	cluster.StartPeer(witnesses[2])
	cluster.WaitForGroup(0)

	cluster.CutPower(restarted)
	cluster.StartPeer(restarted)
	cluster.WaitUntil("doctor names the absent witness", func(context.Context) error {
		if output := harness.RunOnPeerDirectory(cluster, restarted, "doctor").Stdout; !strings.Contains(output, "until the peers ["+absent.ID.String()+"]") {
			return fmt.Errorf("doctor prints %q", output)
		}
		return nil
	})

	for _, peer := range cluster.GetPeers() {
		cluster.CutPower(peer)
	}
	cluster.StartAllPeers()
	cluster.ExpectDocuments(documents)
}

// startMonitoredCluster returns five witnesses of one group whose ledger names its monitors.
func startMonitoredCluster(t *testing.T) (cluster *testcluster.Cluster, witnesses []*testcluster.Peer, documents testcluster.Documents) {
	cluster = testcluster.Start(t, testcluster.Options{PeerCount: 10, GroupCount: 1, WitnessCount: 5, PausesRotation: true})
	documents = testcluster.GenerateDocuments("reboot", 4, 100)
	witnesses = cluster.GetWitnesses(0)
	cluster.WaitUntil("the group has its monitors", func(ctx context.Context) error {
		state, err := session.Call[*protocol.ReplicaState](ctx, cluster.Admin.GetSession(), witnesses[0].ID, &protocol.PollReplica{})
		if err == nil && len(state.Monitors.Peers) < protocol.MonitorCount {
			return fmt.Errorf("the monitors are %v", state.Monitors.Peers)
		}
		return err
	})
	cluster.PutDocuments(documents)
	return cluster, witnesses, documents
}

func startPeersExcept(cluster *testcluster.Cluster, absent *testcluster.Peer) {
	harness.StartEachPeer(cluster, slices.DeleteFunc(slices.Clone(cluster.GetPeers()), func(peer *testcluster.Peer) bool { return peer == absent }))
}

func TestRebootOfAllPeersBesideADeadWitnessNeedsNoAdministrator(t *testing.T) {
	t.Parallel()
	cluster, _, documents := startMonitoredCluster(t)
	dead, holder := cluster.GetLeader(0), cluster.GetHolder(slices.Sorted(maps.Keys(documents))[0])
	for _, peer := range cluster.GetPeers() {
		cluster.CutPower(peer)
	}
	startPeersExcept(cluster, dead)
	harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait", "--timeout", "60s").ExpectExitCode(0)
	harness.ExpectEmptyDisk(t, holder)
	cluster.ExpectDocuments(documents)
	cluster.PutDocuments(testcluster.GenerateDocuments("later", 4, 100))
}

func TestRestoredWitnessesWaitForTheSilentOneThatHasADelete(t *testing.T) {
	t.Parallel()
	// It exceeds the time within which intact witnesses resume.
	const refusalPeriod = 30 * time.Second
	cluster, witnesses, documents := startMonitoredCluster(t)
	name, backupPaths := slices.Sorted(maps.Keys(documents))[0], map[*testcluster.Peer]string{}
	for _, witness := range witnesses[1:] {
		cluster.PausePeer(witness)
		backupPaths[witness] = cluster.CopyDataDirectory(witness)
		cluster.ResumePeer(witness)
	}
	cluster.RunCommand("rm", name).ExpectExitCode(0)
	for _, peer := range cluster.GetPeers() {
		cluster.CutPower(peer)
	}
	for witness, path := range backupPaths {
		cluster.RestoreDataDirectory(witness, path)
	}
	startPeersExcept(cluster, witnesses[0])
	reader := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: refusalPeriod})
	if record, err := reader.Stat(t.Context(), name); client.GetCode(err) != client.CodeNoMajority {
		t.Errorf("stat of a deleted document returned version %d and error %v, expected no_majority", record.Version, err)
	}
}
