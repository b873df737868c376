package records

import (
	"time"

	"custody/internal/protocol"
)

// The queries in this file take constant time, or time for each batch instead of each record.

// GetObjectCount returns the number of records, which includes the parity objects.
func (t *Table) GetObjectCount() int { return t.index.Len() }

// GetDocumentCount is GetObjectCount without the parity objects and the chunks.
func (t *Table) GetDocumentCount() int { return t.index.Len() - t.parityCount - t.chunkCount }

// GetNamelessCount returns the number of documents that a recovery has adopted and not yet described.
func (t *Table) GetNamelessCount() int { return t.GetDocumentCount() - t.namedCount }

// GetUnrecoveredCount returns the number of documents whose damage is CodeUnrecovered.
func (t *Table) GetUnrecoveredCount() int64 { return t.unrecoveredCount }

// GetMeanDocumentSize returns the mean size of the current copies of documents, and at least 1.
func (t *Table) GetMeanDocumentSize() int64 {
	return max(1, (t.byteCount-t.parityByteCount-t.chunkByteCount)/int64(max(1, t.GetDocumentCount())))
}

// GetParityByteCount returns the size of all parity objects.
func (t *Table) GetParityByteCount() int64 { return t.parityByteCount }

func (t *Table) hasHistory(matches func(*sharedHistory) bool) bool {
	for shared := range t.iterateHistories {
		if matches(shared) {
			return true
		}
	}
	return false
}

// HasCustody reports whether the custody of any object satisfies matches.
func (t *Table) HasCustody(matches func(holder protocol.PeerID, heldSince protocol.Timestamp, class protocol.BatchClass) bool) bool {
	for shared, kind := range t.iterateHistories {
		if matches(shared.getHolder(), shared.heldSince, protocol.BatchClass{Kind: kind, Collection: t.histories[kind].collections[shared]}) {
			return true
		}
	}
	return false
}

// MayNeedSpare reports whether any record is damaged, or names a holder that isRevoked accepts.
func (t *Table) MayNeedSpare(isRevoked func(protocol.PeerID) bool) bool {
	return t.hasHistory(func(shared *sharedHistory) bool { return shared.damagedCount > 0 || isRevoked(shared.getHolder()) })
}

// CountRecordsOf returns the number of records that name holder.
func (t *Table) CountRecordsOf(holder protocol.PeerID) (recordCount int) {
	for shared := range t.iterateHistories {
		if shared.getHolder() == holder {
			recordCount += int(shared.objectCount)
		}
	}
	return recordCount
}

// CountUnavailableDocuments returns the number of documents whose copy is damaged, or is on a holder that isMissing accepts.
func (t *Table) CountUnavailableDocuments(isMissing func(protocol.PeerID) bool) (count int64) {
	for shared, kind := range t.iterateHistories {
		switch {
		case kind == protocol.KindParity:
		case isMissing(shared.getHolder()):
			count += int64(shared.objectCount)
		default:
			count += int64(shared.damagedCount)
		}
	}
	return count
}

// CollectHolders returns the set of the peers that any record names.
func (t *Table) CollectHolders() map[protocol.PeerID]bool {
	holders := map[protocol.PeerID]bool{}
	for shared := range t.iterateHistories {
		holders[shared.getHolder()] = true
	}
	return holders
}

// HasUnrecoveredRecord reports whether the record of such a document names holder. It reads the records only if holder has a damaged one.
func (t *Table) HasUnrecoveredRecord(holder protocol.PeerID) bool {
	if t.unrecoveredCount == 0 || !t.hasHistory(func(shared *sharedHistory) bool { return shared.damagedCount > 0 && shared.getHolder() == holder }) {
		return false
	}
	for current := range t.IterateContents(protocol.ObjectID{}) {
		if current.Damage == protocol.CodeUnrecovered && t.GetHolder(current) == holder {
			return true
		}
	}
	return false
}

// Summarize returns the fields of a GroupStatus that describe records.
// An object is overdue once it has had one holder for longer than maxHoldDuration, which is the archive's epoch and protocol.GracePeriod.
// A hold counts less by the time by which the epoch of its collection exceeds that epoch.
func (t *Table) Summarize(includesHolders bool, now protocol.Timestamp, maxHoldDuration time.Duration) *protocol.GroupStatus {
	status := &protocol.GroupStatus{NamelessCount: int64(t.GetNamelessCount())}
	holderIndexes := map[protocol.PeerID]int{}
	var total protocol.HolderLoad
	for shared, kind := range t.iterateHistories {
		heldSince := min(shared.heldSince, now-protocol.Timestamp(t.histories[kind].measureHold(shared).Milliseconds()))
		collection := t.histories[kind].collections[shared]
		if extension := t.collections.getEpochExtension(collection, maxHoldDuration-protocol.GracePeriod); extension > 0 {
			heldSince = min(heldSince+protocol.Timestamp(extension.Milliseconds()), now)
		}
		isOverdue := now.Sub(heldSince) > maxHoldDuration
		addHistoryLoad(&total, shared, kind, isOverdue)
		if kind == protocol.KindDocument && (status.OldestHeldSince == 0 || heldSince < status.OldestHeldSince) {
			status.OldestHeldSince = heldSince
		}
		if !includesHolders {
			continue
		}
		index, isListed := holderIndexes[shared.getHolder()]
		if !isListed {
			index = len(status.Holders)
			holderIndexes[shared.getHolder()], status.Holders = index, append(status.Holders, protocol.HolderLoad{Holder: shared.getHolder()})
		}
		addHistoryLoad(&status.Holders[index], shared, kind, isOverdue)
		status.Holders[index].RestingByteCount += t.collections.getRestingPart(collection, maxHoldDuration-protocol.GracePeriod, shared.byteCount)
	}
	status.ObjectCount, status.ByteCount = total.ObjectCount, total.ByteCount
	status.OverdueCount, status.DamagedCount = total.OverdueCount, total.DamagedCount
	status.Parity.ObjectCount, status.Parity.ByteCount = total.ParityCount, total.ParityByteCount
	return status
}

func addHistoryLoad(load *protocol.HolderLoad, shared *sharedHistory, kind protocol.ObjectKind, isOverdue bool) {
	if kind == protocol.KindParity {
		load.ParityCount += int64(shared.objectCount)
		load.ParityByteCount += shared.byteCount
		return
	}
	load.ObjectCount += int64(shared.objectCount)
	load.ByteCount += shared.byteCount
	load.DamagedCount += int64(shared.damagedCount)
	if isOverdue {
		load.OverdueCount += int64(shared.objectCount)
	}
	if isOverdue && shared.epochs[0].CommittedAt == shared.heldSince {
		load.UnchangedOverdueCount += int64(shared.objectCount - shared.damagedCount)
	}
}
