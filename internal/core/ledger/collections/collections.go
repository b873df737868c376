// Package collections has the part of a ledger that enforces the states of the collections: reserved names, holds and key generations.
package collections

import (
	"bytes"
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// Table never returns to an earlier state of a collection.
type Table struct {
	records *records.Table
	states  protocol.CollectionSet
	// reservedCount follows from states.
	reservedCount int
}

// NewTable returns a table without collections.
func NewTable(stored *records.Table) *Table { return &Table{records: stored} }

// GetStates returns the states that the group enforces.
func (t *Table) GetStates() protocol.CollectionSet { return t.states }

// GetReservedCount returns the number of collections that are not withdrawn.
func (t *Table) GetReservedCount() int { return t.reservedCount }

// SetCollections applies protocol.SetCollections. Outside a command, it is only for a snapshot, or a ledger from which a generation will start.
func (t *Table) SetCollections(states ...protocol.Collection) *protocol.CollectionStates {
	t.states.MergeStates(states...)
	t.records.SetCollections(t.states)
	t.reservedCount = len(slices.DeleteFunc(slices.Clone(t.states), func(state protocol.Collection) bool { return state.IsWithdrawn }))
	reply := &protocol.CollectionStates{}
	for _, state := range states {
		reply.States = append(reply.States, t.states.FindConflictingState(state))
	}
	return reply
}

// ChangeCollection applies protocol.ChangeCollection.
func (t *Table) ChangeCollection(state protocol.Collection) *protocol.CollectionStates {
	if known := t.states.FindConflictingState(state); state.Revision != known.Revision+1 {
		return &protocol.CollectionStates{States: []protocol.Collection{known}}
	}
	return t.SetCollections(state)
}

// IsUnderHold reports whether a hold forbids the end of any version of an object.
func (t *Table) IsUnderHold(id protocol.ObjectID) bool {
	return t.states.FindByID(id.GetCollection()).IsHeld
}

// CheckDiscard refuses to wipe a kept version or an orphaned chunk under a hold. Either may belong to the latest version of a document.
func (t *Table) CheckDiscard(ids []protocol.ObjectID) *protocol.Error {
	if index := slices.IndexFunc(ids, t.IsUnderHold); index >= 0 {
		return protocol.NewError(protocol.CodeDenied, "object %s is in a collection that is under a hold, so nothing is discarded until hold=off", ids[index])
	}
	return nil
}

// CheckCreateInRecovery refuses an object without a record that could displace a held one on a peer which the running recovery awaits.
// The consent to confirm absences does not end a hold.
func (t *Table) CheckCreateInRecovery(id protocol.ObjectID, group protocol.GroupID) *protocol.Error {
	if !t.IsUnderHold(id) || t.records.FindObject(id) != nil {
		return nil
	}
	return protocol.NewError(protocol.CodeUnrecovered, "the collection is under a hold, and a peer that the recovery of group %d awaits may have a document of this name: "+
		"the administrator must bring back or revoke the awaited peers, and finish 'custody recover-group %[1]d'", group)
}

// RedactOutdatedItems returns items without the attributes that an outdated key has sealed, which a revoked credential could open in the log.
// CheckItem refuses those items at any later position, because MinGeneration only rises. It does not modify items.
func (t *Table) RedactOutdatedItems(items []protocol.StoreItem) []protocol.StoreItem {
	if len(t.states) == 0 {
		return items
	}
	items = slices.Clone(items)
	for index := range items {
		if item := &items[index]; protocol.GetKeyGeneration(item.Attributes) < t.states.FindByID(item.Object.GetCollection()).MinGeneration {
			item.Attributes = protocol.GetClearAttributes(item.Attributes)
		}
	}
	return items
}

// CheckItem applies the rules other than the hold. current is the record of the item's object, or nil.
// A commit checks again, so each rule also binds the stores that were pending.
func (t *Table) CheckItem(item *protocol.StoreItem, current *records.Object) protocol.Code {
	collection := item.Object.GetCollection()
	switch {
	case collection == protocol.NoCollection:
		if t.states.ReservesName(item.Name) {
			return protocol.CodeNameReserved
		}
	case t.getLowestGeneration(item) < t.states.FindByID(collection).MinGeneration:
		return protocol.CodeKeyOutdated
	case current != nil && item.Object.GetKind() == protocol.KindDocument:
		if name, _ := t.records.GetDetails(current); len(name) > 0 && !bytes.Equal(name, item.Name) {
			return protocol.CodeNameCollision
		}
	}
	return protocol.CodeOK
}

// getLowestGeneration includes the chunks of a manifest, because a rotation evaluates a document by its own attributes.
// A chunk that a recovery has adopted without attributes has generation 0.
func (t *Table) getLowestGeneration(item *protocol.StoreItem) protocol.KeyGeneration {
	lowest := protocol.GetKeyGeneration(item.Attributes)
	link, _ := protocol.CutManifestLink(item.Attributes)
	for _, index := range item.Chunks {
		if chunk := t.records.FindObject(link.Upload.GetChunkID(index)); chunk != nil {
			_, attributes := t.records.GetDetails(chunk)
			lowest = min(lowest, protocol.GetKeyGeneration(attributes))
		}
	}
	return lowest
}
