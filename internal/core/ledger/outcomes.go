package ledger

import "custody/internal/protocol"

// outcomeWindow retains the outcomes of the latest stores and deletes, so that a retry is not applied again.
type outcomeWindow struct {
	ordered   []*protocol.RequestOutcome // Oldest first.
	byRequest map[protocol.RequestID]*protocol.RequestOutcome
	horizon   protocol.Position // Position of the newest discarded outcome.
}

func restoreOutcomeWindow(outcomes []protocol.RequestOutcome, horizon protocol.Position) outcomeWindow {
	w := outcomeWindow{horizon: horizon}
	for _, recorded := range outcomes {
		w.recordOutcome(recorded.Request, recorded.Position, &recorded.Outcome)
	}
	return w
}

func (w *outcomeWindow) listOutcomes() (outcomes []protocol.RequestOutcome) {
	for _, recorded := range w.ordered {
		outcomes = append(outcomes, *recorded)
	}
	return outcomes
}

func (w *outcomeWindow) recordOutcome(request protocol.RequestID, position protocol.Position, outcome *protocol.Outcome) {
	if w.byRequest == nil {
		w.byRequest = map[protocol.RequestID]*protocol.RequestOutcome{}
	}
	if len(w.ordered) == maxOutcomeCount {
		oldest := w.ordered[0]
		delete(w.byRequest, oldest.Request)
		w.horizon, w.ordered = max(w.horizon, oldest.Position), w.ordered[1:]
	}
	recorded := &protocol.RequestOutcome{Request: request, Position: position, Outcome: *outcome}
	w.ordered, w.byRequest[request] = append(w.ordered, recorded), recorded
}

// findReply returns the reply to a request that has or may have taken effect, and nil for a new request.
func (w *outcomeWindow) findReply(token protocol.WriteToken) protocol.Message {
	if recorded := w.byRequest[token.Request]; recorded != nil {
		if isUndecidedOutcome(&recorded.Outcome) {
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
