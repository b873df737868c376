package directory

import "custody/internal/protocol"

// Package membership decides who is absent and when a record expires. The table only stores the outcome.

// IsAbsent reports whether a report of a peer's absence is in effect.
func (t *Table) IsAbsent(id protocol.PeerID) bool { return t.peers.getFlags(id).hasAny(flagAbsent) }

// IsReportedAbsent is like IsAbsent, but includes a report that waits for ConfirmAbsence.
func (t *Table) IsReportedAbsent(id protocol.PeerID) bool {
	return t.peers.getFlags(id).hasAny(flagHasAbsence)
}

// DelayAbsences makes every later report about a present peer wait for ConfirmAbsence.
func (t *Table) DelayAbsences() { t.delaysAbsences = true }

// ConfirmAbsence puts the report of a peer's absence into effect, if the table has one for that revision.
func (t *Table) ConfirmAbsence(id protocol.PeerID, revision uint64) {
	if record, _ := t.GetPeer(id); record.AbsentSince != 0 && record.Revision == revision && !t.IsAbsent(id) {
		t.storePeer(&record, true)
	}
}

// SetRecordedHolders names the absent peers that hold copies according to this peer's replicas. Their records
// do not expire, and MergePeer restores an expired one, so that an alert on their failure domain finds them.
func (t *Table) SetRecordedHolders(holders map[protocol.PeerID]bool) { t.recordedHolders = holders }

// ExpirePeer reduces the record of an absent peer to its expiredPeer. That changes no digest, so each table decides for itself.
func (t *Table) ExpirePeer(id protocol.PeerID) {
	if record, _ := t.GetPeer(id); t.IsAbsent(id) && !record.IsExpired() && !t.recordedHolders[id] {
		t.storePeer(&protocol.PeerRecord{ID: id, Revision: record.Revision, State: record.State, AbsentSince: record.AbsentSince}, true)
		t.notifyObservers(Change{Kind: ChangePeer, Peer: id})
	}
}

// GetFault returns the fault that a peer announces, or protocol.RefusalNone.
func (t *Table) GetFault(id protocol.PeerID) protocol.RefusalReason {
	if t.IsEligible(id) {
		return protocol.RefusalNone
	}
	record, _ := t.GetPeer(id)
	return record.Fault
}

// ListAbsentPeers returns the peers that are not retired, and whose absence began no later than latestStart.
func (t *Table) ListAbsentPeers(latestStart protocol.Timestamp) (ids []protocol.PeerID) {
	for record := range t.IterateAllRecords {
		if record.AbsentSince != 0 && record.AbsentSince <= latestStart && !t.IsRetired(record.ID) {
			ids = append(ids, record.ID)
		}
	}
	return ids
}

// ListRemovedPeers returns the peers that were revoked for their absence. They have no record.
func (t *Table) ListRemovedPeers() (ids []protocol.PeerID) {
	for _, order := range t.decodeOrders {
		if order.Kind == protocol.OrderRevoke && order.RemovesRecords {
			ids = append(ids, order.Peers...)
		}
	}
	return ids
}

func (t *Table) removePeer(id protocol.PeerID) {
	if record, isKnown := t.GetPeer(id); isKnown && id != t.owner {
		t.updateEligibility(id)
		t.peers.removeRecord(id)
		t.replaceDigest(t.getPeerBucket(id), hashPeer(&record), 0)
	}
}

// CountRecentAbsences estimates the number of peers that are not retired, and whose absence began after earliestStart.
func (t *Table) CountRecentAbsences(earliestStart protocol.Timestamp) int {
	return t.EstimateCount(func(record protocol.PeerRecord) bool {
		return record.AbsentSince > earliestStart && t.IsAbsent(record.ID) && !t.IsRetired(record.ID)
	})
}
