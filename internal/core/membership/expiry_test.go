package membership

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

var yearPeerCount = flag.Int("year-peer-count", 1000, "live peers of TestYearOfChurn")

const day = 24 * time.Hour

func addDuration(start protocol.Timestamp, duration time.Duration) protocol.Timestamp {
	return start + protocol.Timestamp(duration.Milliseconds())
}

// skipDays steps every wall clock, and waits for the next expiry on each peer.
func (c *testCluster) skipDays(dayCount int) {
	for _, peer := range c.peers {
		peer.process.WallClockOffset += time.Duration(dayCount) * day
	}
	c.RunFor(2 * expiryInterval)
}

func TestSplitThatOutlastsAddressesHeals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 100)
	c.splitNetwork(40)
	c.waitForEligiblePeers(2*time.Minute, c.peers[:40])
	c.waitForEligiblePeers(2*time.Minute, c.peers[40:])
	c.skipDays(8)
	for _, peer := range c.peers {
		table := peer.table
		if expected := table.Peers.GetEligibleCount() + retainedAddressCount; table.Peers.GetUnexpiredCount() != expected || table.Peers.GetIDCount() != 100 {
			t.Fatalf("table has %d addresses and %d IDs, expected %d and 100", table.Peers.GetUnexpiredCount(), table.Peers.GetIDCount(), expected)
		}
		for record := range table.Peers.IterateAllRecords {
			if record.IsExpired() && (record.Domain != "" || table.Peers.IsRetired(record.ID)) {
				t.Fatalf("expired record = %+v, expected an unretired ID without address and domain", record)
			}
		}
	}
	c.splitNetwork(0)
	t.Log("heal:", c.waitForEligiblePeers(time.Minute, c.peers))
}

func TestExpiredPeerReturnsWhenNearlyAllItsContactsAreGone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 10)
	stale, self := directory.NewTable(testArchive), createRecord(c.Random)
	stale.Peers.MergePeer(c.peers[0].gossip.GetSelf())
	for record := self; stale.Peers.GetIDCount() < 1000; record = createRecord(c.Random) {
		stale.Peers.MergePeer(record)
		c.peers[0].process.Run(func() {
			c.peers[0].table.Peers.MergePeer(protocol.PeerRecord{ID: record.ID, Revision: record.Revision, AbsentSince: simnet.WallClockOrigin})
		})
	}
	c.RunFor(time.Minute)
	self.Address = "moved:7420" // Its revision does not rise, as after a rollback without a clock.
	c.peers = append(c.peers, c.startPeer(self, stale.Encode()))
	t.Log("return with 1 of 999 contacts:", c.waitForEligiblePeers(3*time.Minute, c.peers))
	if table := c.peers[5].table; table.Peers.GetUnexpiredCount() != 11 || table.Peers.GetIDCount() != 1009 {
		t.Errorf("table has %d addresses and %d IDs after the return, expected 11 and 1009", table.Peers.GetUnexpiredCount(), table.Peers.GetIDCount())
	}
}

func TestWitnessAddressDoesNotExpire(t *testing.T) {
	t.Parallel()
	const witness = protocol.PeerID(retainedAddressCount + 2)
	table := directory.NewTable(testArchive)
	for id := range witness {
		table.Peers.MergePeer(protocol.PeerRecord{ID: id + 1, Address: "host:1", AbsentSince: 1})
	}
	table.Routes.MergeGroupConfig(protocol.GroupConfig{Position: 1, Members: []protocol.Member{{Peer: witness, Replica: 1}}})
	ExpireAddresses(table, 0, simnet.WallClockOrigin)
	if expired, _ := table.Peers.GetPeer(witness - 1); table.Peers.GetUnexpiredCount() != int(witness)-1 || !expired.IsExpired() {
		t.Errorf("%d addresses remain and a record is %+v, expected only peer %d to expire", table.Peers.GetUnexpiredCount(), expired, witness-1)
	}
}

func TestRecordedHolderKeepsItsDomainAcrossWitnessReplacement(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 30)
	absent, witnesses := c.peers[18:], c.peers[:2]
	for _, peer := range absent {
		c.holders = append(c.holders, protocol.HolderLoad{Holder: peer.reactor.Self})
	}
	crashPeers(absent)
	c.peers = c.peers[:18]
	c.waitForEligiblePeers(2*time.Minute, c.peers)
	for index, members := range [][]*testPeer{witnesses[:1], witnesses, witnesses[1:]} {
		route := protocol.GroupConfig{Position: protocol.Position(index + 1)}
		for offset, member := range members {
			route.Members = append(route.Members, protocol.Member{Peer: member.reactor.Self, Replica: protocol.ReplicaID(offset + 1)})
		}
		witnesses[0].process.Run(func() { witnesses[0].table.Routes.MergeGroupConfig(route) })
		c.skipDays(8)
		c.skipDays(8)
	}
	for _, peer := range absent {
		if record, _ := witnesses[1].table.Peers.GetPeer(peer.reactor.Self); record.Domain != peer.gossip.GetSelf().Domain {
			t.Errorf("the new witness has the record %+v, expected the domain %q", record, peer.gossip.GetSelf().Domain)
		}
	}
	if count := witnesses[0].table.Peers.GetUnexpiredCount(); count != len(c.peers)+retainedAddressCount {
		t.Errorf("the former witness has %d addresses, expected %d", count, len(c.peers)+retainedAddressCount)
	}
}

// churningTable is one peer's table in an archive that replaces 5% of its peers each hour.
type churningTable struct {
	*directory.Table
	random *rand.Rand
	live   []protocol.PeerID
	now    protocol.Timestamp
}

// joinPeer adds a peer of a population in which 70% are outbound-only, 30% have IPv6, and half have a named failure domain.
func (c *churningTable) joinPeer() protocol.PeerID {
	record := createRecord(c.random)
	if c.random.Float64() < 0.7 {
		record.Reachability = protocol.Reachability{IsOutboundOnly: true, Relays: [2]protocol.PeerID{createRecord(c.random).ID, createRecord(c.random).ID}}
	}
	if c.random.Float64() < 0.3 {
		record.Reachability.SecondAddress = fmt.Sprintf("[2001:db8:%x::1]:7420", 1+c.random.IntN(0xffff))
	}
	if c.random.Float64() < 0.5 {
		record.Domain = fmt.Sprintf("region-%d", c.random.IntN(500))
	}
	if !c.Peers.MergePeer(record) {
		panic(fmt.Sprintf("the table is full at %d IDs", c.Peers.GetIDCount()))
	}
	return record.ID
}

func runChurn(peerCount int, duration, sweepInterval time.Duration) *churningTable {
	c := &churningTable{Table: directory.NewTable(testArchive), random: rand.New(rand.NewPCG(1, 1)), now: simnet.WallClockOrigin}
	for range peerCount {
		c.live = append(c.live, c.joinPeer())
	}
	departureInterval := time.Hour / time.Duration(peerCount/20)
	for range duration / sweepInterval {
		for range sweepInterval / departureInterval {
			c.now = addDuration(c.now, departureInterval)
			index := c.random.IntN(peerCount)
			record, _ := c.Peers.GetPeer(c.live[index])
			record.AbsentSince = c.now
			c.Peers.MergePeer(record)
			c.live[index] = c.joinPeer()
		}
		ExpireAddresses(c.Table, 1, c.now)
	}
	for group := range testArchive.GroupCount {
		route := protocol.GroupConfig{Group: protocol.GroupID(group), Position: 1}
		for offset := range testArchive.WitnessCount {
			route.Members = append(route.Members, protocol.Member{Peer: c.live[(5*group+offset)%peerCount], Replica: 1})
		}
		c.Routes.MergeGroupConfig(route)
	}
	c.live = nil
	return c
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // Empties the pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// The tests that measure the heap are not parallel.

func TestTableOf100000LivePeersFitsIn6MB(t *testing.T) {
	baseline := measureHeap()
	table := runChurn(100_000, 3*time.Hour, expiryInterval)
	size := measureHeap() - baseline
	t.Logf("%.2f MB for %d addresses and %d IDs", size/1e6, table.Peers.GetUnexpiredCount(), table.Peers.GetIDCount())
	if size > 6e6 || table.Peers.GetEligibleCount() != 100_000 {
		t.Errorf("%d eligible peers take %.0f bytes, expected 100000 in at most 6 MB", table.Peers.GetEligibleCount(), size)
	}
}

func TestKnownIssuePeerWithANewAddressAndNoLiveContactCannotRejoin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 10)
	returning, emptied := c.peers[9], directory.NewTable(testArchive)
	self := returning.gossip.GetSelf()
	emptied.Peers.MergePeer(c.peers[8].gossip.GetSelf())
	crashPeers(c.peers[8:])
	self.Address, self.Revision = "moved:7420", self.Revision+2
	c.startPeer(self, emptied.Encode())
	c.RunFor(10 * time.Minute)
	var violation error
	if record, _ := c.peers[0].table.Peers.GetPeer(self.ID); record.Address != self.Address {
		violation = fmt.Errorf("the address of the peer is %q, expected %q", record.Address, self.Address)
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestKnownIssueDirectoryKeepsEveryID(t *testing.T) {
	t.Parallel()
	const peerCount = 100
	var violation error
	if count := runChurn(peerCount, 366*day, 3*day).Peers.GetIDCount(); count > 100*peerCount {
		violation = fmt.Errorf("the directory of %d live peers has %d IDs after a year of churn", peerCount, count)
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestYearOfChurn(t *testing.T) {
	testassert.SkipIfShort(t)
	baseline := measureHeap()
	month := runChurn(*yearPeerCount, 30*day, 3*day)
	monthSize, monthCount := measureHeap()-baseline, month.Peers.GetIDCount()
	table := runChurn(*yearPeerCount, 366*day, 3*day)
	addedCount := table.Peers.GetIDCount() - monthCount
	checkSize := func(kind string) {
		size := measureHeap() - baseline
		sizePerID := (size - monthSize) / float64(addedCount)
		t.Logf("%.1f MB with %d addresses and %d IDs; %.2f bytes for each further %s ID", size/1e6, table.Peers.GetUnexpiredCount(), table.Peers.GetIDCount(), sizePerID, kind)
		if sizePerID > 16 || table.Peers.GetEligibleCount() != *yearPeerCount {
			t.Errorf("%d peers are eligible, expected %d and at most 16 bytes for each %s ID", table.Peers.GetEligibleCount(), *yearPeerCount, kind)
		}
	}
	checkSize("absent")
	for ids := range slices.Chunk(table.Peers.ListAbsentPeers(addDuration(table.now, time.Hour)), 1<<15) {
		if _, err := table.MergeOrder(directory.SignOrder(orderKey, protocol.Order{Kind: protocol.OrderRevoke, Peers: ids, RemovesRecords: true})); err != nil {
			t.Fatal(err)
		}
	}
	checkSize("revoked")
}

// BenchmarkEventsWith100000Peers measures the events whose duration can depend on the population.
func BenchmarkEventsWith100000Peers(b *testing.B) {
	table, serial := runChurn(100_000, 3*time.Hour, expiryInterval), uint64(0)
	for name, runEvent := range map[string]func(){
		"failed draw": func() { _ = slices.Collect(DrawPeers(table.random, table.Table)) },
		"expiry":      func() { ExpireAddresses(table.Table, 1, table.now) },
		"encoding":    func() { table.Encode() },
		"domain alert": func() {
			serial++
			testassert.RequireValue(table.MergeOrder(directory.SignOrder(orderKey, protocol.Order{Serial: serial, Kind: protocol.OrderAlert, Domain: "region-1"})))
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				runEvent()
			}
		})
	}
}
