package membership

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

var (
	orderKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testArchive = directory.Archive{GroupCount: 1024, WitnessCount: 5, Epoch: 10 * time.Minute, OrderKey: orderKey.Public().(ed25519.PublicKey)}
)

type testPeer struct {
	peerContext
	process *simnet.Process
}

// testCluster runs gossip and liveness, without holders or witnesses.
type testCluster struct {
	*simnet.World
	holders []protocol.HolderLoad // In the ledger of every group.
	t       *testing.T
	peers   []*testPeer
}

func createRecord(random *rand.Rand) protocol.PeerRecord {
	host := fmt.Sprintf("198.%d.%d.%d", 18+random.IntN(2), random.IntN(256), random.IntN(256))
	return protocol.PeerRecord{
		ID: protocol.PeerID(random.Uint64()), Revision: uint64(simnet.WallClockOrigin), Address: host + ":7420", Domain: host, SoftwareVersion: "0.2.0",
	}
}

// startCluster starts peerCount peers that know each other, and lets their overlay form.
func startCluster(t *testing.T, peerCount int) *testCluster {
	c := &testCluster{World: simnet.NewWorld(1), t: t}
	c.Conditions.MaxLatency = 80 * time.Millisecond
	initial := directory.NewTable(testArchive)
	records := make([]protocol.PeerRecord, peerCount)
	for index := range records {
		records[index] = createRecord(c.Random)
		initial.Peers.MergePeer(records[index])
	}
	file := initial.Encode()
	for _, record := range records {
		c.peers = append(c.peers, c.startPeer(record, file))
	}
	c.RunFor(30 * time.Second)
	return c
}

func (c *testCluster) startPeer(self protocol.PeerRecord, tableFile []byte) *testPeer {
	process, table := c.StartProcess(protocol.Caller{ID: self.ID, Role: protocol.RolePeer}, self.Address), directory.NewTable(testArchive)
	if err := table.MergeEncoded(tableFile); err != nil {
		c.t.Fatal(err)
	}
	process.ResolveAddress = func(id protocol.PeerID) string {
		record, _ := table.Peers.GetPeer(id)
		return record.Address
	}
	peer := &testPeer{process: process}
	process.Run(func() {
		peer.peerContext = peerContext{process.Reactor, table, directory.NewGossip(process.Reactor, table, self)}
		StartLiveness(peer.reactor, table, peer.gossip, func(group protocol.GroupID) []protocol.HolderLoad {
			if table.Routes.GetGroupConfig(group).HasPeer(peer.reactor.Self) {
				return c.holders
			}
			return nil
		})
	})
	return peer
}

// splitNetwork separates the first count peers from the rest. A count of zero heals the split.
func (c *testCluster) splitNetwork(count int) {
	isMinority := map[protocol.PeerID]bool{}
	for _, peer := range c.peers[:count] {
		isMinority[peer.reactor.Self] = true
	}
	c.IsCut = func(from, to protocol.PeerID) bool { return isMinority[from] != isMinority[to] }
}

func crashPeers(peers []*testPeer) {
	for _, peer := range peers {
		peer.process.Crash(false)
	}
}

// waitUntil returns the simulated time that passed.
func (c *testCluster) waitUntil(timeout time.Duration, description string, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.GetNow()
	for !condition() {
		if c.GetNow()-start > timeout {
			c.t.Fatalf("expected within %s that %s", timeout, description)
		}
		c.RunFor(500 * time.Millisecond)
	}
	return c.GetNow() - start
}

// waitForEligiblePeers waits until each of peers takes exactly those for eligible.
func (c *testCluster) waitForEligiblePeers(timeout time.Duration, peers []*testPeer) time.Duration {
	c.t.Helper()
	return c.waitUntil(timeout, fmt.Sprintf("exactly the %d present peers are eligible", len(peers)), func() bool {
		return !slices.ContainsFunc(peers, func(peer *testPeer) bool {
			return peer.table.Peers.GetEligibleCount() != len(peers) ||
				slices.ContainsFunc(peers, func(other *testPeer) bool { return !peer.table.Peers.IsEligible(other.reactor.Self) })
		})
	})
}
