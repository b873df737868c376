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

// checkStoreItem returns the result that the commit of an item of client would have now.
// A commit checks again, so a rule also binds the stores that were pending.
func (l *Ledger) checkStoreItem(client protocol.PeerID, item *protocol.StoreItem, current *records.Object) protocol.Code {
	collection := item.Object.GetCollection()
	switch {
	case collection == protocol.NoCollection:
		if l.collections.ReservesName(item.Name) {
			return protocol.CodeNameReserved
		}
	case protocol.GetKeyGeneration(item.Attributes) < l.collections.FindByID(collection).MinGeneration:
		return protocol.CodeKeyOutdated
	case current != nil && item.Object.GetKind() == protocol.KindDocument:
		if name, _ := l.records.GetDetails(current); len(name) > 0 && !bytes.Equal(name, item.Name) {
			return protocol.CodeNameCollision
		}
	}
	return l.uploads.CheckItem(client, item, current)
}
