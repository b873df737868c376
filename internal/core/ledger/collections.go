package ledger

import (
	"bytes"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// GetCollections returns the states that the group enforces.
func (l *Ledger) GetCollections() protocol.CollectionSet { return l.collections }

// MergeCollections never returns to an earlier state. Outside Apply, it is only for a ledger from which a generation will start.
func (l *Ledger) MergeCollections(states ...protocol.Collection) {
	l.collections.MergeStates(states...)
}

func (l *Ledger) setCollections(states ...protocol.Collection) *protocol.CollectionStates {
	l.MergeCollections(states...)
	reply := &protocol.CollectionStates{}
	for _, state := range states {
		reply.States = append(reply.States, l.collections.FindRival(state))
	}
	return reply
}

func (l *Ledger) changeCollection(state protocol.Collection) *protocol.CollectionStates {
	if known := l.collections.FindRival(state); state.Revision != known.Revision+1 {
		return &protocol.CollectionStates{States: []protocol.Collection{known}}
	}
	return l.setCollections(state)
}

// isUnderHold reports whether a hold forbids the end of any version of an object.
func (l *Ledger) isUnderHold(id protocol.ObjectID) bool {
	return l.collections.FindByID(id.GetCollection()).IsHeld
}

// checkDiscard refuses to discard a kept version, which may be the latest of its document, under a hold.
func (l *Ledger) checkDiscard(command *protocol.DiscardVersions) *protocol.Error {
	for _, ref := range command.Versions {
		if l.isUnderHold(ref.Object) {
			return protocol.NewError(protocol.CodeDenied, "object %s is in a collection that is under a hold, so its kept versions stay", ref.Object)
		}
	}
	return nil
}

// getLowestGeneration includes the chunks of a manifest, because a rotation judges a document by its own attributes.
func (l *Ledger) getLowestGeneration(item *protocol.StoreItem) protocol.KeyGeneration {
	lowest := protocol.GetKeyGeneration(item.Attributes)
	link, _ := protocol.CutManifestLink(item.Attributes)
	for _, index := range item.Chunks {
		if chunk := l.records.FindObject(link.Upload.GetChunkID(index)); chunk != nil {
			_, attributes := l.records.GetDetails(chunk)
			lowest = min(lowest, protocol.GetKeyGeneration(attributes))
		}
	}
	return lowest
}

// checkStoreItem returns the result that the commit of an item of client would have now.
// A commit checks again, so a rule also binds the stores that were pending.
func (l *Ledger) checkStoreItem(client protocol.PeerID, item *protocol.StoreItem, current *records.Object) protocol.Code {
	collection := item.Object.GetCollection()
	switch {
	case collection == protocol.NoCollection:
		if l.collections.ReservesName(item.Name) {
			return protocol.CodeNameReserved
		}
	case l.getLowestGeneration(item) < l.collections.FindByID(collection).MinGeneration:
		return protocol.CodeKeyOutdated
	case current != nil && item.Object.GetKind() == protocol.KindDocument:
		if name, _ := l.records.GetDetails(current); len(name) > 0 && !bytes.Equal(name, item.Name) {
			return protocol.CodeNameCollision
		}
	}
	return l.uploads.CheckItem(client, item, current)
}
