package ledger

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// Witnesses that are all restored reuse the positions that they have lost. Each leader numbers its proposals from a
// random start, so the high bits of LogEntry.Proposal distinguish the two commands at such a position.
// A witness of an earlier release drops the state in this file. Apply depends on it only in a group with extended evidence, which has no such witness.

const (
	maxHistorySpanCount     = 1024
	maxForeignTransferCount = 4096
)

// logHistory is the part of a ledger that identifies its log after a compaction. Its fields are as in protocol.LedgerSnapshot.
type logHistory struct {
	spanEnds         []protocol.HistoryPoint
	foreignTransfers []protocol.HeldTransfer
}

// ResetLogHistory leaves the ledger as a snapshot of an earlier release would: it can identify none of its applied entries.
func (l *Ledger) ResetLogHistory() {
	l.logHistory = logHistory{spanEnds: []protocol.HistoryPoint{{Position: l.applied}}}
}

func (h *logHistory) recordCommand(position protocol.Position, entry *protocol.LogEntry) {
	point := protocol.HistoryPoint{Position: position, History: 1 + protocol.HistoryID(entry.Proposal>>32)%protocol.MaxHistoryID}
	if last := &h.spanEnds[len(h.spanEnds)-1]; last.History == point.History {
		*last = point
		return
	}
	if h.spanEnds = append(h.spanEnds, point); len(h.spanEnds) > 1+maxHistorySpanCount {
		h.spanEnds = h.spanEnds[1:]
		h.spanEnds[0].History = 0
	}
}

// inheritSpans takes the spans of each earlier generation that isSelected accepts from ends. Those of a generation begin with an unknown one.
func (l *Ledger) inheritSpans(ends []protocol.HistoryPoint, isSelected func(protocol.Generation) bool) {
	isReplaced := func(end protocol.HistoryPoint) bool {
		return l.isInherited(end.Position) && isSelected(end.Position.GetGeneration())
	}
	merged := slices.DeleteFunc(slices.Clone(l.logHistory.spanEnds), isReplaced)
	for _, end := range ends {
		if isReplaced(end) {
			merged = append(merged, end)
		}
	}
	slices.SortStableFunc(merged, func(left, right protocol.HistoryPoint) int { return cmp.Compare(left.Position, right.Position) })
	l.logHistory.spanEnds = merged[max(0, len(merged)-1-maxHistorySpanCount):]
	l.logHistory.spanEnds[0].History = 0
}

// mergeLogHistory retains the history of each generation's freshest log, which has every command that any survivor of that history has applied.
// If it lacks one, the other survivor is of another history, so the retained one does not show what the silence of that survivor proves.
func (l *Ledger) mergeLogHistory(page *protocol.MergeSurvivor) {
	isPageFresher := func(generation protocol.Generation) bool {
		return isFresher(findLog(page.Logs, generation), findLog(l.recovery.logs, generation))
	}
	var appliedCommands []protocol.HistoryPoint // Of the logs that are not retained.
	for _, pageLog := range page.Logs {
		generation := pageLog.Applied.GetGeneration()
		freshest, other, otherApplied := l.logHistory.spanEnds, page.HistorySpanEnds, pageLog.Applied
		if isPageFresher(generation) {
			freshest, other, otherApplied = other, freshest, findLog(l.recovery.logs, generation).Applied
		}
		for _, end := range other {
			if end.Position.GetGeneration() != generation || end.Position > otherApplied {
				continue
			}
			if appliedCommands = append(appliedCommands, end); isMissingFromSpans(freshest, end) {
				l.recovery.assumeForkIn(generation)
			}
		}
	}
	if len(page.HistorySpanEnds) > 0 && page.End == (protocol.ObjectID{}) {
		l.inheritSpans(page.HistorySpanEnds, isPageFresher)
		l.addSpanEnds(appliedCommands...)
	}
}

// addSpanEnds splits the spans at those of commands that they include, so that a later merge compares them. It changes no result of GetHistoryID.
func (l *Ledger) addSpanEnds(commands ...protocol.HistoryPoint) {
	for _, command := range commands {
		ends := l.logHistory.spanEnds
		if index := findSpan(ends, command.Position); command.History != 0 && l.GetHistoryID(command.Position) == command.History && ends[index] != command {
			l.logHistory.spanEnds = slices.Insert(slices.Clone(ends), index, command)
		}
	}
}

// findSpan returns the index of the first element of ends at or after position, or len(ends).
func findSpan(ends []protocol.HistoryPoint, position protocol.Position) int {
	index, _ := slices.BinarySearchFunc(ends, position, func(end protocol.HistoryPoint, position protocol.Position) int {
		return cmp.Compare(end.Position, position)
	})
	return index
}

// isMissingFromSpans reports whether the log that ends describes has another command at the position of point, or ends before it.
func isMissingFromSpans(ends []protocol.HistoryPoint, point protocol.HistoryPoint) bool {
	isInGeneration := func(index int) bool {
		return 0 <= index && index < len(ends) && ends[index].Position.GetGeneration() == point.Position.GetGeneration()
	}
	switch index := findSpan(ends, point.Position); {
	case point.History == 0:
		return false
	case isInGeneration(index):
		return ends[index].History != 0 && ends[index].History != point.History
	default:
		return isInGeneration(index - 1)
	}
}

// RequiresForkAssumption reports whether a copy is obsolete only because the survivors do not list its version,
// although their history is not known to include its origin. Such a copy must not be wiped, and is kept after AssumeFork.
// Where they lack the HistoryID, an unconfirmed wipe of ref on holder shows that their history includes the copy.
func (l *Ledger) RequiresForkAssumption(holder protocol.PeerID, ref protocol.CopyRef, origin protocol.HistoryPoint) bool {
	if !l.recovery.isExtended || origin.History == 0 || l.GetHistoryID(origin.Position) == origin.History {
		return false
	}
	known := l.getSource(ref.Object, l.findObject(ref.Object))
	verdict := known.judgeVersion(ref.Object, ref.Version)
	known.uncomparedBelow = l.getFirstVersion()
	return known.judgeVersion(ref.Object, ref.Version) < verdict && (!l.isUnidentifiedEntry(origin.Position) || !l.HasCommittedCopy(holder, ref))
}

// isUnidentifiedEntry reports whether a survivor has applied position, but the ledger lacks its HistoryID.
func (l *Ledger) isUnidentifiedEntry(position protocol.Position) bool {
	return position <= findLog(l.recovery.logs, position.GetGeneration()).Applied && l.GetHistoryID(position) == 0
}

// NeedsUnconfirmedWipe reports whether RequiresForkAssumption may need the unconfirmed wipe of ref, because a listing of holder may still offer that copy.
func (l *Ledger) NeedsUnconfirmedWipe(holder protocol.PeerID, ref protocol.CopyRef) bool {
	return l.IsUnasked(holder) && l.isUnidentifiedEntry(protocol.Position(ref.Transfer))
}

// GetLastCommand returns the point of the last applied command. Its History is zero if it is unknown.
func (l *Ledger) GetLastCommand() protocol.HistoryPoint {
	return l.logHistory.spanEnds[len(l.logHistory.spanEnds)-1]
}

// GetHistoryID returns the HistoryID of the command at position, or zero if it is unknown.
func (l *Ledger) GetHistoryID(position protocol.Position) protocol.HistoryID {
	ends := l.logHistory.spanEnds
	index := findSpan(ends, position)
	if index == len(ends) {
		return 0
	}
	return ends[index].History
}

// LacksCommand reports whether point is a command of this generation that the ledger is known not to have applied.
func (l *Ledger) LacksCommand(point protocol.HistoryPoint) bool {
	return point.Position.GetGeneration() == l.applied.GetGeneration() && isMissingFromSpans(l.logHistory.spanEnds, point)
}

// HasCommittedCopy reports whether the ledger records ref on holder, or awaits its wipe there.
func (l *Ledger) HasCommittedCopy(holder protocol.PeerID, ref protocol.CopyRef) bool {
	recorded, recordedHolder := l.FindRecordedCopy(ref.Object)
	return recorded == ref && recordedHolder == holder || slices.Contains(l.wipes, protocol.UnconfirmedWipe{Holder: holder, Copy: ref})
}

// IsForeignTransfer reports whether a ConfirmWipes of this generation has named transfer.
func (l *Ledger) IsForeignTransfer(transfer protocol.HeldTransfer) bool {
	_, isListed := slices.BinarySearchFunc(l.logHistory.foreignTransfers, transfer, compareHeldTransfers)
	return isListed
}

// AcceptsForeignTransfer reports whether transfer is not yet listed as foreign, and the list has room for it.
func (l *Ledger) AcceptsForeignTransfer(transfer protocol.HeldTransfer) bool {
	return len(l.logHistory.foreignTransfers) < maxForeignTransferCount && !l.IsForeignTransfer(transfer)
}

func (l *Ledger) addForeignTransfers(transfers []protocol.HeldTransfer) {
	for _, transfer := range transfers {
		if l.AcceptsForeignTransfer(transfer) {
			index, _ := slices.BinarySearchFunc(l.logHistory.foreignTransfers, transfer, compareHeldTransfers)
			l.logHistory.foreignTransfers = slices.Insert(l.logHistory.foreignTransfers, index, transfer)
		}
	}
}

func compareHeldTransfers(left, right protocol.HeldTransfer) int {
	return cmp.Or(cmp.Compare(left.Transfer, right.Transfer), cmp.Compare(left.Holder, right.Holder))
}
