package parity

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// waitForGroups waits until isSatisfied accepts the status of every group.
func waitForGroups(cluster *testcluster.Cluster, condition string, isSatisfied func(*protocol.GroupStatus) bool) {
	cluster.WaitUntil(condition, func(ctx context.Context) error {
		for _, id := range cluster.Admin.GetArchive().ListGroupIDs() {
			_, status, err := cluster.Admin.GetGroupStatus(ctx, id, protocol.GetGroupStatus{IncludeHolders: true})
			if err != nil {
				return err
			}
			if !isSatisfied(status) {
				return fmt.Errorf("group %d has parity status %+v and holders %+v", id, status.Parity, status.Holders)
			}
		}
		return nil
	})
}

// chooseWave returns peerCount of candidates, among which no group has more than two witnesses.
func chooseWave(cluster *testcluster.Cluster, candidates []*testcluster.Peer, peerCount int) (wave []*testcluster.Peer) {
	var groups [][]*testcluster.Peer
	for _, id := range cluster.Admin.GetArchive().ListGroupIDs() {
		groups = append(groups, cluster.GetWitnesses(id))
	}
	for _, index := range rand.Perm(len(candidates)) {
		extended := append(slices.Clone(wave), candidates[index])
		losesMajority := func(witnesses []*testcluster.Peer) bool {
			return len(slices.DeleteFunc(slices.Clone(witnesses), func(peer *testcluster.Peer) bool { return !slices.Contains(extended, peer) })) > 2
		}
		if len(wave) < peerCount && !slices.ContainsFunc(groups, losesMajority) {
			wave = extended
		}
	}
	return wave
}

func TestFifteenOfFortyPeersAreDestroyedInThreeWaves(t *testing.T) {
	t.Parallel()
	const waveCount, waveSize, deleteCount = 3, 5, 20
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 40, GroupCount: 4, WitnessCount: 5, Epoch: 5 * time.Second, Parity: true})
	// The default of 144 epochs would outlast the test, which also expects the rebuilds.
	cluster.RunCommand("settings", "set", "rebuild_after=30s").ExpectExitCode(0)
	documents := testcluster.GenerateDocuments("papers/", 300, 3000)
	maps.Copy(documents, testcluster.GenerateDocuments("scans/", 60, 200_000))
	cluster.PutDocuments(documents)
	waitForGroups(cluster, "every document is protected", func(status *protocol.GroupStatus) bool {
		return status.Parity.UnprotectedCount+status.Parity.UndispersedCount == 0
	})
	cluster.WaitForHandoffs(1, documents.ListNames()...)

	var destroyed []*testcluster.Peer
	var deletedNames []string
	isDestroyed := func(peer *testcluster.Peer) bool { return slices.Contains(destroyed, peer) }
	for range waveCount {
		wave := chooseWave(cluster, slices.DeleteFunc(cluster.GetPeers(), isDestroyed), waveSize)
		// Five peers rarely have more than 8 shards of a stripe. A second such wave would show a fault of placement, so it is not checked.
		if !harness.IsLossTolerated(cluster, wave...) {
			wave = chooseWave(cluster, slices.DeleteFunc(cluster.GetPeers(), isDestroyed), waveSize)
		}
		for _, peer := range wave {
			peer.Kill()
		}
		destroyed = append(destroyed, wave...)
		start := time.Now()
		cluster.ExpectDocuments(documents)
		names := documents.ListNames()
		for _, index := range rand.Perm(len(names))[:deleteCount] {
			testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), names[index], client.DeleteOptions{}))
			delete(documents, names[index])
			deletedNames = append(deletedNames, names[index])
		}
		t.Logf("every document was read, and %d were deleted, within %s", deleteCount, time.Since(start))
		cluster.WaitForFullStrength()
		waitForGroups(cluster, "no record names a destroyed peer", func(status *protocol.GroupStatus) bool {
			return status.Parity.UnprotectedCount+status.Parity.UndispersedCount+status.Parity.DegradedStripeCount == 0 &&
				!slices.ContainsFunc(status.Holders, func(load protocol.HolderLoad) bool {
					return load.ObjectCount+load.ParityCount > 0 && isDestroyed(cluster.GetPeer(load.Holder))
				})
		})
		t.Logf("the wave was repaired within %s", time.Since(start))
	}
	if len(destroyed) != waveCount*waveSize {
		t.Fatalf("%d peers were destroyed, expected %d", len(destroyed), waveCount*waveSize)
	}
	cluster.ExpectDocuments(documents)
	cluster.WaitForSingleCopies(len(documents), destroyed...)
	for _, name := range deletedNames {
		if _, err := testcluster.ReadDocument(t.Context(), cluster.Client, name, client.GetOptions{}); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("the read of deleted document %s has error %v, expected %v", name, err, client.ErrNotFound)
		}
	}
}
