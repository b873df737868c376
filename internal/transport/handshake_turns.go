package transport

import "runtime"

// turnLimiter bounds the handshakes that are computing, as opposed to waiting for the network.
// Without it a burst of handshakes fills the run queue, heartbeats wait behind them, and the
// resulting elections cause more handshakes. A nil turnLimiter imposes no limit.
type turnLimiter chan struct{}

func newTurnLimiter() turnLimiter { return make(turnLimiter, max(runtime.GOMAXPROCS(0)/2, 1)) }

func (l turnLimiter) acquireTurn() {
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

func (l turnLimiter) releaseTurn() {
	if l != nil {
		<-l
	}
}
