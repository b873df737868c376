package directory

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

type testPeer struct {
	process *simnet.Process
	table   *Table
	gossip  *Gossip
}

type testCluster struct {
	*simnet.World
	t                       *testing.T
	peers                   []*testPeer
	messageCount, byteCount int
}

// startCluster starts peerCount peers that know each other, and lets their overlay form.
func startCluster(t *testing.T, peerCount int) *testCluster {
	c := &testCluster{World: simnet.NewWorld(1), t: t}
	c.Conditions.MaxLatency = 150 * time.Millisecond
	c.ObserveSend = func(_ *simnet.Process, _ protocol.PeerID, _ protocol.Envelope, size int) {
		c.messageCount, c.byteCount = c.messageCount+1, c.byteCount+size
	}
	records := createRecords(peerCount)
	for _, record := range records {
		c.peers = append(c.peers, c.startPeer(record, records))
	}
	c.RunFor(30 * time.Second)
	return c
}

func (c *testCluster) startProcess(caller protocol.Caller, address string, contacts []protocol.PeerRecord) *testPeer {
	peer := &testPeer{process: c.StartProcess(caller, address), table: NewTable(testArchive)}
	_ = peer.table.mergeEntries(&protocol.DirectoryEntries{Peers: contacts})
	peer.process.ResolveAddress = func(id protocol.PeerID) string {
		record, _ := peer.table.Peers.GetPeer(id)
		return record.Address
	}
	return peer
}

func (c *testCluster) startPeer(self protocol.PeerRecord, contacts []protocol.PeerRecord) *testPeer {
	peer := c.startProcess(protocol.Caller{ID: self.ID, Role: protocol.RolePeer}, self.Address, contacts)
	peer.process.Run(func() { peer.gossip = NewGossip(peer.process.Reactor, peer.table, self) })
	return peer
}

func (c *testCluster) startClient(role protocol.Role) *testPeer {
	return c.startProcess(protocol.Caller{ID: protocol.PeerID(role), Role: role}, "", []protocol.PeerRecord{c.peers[0].gossip.GetSelf()})
}

func (c *testCluster) synchronizeClient(client *testPeer) {
	c.t.Helper()
	results := []error{}
	client.process.Run(func() {
		Synchronize(client.process.Reactor, client.table, c.peers[0].gossip.GetSelf().ID, func(err error) { results = append(results, err) })
	})
	if c.RunUntil(time.Minute, func() bool { return len(results) > 0 }); len(results) != 1 || results[0] != nil {
		c.t.Fatalf("Synchronize results = %v, expected one nil", results)
	}
}

func (c *testCluster) isConverged() bool {
	running := slices.DeleteFunc(slices.Clone(c.peers), func(peer *testPeer) bool { return peer.process.IsCrashed() })
	return !slices.ContainsFunc(running, func(peer *testPeer) bool { return peer.table.GetDigest() != running[0].table.GetDigest() })
}

// waitForConvergence returns the number of messages per peer that were sent meanwhile. timeout is simulated time.
func (c *testCluster) waitForConvergence(subject string, timeout time.Duration) float64 {
	c.t.Helper()
	start := c.GetNow()
	c.messageCount, c.byteCount = 0, 0
	for !c.isConverged() {
		if c.GetNow()-start > timeout {
			c.t.Fatalf("%s: tables differ after %s", subject, timeout)
		}
		c.RunFor(100 * time.Millisecond)
	}
	messagesPerPeer := float64(c.messageCount) / float64(len(c.peers))
	c.t.Logf("%s: converged in %s with %.1f messages and %d bytes per peer", subject, c.GetNow()-start, messagesPerPeer, c.byteCount/len(c.peers))
	return messagesPerPeer
}

func (p *testPeer) mergeRoute(route protocol.GroupConfig) {
	p.process.Run(func() { p.table.Routes.MergeGroupConfig(route) })
}

func TestGossipAmong2000Peers(t *testing.T) {
	testassert.SkipIfShort(t)
	c := startCluster(t, 2000)
	checkMessageCount := func(subject string, actual, limit float64) {
		if actual > limit {
			t.Errorf("%s: %.2f messages per peer, expected at most %.2f", subject, actual, limit)
		}
	}
	c.messageCount = 0
	c.RunFor(time.Minute)
	t.Logf("idle: %.2f messages per peer and second", float64(c.messageCount)/2000/60)
	checkMessageCount("one idle second", float64(c.messageCount)/2000/60, 0.3)

	c.peers[1].mergeRoute(createRoute(3, 1, 1, 2, 3))
	checkMessageCount("route", c.waitForConvergence("route", 12*time.Second), 8)

	administrator := c.startClient(protocol.RoleAdministrator)
	mergeSignedOrder(t, administrator.table, protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Domain: "10.200.0.5"})
	c.synchronizeClient(administrator)
	checkMessageCount("order", c.waitForConvergence("order", 2*time.Second), 8)

	c.messageCount, c.byteCount = 0, 0
	for index := range 20 {
		c.peers[index].mergeRoute(createRoute(protocol.GroupID(10+index), 1, 1, 2, 3, 4, 5))
		c.RunFor(3 * time.Second)
	}
	t.Logf("a change every 3 s: %.2f messages and %d bytes per peer and second", float64(c.messageCount)/2000/60, c.byteCount/2000/60)
	checkMessageCount("one second of churn", float64(c.messageCount)/2000/60, 2)
	c.waitForConvergence("churn", 12*time.Second)

	moved := c.peers[7].gossip.GetSelf()
	c.peers[7].process.Crash(false)
	moved.Revision, moved.Address = 2, "10.9.9.9:7100"
	c.peers[7] = c.startPeer(moved, createRecords(2000))
	c.waitForConvergence("new address", 4*time.Second)

	c.peers = append(c.peers, c.startPeer(protocol.PeerRecord{ID: 5, Revision: 1, Address: "joiner:1"}, createRecords(1)))
	c.waitForConvergence("joiner with one contact", 15*time.Second)
}

func TestLongSplitHeals(t *testing.T) {
	for _, peerCount := range []int{12, 200} {
		c := startCluster(t, peerCount)
		isMinority := map[protocol.PeerID]bool{}
		for _, peer := range c.peers[:peerCount*4/10] {
			isMinority[peer.process.Caller.ID] = true
		}
		c.IsCut = func(from, to protocol.PeerID) bool { return isMinority[from] != isMinority[to] }
		c.peers[0].mergeRoute(createRoute(0, 1, 1))
		c.peers[peerCount-1].mergeRoute(createRoute(1, 1, 2))
		if c.RunFor(10 * time.Minute); c.isConverged() {
			t.Fatal("tables converged across a split")
		}
		c.IsCut = func(_, _ protocol.PeerID) bool { return false }
		c.waitForConvergence("heal", 15*time.Second)
	}
}

func TestGossipSurvivesLossAndMassFailure(t *testing.T) {
	c := startCluster(t, 200)
	c.Conditions.LossProbability, c.Conditions.DuplicateProbability = 0.1, 0.1
	c.Conditions.DelayProbability, c.Conditions.MaxDelay = 0.2, 3*time.Second
	for _, peer := range c.peers[40:] {
		peer.process.Crash(false)
	}
	c.peers[0].process.Run(func() {
		c.peers[0].gossip.UpdateSelf(func(self *protocol.PeerRecord) { self.State = protocol.PeerDanger })
	})
	c.waitForConvergence("80% crashed, 10% loss", 3*time.Minute)
	if !c.peers[39].table.Peers.IsEvacuating(c.peers[0].process.Caller.ID) {
		t.Error("the danger report did not spread")
	}
}

func TestRolledBackPeerRaisesItsRevision(t *testing.T) {
	c := startCluster(t, 8)
	self := c.peers[0].gossip.GetSelf()
	c.peers[0].process.Run(func() {
		c.peers[0].gossip.UpdateSelf(func(self *protocol.PeerRecord) { self.Revision, self.State = 50, protocol.PeerDanger })
	})
	c.waitForConvergence("danger", 2*time.Second)
	c.peers[0].process.Crash(true)
	self.Address = "moved:1"
	c.peers[0] = c.startPeer(self, createRecords(8))
	c.waitForConvergence("rollback", 5*time.Second)
	self.Revision = 53 // A step of 1 would pass for the refutation of an absence.
	if actual, _ := c.peers[5].table.Peers.GetPeer(self.ID); actual != self {
		t.Errorf("record = %+v, expected %+v", actual, self)
	}
}

func TestBulkChangeIsPagedAndOverflowsIntoAntiEntropy(t *testing.T) {
	c := startCluster(t, 6)
	records := createRecords(12000)[6:]
	for index := range records {
		records[index].ID >>= 8 // One bucket spans many pages.
		records[index].State = protocol.PeerLeft
	}
	c.ObserveSend = func(_ *simnet.Process, _ protocol.PeerID, _ protocol.Envelope, size int) {
		if size > pageSize+1024 {
			t.Errorf("message has %d bytes, expected at most a page of %d", size, pageSize)
		}
	}
	c.peers[3].process.Run(func() { _ = c.peers[3].table.mergeEntries(&protocol.DirectoryEntries{Peers: records}) })
	c.waitForConvergence("bulk change", 15*time.Second)
	administrator := c.startClient(protocol.RoleAdministrator)
	if c.synchronizeClient(administrator); administrator.table.Peers.GetIDCount() != 12000 {
		t.Errorf("client has %d peers, expected 12000", administrator.table.Peers.GetIDCount())
	}
}

func TestRolesLimitPullsAndPushes(t *testing.T) {
	c := startCluster(t, 4)
	revocation := protocol.Order{Serial: 1, Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{9}}
	clients := map[protocol.Role]*testPeer{}
	for _, role := range []protocol.Role{protocol.RoleReader, protocol.RoleWriter, protocol.RoleAdministrator} {
		clients[role] = c.startClient(role)
	}
	expectedDigest := c.peers[0].table.GetDigest()
	for _, test := range []struct {
		role     protocol.Role
		request  protocol.Message
		expected protocol.Code
	}{
		{protocol.RoleReader, &protocol.DirectoryEntries{Peers: createRecords(5)}, protocol.CodeDenied},
		{protocol.RoleWriter, &protocol.DirectoryEntries{Orders: []protocol.SignedOrder{SignOrder(orderKey, revocation)}}, protocol.CodeDenied},
		{protocol.RoleAdministrator, &protocol.DirectoryEntries{Peers: createRecords(5)}, protocol.CodeDenied},
		{protocol.RoleAdministrator, &protocol.DirectoryEntries{Routes: []protocol.GroupConfig{createRoute(0, 1, 1)}}, protocol.CodeDenied},
		{protocol.RoleAdministrator, &protocol.DirectoryEntries{Orders: []protocol.SignedOrder{SignOrder(foreignKey, revocation)}}, protocol.CodeInvalid},
		{protocol.RoleReader, &protocol.CompareDirectory{}, protocol.CodeDenied},
		{protocol.RoleWriter, &protocol.PullDirectory{Parts: []protocol.BucketPart{{Bucket: firstPeerBucket}}}, protocol.CodeDenied},
		{protocol.RoleAdministrator, &protocol.PullDirectory{Parts: []protocol.BucketPart{{Bucket: bucketCount}}}, protocol.CodeInvalid},
		{protocol.RoleAdministrator, &protocol.PullDirectory{Parts: []protocol.BucketPart{{}}, Offset: -1}, protocol.CodeInvalid},
	} {
		process, actual := clients[test.role].process, protocol.CodeInternal
		process.Run(func() {
			reactor.Call(process.Reactor, c.peers[0].process.Caller.ID, test.request, time.Second, func(_ *protocol.Done, err error) {
				actual = protocol.GetCode(err)
			})
		})
		if c.RunFor(time.Second); actual != test.expected {
			t.Errorf("%s sent %+v: code = %s, expected %s", test.role, test.request, actual, test.expected)
		}
	}
	if c.peers[0].table.GetDigest() != expectedDigest {
		t.Error("a refused push changed the table")
	}
}

func FuzzGossipRequest(f *testing.F) {
	for _, request := range []protocol.Message{
		&protocol.CompareDirectory{Root: 1, Subscribe: true},
		&protocol.PullDirectory{Parts: []protocol.BucketPart{{}, {Bucket: firstPeerBucket, Part: 3}, {Bucket: bucketCount - 1}}, Offset: 1, PartBits: 2},
		&protocol.CompareParts{Buckets: []uint16{firstPeerBucket}, PartBits: 2},
		&protocol.DirectoryEntries{Peers: createRecords(2), Routes: []protocol.GroupConfig{createRoute(1, 1, 1)}},
	} {
		f.Add(protocol.Encode(protocol.Payload{Message: request}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		envelope := protocol.Envelope{Call: 1}
		if protocol.Decode(encoded, &envelope.Body) != nil {
			return
		}
		c, replyCount := startCluster(t, 2), 0
		process := c.peers[0].process
		process.Run(func() {
			process.Reactor.Deliver(c.peers[1].process.Caller, envelope, func(protocol.Envelope) { replyCount++ })
		})
		if c.RunFor(2 * time.Second); replyCount != 1 {
			t.Errorf("%T got %d replies, expected 1", envelope.Body.Message, replyCount)
		}
	})
}

func TestRoutesBeyondThePushBudgetReachEachPeerAboutOnce(t *testing.T) {
	const routeCount = 600
	c, sentCount := startCluster(t, 100), 0
	c.ObserveSend = func(_ *simnet.Process, _ protocol.PeerID, envelope protocol.Envelope, _ int) {
		switch message := envelope.Body.Message.(type) {
		case *protocol.DirectoryEntries:
			sentCount += len(message.Routes)
		case *protocol.DirectoryPage:
			sentCount += len(message.Entries.Routes)
		}
	}
	// Ten groups also have a second route at the same position, as after concurrent recoveries.
	for index := range routeCount + 10 {
		c.peers[index%97].mergeRoute(createRoute(protocol.GroupID(index%routeCount), 1, protocol.PeerID(1+index)))
	}
	c.waitForConvergence("routes", 2*time.Minute)
	if copyCount := float64(sentCount) / routeCount / float64(len(c.peers)); copyCount > 1.5 {
		t.Errorf("a peer sent each route %.2f times, expected at most 1.5", copyCount)
	}
}
