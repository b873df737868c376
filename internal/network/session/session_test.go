package session

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/core/standing"
	"custody/internal/network/eventloop"
	"custody/internal/network/transport"
	"custody/internal/protocol"
	"custody/test/testassert"
)

const (
	clientID    protocol.PeerID   = 100
	testApplied protocol.Position = 42
)

type testArchive struct {
	t          *testing.T
	authority  *identity.Authority
	orderKey   ed25519.PrivateKey
	parameters directory.Archive
	options    Options
	clientRole protocol.Role
	peers      []*testPeer
}

type testPeer struct {
	*eventloop.Host
	table  *directory.Table
	record protocol.PeerRecord
}

func newTestArchive(t *testing.T) *testArchive {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	return &testArchive{
		t: t, authority: testassert.RequireValue(identity.CreateAuthority()), orderKey: key, options: Options{CacheDirectory: t.TempDir()},
		clientRole: protocol.RoleReader,
		parameters: directory.Archive{GroupCount: 1, WitnessCount: 3, Epoch: time.Minute, OrderKey: key.Public().(ed25519.PublicKey)},
	}
}

func (a *testArchive) issueCredentials(id protocol.PeerID, role protocol.Role) identity.Credentials {
	return testassert.RequireValue(a.authority.Issue(protocol.Caller{ID: id, Role: role}, time.Now().Add(time.Hour)))
}

// startPeer starts a peer that all others know, and that answers group requests and streams with Done.
func (a *testArchive) startPeer(id protocol.PeerID) *testPeer {
	listener := testassert.RequireValue(transport.Listen("127.0.0.1:0"))
	peer := &testPeer{
		table:  directory.NewTable(a.parameters),
		record: protocol.PeerRecord{ID: id, Revision: uint64(len(a.peers) + 1), Address: listener.Addr().String()},
	}
	subject := testassert.RequireValue(identity.Load(a.issueCredentials(id, protocol.RolePeer)))
	peer.Host = eventloop.NewHost(eventloop.HostConfig{Identity: subject, Table: peer.table})
	a.t.Cleanup(peer.Close)
	peer.Endpoint.Serve(listener, func(stream *transport.Stream, _ protocol.Message) { _ = stream.WriteMessage(&protocol.Done{}) })
	peer.Run(func() {
		gossip := directory.NewGossip(peer.Reactor, peer.table, peer.record)
		reactor.Handle(peer.Reactor, func(request reactor.Request, _ *protocol.GroupRequest) {
			if !peer.GetRemoteAddress().Addr().IsLoopback() {
				a.t.Errorf("remote address is %s, expected loopback", peer.GetRemoteAddress())
			}
			request.Reply(&protocol.GroupResponse{Leader: id, Applied: testApplied, Body: protocol.Operation{Message: &protocol.Done{}}})
		})
		standing.NewMonitor(peer.Reactor, peer.table, gossip, routing.New(peer.Reactor, peer.table))
	})
	a.peers = append(a.peers, peer)
	a.updateTables(func(table *directory.Table) {
		for _, other := range a.peers {
			table.Peers.MergePeer(other.record)
		}
	})
	return peer
}

func (a *testArchive) updateTables(update func(*directory.Table)) {
	for _, peer := range a.peers {
		peer.Run(func() { update(peer.table) })
	}
}

func (a *testArchive) assignGroup(peer protocol.PeerID) {
	route := protocol.GroupConfig{Position: protocol.Position(peer), Members: []protocol.Member{{Peer: peer, Replica: 1}}}
	a.updateTables(func(table *directory.Table) { table.Routes.MergeGroupConfig(route) })
}

func (a *testArchive) openSession(contacts ...protocol.PeerRecord) (*Session, error) {
	membership := &profile.Membership{
		Archive: profile.ConvertArchive(a.parameters), Credentials: a.issueCredentials(clientID, a.clientRole),
	}
	for _, record := range contacts {
		membership.Contacts = append(membership.Contacts, profile.Contact{ID: record.ID, Address: record.Address})
	}
	s, err := Open(a.t.Context(), membership, a.options)
	if err == nil {
		a.t.Cleanup(s.Close)
	}
	return s, err
}

// createUnresponsiveContact returns an address that accepts connections and never answers.
func createUnresponsiveContact(t *testing.T, id protocol.PeerID) protocol.PeerRecord {
	listener := testassert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return protocol.PeerRecord{ID: id, Revision: 1, Address: listener.Addr().String()}
}

func pingPeer(ctx context.Context, s *Session, peer protocol.PeerID) error {
	_, err := Call[*protocol.Done](ctx, s, peer, &protocol.Ping{})
	return err
}

func TestOpenSkipsDeadAndUnresponsiveContacts(t *testing.T) {
	archive := newTestArchive(t)
	archive.options.Transport.DialTimeout = time.Hour
	dead, live := archive.startPeer(1), archive.startPeer(2)
	dead.Close()
	_, err := archive.openSession(dead.record)
	testassert.RequireCode(t, err, protocol.CodeUnreachable)
	s := testassert.RequireValue(archive.openSession(dead.record, createUnresponsiveContact(t, 3), createUnresponsiveContact(t, 4), live.record))
	testassert.RequireCode(t, pingPeer(t.Context(), s, 2), protocol.CodeOK)
}

func TestProfileOutlivesItsContacts(t *testing.T) {
	archive := newTestArchive(t)
	bootstrapMember := archive.startPeer(1)
	previous := bootstrapMember
	for id := protocol.PeerID(2); id < 5; id++ {
		next := archive.startPeer(id)
		testassert.RequireValue(archive.openSession(bootstrapMember.record)).Close()
		previous.Close()
		previous = next
	}
	testassert.RequireCode(t, pingPeer(t.Context(), testassert.RequireValue(archive.openSession(bootstrapMember.record)), 4), protocol.CodeOK)
}

func TestContactOverridesStaleCachedAddress(t *testing.T) {
	archive := newTestArchive(t)
	original := archive.startPeer(1)
	testassert.RequireValue(archive.openSession(original.record)).Close()
	moved := archive.startPeer(1)
	original.Close()
	_, err := archive.openSession(moved.record)
	testassert.RequireCode(t, err, protocol.CodeOK)
}

func TestUnknownPeerMakesAdministratorRefresh(t *testing.T) {
	archive := newTestArchive(t)
	archive.clientRole = protocol.RoleAdministrator
	s := testassert.RequireValue(archive.openSession(archive.startPeer(1).record))
	archive.startPeer(2)
	testassert.RequireCode(t, pingPeer(t.Context(), s, 2), protocol.CodeOK)
	archive.startPeer(3)
	stream := testassert.RequireValue(s.OpenStream(t.Context(), 3))
	defer stream.Close()
	_ = stream.WriteMessage(&protocol.ReadRequest{})
	testassert.RequireValue(stream.ReadMessage())
	testassert.RequireCode(t, pingPeer(t.Context(), s, 9), protocol.CodeUnreachable)
}

func TestGroupCallFollowsReplacedWitnesses(t *testing.T) {
	archive := newTestArchive(t)
	contact, witness := archive.startPeer(1), archive.startPeer(2)
	archive.assignGroup(2)
	s := testassert.RequireValue(archive.openSession(contact.record))
	witness.Close()
	archive.startPeer(3)
	archive.assignGroup(3)
	_, err := CallGroup[*protocol.Done](t.Context(), s, 0, &protocol.Ping{})
	testassert.RequireCode(t, err, protocol.CodeOK)
	if s.GetApplied(0) != testApplied || s.GetLeader(0) != 3 {
		t.Errorf("applied is %d and leader %s, expected %d and 3", s.GetApplied(0), s.GetLeader(0), testApplied)
	}
}

func TestCallsEndWithContextOrSession(t *testing.T) {
	archive := newTestArchive(t)
	s := testassert.RequireValue(archive.openSession(archive.startPeer(1).record))
	unresponsive := createUnresponsiveContact(t, 2)
	s.AccessTable(func(table *directory.Table) { table.Peers.MergePeer(unresponsive) })
	callGroup := func(ctx context.Context) error {
		_, err := CallGroup[*protocol.Done](ctx, s, 0, &protocol.Ping{})
		return err
	}
	for expected, call := range map[protocol.Code]func(context.Context) error{
		protocol.CodeNoMajority:  callGroup,
		protocol.CodeUnreachable: func(ctx context.Context) error { return pingPeer(ctx, s, 2) },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		err := call(ctx)
		cancel()
		if testassert.RequireCode(t, err, expected); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected the deadline", err)
		}
	}
	go s.Close()
	if err := callGroup(t.Context()); !errors.Is(err, errClosed) {
		t.Errorf("error is %v, expected %v", err, errClosed)
	}
}

func TestRevokedAndForeignClientsAreDenied(t *testing.T) {
	archive := newTestArchive(t)
	contact := archive.startPeer(1).record
	s := testassert.RequireValue(archive.openSession(contact))
	order := directory.SignOrder(archive.orderKey, protocol.Order{Serial: 1, Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{clientID}})
	archive.updateTables(func(table *directory.Table) { testassert.RequireValue(table.MergeOrder(order)) })
	if pingPeer(t.Context(), s, 1) == nil {
		t.Error("the open connection of a revoked client was served")
	}
	_, err := archive.openSession(contact)
	testassert.RequireCode(t, err, protocol.CodeDenied)
	_, err = newTestArchive(t).openSession(contact)
	testassert.RequireCode(t, err, protocol.CodeUnreachable)
	testassert.RequireErrorText(t, err, "another archive")
}

// A revoked peer hears no more gossip, so a client that kept asking it would never learn of the revocation.
func TestRefreshDoesNotStayWithARevokedPeer(t *testing.T) {
	archive := newTestArchive(t)
	archive.clientRole = protocol.RoleAdministrator
	revoked := archive.startPeer(1)
	opened := testassert.RequireValue(archive.openSession(revoked.record))
	defer opened.Close()
	other := archive.startPeer(2)
	other.Run(func() {
		order := protocol.Order{Serial: 1, Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{revoked.record.ID}}
		testassert.RequireValue(other.table.MergeOrder(directory.SignOrder(archive.orderKey, order)))
	})
	isKnown := false
	for attempt := 0; attempt < 100 && !isKnown; attempt++ {
		testassert.RequireCode(t, opened.Refresh(t.Context()), protocol.CodeOK)
		opened.AccessTable(func(table *directory.Table) { isKnown = table.Orders.IsRevoked(revoked.record.ID) })
	}
	if !isKnown {
		t.Fatal("100 refreshes did not find the revocation")
	}
}

// Without expiry, the cache of an administrator who connects daily would reach directory.MaxPeerCount.
func TestAdministratorExpiresTheAddressesOfAbsentPeers(t *testing.T) {
	const absentCount = 100
	archive := newTestArchive(t)
	archive.clientRole = protocol.RoleAdministrator
	peer := archive.startPeer(1)
	archive.updateTables(func(table *directory.Table) {
		for index := range protocol.PeerID(absentCount) {
			table.Peers.MergePeer(protocol.PeerRecord{ID: 1000 + index, Address: peer.record.Address, AbsentSince: 1})
		}
	})
	opened := testassert.RequireValue(archive.openSession(peer.record))
	defer opened.Close()
	testassert.RequireNoError(t, opened.Refresh(t.Context()))
	opened.AccessTable(func(table *directory.Table) {
		if table.Peers.GetIDCount() != absentCount+1 || table.Peers.GetUnexpiredCount() > absentCount/10 {
			t.Errorf("the table has %d IDs and %d addresses, expected %d and at most %d", table.Peers.GetIDCount(), table.Peers.GetUnexpiredCount(), absentCount+1, absentCount/10)
		}
	})
}
