// Package placement chooses peers at random from the directory, as receivers or as witnesses.
package placement

import (
	"cmp"
	"slices"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// sampleSize is the number of candidates that preferences choose among.
const sampleSize = 16

// ChoosePeers returns up to count eligible peers that are not witnesses of route and that
// isAllowed accepts. It draws a uniform sample, and orders it with suspect peers last and
// otherwise by ascending getPenalty, so a preference never excludes the only candidate.
func ChoosePeers(
	r *reactor.Reactor, table *directory.Table, route protocol.Route, count int,
	isAllowed func(protocol.PeerID) bool, getPenalty func(protocol.PeerRecord) int,
) []protocol.PeerID {
	const suspectPenalty = 1 << 24
	type candidate struct {
		id      protocol.PeerID
		penalty int
	}
	candidates := make([]candidate, 0, sampleSize)
	addCandidate := func(index int) {
		record := table.GetPeerAt(index)
		if route.HasPeer(record.ID) || !table.IsEligible(record.ID) || !isAllowed(record.ID) ||
			slices.ContainsFunc(candidates, func(c candidate) bool { return c.id == record.ID }) {
			return
		}
		penalty := getPenalty(record)
		if r.IsSuspect(record.ID) {
			penalty += suspectPenalty
		}
		candidates = append(candidates, candidate{record.ID, penalty})
	}
	peerCount := table.GetPeerCount()
	for draw := 0; draw < 2*sampleSize && draw < 2*peerCount && len(candidates) < sampleSize; draw++ {
		addCandidate(r.Random.IntN(peerCount))
	}
	if len(candidates) < sampleSize/2 && peerCount > 0 {
		// Few peers qualify, so random draws may have missed them.
		start := r.Random.IntN(peerCount)
		for offset := 0; offset < peerCount && len(candidates) < sampleSize; offset++ {
			addCandidate((start + offset) % peerCount)
		}
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.penalty, right.penalty) })
	chosen := make([]protocol.PeerID, min(count, len(candidates)))
	for index := range chosen {
		chosen[index] = candidates[index].id
	}
	return chosen
}
