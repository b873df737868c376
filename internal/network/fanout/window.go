package fanout

import "container/list"

const (
	// initialWindowSize calls, each with a handshake of about 4 KB, end within the default reply timeout at 128 kbit/s.
	initialWindowSize = 16
	// minWindowSize keeps a slow link busy while some calls wait for silent targets.
	minWindowSize = 4
	// maxWindowSize exceeds 5% of 12,000 peers, so that the unresponsive ones cost one timeout in all.
	maxWindowSize = 1024
)

// window admits calls in the order of their arrival. It gains a slot for each prompt reply, and loses one for each call that congestion has delayed or failed.
// Its size therefore settles where half of the replies take maxPromptDelay. The mutex of the Pacer guards it.
type window struct {
	size, runningCount int
	turns              list.List // Of *turn, the oldest first.
	hasReply           bool      // Since the last tick.
}

// turn is one call's position in a window.
type turn struct {
	element    *list.Element
	isAdmitted bool
	admitted   chan struct{} // Closed when isAdmitted is set.
}

func (w *window) enqueueCall() *turn {
	waiting := &turn{admitted: make(chan struct{})}
	waiting.element = w.turns.PushBack(waiting)
	w.admitCalls()
	return waiting
}

// cancelTurn requires that the call has not been admitted.
func (w *window) cancelTurn(waiting *turn) { w.turns.Remove(waiting.element) }

func (w *window) finishCall(hasReply, isCongested bool) {
	w.runningCount--
	w.hasReply = w.hasReply || hasReply
	switch {
	case isCongested:
		w.size = max(w.size-1, minWindowSize)
	case hasReply && w.turns.Len() > 0:
		w.size = min(w.size+1, maxWindowSize)
	}
	w.admitCalls()
}

// handleTick doubles a window whose calls all wait for silent targets, because those do not load the link.
func (w *window) handleTick(isLinkIdle bool) {
	if isLinkIdle && !w.hasReply && w.turns.Len() > 0 {
		w.size = min(2*w.size, maxWindowSize)
		w.admitCalls()
	}
	w.hasReply = false
}

func (w *window) admitCalls() {
	for w.runningCount < w.size && w.turns.Len() > 0 {
		next := w.turns.Remove(w.turns.Front()).(*turn)
		w.runningCount++
		next.isAdmitted = true
		close(next.admitted)
	}
}
