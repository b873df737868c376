package stripes

import (
	"iter"
	"maps"
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// MarkHolders applies command. It also drops the marks of the holders that no record names, which bounds their number.
func (t *Table) MarkHolders(command *protocol.MarkHolders) {
	previous := maps.Clone(t.missingHolders)
	for holder, mark := range previous {
		mark.Duration += command.Elapsed
		t.missingHolders[holder] = mark
	}
	for _, holder := range slices.Concat(command.Missing, command.Lost) {
		mark := t.missingHolders[holder]
		if mark.Holder = holder; slices.Contains(command.Lost, holder) {
			mark.IsLost, mark.MayReturn = true, slices.Contains(command.Enrolled, holder)
		}
		t.missingHolders[holder] = mark
	}
	isRecorded := t.records.CollectHolders()
	maps.DeleteFunc(t.missingHolders, func(holder protocol.PeerID, _ protocol.MissingHolder) bool {
		return !isRecorded[holder] || slices.Contains(command.Returned, holder)
	})
	t.updateHealthOf(func(holder protocol.PeerID) bool {
		before, after := previous[holder], t.missingHolders[holder]
		return before.Holder != after.Holder || before.IsLost != after.IsLost || before.MayReturn != after.MayReturn
	})
}

// UnmarkHolders is for the parties to a commit, which have shown that they work.
func (t *Table) UnmarkHolders(holders ...protocol.PeerID) {
	previousCount := len(t.missingHolders)
	for _, holder := range holders {
		delete(t.missingHolders, holder)
	}
	if len(t.missingHolders) < previousCount {
		t.updateHealthOf(func(holder protocol.PeerID) bool { return slices.Contains(holders, holder) })
	}
}

// updateHealthOf scans the records for the holders whose marks have changed, because an index by holder would have to follow each handoff.
func (t *Table) updateHealthOf(hasChanged func(protocol.PeerID) bool) {
	for shard := range t.records.IterateObjectsOf(hasChanged) {
		t.revision++
		for s := range t.IterateStripesOf(shard) {
			t.updateHealth(s)
		}
	}
}

// FindMissingHolder returns the mark of a holder, if it has one.
func (t *Table) FindMissingHolder(holder protocol.PeerID) (mark protocol.MissingHolder, isMarked bool) {
	mark, isMarked = t.missingHolders[holder]
	return mark, isMarked
}

// IterateMissingHolders yields the marked holders, in an order that differs between replicas.
func (t *Table) IterateMissingHolders() iter.Seq[protocol.PeerID] { return maps.Keys(t.missingHolders) }

// ListMissingHolders returns the marks in ID order.
func (t *Table) ListMissingHolders() []protocol.MissingHolder { return listByHolder(t.missingHolders) }

// ListFormerHolders returns, in ID order, the peers that may still have a copy of a rebuilt document.
func (t *Table) ListFormerHolders() []protocol.FormerHolder { return listByHolder(t.formerHolders) }

// MayBeFormerCopy reports whether a copy on holder precedes a rebuild that has replaced one of its documents.
func (t *Table) MayBeFormerCopy(holder protocol.PeerID, ref protocol.CopyRef) bool {
	return !ref.Object.IsParity() && protocol.Position(ref.Transfer) < t.formerHolders[holder].LastRebuild
}

func listByHolder[Value any](byHolder map[protocol.PeerID]Value) (values []Value) {
	for _, holder := range slices.Sorted(maps.Keys(byHolder)) {
		values = append(values, byHolder[holder])
	}
	return values
}

// RecordRescue precedes the commit of a handoff in which the holder of target took no part. The source may be the output of an aborted rebuild.
// A sender that is a former holder replaces the intact copy of an absent holder, which then counts as a former copy in turn.
func (t *Table) RecordRescue(target *records.Object, sender protocol.PeerID) {
	_, isFormerHolder := t.formerHolders[sender]
	replacesIntactCopy := isFormerHolder && target.Damage == protocol.CodeOK && t.ledger.GetFormat() >= protocol.FormatTolerance
	if holder := t.records.GetHolder(target); (t.missingHolders[holder].IsLost || replacesIntactCopy) && !target.Label.Object.IsParity() {
		t.countFormerCopy(holder)
	}
}

// countFormerCopy notes that a document of holder gets a copy elsewhere. The list of unconfirmed wipes is too short for all of a holder's documents.
func (t *Table) countFormerCopy(holder protocol.PeerID) {
	t.formerHolders[holder] = protocol.FormerHolder{Holder: holder, RebuiltCount: t.formerHolders[holder].RebuiltCount + 1, LastRebuild: t.ledger.GetApplied()}
}

// ClearFormerHolder applies command.
func (t *Table) ClearFormerHolder(command *protocol.ClearFormerHolder) {
	if t.formerHolders[command.Holder].LastRebuild == command.LastRebuild {
		delete(t.formerHolders, command.Holder)
	}
}
