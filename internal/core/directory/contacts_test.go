package directory

import (
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestRetainedContactsDoNotChangeWithTheirState(t *testing.T) {
	table, union := NewTable(testArchive), NewTable(testArchive)
	for id := range protocol.PeerID(10) {
		table.Peers.MergePeer(protocol.PeerRecord{ID: id + 1, Address: "host:1"})
	}
	testassert.RequireNoError(t, union.MergeEncoded(table.EncodeWithContacts(100, 2)))
	table.Peers.MergePeer(protocol.PeerRecord{ID: union.Peers.GetPeerIDAt(0), Address: "host:1", Revision: 1, State: protocol.PeerDanger})
	testassert.RequireNoError(t, union.MergeEncoded(table.EncodeWithContacts(100, 2)))
	if count := union.Peers.GetIDCount(); count != 2 {
		t.Errorf("two files together have %d addresses, expected 2", count)
	}
}
