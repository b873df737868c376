package records

import (
	"iter"

	"custody/internal/protocol"
)

// scanPartLength is the number of records that one call of ScanCopies visits, which keeps an event short.
const scanPartLength = 8192

// HeldCopy is a current copy and its custody.
type HeldCopy struct {
	Ref       protocol.CopyRef
	Holder    protocol.PeerID
	HeldSince protocol.Timestamp
	Damage    protocol.Code
}

// ScanCursor is the progress of a scan of one table. A scan starts from the zero value.
type ScanCursor struct{ visited Index }

// ScanCopies visits a bounded number of copies, and reports whether the scan is complete. Commands may apply between
// two calls. The scan visits once each object that exists throughout, in an order that differs between replicas.
func (t *Table) ScanCopies(cursor *ScanCursor, visit func(HeldCopy)) (isComplete bool) {
	for end := min(cursor.visited+scanPartLength, t.objects.GetLastIndex()); cursor.visited < end; {
		cursor.visited++
		if current := t.objects.GetValue(cursor.visited); current.history != 0 {
			shared := t.getHistory(current)
			visit(HeldCopy{Ref: current.Label.GetRef(), Holder: shared.getHolder(), HeldSince: shared.heldSince, Damage: current.Damage})
		}
	}
	return cursor.visited == t.objects.GetLastIndex()
}

// IterateObjectsOf yields the objects whose holder isSelected accepts, in an order that differs between replicas.
// It reads the records in the order of their addresses, and only if it selects any.
func (t *Table) IterateObjectsOf(isSelected func(protocol.PeerID) bool) iter.Seq[*Object] {
	return func(yield func(*Object) bool) {
		selected := map[*sharedHistory]bool{}
		for shared := range t.iterateHistories {
			if isSelected(shared.getHolder()) {
				selected[shared] = true
			}
		}
		for index := Index(1); index <= t.objects.GetLastIndex() && len(selected) > 0; index++ {
			if current := t.objects.GetValue(index); current.history != 0 && selected[t.getHistory(current)] && !yield(current) {
				return
			}
		}
	}
}

// CopySummary has, in 16 bytes, what a pass over all stripes needs of an Object.
type CopySummary struct {
	Holder protocol.PeerID
	Stripe StripeIndex
	Damage protocol.Code
}

// SummarizeCopies returns an element for each Index. It reads the records in the order of their addresses,
// whereas the order of the stripes would cost two cache misses for each.
func (t *Table) SummarizeCopies() []CopySummary {
	summaries := make([]CopySummary, t.objects.GetLastIndex()+1)
	for index := Index(1); index <= t.objects.GetLastIndex(); index++ {
		if current := t.objects.GetValue(index); current.history != 0 {
			summaries[index] = CopySummary{t.GetHolder(current), current.Stripe, current.Damage}
		}
	}
	return summaries
}

// FindRecordedCopy returns the recorded copy of an object and its holder, or zero values.
// It also answers while a recovery cannot confirm the record, so a read must not use it.
func (t *Table) FindRecordedCopy(id protocol.ObjectID) (recorded protocol.CopyRef, holder protocol.PeerID) {
	if found := t.FindObject(id); found != nil {
		return found.Label.GetRef(), t.GetHolder(found)
	}
	return protocol.CopyRef{}, 0
}
