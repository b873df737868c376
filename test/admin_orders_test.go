package test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"custody/internal/core/directory"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func readSavedTable(t *testing.T, peer *testcluster.Peer) *directory.Table {
	t.Helper()
	opened, err := datadir.Open(peer.DataDirectory)
	testassert.RequireNoError(t, err)
	table, err := opened.ReadTable()
	testassert.RequireNoError(t, err)
	return table
}

func TestConfirmedOrderSurvivesKillOfEveryPeer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.PauseRotation()
	cluster.PausePeers(cluster.GetPeers()...)
	savedCount := 0
	for _, peer := range cluster.GetPeers() {
		peer.Kill()
		if readSavedTable(t, peer).GetSettings().RotationPaused {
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
	if !readSavedTable(t, healthy).IsAlerted(healthy.ID) {
		t.Errorf("peer %s confirmed the alert, but its disk lacks it", healthy.ID)
	}
	if len(result.UnreachablePeers) != 1 || result.UnreachablePeers[0] != failing.ID {
		t.Errorf("peers %v did not confirm the alert, expected only %s", result.UnreachablePeers, failing.ID)
	}
}

func TestOrderCountsConfirmationsAfterTheReplyTimeout(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	slow := cluster.GetPeers()[2:]
	cluster.PausePeers(slow...)
	command := cluster.NewCommand("settings", "set", "rotation=paused")
	testassert.RequireNoError(t, command.Start())
	cluster.WaitUntil("the order has been pushed", func(context.Context) error {
		if !readSavedTable(t, cluster.GetPeers()[0]).GetSettings().RotationPaused {
			return errors.New("peer 0 has not saved it")
		}
		return nil
	})
	// The survey waits one reply timeout for the paused peers.
	cluster.WaitForSurvey("a survey completes", func(*admin.Survey) bool { return true })
	cluster.ResumePeer(slow[0])
	command.WaitForOutput().ExpectExitCode(0)
}
