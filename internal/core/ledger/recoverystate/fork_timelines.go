package recoverystate

import "custody/internal/protocol"

// A rollback can give one generation two timelines. A version that one of them has committed is then missing from the ledgers of the other,
// so after a fork a missing record proves nothing. This file finds forks by the IDs of package timeline.
// Each other fork_*.go file is a further, independent detector, which also works for the copies and ledgers that have no such ID.

// AssumeFork protects the versions of a timeline that no source replica has. The position of the fork is unknown,
// so a missing record only withholds each inherited version.
func (s *State) AssumeFork() {
	if s != nil {
		s.versions.metadata.uncomparedBelow = getFirstVersion(s.ledger.getGeneration())
	}
}

// mergeTimeline retains the timeline of each generation's freshest log, which has every command that any source replica
// of that timeline has applied. If it lacks a command that the other side has applied, the generation has forked.
func (t *versionTable) mergeTimeline(page *protocol.MergeSurvivor) {
	isPageFresher := func(generation protocol.Generation) bool { return t.metadata.isPageFresher(page, generation) }
	var appliedCommands []protocol.HistoryPoint // Of the logs that are not retained.
	for _, pageLog := range page.Logs {
		generation := pageLog.Applied.GetGeneration()
		freshest, other, otherApplied := t.ledger.Timeline.GetSpans(), page.HistorySpanEnds, pageLog.Applied
		if isPageFresher(generation) {
			freshest, other, otherApplied = other, freshest, findLog(t.metadata.logs, generation).Applied
		}
		for _, end := range other {
			if end.Position.GetGeneration() != generation || end.Position > otherApplied {
				continue
			}
			appliedCommands = append(appliedCommands, end)
			if freshest.Contradicts(end) {
				t.metadata.assumeForkIn(generation)
			}
		}
	}
	if len(page.HistorySpanEnds) > 0 && isLastPage(page) {
		t.ledger.Timeline.InheritSpans(page.HistorySpanEnds, isPageFresher)
		t.ledger.Timeline.SplitSpans(appliedCommands...)
	}
}

// RequiresForkAssumption reports whether a copy is obsolete only because the source replicas do not list its version,
// although their timeline is not known to include its origin. Such a copy must not be wiped, and is quarantined after AssumeFork.
// Where they lack the TimelineID, an unconfirmed wipe of ref on holder shows that their timeline includes the copy.
func (s *State) RequiresForkAssumption(holder protocol.PeerID, ref protocol.CopyRef, origin protocol.HistoryPoint) bool {
	if !s.HasExtendedMetadata() || origin.History == 0 || ref.Object.IsParity() || s.ledger.Timeline.GetTimelineID(origin.Position) == origin.History {
		return false
	}
	known := s.versions.getSource(ref.Object)
	withoutFork := known.classifyVersion(ref.Object, ref.Version)
	known.uncomparedBelow = getFirstVersion(s.ledger.getGeneration())
	return known.classifyVersion(ref.Object, ref.Version) < withoutFork && (!s.versions.isUnidentifiedEntry(origin.Position) || !s.ledger.HasCommittedCopy(holder, ref))
}

// isUnidentifiedEntry reports whether a source replica has applied position, but the ledger lacks its TimelineID.
func (t *versionTable) isUnidentifiedEntry(position protocol.Position) bool {
	return position <= findLog(t.metadata.logs, position.GetGeneration()).Applied && t.ledger.Timeline.GetTimelineID(position) == 0
}

// NeedsUnconfirmedWipe reports whether RequiresForkAssumption may need the unconfirmed wipe of ref, because a listing of holder may still offer that copy.
func (s *State) NeedsUnconfirmedWipe(holder protocol.PeerID, ref protocol.CopyRef) bool {
	return s.IsUnasked(holder) && s.versions.isUnidentifiedEntry(protocol.Position(ref.Transfer))
}
