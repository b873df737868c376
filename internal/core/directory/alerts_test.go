package directory

import (
	"errors"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func createAlertTable(orders ...protocol.Order) *Table {
	table := NewTable(testArchive)
	table.Peers.MergePeer(protocol.PeerRecord{ID: 1, Revision: 1, Domain: "north"})
	for _, order := range orders {
		testassert.RequireValue(table.MergeOrder(SignOrder(orderKey, order)))
	}
	return table
}

func TestClearEndsOnlyTheAlertsThatItsSignerHasSeen(t *testing.T) {
	seen := protocol.Order{Serial: 600_000, Kind: protocol.OrderAlert, Domain: "north"}
	clearing := createAlertTable(seen).createClearOrder(nil, "north")
	if createAlertTable(seen, clearing).Peers.IsAlerted(1) || !createAlertTable(clearing, seen).Peers.IsEligible(1) {
		t.Error("the peer is alerted after the clear order, expected it to be eligible in either order of arrival")
	}
	for _, unseen := range []protocol.Order{
		{Serial: 10, Kind: protocol.OrderAlert, Domain: "north"}, {Serial: 10, Kind: protocol.OrderAlert, Peers: []protocol.PeerID{1}},
	} {
		for _, table := range []*Table{createAlertTable(seen, clearing, unseen), createAlertTable(unseen, clearing, seen),
			createAlertTable(unseen, createAlertTable().createClearOrder(nil, "north"))} {
			if !table.Peers.IsAlerted(1) || table.Peers.IsEligible(1) {
				t.Errorf("a clear order ended the alert %+v, which its signer had not seen", unseen)
			}
		}
	}
}

func TestDomainAlertFollowsAPeerThatChangesItsDomain(t *testing.T) {
	table := createAlertTable(protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Domain: "north", Peers: []protocol.PeerID{1, 2}, DomainPeers: []protocol.PeerID{1}})
	table.Peers.MergePeer(protocol.PeerRecord{ID: 1, Revision: 2, Domain: "south"})
	wasAlerted := table.Peers.IsAlerted(1)
	clearDomain(table, "north")
	if !wasAlerted || table.Peers.IsAlerted(1) || !table.Peers.IsAlerted(2) {
		t.Errorf("the moved peer is alerted before and after the clear: %t, %t; the listed peer: %t; expected true, false, true", wasAlerted, table.Peers.IsAlerted(1), table.Peers.IsAlerted(2))
	}
}

func TestDomainAlertIgnoresTypography(t *testing.T) {
	for _, domain := range []string{"st john’s-2", "st john's–2", "st john's\u200b-2", "ST  John's-2"} {
		table := createAlertTable()
		table.Peers.MergePeer(protocol.PeerRecord{ID: 2, Domain: domain})
		testassert.RequireValue(table.MergeOrder(SignOrder(orderKey, protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Domain: "st john's-2"})))
		if !table.Peers.IsAlerted(2) || table.Peers.IsEligible(2) || table.Peers.IsAlerted(1) {
			t.Errorf("the alert does not cover exactly the peer of the domain %q", domain)
		}
	}
}

func TestOnlyTheAuthoritySuspendsAnAdministrator(t *testing.T) {
	a := createTestAuthority()
	table, signer, caller := NewTable(a.archive), a.createSigner(t, 101, protocol.RoleAdministrator), protocol.Caller{ID: 101, Role: protocol.RoleAdministrator}
	for _, suspender := range []Signer{a.createSigner(t, 102, protocol.RoleAdministrator), a.signer} {
		testassert.RequireValue(table.MergeOrder(suspender.SignOrder(protocol.Order{Kind: protocol.OrderSuspend, Peers: []protocol.PeerID{101}})))
		if expected := suspender.Kind == protocol.SignerAuthority; table.Orders.IsCallerRevoked(caller) != expected {
			t.Errorf("after a suspension by signer kind %d the caller is denied: %t, expected %t", suspender.Kind, !expected, expected)
		}
	}
	testassert.RequireValue(table.MergeOrder(signer.SignOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{1}})))
}

func clearDomain(table *Table, domain string, currentPeers ...protocol.PeerID) {
	testassert.RequireValue(table.MergeOrder(SignOrder(orderKey, table.Orders.CreateMovedPeersClearOrder(domain, currentPeers))))
	for _, order := range table.CreateClearOrders(currentPeers, domain) {
		testassert.RequireValue(table.MergeOrder(SignOrder(orderKey, order)))
	}
}

func TestClearOfADomainKeepsOtherAlertsOnAMovedPeer(t *testing.T) {
	both := []protocol.PeerID{1, 2}
	for _, later := range []protocol.Order{{Serial: 5, Kind: protocol.OrderAlert, Domain: "south"}, {Serial: 5, Kind: protocol.OrderAlert, Peers: both}} {
		table := createAlertTable(protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Domain: "north", Peers: both, DomainPeers: both}, later)
		table.Peers.MergePeer(protocol.PeerRecord{ID: 1, Revision: 2, Domain: "south"})
		table.Peers.MergePeer(protocol.PeerRecord{ID: 2, Revision: 1, Domain: "north"})
		if clearDomain(table, "north", 2); !table.Peers.IsAlerted(1) || table.Peers.IsAlerted(2) {
			t.Errorf("beside %+v the moved and the other peer are alerted: %t, %t; expected true, false", later, table.Peers.IsAlerted(1), table.Peers.IsAlerted(2))
		}
	}
}

func TestClearedPeerObeysTheAlertOfItsNextDomain(t *testing.T) {
	table := createAlertTable(protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Domain: "south"}, protocol.Order{Serial: 2, Kind: protocol.OrderAlert, Domain: "north"})
	testassert.RequireValue(table.MergeOrder(SignOrder(orderKey, table.createClearOrder([]protocol.PeerID{1}, ""))))
	wasAlerted := table.Peers.IsAlerted(1)
	if table.Peers.MergePeer(protocol.PeerRecord{ID: 1, Revision: 2, Domain: "south"}); wasAlerted || !table.Peers.IsAlerted(1) {
		t.Errorf("the cleared peer is alerted before and after its move: %t, %t; expected false, true", wasAlerted, table.Peers.IsAlerted(1))
	}
}

func TestKnownIssueAlertMissesAnotherAddressOfOneNAT(t *testing.T) {
	table := createAlertTable(protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Domain: "192.0.2.1"})
	// One router has the addresses 192.0.2.1 and 198.51.100.2, and most observers see this peer at the second.
	table.Peers.MergePeer(protocol.PeerRecord{ID: 2, Revision: 2, Address: "198.51.100.2:7100", Domain: "198.51.100.2"})
	var violation error
	if !table.Peers.IsAlerted(2) {
		violation = errors.New("a peer behind the alerted router is not alerted")
	}
	testassert.ExpectKnownIssue(t, violation)
}
