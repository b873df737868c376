package membership

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

func TestVanishedPeersBecomeAbsentAndReturn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 376)
	crashPeers(c.peers[375:])
	t.Log("one peer:", c.waitForEligiblePeers(35*time.Second, c.peers[:375]))
	crashPeers(c.peers[40:375])
	t.Log("336 of 376 peers:", c.waitForEligiblePeers(2*time.Minute, c.peers[:40]))

	self := c.peers[40].gossip.GetSelf()
	self.Revision, self.Address = self.Revision+1, "moved:7420"
	c.peers[40] = c.startPeer(self, c.peers[40].table.Encode())
	t.Log("return:", c.waitForEligiblePeers(30*time.Second, c.peers[:41]))
}

func TestSingleAlertedPeerIsReportedBesideManyAbsentOnes(t *testing.T) {
	t.Parallel()
	const presentCount = 20
	c := startCluster(t, presentCount+maxReportedGapCount)
	crashPeers(c.peers[presentCount:])
	c.waitForEligiblePeers(2*time.Minute, c.peers[:presentCount])
	observer, alerted := c.peers[0], c.peers[presentCount-1]
	order := protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Peers: []protocol.PeerID{alerted.reactor.Self}}
	observer.process.Run(func() {
		if _, err := observer.table.MergeOrder(directory.SignOrder(orderKey, order)); err != nil {
			t.Error(err)
		}
	})
	c.waitForEligiblePeers(time.Minute, c.peers[:presentCount-1])
	crashPeers([]*testPeer{alerted})
	c.waitUntil(time.Minute, "the alerted peer is absent", func() bool { return observer.table.Peers.IsAbsent(alerted.reactor.Self) })
}

func TestPausedPeerRefutesItsAbsence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 20)
	c.peers[19].process.Pause()
	c.waitForEligiblePeers(time.Minute, c.peers[:19])
	c.peers[19].process.Resume()
	c.waitForEligiblePeers(5*time.Second, c.peers)
}

func (c *testCluster) failOnReport(isExpected func(protocol.PeerID) bool) {
	for _, peer := range c.peers {
		peer.table.Observe(func(change directory.Change) {
			if peer.table.Peers.IsReportedAbsent(change.Peer) && !isExpected(change.Peer) {
				c.t.Fatalf("peer %s has a report about %s at %s", peer.reactor.Self, change.Peer, c.GetNow())
			}
		})
	}
}

func TestOneBrokenLinkCausesNoReport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 20)
	ring := slices.Collect(c.peers[0].table.Peers.IterateRing(0))
	c.IsCut = func(from, to protocol.PeerID) bool { return from^to == ring[0]^ring[1] }
	c.failOnReport(func(protocol.PeerID) bool { return false })
	c.RunFor(10 * time.Minute)
}

func TestIsolatedPeerReportsNobody(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 20)
	c.failOnReport(func(id protocol.PeerID) bool { return id == c.peers[0].reactor.Self })
	c.splitNetwork(1)
	c.RunFor(10 * time.Minute)
	c.waitForEligiblePeers(0, c.peers[1:])
	c.splitNetwork(0)
	c.waitForEligiblePeers(10*time.Second, c.peers)
}

func TestHealOfSplitMakesNoPeerAbsentOnItsOwnSide(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 200)
	c.splitNetwork(80)
	c.waitForEligiblePeers(2*time.Minute, c.peers[:80])
	c.waitForEligiblePeers(time.Minute, c.peers[80:])
	c.splitNetwork(0)
	for range 60 {
		c.RunFor(500 * time.Millisecond)
		for _, peer := range c.peers[80:] {
			if count := peer.table.Peers.GetEligibleCount(); count < 120 {
				t.Fatalf("peer %s takes %d peers for eligible after the heal, expected at least 120", peer.reactor.Self, count)
			}
		}
	}
	c.waitForEligiblePeers(0, c.peers)
}

func TestDrawPeersIsUniformPermutation(t *testing.T) {
	t.Parallel()
	const peerCount, drawCount = 6, 12000
	random, table := rand.New(rand.NewPCG(1, 1)), directory.NewTable(testArchive)
	for range peerCount {
		table.Peers.MergePeer(createRecord(random))
	}
	ring := slices.Collect(table.Peers.IterateRing(0))
	var counts [peerCount * peerCount]int // By peer and position.
	for range drawCount {
		drawn := slices.Collect(DrawPeers(random, table))
		if !slices.Equal(slices.Sorted(slices.Values(drawn)), ring) {
			t.Fatalf("drew %v, expected a permutation of %v", drawn, ring)
		}
		for position, id := range drawn {
			counts[slices.Index(ring, id)*peerCount+position]++
		}
	}
	if expected := drawCount / peerCount; slices.Min(counts[:]) < expected*9/10 || slices.Max(counts[:]) > expected*11/10 {
		t.Errorf("counts by peer and position = %v, expected about %d each", counts, expected)
	}
}
