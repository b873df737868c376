package directory

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

func drawRecord(random *rand.Rand, id protocol.PeerID, revision uint64) protocol.PeerRecord {
	texts := []string{"", "192.0.2.7", "192.0.2.7:7420", "192.0.2.7:07420", "[2001:db8::1]:1", "[2001:DB8::1]:1", "[fe80::1%eth0]:1", "[::ffff:192.0.2.7]:1", "host.example:1", "0.2.0"}
	drawText := func() string { return texts[random.IntN(len(texts))] }
	return protocol.PeerRecord{
		ID: id, Revision: revision, Address: texts[1+random.IntN(len(texts)-1)], Domain: drawText(), SoftwareVersion: drawText(),
		State: protocol.PeerState(random.IntN(4)), Fault: protocol.RefusalCannotDial[:random.IntN(2)], AbsentSince: protocol.Timestamp(random.IntN(2)) * simnet.WallClockOrigin,
		Reachability: protocol.Reachability{
			IsOutboundOnly: random.IntN(2) == 0, KeepsPorts: random.IntN(2) == 0, SecondAddress: drawText(), Relays: [2]protocol.PeerID{0, protocol.PeerID(random.IntN(2))},
		},
	}
}

func TestTableAgreesWithMapOfRecords(t *testing.T) {
	random, table, expected := rand.New(rand.NewPCG(1, 1)), NewTable(testArchive), map[protocol.PeerID]protocol.PeerRecord{}
	for revision := range uint64(20_000) {
		id := protocol.PeerID(random.Uint64N(4)*85<<56 | random.Uint64N(256)<<48 | 1)
		if record := expected[id]; record.AbsentSince != 0 && random.IntN(2) == 0 {
			table.Peers.ExpirePeer(id)
			expected[id] = protocol.PeerRecord{ID: id, Revision: record.Revision, AbsentSince: record.AbsentSince, State: record.State / protocol.PeerLeft * protocol.PeerLeft}
		} else {
			expected[id] = drawRecord(random, id, uint64(simnet.WallClockOrigin)+revision)
			table.Peers.MergePeer(expected[id])
		}
	}
	loaded := NewTable(testArchive)
	if err := loaded.MergeEncoded(table.Encode()); err != nil || loaded.GetDigest() != table.GetDigest() {
		t.Fatalf("MergeEncoded error = %v, root digest = %x; expected nil and %x", err, loaded.GetDigest(), table.GetDigest())
	}
	for _, table := range []*Table{table, loaded} {
		actual, eligibleCount := map[protocol.PeerID]protocol.PeerRecord{}, 0
		for record := range table.Peers.IterateAllRecords {
			actual[record.ID] = record
			if record.AbsentSince == 0 && table.Peers.IsEligibleIfPresent(&record) {
				eligibleCount++
			}
		}
		if !maps.Equal(actual, expected) || table.Peers.GetIDCount() != len(expected) || table.Peers.GetEligibleCount() != eligibleCount {
			t.Errorf("table has %d records and %d eligible peers, expected the %d records of the map and %d", table.Peers.GetIDCount(), table.Peers.GetEligibleCount(), len(expected), eligibleCount)
		}
	}
}

func TestStaleRecordRevivesNeitherExpiredNorRemovedPeer(t *testing.T) {
	table, stale := NewTable(testArchive), createRecords(1)[0]
	report := stale
	report.AbsentSince = simnet.WallClockOrigin + 1
	table.Peers.MergePeer(report)
	table.Peers.ExpirePeer(stale.ID)
	if table.Peers.MergePeer(stale) || table.Peers.MergePeer(report) || table.Peers.GetUnexpiredCount() != 0 || len(table.Peers.ListAbsentPeers(simnet.WallClockOrigin)) != 0 {
		t.Errorf("record = %+v, expected an expired one whose absence is no longer than reported", slices.Collect(table.Peers.IterateAllRecords))
	}
	other := NewTable(testArchive)
	for _, table := range []*Table{table, other} {
		mergeSignedOrder(t, table, protocol.Order{Serial: 1, Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{stale.ID}, RemovesRecords: true})
	}
	if table.Peers.MergePeer(stale) || table.Peers.GetIDCount() != 0 || table.GetDigest() != other.GetDigest() || !slices.Equal(table.Orders.ListRemovedPeers(), []protocol.PeerID{stale.ID}) {
		t.Errorf("table has %d records and the removed peers %v, expected only the removed peer %s", table.Peers.GetIDCount(), table.Orders.ListRemovedPeers(), stale.ID)
	}
}

func suspectNobody(protocol.PeerID) bool { return false }

func TestMonitorsIncludeThoseThatAreSuspectOrAbsent(t *testing.T) {
	table := createFullTable(700)
	original := table.GetMonitors(0, 5, 5, suspectNobody)
	expected := slices.Concat(original[2:], original[:2])
	if actual := table.GetMonitors(0, 3, 3, func(id protocol.PeerID) bool { return slices.Contains(original[:2], id) }); !slices.Equal(actual, expected) {
		t.Errorf("GetMonitors with two suspects = %v, expected %v", actual, expected)
	}
	for _, id := range original[:2] {
		record, _ := table.Peers.GetPeer(id)
		record.AbsentSince = 1
		table.Peers.MergePeer(record)
	}
	if actual := table.GetMonitors(0, 3, 3, suspectNobody); !slices.Equal(actual, expected) {
		t.Errorf("GetMonitors = %v, expected %v", actual, expected)
	}
}

func TestExchangeOfLargeTablesTransfersOnlyDifferingParts(t *testing.T) {
	c, records := startCluster(t, 0), createRecords(200_000)
	for index, record := range records[2:] {
		records[2+index] = protocol.PeerRecord{ID: record.ID, AbsentSince: 1}
	}
	c.peers = append(c.peers, c.startPeer(records[0], records[:len(records)-1]), c.startPeer(records[1], slices.Concat(records[:2], records[3:])))
	c.waitForConvergence("one missing entry on each side", 5*time.Second)
	// The two buckets have about 50 kB, and both peers may start an exchange.
	if c.byteCount > 25_000 {
		t.Errorf("the exchanges sent %d bytes, expected at most 25000", c.byteCount)
	}
}
