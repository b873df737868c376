package ledger

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// A generation inherits the outcomes of its survivors, so that no retry applies again.
// They also show whether two survivors have the same history, which a rollback can break.

func isUndecidedOutcome(outcome *protocol.Outcome) bool {
	return outcome.Transfer == 0 && slices.Equal(outcome.Codes, []protocol.Code{protocol.CodeOutcomeUnknown})
}

func isUnrecoveredOutcome(outcome *protocol.Outcome) bool {
	return outcome.Transfer == 0 && slices.Equal(outcome.Codes, []protocol.Code{protocol.CodeUnrecovered})
}

// rankOutcome orders the outcomes of one request. A closed group refuses it without knowing what an awaited witness has recorded.
func rankOutcome(outcome *protocol.Outcome) int {
	switch {
	case isUnrecoveredOutcome(outcome):
		return 0
	case isUndecidedOutcome(outcome):
		return 1
	default:
		return 2
	}
}

// addOutcomes keeps the window in position order, and the outcome with the highest rank of each request.
func (w *outcomeWindow) addOutcomes(added []protocol.RequestOutcome) {
	if len(added) == 0 {
		return
	}
	outcomes, indexes := []protocol.RequestOutcome{}, map[protocol.RequestID]int{}
	for _, recorded := range slices.Concat(w.listOutcomes(), added) {
		if index, isListed := indexes[recorded.Request]; !isListed {
			indexes[recorded.Request], outcomes = len(outcomes), append(outcomes, recorded)
		} else if rankOutcome(&recorded.Outcome) > rankOutcome(&outcomes[index].Outcome) {
			outcomes[index] = recorded
		}
	}
	slices.SortStableFunc(outcomes, func(left, right protocol.RequestOutcome) int { return cmp.Compare(left.Position, right.Position) })
	*w = restoreOutcomeWindow(outcomes, w.horizon)
}

// addUndecidedWrites makes a retry of each write that the lost majority may have applied end with CodeOutcomeUnknown.
func (l *Ledger) addUndecidedWrites(projected *Ledger, abandoned []*transfer) {
	undecided := protocol.RequestOutcome{Position: l.applied + 1, Outcome: protocol.Outcome{Codes: []protocol.Code{protocol.CodeOutcomeUnknown}}}
	listUndecided := func(w *outcomeWindow) (outcomes []protocol.RequestOutcome) {
		for _, recorded := range w.ordered {
			if undecided.Request = recorded.Request; recorded.Position > l.applied {
				outcomes = append(outcomes, undecided)
			}
		}
		return outcomes
	}
	keys := listUndecided(&projected.keys)
	for _, pending := range slices.Concat(abandoned, projected.transfers) {
		for _, item := range pending.iteratePendingItems {
			if undecided.Request = item.Key; item.Key != (protocol.RequestID{}) {
				keys = append(keys, undecided)
			}
		}
	}
	l.keys.addOutcomes(keys)
	l.outcomes.addOutcomes(listUndecided(&projected.outcomes))
}

// describeHistory returns the known outcomes of the generation of applied.
func (w *outcomeWindow) describeHistory(applied protocol.Position) protocol.WriteHistory {
	described := protocol.WriteHistory{Applied: applied}
	if len(w.ordered) == maxOutcomeCount {
		described.Start = w.ordered[0].Position
	}
	for _, recorded := range w.ordered {
		if recorded.Position.GetGeneration() == applied.GetGeneration() && !isUndecidedOutcome(&recorded.Outcome) {
			described.Writes = append(described.Writes, protocol.AppliedWrite{Request: recorded.Request, Position: recorded.Position, Transfer: recorded.Outcome.Transfer})
		}
	}
	return described
}

// compareGenerations starts with the latest generation, because two ledgers that agree in one have inherited the same earlier ones.
func (l *Ledger) compareGenerations(histories []protocol.WriteHistory) {
	isShared := false
	for _, history := range slices.SortedFunc(slices.Values(histories), func(left, right protocol.WriteHistory) int { return cmp.Compare(right.Applied, left.Applied) }) {
		isShared = l.compareHistories(history, isShared)
	}
}

// compareHistories limits what each ledger's silence proves, unless both have the same writes at the positions that both have applied.
// It reports whether they agree. If no write is comparable, isSuccessorShared decides that.
func (l *Ledger) compareHistories(merged protocol.WriteHistory, isSuccessorShared bool) (isShared bool) {
	state, generation := &l.recovery, merged.Applied.GetGeneration()
	own := l.outcomes.describeHistory(findLog(state.logs, generation).Applied)
	if own.Applied == 0 || merged.Applied == 0 {
		return isSuccessorShared
	}
	first, last := max(own.Start, merged.Start), min(own.Applied, merged.Applied)
	counts := map[protocol.AppliedWrite]int{}
	for _, write := range slices.Concat(own.Writes, merged.Writes) {
		if first <= write.Position && write.Position <= last {
			counts[write]++
		}
	}
	var differing []protocol.Position
	for write, count := range counts {
		if count == 1 {
			differing = append(differing, cmp.Or(protocol.Position(write.Transfer), write.Position))
		}
	}
	switch {
	case len(differing) > 0:
		state.addForks(slices.Min(differing))
		state.uncomparedBelow = max(state.uncomparedBelow, protocol.Version(last+1))
	case len(counts) == 0 && first > protocol.NewPosition(generation, 0) && !isSuccessorShared:
		state.uncomparedBelow = max(state.uncomparedBelow, protocol.Version(last+1))
	}
	return len(differing) == 0 && (len(counts) > 0 || isSuccessorShared)
}

// AssumeFork protects the versions of a history that no survivor has. The position of the fork is unknown,
// so silence only withholds a version. It requires a rebuilt group.
func (l *Ledger) AssumeFork() { l.recovery.uncomparedBelow = l.getFirstVersion() }

// assumeForkIn is AssumeFork for the versions up to the end of generation.
func (e *evidence) assumeForkIn(generation protocol.Generation) {
	e.uncomparedBelow = max(e.uncomparedBelow, protocol.Version(protocol.NewPosition(generation+1, 0)))
}

func (e *evidence) addForks(forks ...protocol.Position) {
	e.forks = slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.forks, forks))))
}

// limitSilence keeps the silence of own, whose evidence is e, from ending a version that other lists although it has applied as much.
// That contradiction shows two histories, which may differ in no write that both have applied.
func (e *evidence) limitSilence(own, other source) {
	for _, listed := range other.versions {
		label := listed.Record.Label
		generation := protocol.Position(label.Version).GetGeneration()
		applied := findLog(own.logs, generation).Applied
		if applied != 0 && applied <= findLog(other.logs, generation).Applied && listed.Verdict == protocol.VerdictCandidate &&
			findVersion(own.versions, label.Version) == nil && own.isDecided(label.Object, protocol.TransferID(label.Version)) {
			e.raiseTombstone(label.Object, 0, protocol.VerdictLimits{UnprovenBelow: label.Version + 1})
		}
	}
}
