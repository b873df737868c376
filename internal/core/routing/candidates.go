package routing

import (
	"math"
	"slices"

	"custody/internal/protocol"
)

// repeatedTablePeerCount peers of the table join the contacts in a comparison that follows a successful one.
// In a split every client compares all the time, and asks each candidate.
const repeatedTablePeerCount = 32

// keepContacts replaces the learned contacts by the first distinct ones that are not retired.
func (v *viewer) keepContacts(contacts []protocol.PeerRecord) {
	v.LearnedContacts = nil
	for _, contact := range contacts {
		index := slices.IndexFunc(v.LearnedContacts, func(kept protocol.PeerRecord) bool { return kept.ID == contact.ID })
		if index >= 0 && contact.Revision > v.LearnedContacts[index].Revision {
			v.LearnedContacts[index] = contact
		} else if index < 0 && len(v.LearnedContacts) < MaxContactCount && !v.isRetired(contact.ID) {
			v.LearnedContacts = append(v.LearnedContacts, contact)
		}
	}
}

// listProxies returns peers that have sent a view and not failed since. Before the first view it returns those that it is asking.
func (v *viewer) listProxies() (proxies []protocol.PeerID) {
	contacts := v.responsive
	if len(contacts) == 0 && v.isComparing {
		contacts = v.comparison.asking
	}
	for _, index := range v.reactor.Random.Perm(len(contacts)) {
		if peer := contacts[index].ID; !v.reactor.IsSuspect(peer) && len(proxies) < proxyCount {
			proxies = append(proxies, peer)
		}
	}
	return proxies
}

func (v *viewer) isRetired(peer protocol.PeerID) bool {
	return v.retired[peer] || v.table.Peers.IsRetired(peer)
}

// isOutdated reports whether a peer has published another address than that of a contact.
// A dial to the contact hides the published address from every other request, so it is only a last resort.
func (v *viewer) isOutdated(contact Contact) bool {
	record, _ := v.table.Peers.GetPeer(contact.ID)
	return record.Revision > 0 && record.Address != contact.Address
}

func (v *viewer) beginDial(contact Contact) {
	v.dialCounts[contact.ID]++
	v.OverrideAddress(contact.ID, contact.Address)
}

func (v *viewer) endDial(peer protocol.PeerID) {
	v.dialCounts[peer]--
	if v.dialCounts[peer] == 0 {
		delete(v.dialCounts, peer)
		v.OverrideAddress(peer, "")
	}
}

// listCandidates returns the peers that have answered before, whose connections are probably open; then the contacts;
// then other peers of the table. Each part is in random order, and suspect peers come last.
//
// All clients may share the contacts of their profiles, so in a large archive those follow the first
// learned ones, which differ. They then alternate, because all learned ones may be outdated.
func (v *viewer) listCandidates() []Contact {
	random := v.reactor.Random
	var preferred, suspect, outdated []Contact
	isListed := map[Contact]bool{}
	add := func(candidate Contact) {
		switch {
		case isListed[candidate] || v.isRetired(candidate.ID):
		case v.isOutdated(candidate):
			outdated = append(outdated, candidate)
		case v.reactor.IsSuspect(candidate.ID):
			suspect = append(suspect, candidate)
		default:
			preferred = append(preferred, candidate)
		}
		isListed[candidate] = true
	}
	addRecord := func(record protocol.PeerRecord) {
		if !record.Reachability.IsOutboundOnly {
			add(Contact{ID: record.ID, Address: record.Address})
		}
	}
	avoidsProfile := len(v.LearnedContacts) >= 2*comparedPeerCount
	for _, index := range random.Perm(len(v.responsive)) {
		contact := v.responsive[index]
		isLearned := slices.ContainsFunc(v.LearnedContacts, func(record protocol.PeerRecord) bool { return record.ID == contact.ID })
		if !avoidsProfile || isLearned || !slices.Contains(v.ProfileContacts, contact) {
			add(contact)
		}
	}
	learnedOrder, profileOrder := random.Perm(len(v.LearnedContacts)), random.Perm(len(v.ProfileContacts))
	if avoidsProfile {
		for _, index := range learnedOrder[:comparedPeerCount] {
			addRecord(v.LearnedContacts[index])
		}
	}
	for index := range max(len(learnedOrder), len(profileOrder)) {
		if index < len(learnedOrder) {
			addRecord(v.LearnedContacts[learnedOrder[index]])
		}
		if index < len(profileOrder) {
			add(v.ProfileContacts[profileOrder[index]])
		}
	}
	peerCount := v.table.Peers.GetUnexpiredCount()
	// An isolated client compares all the time. Other peers in each comparison would each cost a handshake.
	if now := v.reactor.GetNow(); now >= v.tableOffsetExpiresAt || v.comparedAt.Monotonic != v.finishedAt {
		v.tableOffset, v.tableOffsetExpiresAt = random.IntN(math.MaxInt32), now+tableOffsetLifetime
	}
	tablePeerCount := protocol.MaxViewPeerCount
	if v.hasView && v.comparedAt.Monotonic == v.finishedAt && !v.hasMissedComparisons() {
		tablePeerCount = repeatedTablePeerCount
	}
	for offset := range min(peerCount, tablePeerCount) {
		addRecord(v.table.Peers.GetPeerAt((v.tableOffset%peerCount + offset) % peerCount))
	}
	candidates := slices.Concat(preferred, suspect, outdated)
	return candidates[:min(len(candidates), protocol.MaxViewPeerCount)]
}
