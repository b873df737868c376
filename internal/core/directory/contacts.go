package directory

import (
	"slices"

	"custody/internal/protocol"
)

// EncodeWithContacts is like Encode, but keeps only the peer records of self and of at most contactCount others.
// It prefers those of its previous call, because a crash can leave both files, and then eligible witnesses, which are dialable and run for long.
func (t *Table) EncodeWithContacts(self protocol.PeerID, contactCount int) []byte {
	const rankCount = 4
	getRank := func(id protocol.PeerID) int {
		switch {
		case slices.Contains(t.encodedContacts, id):
			return 0
		case !t.IsEligible(id):
			return 3
		case t.GetReplicaCount(id) == 0:
			return 2
		}
		return 1
	}
	// Starting from self keeps the choice stable, and makes it differ between peers.
	var ranks [rankCount][]protocol.PeerID
	for id := range t.IterateRing(self) {
		if rank := getRank(id); len(ranks[rank]) < contactCount && id != self && !t.IsRetired(id) {
			ranks[rank] = append(ranks[rank], id)
		}
	}
	contacts := slices.Concat(ranks[:]...)
	t.encodedContacts = contacts[:min(len(contacts), contactCount)]
	var kept []protocol.PeerRecord
	for _, id := range append([]protocol.PeerID{self}, t.encodedContacts...) {
		if record, isKnown := t.GetPeer(id); isKnown {
			kept = append(kept, record)
		}
	}
	return t.encodeWithPeers(kept, nil)
}
