package ledger

import (
	"maps"
	"slices"

	"custody/internal/protocol"
)

// A survivor's last entries may have committed without its knowledge, or may have been replaced by a later leader.
// They therefore decide which versions are served, and never which are wiped. The freshest log has every
// entry that any survivor knows to be committed, so only its conclusions count.

// UnconfirmedLog is the part of a surviving replica's log that it does not know to be committed.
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
	*Ledger
	// versions are those that were pending at any time, and the recorded ones that a delete may have ended. They have no transfers.
	versions []protocol.CopyRef
	// uncommitted has the item of each pending version whose Commit is not among the entries.
	uncommitted     map[protocol.CopyRef]*protocol.StoreItem
	highestVersions map[protocol.ObjectID]protocol.Version
}

func (l *Ledger) cloneLedger() *Ledger {
	clone, err := DecodeSnapshot(l.EncodeSnapshot())
	if err != nil {
		panic("ledger invariant violated: " + err.Error())
	}
	clone.lastStore = l.lastStore
	return clone
}

func (l *Ledger) projectLog(log UnconfirmedLog) projection {
	projected := projection{Ledger: l.cloneLedger(), uncommitted: map[protocol.CopyRef]*protocol.StoreItem{}, highestVersions: map[protocol.ObjectID]protocol.Version{}}
	for _, pending := range l.transfers {
		projected.addStore(pending)
	}
	for offset := range log.Entries {
		entry, index := &log.Entries[offset], l.applied.GetIndex()+1+uint64(offset)
		switch command := entry.Command.Message.(type) {
		case nil:
			projected.Skip(index)
			continue
		case *protocol.Delete:
			if recorded := projected.observeRecord(command.Object); recorded != 0 {
				projected.versions = append(projected.versions, protocol.CopyRef{Object: command.Object, Version: recorded})
			}
		case *protocol.Commit:
			if pending := projected.findTransfer(command.Transfer); pending != nil && pending.Receiver == entry.Caller.ID {
				for _, item := range pending.iteratePendingItems {
					delete(projected.uncommitted, protocol.CopyRef{Object: item.Object, Version: protocol.Version(pending.ID)})
				}
			}
		}
		projected.Apply(index, entry)
		if prepared := projected.findTransfer(protocol.TransferID(projected.applied)); prepared != nil {
			projected.addStore(prepared)
		}
	}
	return projected
}

func (p *projection) addStore(pending *transfer) {
	for _, item := range pending.iteratePendingItems {
		ref := protocol.CopyRef{Object: item.Object, Version: protocol.Version(pending.ID)}
		p.versions, p.uncommitted[ref] = append(p.versions, ref), item
	}
}

// observeRecord adds the recorded version of an object to highestVersions, and returns it, or zero.
func (p *projection) observeRecord(id protocol.ObjectID) protocol.Version {
	recorded, _ := p.FindRecordedCopy(id)
	p.highestVersions[id] = max(p.highestVersions[id], recorded.Version)
	return recorded.Version
}

// iteratePendingItems yields the items of a store that may still commit, with their indexes.
func (t *transfer) iteratePendingItems(yield func(int, *protocol.StoreItem) bool) {
	for index := range t.Items {
		if t.Codes[index] == protocol.CodeOK && !yield(index, &t.Items[index]) {
			return
		}
	}
}

// failsPrecondition reports whether the record contradicts the precondition of item.
func (l *Ledger) failsPrecondition(item *protocol.StoreItem) bool {
	code := l.checkPrecondition(item.Object, l.findObject(item.Object), item.Precondition)
	return code == protocol.CodePreconditionFailed || code == protocol.CodeDenied
}

// cancelRefusedItems cancels each pending item that requires a version which has ended, and so can never commit.
// While a recovery runs, a merge may still bring that version back.
func (l *Ledger) cancelRefusedItems() {
	for _, pending := range slices.Clone(l.transfers) {
		for index, item := range pending.iteratePendingItems {
			if item.Precondition.Version != 0 && !l.recovery.isActive && l.failsPrecondition(item) {
				l.cancelObject(pending, index)
			}
		}
	}
}

// isLive reports whether a version is recorded, or a Commit could have recorded it. An Abort or a retry does not rule
// that out, because a deposed leader appends those for transfers that its successor commits and acknowledges.
func (p *projection) isLive(ref protocol.CopyRef) bool {
	item := p.uncommitted[ref]
	return p.observeRecord(ref.Object) == ref.Version || item != nil && ref.Version > p.highestVersions[ref.Object] && !p.failsPrecondition(item)
}

// applyProjection doubts the versions that have ended in projected, and lists those that it has recorded.
func (l *Ledger) applyProjection(projected projection) {
	for _, ref := range projected.versions {
		if !projected.isLive(ref) && !l.isInherited(protocol.Position(ref.Version)) {
			l.recovery.doubts[ref] = true
		}
	}
	for _, ref := range projected.versions {
		var added source
		if stored := projected.findObject(ref.Object); stored != nil && stored.Label.Version == ref.Version {
			added.versions = []protocol.KnownVersion{{Record: projected.buildRecord(stored)}}
			added.versions[0].Record.Damage = protocol.CodeUnrecovered
		}
		l.addSource(ref.Object, added)
	}
}

// applyUnconfirmedDelete withholds the recorded version, and no later one. If the lost majority committed
// the command, that version must not be served. If not, the client does not know its outcome, so it may seem to apply late.
func (l *Ledger) applyUnconfirmedDelete(command *protocol.Delete) {
	target := l.findObject(command.Object)
	if target == nil || l.outcomes.findReply(command.Token) != nil || l.checkPrecondition(command.Object, target, command.Precondition) != protocol.CodeOK {
		return
	}
	l.withholdVersions(command.Object, target.Label.Version+1)
}

// findLog returns the summary of a generation, which is zero if there is none.
func findLog(logs []protocol.LogSummary, generation protocol.Generation) protocol.LogSummary {
	for _, log := range logs {
		if log.Applied.GetGeneration() == generation {
			return log
		}
	}
	return protocol.LogSummary{}
}

func isFresher(left, right protocol.LogSummary) bool {
	return left.LastTerm > right.LastTerm || left.LastTerm == right.LastTerm && left.LastIndex > right.LastIndex
}

// addLog keeps the highest applied position and the freshest last entry of each generation.
func (e *evidence) addLog(added protocol.LogSummary) {
	known := findLog(e.logs, added.Applied.GetGeneration())
	merged := known
	if isFresher(added, known) {
		merged = added
	}
	merged.Applied = max(known.Applied, added.Applied)
	e.logs = append(slices.DeleteFunc(slices.Clone(e.logs), func(log protocol.LogSummary) bool { return log == known }), merged)
}

// mergeDoubts replaces the doubts in the range of page, for each generation of which the witness has the fresher log.
func (e *evidence) mergeDoubts(page *protocol.MergeSurvivor) {
	isReplaced := func(version protocol.Version) bool {
		generation := protocol.Position(version).GetGeneration()
		return isFresher(findLog(page.Logs, generation), findLog(e.logs, generation))
	}
	maps.DeleteFunc(e.doubts, func(ref protocol.CopyRef, _ bool) bool { return isInPage(ref.Object, page) && isReplaced(ref.Version) })
	for _, known := range page.Objects {
		for _, version := range known.DoubtedVersions {
			if isReplaced(version) {
				e.doubts[protocol.CopyRef{Object: known.Record.Label.Object, Version: version}] = true
			}
		}
	}
}
