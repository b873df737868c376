package ledger

import "custody/internal/protocol"

// An upload can outlast the outcomes that its group retains. But a request has no outcome while its transfer is pending,
// so the leader may advance the position in the token of a retry. That changes only the proposed entry, and not Apply.

// RenewToken returns token, or if its position precedes a discarded outcome,
// a token with the last position at which its request and keys are known to have been unapplied.
func (l *Ledger) RenewToken(token protocol.WriteToken) protocol.WriteToken {
	if token.Since >= max(l.outcomes.horizon, l.keys.horizon) {
		return token
	}
	if pending := l.findStore(token.Request); pending != nil && pending.isEveryKeyPending() {
		token.Since = l.applied
	} else if aborted := l.abortedStores.byID[token.Request]; aborted != nil && aborted.request == token.Request {
		token.Since = max(token.Since, aborted.getUnappliedPosition(l.applied))
	}
	return token
}

// closeUncommittedTransfer closes a transfer that ends without an outcome.
func (l *Ledger) closeUncommittedTransfer(closed *transfer) {
	if l.closeTransfer(closed); closed.isStore() && closed.isEveryKeyPending() {
		l.abortedStores.addStore(closed, l.applied)
	}
}

// isEveryKeyPending reports false if another request may have applied the key of an item.
func (t *transfer) isEveryKeyPending() bool {
	for index := range t.Items {
		if t.Items[index].Key != (protocol.RequestID{}) && t.Codes[index] != protocol.CodeOK {
			return false
		}
	}
	return true
}

// maxAbortedIDCount allows for a request ID and a key for each store.
const maxAbortedIDCount = 2 * maxOutcomeCount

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

func (w *abortedStoreWindow) addStore(closed *transfer, applied protocol.Position) {
	if w.byID == nil {
		w.byID = map[protocol.RequestID]*abortedStore{}
	}
	store := &abortedStore{request: closed.Request, unappliedAt: applied, isTracked: true}
	visitStoreIDs(closed.Request, closed.Items, func(id protocol.RequestID) {
		w.ordered, w.byID[id] = append(w.ordered, abortedID{id, store}), store
	})
	for ; len(w.ordered) > maxAbortedIDCount; w.ordered = w.ordered[1:] {
		if oldest := w.ordered[0]; w.byID[oldest.id] == oldest.store {
			w.stopTracking(oldest.id, applied)
			delete(w.byID, oldest.id)
		}
	}
}

// recordAttempt must precede each new transfer of a store. previous is the position before that of command.
func (w *abortedStoreWindow) recordAttempt(command *protocol.PrepareStore, previous protocol.Position) {
	visitStoreIDs(command.Token.Request, command.Items, func(id protocol.RequestID) { w.stopTracking(id, previous) })
}

func (w *abortedStoreWindow) stopTracking(id protocol.RequestID, applied protocol.Position) {
	if store := w.byID[id]; store != nil {
		store.unappliedAt, store.isTracked = store.getUnappliedPosition(applied), false
	}
}

func visitStoreIDs(request protocol.RequestID, items []protocol.StoreItem, visit func(protocol.RequestID)) {
	for index := range items {
		if key := items[index].Key; key != (protocol.RequestID{}) {
			visit(key)
		}
	}
	visit(request)
}
