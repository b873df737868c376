package ledger

import (
	"cmp"
	"iter"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/stripes"
	"custody/internal/core/ledger/transfers"
	"custody/internal/protocol"
)

// A store with RequiresProtection commits a document only if that already survives the loss of any one peer.
// So no acknowledged version depends on one holder, and a version ends only in the entry that makes a protected successor visible.

// needsProtection exempts a chunk, which is invisible, and an item that replaces nothing and that its client could store again.
// target is nil if the object has no record.
func needsProtection(l *Ledger, store *transfers.Transfer, item *protocol.StoreItem, target *records.Object) bool {
	return store.RequiresProtection && !item.Object.IsChunk() && (!item.IsRepeatable || target != nil || l.collections.IsUnderHold(item.Object))
}

// IterateUnprotectedChunks yields the recorded chunks of a manifest that would not survive the loss of some holder.
func IterateUnprotectedChunks(l *Ledger, item *protocol.StoreItem, excluded stripes.Exclusion) iter.Seq[*records.Object] {
	return func(yield func(*records.Object) bool) {
		link, _ := protocol.CutManifestLink(item.Attributes)
		for _, index := range item.Chunks {
			if chunk := l.records.FindObject(link.Upload.GetChunkID(index)); chunk != nil && !l.stripes.SurvivesAnyHolder(chunk, excluded) && !yield(chunk) {
				return
			}
		}
	}
}

// lacksProtection reports whether the pending item of store at index may not commit yet. target is as in needsProtection.
func lacksProtection(l *Ledger, store *transfers.Transfer, index int, target *records.Object, excluded stripes.Exclusion) bool {
	item := &store.Items[index]
	if !needsProtection(l, store, item, target) {
		return false
	}
	for range IterateUnprotectedChunks(l, item, excluded) {
		return true
	}
	return !stripes.GetStaging(l.stripes).SurvivesAnyHolder(store, index, excluded)
}

// IterateUnprotectedItems yields the indexes of the pending items that a Commit of store would refuse only for lack of protection.
func IterateUnprotectedItems(l *Ledger, store *transfers.Transfer, excluded stripes.Exclusion) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, item := range store.IteratePendingItems {
			target := l.records.FindObject(item.Object)
			if lacksProtection(l, store, index, target, excluded) && checkStoreItem(l, store, item, target) == protocol.CodeOK && !yield(index) {
				return
			}
		}
	}
}

// refuseUnprotectedItems precedes the commit of a store. The stripes may have lost shards since the leader has proposed it.
func refuseUnprotectedItems(l *Ledger, closed *transfers.Transfer) {
	if !closed.RequiresProtection {
		return
	}
	for index, item := range closed.IteratePendingItems {
		if target := l.records.FindObject(item.Object); lacksProtection(l, closed, index, target, nil) {
			closed.Codes[index] = cmp.Or(checkStoreItem(l, closed, item, target), protocol.CodeSuperseded)
		}
	}
}

// removeEndedVersions follows each entry.
func removeEndedVersions(l *Ledger) {
	if l.transfers.GetLastStoreEnd() == l.applied {
		stripes.GetStaging(l.stripes).RemoveEndedVersions()
	}
}
