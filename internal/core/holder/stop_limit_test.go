package holder

import (
	"fmt"
	"testing"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

func TestShutdownFairLoadIgnoresAbsencesThatOnlyTheLeaderKnows(t *testing.T) {
	const peerCount, objectCount = 8, 160
	table := directory.NewTable(directory.Archive{GroupCount: 1})
	for id := range protocol.PeerID(peerCount) {
		table.Peers.MergePeer(protocol.PeerRecord{ID: id + 1, Revision: 1, Address: fmt.Sprintf("192.0.2.%d:7100", id+1)})
	}
	for _, leaderCount := range []int{peerCount, 5, 4} {
		hints := &protocol.PlacementHints{FairLoad: objectCount / leaderCount, EligibleCount: leaderCount}
		if actual := getShutdownFairLoad(table, hints, 0); actual != objectCount/peerCount {
			t.Errorf("the leader counts %d peers: fair load %d, expected %d", leaderCount, actual, objectCount/peerCount)
		}
	}
}
