package multiraft

import (
	"maps"
	"testing"

	"custody/internal/core/ledger"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestEachReplicaKeepsTheWritesBeforeItsFirstLostOne(t *testing.T) {
	var records [][]byte
	for sequence := range uint64(4) {
		for group := range protocol.GroupID(3) {
			write := protocol.ReplicaWrite{Group: group, Replica: 1, Sequence: sequence, Term: 1}
			if sequence == 0 {
				route := protocol.GroupConfig{Group: group, Position: protocol.NewPosition(0, 1), Members: []protocol.Member{{Peer: 1, Replica: 1}}}
				write.Snapshot, write.SnapshotTerm = ledger.New(route).EncodeSnapshot(), 1
			} else {
				write.Entries = []protocol.RaftEntry{{Term: 1, Index: 1 + sequence}}
			}
			records = append(records, encodeRecord(write))
		}
	}
	records[0], records[2*3+1] = nil, nil // The snapshot of group 0, and entry 3 of group 1.
	states, _, err := restoreStates(records, ledger.Decoder{})
	testassert.RequireNoError(t, err)
	lastIndexes := map[protocol.GroupID]uint64{}
	for _, state := range states {
		lastIndexes[state.group] = state.getTail().Index
	}
	if expected := (map[protocol.GroupID]uint64{1: 2, 2: 4}); !maps.Equal(lastIndexes, expected) {
		t.Errorf("the last indexes are %v, expected %v", lastIndexes, expected)
	}
}
