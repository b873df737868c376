package directory

import (
	"slices"

	"custody/internal/protocol"
)

// maxPreferredContactCount leaves most contacts of EncodeWithContacts unchanged.
const maxPreferredContactCount = 3

// retainedContacts are the few addresses that stay on the disk of an empty or revoked peer.
type retainedContacts struct {
	encoded   []protocol.PeerID // The other peers in the last result of EncodeWithContacts.
	preferred []protocol.PeerID // The last arguments of PreferContact, newest first.
	observer  func()
}

// PreferContact records that a peer has answered a revoked one, whose other records may all be outdated.
func (t *Table) PreferContact(id protocol.PeerID) {
	if slices.Contains(t.contacts.preferred, id) {
		return
	}
	t.contacts.preferred = append([]protocol.PeerID{id}, t.contacts.preferred[:min(len(t.contacts.preferred), maxPreferredContactCount-1)]...)
	if t.contacts.observer != nil && !slices.Contains(t.contacts.encoded, id) {
		t.contacts.observer()
	}
}

// ObserveContacts sets a callback that runs when PreferContact has changed the result of EncodeWithContacts.
func (t *Table) ObserveContacts(observer func()) { t.contacts.observer = observer }

// EncodeWithContacts is like Encode, but keeps only the peer records of self and of at most contactCount others.
// It prefers those of PreferContact, then those of its previous call, because a crash can leave both files,
// and then eligible witnesses, which are dialable and run for long. A record of revision 0 is only a contact of the invitation, and comes last.
func (t *Table) EncodeWithContacts(self protocol.PeerID, contactCount int) []byte {
	const rankCount = 6
	getRank := func(id protocol.PeerID) int {
		switch record, _ := t.Peers.GetPeer(id); {
		case slices.Contains(t.contacts.preferred, id):
			return 0
		case slices.Contains(t.contacts.encoded, id):
			return 1
		case record.Revision == 0:
			return 5
		case !t.Peers.IsEligible(id):
			return 4
		case t.Routes.GetReplicaCount(id) == 0:
			return 3
		}
		return 2
	}
	// Starting from self keeps the choice stable, and makes it differ between peers.
	var ranks [rankCount][]protocol.PeerID
	for id := range t.Peers.IterateRing(self) {
		if rank := getRank(id); len(ranks[rank]) < contactCount && id != self && !t.Peers.IsRetired(id) {
			ranks[rank] = append(ranks[rank], id)
		}
	}
	contacts := slices.Concat(ranks[:]...)
	t.contacts.encoded = contacts[:min(len(contacts), contactCount)]
	var kept []protocol.PeerRecord
	for _, id := range append([]protocol.PeerID{self}, t.contacts.encoded...) {
		if record, isKnown := t.Peers.GetPeer(id); isKnown {
			kept = append(kept, record)
		}
	}
	return encodeFile(t.createSnapshot(kept))
}
