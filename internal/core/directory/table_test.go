package directory

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/internal/protocol"
)

var (
	orderKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	foreignKey  = ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
	testArchive = Archive{GroupCount: 1024, WitnessCount: 5, Epoch: 10 * time.Minute, OrderKey: orderKey.Public().(ed25519.PublicKey)}
)

func createRecords(count int) []protocol.PeerRecord {
	random := rand.New(rand.NewPCG(1, 1))
	records := make([]protocol.PeerRecord, count)
	for index := range records {
		host := fmt.Sprintf("10.200.%d.%d", index/256, index%256)
		records[index] = protocol.PeerRecord{
			ID: protocol.PeerID(random.Uint64()), Revision: 1, Address: host + ":7100", Domain: host, SoftwareVersion: "0.1.0",
		}
	}
	return records
}

func createRoute(group protocol.GroupID, position protocol.Position, peers ...protocol.PeerID) protocol.GroupConfig {
	route := protocol.GroupConfig{Group: group, Position: position}
	for _, peer := range peers {
		route.Members = append(route.Members, protocol.Member{Peer: peer, Replica: protocol.ReplicaID(peer)})
	}
	return route
}

// createFullTable returns a table with peerCount peers and a route for every group.
func createFullTable(peerCount int) *Table {
	table, records := NewTable(testArchive), createRecords(peerCount)
	_ = table.mergeEntries(&protocol.DirectoryEntries{Peers: records})
	for group := range testArchive.GroupCount {
		var peers []protocol.PeerID
		for offset := range testArchive.WitnessCount {
			peers = append(peers, records[(5*group+offset)%peerCount].ID)
		}
		table.Routes.MergeGroupConfig(createRoute(protocol.GroupID(group), 1, peers...))
	}
	return table
}

func mergeSignedOrder(t *testing.T, table *Table, order protocol.Order) {
	t.Helper()
	if isNew, err := table.MergeOrder(SignOrder(orderKey, order)); !isNew || err != nil {
		t.Fatalf("MergeOrder(%+v) = %t, %v; expected true, nil", order, isNew, err)
	}
}

func TestMergePeerKeepsHighestRevision(t *testing.T) {
	table := NewTable(testArchive)
	var changes []Change
	table.Observe(func(change Change) { changes = append(changes, change) })
	newer := protocol.PeerRecord{ID: 7, Revision: 2, Address: "b:1", State: protocol.PeerDanger}
	older := protocol.PeerRecord{ID: 7, Revision: 1, Address: "a:1"}
	results := []bool{table.Peers.MergePeer(older), table.Peers.MergePeer(newer), table.Peers.MergePeer(newer), table.Peers.MergePeer(older)}
	if expected := []bool{true, true, false, false}; !slices.Equal(results, expected) {
		t.Errorf("MergePeer results = %v, expected %v", results, expected)
	}
	if actual, _ := table.Peers.GetPeer(7); actual != newer || table.Peers.GetEligibleCount() != 0 || !table.Peers.IsEvacuating(7) {
		t.Errorf("record = %+v with eligible count %d, expected %+v with 0", actual, table.Peers.GetEligibleCount(), newer)
	}
	if expected := slices.Repeat([]Change{{Kind: ChangePeer, Peer: 7, MayHaveRestarted: true}}, 2); !slices.Equal(changes, expected) {
		t.Errorf("changes = %v, expected %v", changes, expected)
	}
}

func TestMalformedEntriesAreRejected(t *testing.T) {
	table := NewTable(testArchive)
	table.Peers.MergePeer(protocol.PeerRecord{ID: 1})
	for _, id := range []protocol.PeerID{1, 2} {
		for _, record := range []protocol.PeerRecord{
			{ID: 0},
			{ID: id, Revision: math.MaxUint64},
			{ID: id, Revision: 1, State: protocol.PeerLeft + 1},
			{ID: id, Revision: 1, Address: strings.Repeat("a", MaxAddressSize+1)},
			{ID: id, Revision: 1, Domain: strings.Repeat("a", MaxDomainSize+1)},
			{ID: id, Revision: 1, SoftwareVersion: strings.Repeat("a", MaxSoftwareVersionSize+1)},
		} {
			if table.Peers.MergePeer(record) {
				t.Errorf("MergePeer accepted %+v", record)
			}
		}
	}
	for _, route := range []protocol.GroupConfig{
		createRoute(1024, 1, 1), createRoute(math.MaxUint32, 1, 1), createRoute(0, 1), createRoute(0, 1, 1, 0),
		createRoute(0, 1, slices.Repeat([]protocol.PeerID{1}, maxMemberCount+1)...),
	} {
		if table.Routes.MergeGroupConfig(route) || len(table.Routes.GetGroupConfig(route.Group).Members) > 0 {
			t.Errorf("MergeGroupConfig accepted %+v", route)
		}
	}
}

func TestReplicaCountsFollowNewestRoutes(t *testing.T) {
	table := NewTable(testArchive)
	table.Routes.MergeGroupConfig(createRoute(0, 1, 1, 2))
	table.Routes.MergeGroupConfig(createRoute(1, 1, 1, 2))
	table.Routes.MergeGroupConfig(createRoute(1, protocol.NewPosition(1, 1), 1, 3))
	table.Routes.MergeGroupConfig(createRoute(1, 9, 4))
	for peer, expected := range map[protocol.PeerID]int{1: 2, 2: 1, 3: 1, 4: 0} {
		if actual := table.Routes.GetReplicaCount(peer); actual != expected {
			t.Errorf("GetReplicaCount(%d) = %d, expected %d", peer, actual, expected)
		}
	}
}

func TestMonitorsAreFirstEligibleNonMembersOnRing(t *testing.T) {
	table := createFullTable(700)
	var ids []protocol.PeerID
	for index := range table.Peers.GetIDCount() {
		ids = append(ids, table.Peers.GetPeerAt(index).ID)
	}
	mergeSignedOrder(t, table, protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Peers: ids[:200]})
	slices.Sort(ids)
	for group := range protocol.GroupID(64) {
		start, _ := slices.BinarySearch(ids, getRingStart(group))
		expected := slices.DeleteFunc(slices.Concat(ids[start:], ids[:start]), func(id protocol.PeerID) bool {
			isMember := table.Routes.GetGroupConfig(group).HasPeer(id)
			return isMember || !table.Peers.IsEligible(id)
		})
		for _, count := range []int{0, 3, 1000} {
			if actual := table.GetMonitors(group, count, count, suspectNobody); !slices.Equal(actual, expected[:min(count, len(expected))]) {
				t.Fatalf("GetMonitors(%d, %d) = %v, expected a prefix of %v", group, count, actual, expected)
			}
		}
	}
}

func TestMergeIsIndependentOfArrivalOrder(t *testing.T) {
	orders := []protocol.Order{
		{Serial: 1, Kind: protocol.OrderAlert, Peers: []protocol.PeerID{1, 2, 3, 3}},
		{Serial: 2, Kind: protocol.OrderClearAlert, Domain: "north"},
		{Serial: 3, Kind: protocol.OrderAlert, Domain: "south"},
		{Serial: 4, Kind: protocol.OrderClearAlert, Peers: []protocol.PeerID{4}},
		{Serial: 5, Kind: protocol.OrderSettings, Epoch: time.Second},
		{Serial: 6, Kind: protocol.OrderSettings, Epoch: time.Hour, RotationPaused: true},
		{Serial: 7, Kind: protocol.OrderDrain, Peers: []protocol.PeerID{6}},
		{Serial: 8, Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{7, 99}},
		{Serial: 9, Kind: 200, Peers: []protocol.PeerID{1}, Domain: "north"},
	}
	var entries []protocol.DirectoryEntries
	for _, order := range orders {
		entries = append(entries, protocol.DirectoryEntries{Orders: []protocol.SignedOrder{SignOrder(orderKey, order)}})
	}
	for index, domain := range []string{"north", "south", "west", "south", "south", "north", "north"} {
		for _, address := range []string{"a:1", "b:1"} {
			record := protocol.PeerRecord{ID: protocol.PeerID(index + 1), Revision: 1, Domain: domain, Address: address}
			entries = append(entries, protocol.DirectoryEntries{Peers: []protocol.PeerRecord{record}})
		}
		entries = append(entries, protocol.DirectoryEntries{Routes: []protocol.GroupConfig{createRoute(0, 5, protocol.PeerID(index+1))}})
	}
	random, rootDigests := rand.New(rand.NewPCG(2, 2)), map[digest]bool{}
	for range 50 {
		table := NewTable(testArchive)
		for _, index := range random.Perm(len(entries)) {
			if err := table.mergeEntries(&entries[index]); err != nil {
				t.Fatal(err)
			}
		}
		rootDigests[table.GetDigest()] = true
		checkFoldedOrders(t, table)
	}
	if len(rootDigests) != 1 {
		t.Errorf("arrival orders gave %d distinct root digests, expected 1", len(rootDigests))
	}
}

func checkFoldedOrders(t *testing.T, table *Table) {
	t.Helper()
	for name, test := range map[string]struct {
		predicate func(protocol.PeerID) bool
		expected  []protocol.PeerID
	}{
		"IsAlerted":    {table.Peers.IsAlerted, []protocol.PeerID{2, 3, 5}},
		"IsDraining":   {table.Orders.IsDraining, []protocol.PeerID{6}},
		"IsEvacuating": {table.Peers.IsEvacuating, []protocol.PeerID{2, 3, 5, 6}},
		"IsRevoked":    {table.Orders.IsRevoked, []protocol.PeerID{7, 99}},
		"IsEligible":   {table.Peers.IsEligible, []protocol.PeerID{1, 4}},
	} {
		for id := range protocol.PeerID(100) {
			if actual := test.predicate(id); actual != slices.Contains(test.expected, id) {
				t.Fatalf("%s(%d) = %t, expected true for exactly %v", name, id, actual, test.expected)
			}
		}
	}
	if settings := table.Orders.GetSettings(); settings != (Settings{Epoch: time.Hour, RotationPaused: true}) || table.Peers.GetEligibleCount() != 2 {
		t.Fatalf("settings = %+v, eligible count = %d; expected those of serial 6, and 2", settings, table.Peers.GetEligibleCount())
	}
	if slow, fast := table.Orders.GetNextOrderSerial(3), table.Orders.GetNextOrderSerial(500); slow != 10 || fast != 500 {
		t.Fatalf("GetNextOrderSerial at times 3 and 500 = %d and %d, expected 10 and 500", slow, fast)
	}
}

func TestInvalidOrdersAreRejected(t *testing.T) {
	revocation := protocol.Order{Serial: 1, Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{1}}
	altered := SignOrder(orderKey, revocation)
	revocation.Serial++
	altered.Body = SignOrder(orderKey, revocation).Body
	for name, test := range map[string]struct {
		order    protocol.SignedOrder
		expected protocol.Code
	}{
		"foreign key":  {SignOrder(foreignKey, revocation), protocol.CodeDenied},
		"altered body": {altered, protocol.CodeDenied},
		"no signature": {protocol.SignedOrder{Body: protocol.Encode(&revocation)}, protocol.CodeDenied},
		"zero epoch":   {SignOrder(orderKey, protocol.Order{Kind: protocol.OrderSettings}), protocol.CodeInvalid},
		"oversized":    {SignOrder(orderKey, protocol.Order{Domain: strings.Repeat("a", MaxOrderSize)}), protocol.CodeInvalid},
	} {
		table := NewTable(testArchive)
		if _, err := table.MergeOrder(test.order); protocol.GetCode(err) != test.expected || table.GetDigest() != 0 {
			t.Errorf("%s: error = %v, expected code %s and an unchanged table", name, err, test.expected)
		}
	}
}

func TestFileRoundTrip(t *testing.T) {
	table, loaded := createFullTable(300), NewTable(testArchive)
	mergeSignedOrder(t, table, protocol.Order{Serial: 1, Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{9}})
	if err := loaded.MergeEncoded(table.Encode()); err != nil || loaded.GetDigest() != table.GetDigest() || !loaded.Orders.IsRevoked(9) {
		t.Errorf("MergeEncoded error = %v, root digest = %x; expected nil and %x", err, loaded.GetDigest(), table.GetDigest())
	}
}

func TestDamagedOrForeignFileChangesNothing(t *testing.T) {
	table := NewTable(testArchive)
	_ = table.mergeEntries(&protocol.DirectoryEntries{Peers: createRecords(2)})
	encoded := table.Encode()
	foreign := NewTable(Archive{OrderKey: foreignKey.Public().(ed25519.PublicKey)})
	foreign.Peers.MergePeer(protocol.PeerRecord{ID: 1})
	files := [][]byte{foreign.Encode()}
	for offset := range encoded {
		damaged := slices.Clone(encoded)
		damaged[offset] ^= 0x10
		files = append(files, damaged, encoded[:offset])
	}
	for _, file := range files {
		loaded := NewTable(testArchive)
		if err := loaded.MergeEncoded(file); err == nil || loaded.Peers.GetIDCount() > 0 {
			t.Fatalf("MergeEncoded(%x) = %v with %d peers, expected an error and 0", file, err, loaded.Peers.GetIDCount())
		}
	}
}

func FuzzMergeEncoded(f *testing.F) {
	table := NewTable(testArchive)
	_ = table.mergeEntries(&protocol.DirectoryEntries{
		Peers: createRecords(3), Routes: []protocol.GroupConfig{createRoute(1, 1, 1, 2)},
		Orders: []protocol.SignedOrder{SignOrder(orderKey, protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Domain: "a"})},
	})
	f.Add(table.Encode()[fileHeaderSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		loaded, reloaded := NewTable(testArchive), NewTable(testArchive)
		_ = loaded.MergeEncoded(body)
		_ = loaded.MergeEncoded(fillFileHeader(append(make([]byte, fileHeaderSize), body...)))
		if err := reloaded.MergeEncoded(loaded.Encode()); err != nil || reloaded.GetDigest() != loaded.GetDigest() {
			t.Errorf("round trip error = %v, root digest = %x; expected nil and %x", err, reloaded.GetDigest(), loaded.GetDigest())
		}
	})
}

func BenchmarkLoad12000Peers(b *testing.B) {
	encoded := createFullTable(12000).Encode()
	var table *Table
	for b.Loop() {
		table = NewTable(testArchive)
		if err := table.MergeEncoded(encoded); err != nil {
			b.Fatal(err)
		}
	}
	withTable := measureHeap()
	runtime.KeepAlive(table)
	b.ReportMetric(float64(withTable-measureHeap()), "heap-bytes")
	b.ReportMetric(float64(len(encoded)), "file-bytes")
	runtime.KeepAlive(encoded)
}

func measureHeap() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

func BenchmarkIsEligible12000Peers(b *testing.B) {
	table := createFullTable(12000)
	for index := 0; b.Loop(); index++ {
		table.Peers.IsEligible(table.Peers.GetPeerAt(index * 7919 % 12000).ID)
	}
}

func TestReportAndRefutationOfAnAbsenceAreNoRestart(t *testing.T) {
	table := NewTable(testArchive)
	table.Peers.MergePeer(protocol.PeerRecord{ID: 7, Revision: 1000, Address: "a:1"})
	var actual []bool
	table.Observe(func(change Change) { actual = append(actual, change.MayHaveRestarted) })
	for _, record := range []protocol.PeerRecord{{Revision: 1000, AbsentSince: 5}, {Revision: 1001}, {Revision: 1001, AbsentSince: 9}, {Revision: 5000}} {
		record.ID, record.Address = 7, "a:1"
		table.Peers.MergePeer(record)
	}
	if expected := []bool{false, false, false, true}; !slices.Equal(actual, expected) {
		t.Errorf("MayHaveRestarted = %v, expected %v", actual, expected)
	}
}
