package recoverystate

import (
	"cmp"
	"slices"

	"custody/internal/core/ledger/outcomes"
	"custody/internal/protocol"
)

// This fork detector compares the retained outcomes of two source replicas. On one timeline, both have the same write at each position that both have applied.

// listWriteHistories returns protocol.MergeSurvivor.Histories.
func (t *versionTable) listWriteHistories() (histories []protocol.WriteHistory) {
	for _, log := range t.metadata.logs {
		histories = append(histories, describeWrites(t.ledger.Requests, log.Applied))
	}
	return histories
}

// describeWrites returns the known outcomes of the generation of applied.
func describeWrites(requests *outcomes.Window, applied protocol.Position) protocol.WriteHistory {
	described, retained := protocol.WriteHistory{Applied: applied}, requests.ListOutcomes()
	if len(retained) == outcomes.MaxCount {
		described.Start = retained[0].Position
	}
	for _, recorded := range retained {
		if recorded.Position.GetGeneration() == applied.GetGeneration() && !outcomes.IsUndecided(&recorded.Outcome) {
			described.Writes = append(described.Writes, protocol.AppliedWrite{Request: recorded.Request, Position: recorded.Position, Transfer: recorded.Outcome.Transfer})
		}
	}
	return described
}

// compareGenerations starts with the latest generation, because two ledgers that agree in one have inherited the same earlier ones.
func (t *versionTable) compareGenerations(histories []protocol.WriteHistory) {
	isShared := false
	for _, merged := range slices.SortedFunc(slices.Values(histories), func(left, right protocol.WriteHistory) int { return cmp.Compare(right.Applied, left.Applied) }) {
		own := describeWrites(t.ledger.Requests, findLog(t.metadata.logs, merged.Applied.GetGeneration()).Applied)
		if own.Applied != 0 && merged.Applied != 0 {
			isShared = t.metadata.compareWrites(own, merged, isShared)
		}
	}
}

// compareWrites limits what a missing record proves, unless both histories of one generation agree, and reports whether they do.
// If they have no position in common, isSuccessorShared decides that.
func (m *metadata) compareWrites(own, merged protocol.WriteHistory, isSuccessorShared bool) (isShared bool) {
	first, last := max(own.Start, merged.Start), min(own.Applied, merged.Applied)
	counts := map[protocol.AppliedWrite]int{}
	for _, write := range slices.Concat(own.Writes, merged.Writes) {
		if first <= write.Position && write.Position <= last {
			counts[write]++
		}
	}
	var differing []protocol.Position
	for write, count := range counts {
		if count == 1 { // A store's timeline may already differ at its transfer.
			differing = append(differing, cmp.Or(protocol.Position(write.Transfer), write.Position))
		}
	}
	if len(differing) > 0 {
		m.forks = uniteSorted(m.forks, []protocol.Position{slices.Min(differing)})
	}
	hasDiscardedWrites := first > protocol.NewPosition(merged.Applied.GetGeneration(), 0)
	if len(differing) > 0 || len(counts) == 0 && hasDiscardedWrites && !isSuccessorShared {
		m.uncomparedBelow = max(m.uncomparedBelow, protocol.Version(last+1))
	}
	return len(differing) == 0 && (len(counts) > 0 || isSuccessorShared)
}
