package ledger

import (
	"custody/internal/core/ledger/recoverystate"
	"custody/internal/core/ledger/transfers"
	"custody/internal/protocol"
)

// A source replica's last entries may have committed without its knowledge, or a later leader may have replaced them.
// They therefore decide which versions are served, and never which are wiped.

// UnconfirmedLog is the part of a source replica's log that it does not know to be committed.
type UnconfirmedLog struct {
	LastTerm uint64
	// Entries follow the ledger's applied index without a gap. One that carries no command is zero.
	Entries []protocol.LogEntry
}

func (u UnconfirmedLog) listDeletes() (deletes []*protocol.Delete) {
	for _, entry := range u.Entries {
		if command, isDelete := entry.Command.Message.(*protocol.Delete); isDelete {
			deletes = append(deletes, command)
		}
	}
	return deletes
}

// GetProvenCommit returns the highest Raft index that the deletes in log prove to be committed.
// A leader appends a delete only after it has applied the position in the delete's token.
func (l *Ledger) GetProvenCommit(log UnconfirmedLog) (index uint64) {
	for _, command := range log.listDeletes() {
		if since := command.Token.Since; since.GetGeneration() == l.applied.GetGeneration() {
			index = max(index, since.GetIndex())
		}
	}
	return index
}

// projection is the state that a ledger has if all its unconfirmed entries commit.
type projection struct {
	ledger *Ledger
	// versions are those that were pending at any time, and the recorded ones that a delete may have ended. They have no transfers.
	versions []protocol.CopyRef
	// openItems has the item of each pending version whose Commit is not among the entries.
	openItems       map[protocol.CopyRef]*protocol.StoreItem
	highestVersions map[protocol.ObjectID]protocol.Version // Of the records that observeRecord has seen.
}

func projectLog(source *Ledger, log UnconfirmedLog) *projection {
	l := source.cloneLedger()
	p := &projection{ledger: l, openItems: map[protocol.CopyRef]*protocol.StoreItem{}, highestVersions: map[protocol.ObjectID]protocol.Version{}}
	for _, pending := range l.transfers.ListTransfers() {
		p.addStore(pending)
	}
	for offset := range log.Entries {
		entry, index := &log.Entries[offset], l.applied.GetIndex()+1
		switch command := entry.Command.Message.(type) {
		case nil:
			l.Skip(index)
			continue
		case *protocol.Delete:
			if recorded := p.observeRecord(command.Object); recorded != 0 {
				p.versions = append(p.versions, protocol.CopyRef{Object: command.Object, Version: recorded})
			}
		case *protocol.Commit:
			if pending := l.transfers.FindTransfer(command.Transfer); pending != nil && pending.Receiver == entry.Caller.ID {
				for _, item := range pending.IteratePendingItems {
					delete(p.openItems, protocol.CopyRef{Object: item.Object, Version: protocol.Version(pending.ID)})
				}
			}
		}
		l.Apply(index, entry)
		if prepared := l.transfers.FindTransfer(protocol.TransferID(l.applied)); prepared != nil {
			p.addStore(prepared)
		}
	}
	return p
}

func (p *projection) addStore(pending *transfers.Transfer) {
	for _, item := range pending.IteratePendingItems {
		ref := protocol.CopyRef{Object: item.Object, Version: protocol.Version(pending.ID)}
		p.versions, p.openItems[ref] = append(p.versions, ref), item
	}
}

// observeRecord adds the recorded version of an object to highestVersions, and returns it, or zero.
func (p *projection) observeRecord(id protocol.ObjectID) protocol.Version {
	recorded, _ := p.ledger.records.FindRecordedCopy(id)
	p.highestVersions[id] = max(p.highestVersions[id], recorded.Version)
	return recorded.Version
}

// failsPrecondition reports whether the record contradicts the precondition of item.
func (l *Ledger) failsPrecondition(item *protocol.StoreItem) bool {
	code := l.checkPrecondition(item.Object, l.records.FindObject(item.Object), item.Precondition)
	return code == protocol.CodePreconditionFailed || code == protocol.CodeDenied
}

// refusesItem reports whether the record or the state of a collection rules out the commit of item.
func (p *projection) refusesItem(item *protocol.StoreItem) bool {
	l, current := p.ledger, p.ledger.records.FindObject(item.Object)
	return l.failsPrecondition(item) || current != nil && l.collections.IsUnderHold(item.Object) || l.collections.CheckItem(item, current) != protocol.CodeOK
}

// isLive reports whether a version is recorded, or a Commit could have recorded it. An Abort or a retry does not rule
// that out, because a deposed leader appends those for transfers that its successor commits and acknowledges.
func (p *projection) isLive(ref protocol.CopyRef) bool {
	item := p.openItems[ref]
	return p.observeRecord(ref.Object) == ref.Version || item != nil && ref.Version > p.highestVersions[ref.Object] && !p.refusesItem(item)
}

// reportVersions marks the versions that have ended in the projection as uncommitted, and lists those that it has recorded.
func (p *projection) reportVersions(state *recoverystate.State) {
	for _, ref := range p.versions {
		if !p.isLive(ref) {
			state.MarkUncommitted(ref)
		}
	}
	for _, ref := range p.versions {
		var record *protocol.Record
		if stored := p.ledger.records.FindObject(ref.Object); stored != nil && stored.Label.Version == ref.Version {
			record = new(p.ledger.records.BuildRecord(stored))
		}
		state.AddUnconfirmedRecord(ref.Object, record)
	}
}
