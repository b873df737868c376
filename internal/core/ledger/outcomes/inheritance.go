package outcomes

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// A generation inherits the outcomes of its source replicas, so that no retry applies again.
// A write that the lost majority may have applied is undecided, and its retry ends with CodeOutcomeUnknown.

// IsUndecided reports whether outcome is that of such a write.
func IsUndecided(outcome *protocol.Outcome) bool {
	return outcome.Transfer == 0 && slices.Equal(outcome.Codes, []protocol.Code{protocol.CodeOutcomeUnknown})
}

// IsUnrecovered reports whether outcome is that of a delete which a recovery has refused.
func IsUnrecovered(outcome *protocol.Outcome) bool {
	return outcome.Transfer == 0 && slices.Equal(outcome.Codes, []protocol.Code{protocol.CodeUnrecovered})
}

// HasUndecidedOutcome reports whether a lost majority may have applied a request.
func (w *Window) HasUndecidedOutcome(request protocol.RequestID) bool {
	recorded := w.byRequest[request]
	return recorded != nil && IsUndecided(&recorded.Outcome)
}

// rankOutcome orders the outcomes of one request. A closed group refuses it without knowing what an awaited witness has recorded.
func rankOutcome(outcome *protocol.Outcome) int {
	switch {
	case IsUnrecovered(outcome):
		return 0
	case IsUndecided(outcome):
		return 1
	default:
		return 2
	}
}

// MergeOutcomes keeps the window in position order, and the outcome with the highest rank of each request.
func (w *Window) MergeOutcomes(added []protocol.RequestOutcome) {
	if len(added) == 0 {
		return
	}
	outcomes, indexes := []protocol.RequestOutcome{}, map[protocol.RequestID]int{}
	for _, recorded := range slices.Concat(w.ListOutcomes(), added) {
		if index, isListed := indexes[recorded.Request]; !isListed {
			indexes[recorded.Request], outcomes = len(outcomes), append(outcomes, recorded)
		} else if rankOutcome(&recorded.Outcome) > rankOutcome(&outcomes[index].Outcome) {
			outcomes[index] = recorded
		}
	}
	slices.SortStableFunc(outcomes, func(left, right protocol.RequestOutcome) int { return cmp.Compare(left.Position, right.Position) })
	w.Restore(outcomes, w.horizon)
}

// ListRequestsAfter returns the requests whose outcomes follow position.
func (w *Window) ListRequestsAfter(position protocol.Position) (requests []protocol.RequestID) {
	for _, recorded := range w.ordered {
		if recorded.Position > position {
			requests = append(requests, recorded.Request)
		}
	}
	return requests
}

// EndGeneration adds the requests that may have applied after the last known position. The horizon becomes
// the start of the next generation, because the lost entries may have any request that began earlier.
func (w *Window) EndGeneration(lastKnown protocol.Position, undecided []protocol.RequestID, nextStart protocol.Position) {
	var added []protocol.RequestOutcome
	for _, request := range undecided {
		added = append(added, protocol.RequestOutcome{Request: request, Position: lastKnown + 1, Outcome: protocol.Outcome{Codes: []protocol.Code{protocol.CodeOutcomeUnknown}}})
	}
	w.MergeOutcomes(added)
	w.horizon = nextStart
}
