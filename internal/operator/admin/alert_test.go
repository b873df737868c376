package admin

import (
	"slices"
	"testing"

	"custody/internal/protocol"
)

func TestExpiredHolderIsInScopeUnlessItHasAnotherDomain(t *testing.T) {
	sweep := &groupSweep{groups: make([]Group, 2), loads: map[protocol.PeerID]holderLoad{}}
	sweep.addGroup(Group{ID: 0}, &protocol.GroupStatus{Holders: []protocol.HolderLoad{
		{Holder: 1, ObjectCount: 1, Domain: "north"}, {Holder: 2, ObjectCount: 1, Domain: "south"}, {Holder: 3, ObjectCount: 1},
	}})
	sweep.addGroup(Group{ID: 1}, &protocol.GroupStatus{Holders: []protocol.HolderLoad{{Holder: 2, ObjectCount: 1}}})
	actual, expected := sweep.selectExpiredHolders([]protocol.PeerID{1, 2, 3, 4}, "north"), []protocol.PeerID{1, 3}
	if !slices.Equal(actual, expected) {
		t.Errorf("the holders in scope are %v, expected %v", actual, expected)
	}
}

func TestAlertIncludesExpiredHolderOfKeptVersion(t *testing.T) {
	sweep := &groupSweep{groups: make([]Group, 1), loads: map[protocol.PeerID]holderLoad{}}
	sweep.addGroup(Group{}, &protocol.GroupStatus{KeptHolders: []protocol.PeerID{7}})
	if ids := sweep.selectExpiredHolders([]protocol.PeerID{7}, "town"); len(ids) != 1 {
		t.Errorf("the scope has %v, expected peer 7", ids)
	}
}

func TestAlertOnAnAddressCannotRuleOutItsPool(t *testing.T) {
	for _, test := range []struct {
		alerted, own string
		expected     bool
	}{
		{"192.0.2.1", "192.0.2.2", true}, {"192.0.2.1", "198.51.100.2", false}, {"192.0.2.1", "north", false}, {"10.0.0.1", "10.0.0.2", false},
		{"2001:db8:0:1::1", "2001:db8:0:2::9", true}, {"2001:db8:0:1::1", "2001:db8:1:1::1", false}, {"north", "north-east", false},
	} {
		if actual := mayShareAddress(protocol.PeerRecord{Domain: test.own}, test.alerted); actual != test.expected {
			t.Errorf("mayShareAddress of %q for the alert on %q is %t, expected %t", test.own, test.alerted, actual, test.expected)
		}
	}
}
