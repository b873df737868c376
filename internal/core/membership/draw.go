package membership

import (
	"iter"
	"math/rand/v2"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// DrawPeers yields up to directory.MaxScanLength distinct unexpired peers, uniformly at random. Each step takes constant time.
// The table must not change meanwhile.
func DrawPeers(random *rand.Rand, table *directory.Table) iter.Seq[protocol.PeerID] {
	return func(yield func(protocol.PeerID) bool) {
		// This is a Fisher-Yates shuffle that stores only the displacement of the elements that it has moved.
		displacements := map[int]int{}
		for last := table.Peers.GetUnexpiredCount() - 1; last >= max(0, table.Peers.GetUnexpiredCount()-directory.MaxScanLength); last-- {
			index := random.IntN(last + 1)
			if !yield(table.Peers.GetPeerIDAt(index + displacements[index])) {
				return
			}
			displacements[index] = last + displacements[last] - index
		}
	}
}
