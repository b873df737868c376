package operator

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestConfirmedOrderSurvivesKillOfEveryPeer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	testassert.RequireNoError(t, cluster.SetRotation(t.Context(), admin.RotationPaused)) // PauseRotation would also push the order to every peer.
	cluster.PausePeers(cluster.GetPeers()...)
	savedCount := 0
	for _, peer := range cluster.GetPeers() {
		peer.Kill()
		if harness.ReadSavedTable(t, peer).Orders.GetSettings().RotationPaused {
			savedCount++
		}
	}
	if savedCount < 3 {
		t.Errorf("%d peers have the order on disk, expected at least the 3 that confirmed it", savedCount)
	}
}

func TestAlertIsConfirmedOnlyByPeersThatSavedIt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	healthy, failing := cluster.GetPeers()[0], cluster.GetPeers()[1]
	// No file can replace a directory, so each save fails.
	cluster.PausePeer(failing)
	for _, name := range []string{"directory", "orders"} {
		path := filepath.Join(failing.DataDirectory, name)
		testassert.RequireNoError(t, errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700)))
	}
	cluster.ResumePeer(failing)

	result, err := cluster.Admin.RaiseAlert(t.Context(), admin.AlertScope{Peers: []protocol.PeerID{healthy.ID, failing.ID}})
	testassert.RequireNoError(t, err)
	healthy.Kill()
	if !harness.ReadSavedTable(t, healthy).Peers.IsAlerted(healthy.ID) {
		t.Errorf("peer %s confirmed the alert, but its disk lacks it", healthy.ID)
	}
	if len(result.UnreachablePeers) != 1 || result.UnreachablePeers[0] != failing.ID {
		t.Errorf("peers %v did not confirm the alert, expected only %s", result.UnreachablePeers, failing.ID)
	}
}

// listWitnessesFirst returns all peers, beginning with the witnesses of group 0.
func listWitnessesFirst(cluster *testcluster.Cluster) []*testcluster.Peer {
	return slices.Concat(cluster.GetWitnesses(0), harness.ListNonWitnesses(cluster))
}

// splitSevenPeers returns three peers with one witness of group 0, and four with the other two.
func splitSevenPeers(cluster *testcluster.Cluster) (minority, majority []*testcluster.Peer) {
	peers := listWitnessesFirst(cluster)
	return slices.Concat(peers[:1], peers[5:]), peers[1:5]
}

func TestOrderCountsConfirmationsAfterTheReplyTimeout(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	peers := listWitnessesFirst(cluster)
	slow := peers[2:]
	cluster.PausePeers(slow...)
	command := cluster.NewCommand("settings", "set", "rotation=paused")
	testassert.RequireNoError(t, command.Start())
	cluster.WaitUntil("the order has been pushed", func(context.Context) error {
		if !harness.ReadSavedTable(t, peers[0]).Orders.GetSettings().RotationPaused {
			return errors.New("peer 0 has not saved it")
		}
		return nil
	})
	// The survey waits one reply timeout for the paused peers.
	cluster.WaitForSurvey("a survey completes", func(*admin.Survey) bool { return true })
	cluster.ResumePeer(slow[0])
	command.WaitForOutput().ExpectExitCode(0)
}

// The later command stands for an earlier one whose clock is ahead: neither sees the other's order.
func TestSettingOfAMinorityNeverReplacesAConfirmedOne(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1})
	minority, majority := splitSevenPeers(cluster)
	runWithoutCache := func(arguments ...string) testcluster.Output {
		command := cluster.NewCommand(arguments...)
		command.Env = append(command.Environ(), "XDG_CACHE_HOME="+t.TempDir())
		return command.WaitForOutput()
	}
	expectSettings := func(epoch time.Duration) {
		t.Helper()
		settings := testcluster.ParseJSON[admin.Settings](runWithoutCache("settings", "get", "--json").ExpectExitCode(0))
		if settings.GetEpoch() != epoch || settings.Rotation != admin.RotationPaused {
			t.Errorf("the settings are %+v, expected the epoch %s and a pause", settings, epoch)
		}
	}
	reconnectAdmin := cluster.DisconnectAdmin()
	harness.KillEachPeer(minority)
	runWithoutCache("settings", "set", "epoch=2h").ExpectExitCode(0)
	harness.KillEachPeer(majority)
	harness.StartEachPeer(cluster, minority)
	provisional := runWithoutCache("settings", "set", "epoch=3h", "rotation=paused")
	expectSettings(3 * time.Hour)

	harness.StartEachPeer(cluster, majority)
	reconnectAdmin()
	for _, peer := range slices.Repeat(cluster.GetPeers(), 2) {
		cluster.WaitUntil("the peer exchanges its orders", func(ctx context.Context) error { return cluster.Admin.GetSession().Synchronize(ctx, peer.ID) })
	}
	expectSettings(2 * time.Hour)
	harness.ExpectOutputText(t, provisional.ExpectExitCode(4).Stderr, "only 3 of 7")
}

func TestJoinersLetOnlyOneSideOfASplitConfirmASetting(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1, Weight: 9})
	minority, majority := splitSevenPeers(cluster)
	joiners := []*testcluster.Peer{testassert.RequireValue(cluster.InvitePeer()), testassert.RequireValue(cluster.InvitePeer())}
	setEpoch := func(epoch string) testcluster.Output {
		command := cluster.NewCommand("settings", "set", "epoch="+epoch)
		command.Env = append(command.Environ(), "XDG_CACHE_HOME="+t.TempDir())
		return command.WaitForOutput()
	}
	reconnectAdmin := cluster.DisconnectAdmin()
	harness.KillEachPeer(minority)
	setEpoch("2h").ExpectExitCode(0)
	harness.KillEachPeer(majority)
	harness.StartEachPeer(cluster, slices.Concat(minority, joiners))
	cluster.WaitUntil("each running peer has saved both joiners", func(context.Context) error {
		if slices.ContainsFunc(slices.Concat(minority, joiners), func(peer *testcluster.Peer) bool { return harness.ReadSavedTable(t, peer).Peers.GetIDCount() < 9 }) {
			return errors.New("a table has fewer than 9 peers")
		}
		return nil
	})
	harness.ExpectOutputText(t, setEpoch("3h").ExpectExitCode(4).Stderr, "1 of 3 witnesses")
	harness.StartEachPeer(cluster, majority)
	reconnectAdmin()
	if epoch := getMergedEpoch(cluster); epoch != 2*time.Hour {
		t.Errorf("the epoch is %s, expected the confirmed 2h", epoch)
	}
}

// getMergedEpoch returns the epoch that results from the orders of all peers.
func getMergedEpoch(cluster *testcluster.Cluster) time.Duration {
	for _, peer := range cluster.GetPeers() {
		cluster.WaitUntil("the peer exchanges its orders", func(ctx context.Context) error { return cluster.Admin.GetSession().Synchronize(ctx, peer.ID) })
	}
	return cluster.Admin.GetSettings().GetEpoch()
}
