package directory

import "custody/internal/protocol"

// Package membership decides who is absent and when a record expires. The table only stores the outcome.

// IsAbsent reports whether a report of a peer's absence is in effect.
func (p *Peers) IsAbsent(id protocol.PeerID) bool { return p.store.getFlags(id).hasAny(flagAbsent) }

// IsReportedAbsent is like IsAbsent, but includes a report that waits for ConfirmAbsence.
func (p *Peers) IsReportedAbsent(id protocol.PeerID) bool {
	return p.store.getFlags(id).hasAny(flagHasAbsence)
}

// DelayAbsences makes every later report about a present peer wait for ConfirmAbsence.
func (p *Peers) DelayAbsences() { p.delaysAbsences = true }

// ConfirmAbsence puts the report of a peer's absence into effect, if the table has one for that revision.
func (p *Peers) ConfirmAbsence(id protocol.PeerID, revision uint64) {
	if record, _ := p.GetPeer(id); record.AbsentSince != 0 && record.Revision == revision && !p.IsAbsent(id) {
		p.storePeer(&record, true)
	}
}

// SetRecordedHolders names the absent peers that hold copies according to this peer's replicas. Their records
// do not expire, and MergePeer restores an expired one, so that an alert on their failure domain finds them.
func (p *Peers) SetRecordedHolders(holders map[protocol.PeerID]bool) { p.recordedHolders = holders }

// ExpirePeer reduces the record of an absent peer to its expiredPeer. That changes no digest, so each table decides for itself.
func (p *Peers) ExpirePeer(id protocol.PeerID) {
	if record, _ := p.GetPeer(id); p.IsAbsent(id) && !record.IsExpired() && !p.recordedHolders[id] {
		p.storePeer(&protocol.PeerRecord{ID: id, Revision: record.Revision, State: record.State, AbsentSince: record.AbsentSince}, true)
		p.feed.notifyObservers(Change{Kind: ChangePeer, Peer: id})
	}
}

// ListAbsentPeers returns the peers that are not retired, and whose absence began no later than latestStart.
func (p *Peers) ListAbsentPeers(latestStart protocol.Timestamp) (ids []protocol.PeerID) {
	for record := range p.IterateAllRecords {
		if record.AbsentSince != 0 && record.AbsentSince <= latestStart && !p.IsRetired(record.ID) {
			ids = append(ids, record.ID)
		}
	}
	return ids
}

// CountRecentAbsences estimates the number of peers that are not retired, and whose absence began after earliestStart.
func (p *Peers) CountRecentAbsences(earliestStart protocol.Timestamp) int {
	return p.EstimateCount(func(record protocol.PeerRecord) bool {
		return record.AbsentSince > earliestStart && p.IsAbsent(record.ID) && !p.IsRetired(record.ID)
	})
}
