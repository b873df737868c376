package transfers

import (
	"custody/internal/core/ledger/outcomes"
	"custody/internal/protocol"
)

// GetUnappliedPosition returns the last position at which a store request and its keys are known to have been unapplied, or zero.
// A request has no outcome while its transfer is pending, nor after an abort until its next attempt.
func (t *Table) GetUnappliedPosition(request protocol.RequestID) protocol.Position {
	if pending := t.FindStore(request); pending != nil && pending.isEveryKeyPending() {
		return t.getApplied()
	}
	if aborted := t.abortedStores.byID[request]; aborted != nil && aborted.request == request {
		return aborted.getUnappliedPosition(t.getApplied())
	}
	return 0
}

// isEveryKeyPending reports false if another request may have applied the key of an item.
func (t *Transfer) isEveryKeyPending() bool {
	for index := range t.Items {
		if t.Items[index].Key != (protocol.RequestID{}) && t.Codes[index] != protocol.CodeOK {
			return false
		}
	}
	return true
}

// MaxAbortedIDCount allows for a request ID and a key for each store.
const MaxAbortedIDCount = 2 * outcomes.MaxCount

// abortedStore stays unapplied until a PrepareStore names its request or one of its keys.
type abortedStore struct {
	request     protocol.RequestID
	unappliedAt protocol.Position
	isTracked   bool // The window has all of its IDs, and no PrepareStore has named one since unappliedAt.
}

// getUnappliedPosition returns the last position, up to applied, at which the store is known to have been unapplied.
func (s *abortedStore) getUnappliedPosition(applied protocol.Position) protocol.Position {
	if s.isTracked && s.unappliedAt.GetGeneration() == applied.GetGeneration() {
		return applied
	}
	return s.unappliedAt
}

// abortedStoreWindow finds the latest aborted stores by their request IDs and keys.
type abortedStoreWindow struct {
	ordered []abortedID // Oldest first.
	byID    map[protocol.RequestID]*abortedStore
}

type abortedID struct {
	id    protocol.RequestID
	store *abortedStore
}

func (w *abortedStoreWindow) addStore(closed *Transfer, applied protocol.Position) {
	if w.byID == nil {
		w.byID = map[protocol.RequestID]*abortedStore{}
	}
	store := &abortedStore{request: closed.Request, unappliedAt: applied, isTracked: true}
	closed.visitStoreIDs(func(id protocol.RequestID) {
		w.ordered, w.byID[id] = append(w.ordered, abortedID{id, store}), store
	})
	for ; len(w.ordered) > MaxAbortedIDCount; w.ordered = w.ordered[1:] {
		if oldest := w.ordered[0]; w.byID[oldest.id] == oldest.store {
			w.stopTracking(oldest.id, applied)
			delete(w.byID, oldest.id)
		}
	}
}

// recordAttempt must precede each new transfer of a store. previous is the position before that of opened.
func (w *abortedStoreWindow) recordAttempt(opened *Transfer, previous protocol.Position) {
	opened.visitStoreIDs(func(id protocol.RequestID) { w.stopTracking(id, previous) })
}

func (w *abortedStoreWindow) stopTracking(id protocol.RequestID, applied protocol.Position) {
	if store := w.byID[id]; store != nil {
		store.unappliedAt, store.isTracked = store.getUnappliedPosition(applied), false
	}
}

func (t *Transfer) visitStoreIDs(visit func(protocol.RequestID)) {
	for index := range t.Items {
		if key := t.Items[index].Key; key != (protocol.RequestID{}) {
			visit(key)
		}
	}
	visit(t.Request)
}
