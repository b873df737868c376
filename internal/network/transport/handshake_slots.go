package transport

import "runtime"

// slotSemaphore bounds the handshakes that are computing, as opposed to waiting for the network.
// Without it a burst of handshakes fills the run queue, heartbeats wait behind them, and the
// resulting elections cause more handshakes. A nil slotSemaphore imposes no limit.
type slotSemaphore chan struct{}

func newSlotSemaphore() slotSemaphore { return make(slotSemaphore, max(runtime.GOMAXPROCS(0)/2, 1)) }

func (l slotSemaphore) acquireSlot() {
	if l == nil {
		return
	}
	select {
	case l <- struct{}{}:
	default:
		l <- struct{}{}
		runtime.Gosched() // A goroutine woken by a channel would otherwise run before all others.
	}
}

func (l slotSemaphore) releaseSlot() {
	if l != nil {
		<-l
	}
}
