// Package outcomes retains the results of a ledger's latest writes, so that a retry is not applied again.
package outcomes

import "custody/internal/protocol"

// MaxCount bounds a window, which every snapshot includes. A retry that is older gets CodeOutcomeUnknown.
const MaxCount = 4096

// Window has the latest outcomes by request ID, or by the key of a store item. The zero value is empty.
type Window struct {
	ordered   []*protocol.RequestOutcome // Oldest first.
	byRequest map[protocol.RequestID]*protocol.RequestOutcome
	horizon   protocol.Position
}

// Restore replaces the contents by the results of ListOutcomes and GetHorizon.
func (w *Window) Restore(outcomes []protocol.RequestOutcome, horizon protocol.Position) {
	*w = Window{horizon: horizon}
	for _, recorded := range outcomes {
		w.RecordOutcome(recorded.Request, recorded.Position, &recorded.Outcome)
	}
}

// GetHorizon returns the position up to which outcomes may be missing from the window.
func (w *Window) GetHorizon() protocol.Position { return w.horizon }

// ListOutcomes returns the oldest first.
func (w *Window) ListOutcomes() (outcomes []protocol.RequestOutcome) {
	for _, recorded := range w.ordered {
		outcomes = append(outcomes, *recorded)
	}
	return outcomes
}

// RecordOutcome discards the oldest outcome of a full window.
func (w *Window) RecordOutcome(request protocol.RequestID, position protocol.Position, outcome *protocol.Outcome) {
	if w.byRequest == nil {
		w.byRequest = map[protocol.RequestID]*protocol.RequestOutcome{}
	}
	if len(w.ordered) == MaxCount {
		oldest := w.ordered[0]
		delete(w.byRequest, oldest.Request)
		w.horizon, w.ordered = max(w.horizon, oldest.Position), w.ordered[1:]
	}
	recorded := &protocol.RequestOutcome{Request: request, Position: position, Outcome: *outcome}
	w.ordered, w.byRequest[request] = append(w.ordered, recorded), recorded
}

// FindReply returns the Outcome of a request that has taken effect, an Error if it may have, and nil for a new request.
func (w *Window) FindReply(token protocol.WriteToken) protocol.Message {
	if recorded := w.byRequest[token.Request]; recorded != nil {
		if IsUndecided(&recorded.Outcome) {
			return protocol.NewError(protocol.CodeOutcomeUnknown, "the request was in progress at position %d, when its group lost its majority", recorded.Position)
		}
		return &recorded.Outcome
	}
	if token.Since < w.horizon {
		return protocol.NewError(protocol.CodeOutcomeUnknown,
			"the request began at position %d, and outcomes up to position %d are discarded", token.Since, w.horizon)
	}
	return nil
}
