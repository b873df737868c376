package peers

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/operator/admin"
	"custody/internal/peer/control"
	"custody/internal/storage/datadir"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func waitForEmptyDisk(t *testing.T, cluster *testcluster.Cluster, peer *testcluster.Peer) {
	cluster.WaitUntil("the peer has no copy", func(context.Context) error {
		if count := len(harness.ListPeerCopies(t, peer)); count > 0 {
			return fmt.Errorf("it has %d", count)
		}
		return nil
	})
}

func TestAlertedPeerEvacuatesAfterARestartDuringItsPause(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 40)
	peer, _ := harness.FindLargestHolder(cluster, documents)
	// A running peer would be empty at once, so the test saves the alert on its disk as that peer would.
	peer.Kill()
	peersPath := harness.WriteInputFile(t, "peers", peer.ID.String())
	cluster.RunCommand("alert", "--peers", peersPath)
	other := cluster.GetPeers()[(peer.Index+1)%len(cluster.GetPeers())]
	cluster.WaitUntil("another peer has saved the alert", func(context.Context) error {
		if !harness.ReadSavedTable(t, other).Peers.IsAlerted(peer.ID) {
			return fmt.Errorf("peer %d has not", other.Index)
		}
		return nil
	})
	directory, err := datadir.Open(peer.DataDirectory)
	testassert.RequireNoError(t, err)
	locked, err := directory.Lock()
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, locked.SaveOrders(harness.ReadSavedTable(t, other).EncodeOrders(0)))
	testassert.RequireNoError(t, locked.Close())
	testassert.RequireNoError(t, directory.RecordPause(true))

	cluster.StartPeer(peer)
	cluster.RunCommand("alert", "--peers", peersPath, "--wait").ExpectExitCode(0)
	waitForPauseState(cluster, peer, true)
	harness.ExpectEmptyDisk(t, peer)
	cluster.ExpectDocuments(documents)
}

func TestAlertReachesAPausedPeerThatStillHasDocuments(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 40)
	peer, _ := harness.FindLargestHolder(cluster, documents)
	peer.Kill()
	directory := testassert.RequireValue(datadir.Open(peer.DataDirectory))
	initial := testassert.RequireValue(directory.ReadTraffic())
	defer startOutsideActiveHours(t, cluster, peer)()
	cluster.WaitUntil("a poll before the alert has been counted", func(context.Context) error {
		usage, err := directory.ReadTraffic()
		if err == nil && usage.ByteCount == initial.ByteCount {
			return fmt.Errorf("the count is still %d bytes", usage.ByteCount)
		}
		return err
	})

	cluster.RunCommand("alert", "--peers", harness.WriteInputFile(t, "peers", peer.ID.String()), "--wait", "--timeout", "4m").ExpectExitCode(0)
	waitForPauseState(cluster, peer, true)
	harness.ExpectEmptyDisk(t, peer)
	cluster.ExpectDocuments(documents)
}

func TestPausingPeerReportsItsEmptyDiskToALateAlertWait(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	documents := testcluster.GenerateDocuments("b", 40, 500_000)
	cluster.PutDocuments(documents)
	peer, _ := harness.FindLargestHolder(cluster, documents)
	harness.RestartWithArguments(cluster, peer, "--max-upload", "200kbit/s")
	harness.RunOnPeerDirectory(cluster, peer, "pause").ExpectExitCode(0)
	peersPath := harness.WriteInputFile(t, "peers", peer.ID.String())
	cluster.RunCommand("alert", "--peers", peersPath).ExpectExitCode(0)
	waitForEmptyDisk(t, cluster, peer)
	time.Sleep(6 * time.Second) // The peer would have paused by now.

	cluster.RunCommand("alert", "--peers", peersPath, "--wait", "--timeout", "1m").ExpectExitCode(0)
	waitForPauseState(cluster, peer, true)
}

func TestPausedPeerAnnouncesTheEndOfItsDanger(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	peer := cluster.GetPeers()[0]
	harness.RunOnPeerDirectory(cluster, peer, "pause").ExpectExitCode(0)
	waitForPauseState(cluster, peer, true)
	harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait").ExpectExitCode(0)
	harness.WaitForListedPeer(cluster, peer, "it is in danger", func(listed admin.Peer) bool { return listed.State == admin.StateDanger })
	cluster.StopPeer(peer)
	harness.RunOnPeerDirectory(cluster, peer, "danger", "--clear").ExpectExitCode(0)

	cluster.StartPeer(peer)
	waitForPauseState(cluster, peer, true)
	harness.WaitForListedPeer(cluster, peer, "it is not in danger", func(listed admin.Peer) bool { return listed.State != admin.StateDanger && !listed.HasReportedDanger })
}

// startOutsideActiveHours starts a stopped peer whose active hours begin in two hours.
func startOutsideActiveHours(t *testing.T, cluster *testcluster.Cluster, peer *testcluster.Peer) (killPeer func()) {
	hours := formatHours(time.Now().Add(2*time.Hour), time.Now().Add(3*time.Hour))
	command := cluster.NewCommand(slices.Concat([]string{"peer", "--data-dir", peer.DataDirectory, "--active-hours", hours}, peer.Arguments)...)
	testassert.RequireNoError(t, command.Start())
	waitForPauseState(cluster, peer, true)
	return func() {
		testassert.RequireNoError(t, command.Process.Kill())
		command.WaitForOutput()
	}
}

func TestPeerAcceptsNothingBetweenAClearedDangerAndItsPause(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Epoch: 2 * time.Second})
	documents := harness.StoreGeneratedDocuments(cluster, 80)
	peer := cluster.GetPeers()[0]
	cluster.StopPeer(peer)
	killPeer := startOutsideActiveHours(t, cluster, peer)
	defer killPeer()
	harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait").ExpectExitCode(0)
	harness.RunOnPeerDirectory(cluster, peer, "danger", "--clear").ExpectExitCode(0)

	cluster.WaitUntil("the peer has paused", func(ctx context.Context) error {
		report, err := control.GetReport(ctx, peer.DataDirectory, control.Request{})
		if err != nil || report.Pause != "" {
			return err
		}
		if copyCount, replicaCount := report.Status.Holder.ReceivedCount, report.Status.Witness.ReplicaCount; copyCount > 0 || replicaCount > 0 {
			t.Fatalf("the peer has accepted %d copies and %d replicas outside its active hours, expected none", copyCount, replicaCount)
		}
		return fmt.Errorf("peer %d is running", peer.Index)
	})
	cluster.ExpectDocuments(documents)
}

func TestPeerCompletesItsHandoffsBetweenAClearedDangerAndItsPause(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 40)
	peer, _ := harness.FindLargestHolder(cluster, documents)
	peer.Kill()
	killPeer := startOutsideActiveHours(t, cluster, peer)
	defer killPeer()
	receivers := slices.DeleteFunc(slices.Clone(cluster.GetPeers()), func(other *testcluster.Peer) bool { return other == peer })
	for _, receiver := range receivers {
		cluster.PausePeer(receiver)
	}
	harness.RunOnPeerDirectory(cluster, peer, "danger")
	waitForPauseState(cluster, peer, false)
	harness.RunOnPeerDirectory(cluster, peer, "danger", "--clear").ExpectExitCode(0)
	time.Sleep(12 * time.Second) // The peer announces the end of its danger for 10 s.
	for _, receiver := range receivers {
		cluster.ResumePeer(receiver)
	}

	waitForPauseState(cluster, peer, true)
	if count := len(harness.ListPeerCopies(t, peer)); count != 0 {
		t.Fatalf("the peer has paused with %d copies, expected 0", count)
	}
	cluster.ExpectDocuments(documents)
}
