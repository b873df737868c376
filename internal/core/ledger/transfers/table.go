// Package transfers stores the pending handoffs, stores and derivations of one ledger. It maintains these invariants:
//
//   - A pending transfer has at least one pending object. Objects only ever leave a transfer.
//   - An object has at most one pending handoff or derivation, which records.Object.Handoff names.
//   - The key of a store item has at most one pending item.
package transfers

import (
	"cmp"
	"fmt"
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// Table is the set of a ledger's pending transfers.
type Table struct {
	pending    []*Transfer              // In ID order.
	getApplied func() protocol.Position // Returns the ledger's position.
	// storeCounts has the number of pending store items of each object that has any.
	storeCounts map[protocol.ObjectID]int

	// These fields are not replicated state.
	lastStore     protocol.Position
	lastStoreEnd  protocol.Position
	abortedStores abortedStoreWindow
}

// NewTable returns a table without transfers. getApplied returns the position of the entry that its ledger is applying, or has last applied.
func NewTable(getApplied func() protocol.Position) *Table {
	return &Table{getApplied: getApplied, lastStore: getApplied(), storeCounts: map[protocol.ObjectID]int{}}
}

// GetLastStore bounds the versions that this log has created. It returns the position of the last store that was opened, or else of ResetPositions.
func (t *Table) GetLastStore() protocol.Position { return t.lastStore }

// GetLastStoreEnd returns the position of the last entry that has committed or cancelled an item of a store, or zero.
func (t *Table) GetLastStoreEnd() protocol.Position { return t.lastStoreEnd }

// ResetPositions sets the result of GetLastStore, and clears that of GetLastStoreEnd.
func (t *Table) ResetPositions(lastStore protocol.Position) {
	t.lastStore, t.lastStoreEnd = lastStore, 0
}

// ListTransfers returns the pending transfers in ID order. The slice is valid until one opens or closes.
func (t *Table) ListTransfers() []*Transfer { return t.pending }

// GetFirstUndecided returns the position below which every transfer has committed or aborted.
func (t *Table) GetFirstUndecided() protocol.Position {
	if len(t.pending) > 0 {
		return protocol.Position(t.pending[0].ID)
	}
	return t.getApplied() + 1
}

// FindTransfer returns nil unless id is pending.
func (t *Table) FindTransfer(id protocol.TransferID) *Transfer {
	index, found := slices.BinarySearchFunc(t.pending, id, func(pending *Transfer, id protocol.TransferID) int { return cmp.Compare(pending.ID, id) })
	if !found {
		return nil
	}
	return t.pending[index]
}

// FindFirst returns the oldest pending transfer that matches accepts, or nil.
func (t *Table) FindFirst(matches func(*Transfer) bool) *Transfer {
	if index := slices.IndexFunc(t.pending, matches); index >= 0 {
		return t.pending[index]
	}
	return nil
}

// FindStore returns the pending store of a request, or nil.
func (t *Table) FindStore(request protocol.RequestID) *Transfer {
	return t.FindFirst(func(pending *Transfer) bool { return pending.IsStore() && pending.Request == request })
}

// FindDerivation returns an error unless id is a pending derivation of encoder.
func (t *Table) FindDerivation(encoder protocol.PeerID, id protocol.TransferID) (*Transfer, *protocol.Error) {
	pending := t.FindTransfer(id)
	if pending == nil {
		return nil, protocol.NewError(protocol.CodeSuperseded, "transfer %d is not pending", id)
	}
	if !pending.IsDerivation() || pending.Receiver != encoder {
		return nil, protocol.NewError(protocol.CodeDenied, "peer %s is not the encoder of transfer %d", encoder, id)
	}
	return pending, nil
}

// IsPendingStore reports whether a transfer is a pending store that includes an object.
func (t *Table) IsPendingStore(id protocol.TransferID, object protocol.ObjectID) bool {
	pending := t.FindTransfer(id)
	return pending != nil && pending.IsStore() && slices.Contains(pending.Objects, object)
}

// HasPendingStore reports whether any pending store may still write an object.
func (t *Table) HasPendingStore(object protocol.ObjectID) bool { return t.storeCounts[object] > 0 }

// HasPendingHandoff reports whether a handoff, and not a derivation, may replace the copy of a record.
func (t *Table) HasPendingHandoff(source *records.Object) bool {
	return source.Handoff != 0 && !t.findAttached(source).IsDerivation()
}

// FindHandoffReceiver returns the receiver of the pending handoff of a record, or zero.
func (t *Table) FindHandoffReceiver(source *records.Object) protocol.PeerID {
	if !t.HasPendingHandoff(source) {
		return 0
	}
	return t.findAttached(source).Receiver
}

// findAttached returns the transfer that the nonzero Handoff of a record names. That is the latest position with its tag.
func (t *Table) findAttached(source *records.Object) *Transfer {
	applied := protocol.TransferID(t.getApplied())
	return t.FindTransfer(applied - (applied-protocol.TransferID(source.Handoff-1))&tagMask)
}

func (t *Table) addTransfer(added *Transfer) {
	t.pending = append(t.pending, added)
	for _, item := range added.IteratePendingItems {
		t.storeCounts[item.Object]++
	}
}

// releaseItem must precede the end of a pending store item.
func (t *Table) releaseItem(item *protocol.StoreItem) {
	t.storeCounts[item.Object]--
	if t.storeCounts[item.Object] == 0 {
		delete(t.storeCounts, item.Object)
	}
}

// AttachObject adds a record to a new handoff. It replaces a derivation or an earlier attempt of the same sender, and yields to any other handoff.
func (t *Table) AttachObject(opened *Transfer, index int, target *records.Object) {
	isAvailable := target.Handoff == 0
	if !isAvailable && !opened.IsAttached(target) {
		earlier := t.findAttached(target)
		isAvailable = earlier.IsDerivation() || earlier.Sender == opened.Sender && earlier.Attempt.IsLess(opened.Attempt)
	}
	if !isAvailable || opened.KeptLabels != nil && opened.isRepeated(index) {
		opened.Codes[index] = protocol.CodeSuperseded
		return
	}
	t.CancelHandoff(target)
	opened.attachObject(index, target)
}

// OpenTransfer makes a new transfer pending, unless all its objects are refused. A store takes its keys from the earlier ones.
func (t *Table) OpenTransfer(opened *Transfer) *protocol.Prepared {
	if opened.IsStore() {
		t.cancelKeys(opened.Items)
		t.abortedStores.recordAttempt(opened, t.getApplied()-1)
		t.lastStore = t.getApplied()
	}
	if slices.Contains(opened.Codes, protocol.CodeOK) {
		t.addTransfer(opened)
	}
	return opened.GetPrepared()
}

// recordEnd ignores a handoff, because a recovery needs only the outcomes of versions.
func (t *Table) recordEnd(ended *Transfer) {
	if ended.IsStore() {
		t.lastStoreEnd = t.getApplied()
	}
}

// CloseTransfer removes a transfer that commits, or that a later attempt or generation replaces.
func (t *Table) CloseTransfer(closed *Transfer) {
	t.recordEnd(closed)
	for _, item := range closed.IteratePendingItems {
		t.releaseItem(item)
	}
	for _, target := range closed.handoffObjects {
		if target != nil && closed.IsAttached(target) {
			target.Handoff = 0
		}
	}
	t.pending = slices.DeleteFunc(t.pending, func(pending *Transfer) bool { return pending == closed })
	if len(t.pending) == 0 {
		t.storeCounts = map[protocol.ObjectID]int{} // A map keeps the memory of its largest size.
	}
}

// AbortTransfer removes a transfer that ends without an outcome.
func (t *Table) AbortTransfer(aborted *Transfer) {
	t.CloseTransfer(aborted)
	if aborted.IsStore() && aborted.isEveryKeyPending() {
		t.abortedStores.addStore(aborted, t.getApplied())
	}
}

// cancelObject removes one object from a transfer, and aborts the transfer if none is left.
func (t *Table) cancelObject(pending *Transfer, index int) {
	t.recordEnd(pending)
	if pending.IsStore() {
		t.releaseItem(&pending.Items[index])
	} else if target := pending.handoffObjects[index]; target != nil {
		target.Handoff = 0
	}
	pending.Codes[index] = protocol.CodeSuperseded
	// A batch is usually cancelled in order, so the first search ends at once.
	if !slices.Contains(pending.Codes[index:], protocol.CodeOK) && !slices.Contains(pending.Codes, protocol.CodeOK) {
		t.AbortTransfer(pending)
	}
}

// CancelHandoff removes an object from its pending handoff or derivation, if it has one.
func (t *Table) CancelHandoff(target *records.Object) {
	if target.Handoff != 0 {
		pending := t.findAttached(target)
		t.cancelObject(pending, slices.Index(pending.handoffObjects, target))
	}
}

// CancelOutputs removes the objects of one stripe from a pending derivation.
func (t *Table) CancelOutputs(pending *Transfer, stripe protocol.StripeID) {
	for index, id := range pending.Stripes {
		if id == stripe && pending.Codes[index] == protocol.CodeOK {
			t.cancelObject(pending, index)
		}
	}
}

// CancelItems cancels each pending item that isSelected accepts, in the stores whose IDs are at most lastID.
func (t *Table) CancelItems(lastID protocol.TransferID, isSelected func(*protocol.StoreItem) bool) {
	for _, pending := range slices.Clone(t.pending) {
		if pending.ID > lastID {
			return
		}
		for index, item := range pending.IteratePendingItems {
			if isSelected(item) {
				t.cancelObject(pending, index)
			}
		}
	}
}

func (t *Table) cancelKeys(items []protocol.StoreItem) {
	keys := map[protocol.RequestID]bool{}
	for index := range items {
		if key := items[index].Key; key != (protocol.RequestID{}) {
			keys[key] = true
		}
	}
	if len(keys) > 0 {
		t.CancelItems(protocol.TransferID(t.getApplied()), func(item *protocol.StoreItem) bool { return keys[item.Key] })
	}
}

// ShortenCommit returns a command that has the effect of command in this and every later state.
// Objects only ever leave a transfer, so the log need not carry digests that all match now. New parity rows have no digest to match.
func (t *Table) ShortenCommit(command *protocol.Commit) *protocol.Commit {
	if pending := t.FindTransfer(command.Transfer); pending == nil || pending.IsDerivation() || len(pending.ListUnverifiedIndexes(command)) > 0 {
		return command
	}
	return &protocol.Commit{Transfer: command.Transfer, IsVerified: true}
}

// WriteSnapshot sets the table's field of snapshot.
func (t *Table) WriteSnapshot(snapshot *protocol.LedgerSnapshot) {
	for _, pending := range t.pending {
		snapshot.Transfers = append(snapshot.Transfers, pending.PendingTransfer)
	}
}

// ReadSnapshot is the inverse of WriteSnapshot. It attaches the handoffs to the records of table.
func (t *Table) ReadSnapshot(snapshot *protocol.LedgerSnapshot, table *records.Table) error {
	t.ResetPositions(snapshot.Applied)
	for _, stored := range snapshot.Transfers {
		restored, objectCount := &Transfer{PendingTransfer: stored}, len(stored.Objects)
		if len(stored.Codes) != objectCount || restored.IsStore() && len(stored.Items) != objectCount || restored.IsDerivation() && len(stored.Stripes) != objectCount {
			return fmt.Errorf("snapshot transfer %d has %d objects, %d codes and %d items", stored.ID, objectCount, len(stored.Codes), len(stored.Items))
		}
		if slices.ContainsFunc(stored.StagedIndexes, func(index int) bool { return index < 0 || index >= len(stored.Items) }) {
			return fmt.Errorf("snapshot transfer %d has the staged indexes %v, expected those of its %d items", stored.ID, stored.StagedIndexes, len(stored.Items))
		}
		if last := len(t.pending) - 1; protocol.Position(stored.ID) > snapshot.Applied || last >= 0 && stored.ID <= t.pending[last].ID {
			return fmt.Errorf("snapshot transfer %d is out of order at position %d", stored.ID, snapshot.Applied)
		}
		t.addTransfer(restored)
		if restored.IsStore() {
			continue
		}
		restored.handoffObjects = make([]*records.Object, objectCount)
		for index, id := range stored.Objects {
			if stored.Codes[index] != protocol.CodeOK || restored.MovesQuarantinedCopy(index) {
				continue
			}
			target := table.FindObject(id)
			if target == nil && restored.IsDerivation() && id.IsParity() {
				continue
			}
			if target == nil || target.Handoff != 0 {
				return fmt.Errorf("snapshot transfer %d names object %s, which has no record or another handoff", stored.ID, id)
			}
			restored.attachObject(index, target)
		}
	}
	return nil
}
