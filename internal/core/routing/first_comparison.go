package routing

import (
	"slices"
	"time"

	"custody/internal/protocol"
)

const (
	// minProgressSize bytes within one pollHedgeDelay are more than pings, and less than a link of 100 kbit/s delivers.
	minProgressSize = 1 << 10
	// maxProgressPeriod covers the handshakes and views of comparedPeerCount peers at that rate.
	maxProgressPeriod = 3 * time.Second
)

// newProgressCheck returns a function that reports whether a client without a view has received replies since the previous call.
// No latency is known yet, so only this tells a slow link, on which each hedge would delay the views further, from silent contacts.
func (v *viewer) newProgressCheck() func() bool {
	if v.hasView || v.GetReceivedByteCount == nil {
		return func() bool { return false }
	}
	deadline, byteCount := v.reactor.GetNow()+maxProgressPeriod, v.GetReceivedByteCount()
	return func() bool {
		previousCount := byteCount
		byteCount = v.GetReceivedByteCount()
		return byteCount-previousCount >= minProgressSize && v.reactor.GetNow() < deadline
	}
}

// heldResponse has arrived during the first comparison.
type heldResponse struct {
	isHint   func() bool
	evaluate func() // Nil once it has run.
}

func (h *heldResponse) runEvaluation() {
	if evaluate := h.evaluate; evaluate != nil {
		h.evaluate = nil
		evaluate()
	}
}

// awaitFirstComparison runs evaluate once isHint holds, or the comparison with which a client starts is not running. The confirmations
// of that one usually cover a response that arrives meanwhile, which would otherwise need a second comparison.
func (v *viewer) awaitFirstComparison(isHint func() bool, evaluate func()) {
	if v.hasView || !v.isComparing || isHint() {
		evaluate()
		return
	}
	held := &heldResponse{isHint, evaluate}
	v.comparison.heldResponses = append(v.comparison.heldResponses, held)
	v.runningWaiters = append(v.runningWaiters, func(error) { held.runEvaluation() })
}

// AwaitFirstComparison runs evaluate at once, unless that comparison is running. A holder that a hint has named can answer before its end.
func (r *Router) AwaitFirstComparison(evaluate func()) {
	r.viewer.awaitFirstComparison(func() bool { return false }, evaluate)
}

// releaseHints follows each view.
func (p *viewPoll) releaseHints() {
	for _, held := range p.heldResponses {
		if held.isHint() {
			held.runEvaluation()
		}
	}
}

// isEarlyHint reports whether a response of source only names a holder, which a client may ask before its first comparison has ended.
// AcceptLocation evaluates that holder's reply, so no answer depends on the hint. The request tells the holder an object ID, though,
// and a revoked one may be in hostile hands. So the hint must come from a connected peer, which would know of that revocation,
// and the comparison must lack only the confirmations of its views.
func (v *viewer) isEarlyHint(source protocol.PeerID, request *protocol.GroupRequest, response *protocol.GroupResponse) bool {
	_, isLocate := request.Body.Message.(*protocol.Locate)
	location, isLocation := response.Body.Message.(*protocol.Location)
	if v.hasView || !v.isComparing || !isLocate || !isLocation || location.Holder == 0 || response.IsIsolated || v.isRetired(location.Holder) {
		return false
	}
	connected := slices.DeleteFunc(slices.Clone(v.comparison.views), func(view peerView) bool { return !view.IsConnected || v.isRetired(view.contact.ID) })
	return len(connected) >= requiredViewCount && slices.ContainsFunc(connected, func(view peerView) bool { return view.contact.ID == source })
}
