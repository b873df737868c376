package directory

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// EncodeWithContacts is like Encode, but keeps only the peer records of self and of at most contactCount others.
// It prefers those of its previous call, because a crash can leave both files, and then eligible witnesses, which are dialable and run for long.
func (t *Table) EncodeWithContacts(self protocol.PeerID, contactCount int) []byte {
	getRank := func(record *protocol.PeerRecord) int {
		switch {
		case slices.Contains(t.encodedContacts, record.ID):
			return -1
		case !t.IsEligible(record.ID):
			return 2
		case t.GetReplicaCount(record.ID) == 0:
			return 1
		}
		return 0
	}
	kept := slices.DeleteFunc(t.listUnexpiredPeers(), func(record protocol.PeerRecord) bool {
		return record.ID == self || t.IsRetired(record.ID)
	})
	// The distance from self keeps the choice stable, and makes it differ between peers.
	slices.SortFunc(kept, func(left, right protocol.PeerRecord) int {
		return cmp.Or(cmp.Compare(getRank(&left), getRank(&right)), cmp.Compare(left.ID^self, right.ID^self))
	})
	kept = kept[:min(len(kept), contactCount)]
	t.encodedContacts = nil
	for _, record := range kept {
		t.encodedContacts = append(t.encodedContacts, record.ID)
	}
	if record, isKnown := t.GetPeer(self); isKnown {
		kept = append(kept, record)
	}
	return t.encodeWithPeers(kept, nil)
}
