package ledger

import "custody/internal/protocol"

// scanPartLength is the number of records that one call of ScanCopies visits.
const scanPartLength = 8192

// HeldCopy is a current copy and its custody.
type HeldCopy struct {
	Ref       protocol.CopyRef
	Holder    protocol.PeerID
	HeldSince protocol.Timestamp
	Damage    protocol.Code
}

// ScanCursor is the progress of a scan of one ledger. A scan starts from the zero value.
type ScanCursor struct{ visited objectIndex }

// ScanCopies visits a bounded number of copies, and reports whether the scan is complete. Commands may apply between
// two calls. The scan visits once each object that exists throughout, in an order that differs between replicas.
func (l *Ledger) ScanCopies(cursor *ScanCursor, visit func(HeldCopy)) (isComplete bool) {
	for end := min(cursor.visited+scanPartLength, l.objects.lastIndex); cursor.visited < end; {
		cursor.visited++
		if current := l.objects.getValue(cursor.visited); current.history != 0 {
			shared := l.getHistory(current)
			visit(HeldCopy{Ref: current.Label.GetRef(), Holder: shared.getHolder(), HeldSince: shared.heldSince, Damage: current.Damage})
		}
	}
	return cursor.visited == l.objects.lastIndex
}

// HasCustody reports whether the custody of any object satisfies matches. It takes time for each batch, not each record.
func (l *Ledger) HasCustody(matches func(holder protocol.PeerID, heldSince protocol.Timestamp) bool) bool {
	for shared := range l.histories.iterateHistories() {
		if matches(shared.getHolder(), shared.heldSince) {
			return true
		}
	}
	return false
}

// MayRecordCopy reports whether a record names holder, or a pending transfer has it as its receiver.
func (l *Ledger) MayRecordCopy(holder protocol.PeerID) bool {
	for _, pending := range l.transfers {
		if pending.Receiver == holder {
			return true
		}
	}
	return l.CountRecordsOf(holder) > 0
}

// CountRecordsOf returns the number of records that name holder. It takes time for each batch, not each record.
func (l *Ledger) CountRecordsOf(holder protocol.PeerID) (recordCount int) {
	for shared := range l.histories.iterateHistories() {
		if shared.getHolder() == holder {
			recordCount += int(shared.objectCount)
		}
	}
	return recordCount
}

// MayHoldUnservedCopy reports whether a recovery has left a kept version or an unrecovered record on holder.
func (l *Ledger) MayHoldUnservedCopy(holder protocol.PeerID) (mayHold bool) {
	for _, versions := range l.recovery.kept {
		for index := range versions {
			if kept := &versions[index]; kept.Verdict != protocol.VerdictObsolete && kept.Record.GetHolder() == holder {
				return true
			}
		}
	}
	if l.unrecoveredCount > 0 && l.hasDamagedRecord(holder) {
		l.ascendObjects(protocol.ObjectID{}, func(current *object) bool {
			mayHold = current.Damage == protocol.CodeUnrecovered && l.getHolder(current) == holder
			return !mayHold
		})
	}
	return mayHold
}

// hasDamagedRecord takes time for each batch, not each record.
func (l *Ledger) hasDamagedRecord(holder protocol.PeerID) bool {
	for shared := range l.histories.iterateHistories() {
		if shared.damagedCount > 0 && shared.getHolder() == holder {
			return true
		}
	}
	return false
}

// MayNeedSpare reports whether any record is damaged, or names a holder that isRevoked accepts. It takes time for each batch, not each record.
func (l *Ledger) MayNeedSpare(isRevoked func(protocol.PeerID) bool) bool {
	for shared := range l.histories.iterateHistories() {
		if shared.damagedCount > 0 || isRevoked(shared.getHolder()) {
			return true
		}
	}
	return false
}
