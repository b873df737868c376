package disks

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestPeerThatLostCopiesAcceptsNothingUntilCleared(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	peer := cluster.JoinPeer()
	_, held := harness.FillPeer(t, cluster, peer, 2, 1000)
	countInformedPeers := func() (count int) {
		for _, other := range cluster.GetPeers() {
			if other != peer && harness.ReadSavedTable(t, other).Peers.GetFault(peer.ID) == protocol.RefusalDamagedDisk {
				count++
			}
		}
		return count
	}
	waitForFault := func() {
		cluster.WaitUntil("status names the peer", func(context.Context) error {
			if output := cluster.RunCommand("status").Stdout; !strings.Contains(output, peer.ID.String()) || !strings.Contains(output, "damaged_disk") {
				return fmt.Errorf("it prints %s", output)
			}
			return nil
		})
		// The status comes from the peer itself. Its fault outlasts its data directory only once the record has left it.
		cluster.WaitUntil("half of the other peers have the record with the fault", func(context.Context) error {
			if informedCount := countInformedPeers(); informedCount < len(cluster.GetPeers())/2 {
				return fmt.Errorf("%d have it", informedCount)
			}
			return nil
		})
	}
	cluster.EmptyDisk(peer)
	cluster.StartPeer(peer)
	waitForFault()

	// Neither the ledger nor the data directory shows the loss after this.
	cluster.PutDocuments(held)
	cluster.EmptyDisk(peer)
	testassert.RequireNoError(t, os.Remove(filepath.Join(peer.DataDirectory, "damage")))
	testassert.RequireNoError(t, os.RemoveAll(filepath.Join(peer.DataDirectory, "directory"))) // As if the peer had not saved it yet.
	cluster.StartPeer(peer)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "doctor").ExpectExitCode(1).Stdout, "--clear-damage")
	for index := range 20 {
		cluster.PutDocuments(testcluster.GenerateDocuments(fmt.Sprintf("later/%d", index), 1, 100))
	}
	if count := len(harness.ListPeerCopies(t, peer)); count > 0 {
		t.Fatalf("the peer has accepted %d copies, expected none", count)
	}

	peer.Kill()
	harness.RunOnPeerDirectory(cluster, peer, "doctor", "--clear-damage").ExpectExitCode(0)
	backupPath := cluster.CopyDataDirectory(peer)
	cluster.StartPeer(peer)
	_, held = harness.FillPeer(t, cluster, peer, 1, 1000)
	// A saved record of the first fault would otherwise pass for one of the second.
	cluster.WaitUntil("no other peer has a saved record with the fault", func(context.Context) error {
		if informedCount := countInformedPeers(); informedCount > 0 {
			return fmt.Errorf("%d have one", informedCount)
		}
		return nil
	})

	// The backup has the cleared record of the first loss, which does not cover the second.
	cluster.RestoreDataDirectory(peer, backupPath)
	cluster.StartPeer(peer)
	waitForFault()
	cluster.PutDocuments(held)
	cluster.RestoreDataDirectory(peer, backupPath)
	cluster.StartPeer(peer)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "doctor").ExpectExitCode(1).Stdout, "--clear-damage")
}
