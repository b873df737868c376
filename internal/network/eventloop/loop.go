// Package eventloop drives a reactor.Reactor with the real clock and network.
//
// There is no loop goroutine: an event runs on the goroutine that produced it,
// under a mutex, so a message needs no hand-off between goroutines.
package eventloop

import (
	cryptorand "crypto/rand"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const noDeadline reactor.Instant = math.MaxInt64

// Network is a reactor.Network that transmits in batches.
type Network interface {
	reactor.Network
	// Flush transmits what Send has queued. It runs after each event, outside the loop's mutex.
	Flush()
}

// Loop serializes the events of one Reactor.
type Loop struct {
	// Reactor, and all state that its callbacks use, may be accessed only inside Run.
	Reactor *reactor.Reactor
	// OnEvent, unless nil, runs at the start of each event. It may be set only inside Run.
	OnEvent func()
	network Network

	mutex     sync.Mutex
	timer     wakeTimer
	wakeAt    reactor.Instant // The deadline of timer.
	isStopped bool
	stopped   chan struct{}
}

// newLoop returns a running Loop with a new Reactor.
func newLoop(self protocol.PeerID, network Network, logger *slog.Logger, newTimer func(callback func()) wakeTimer) *Loop {
	var seed [32]byte
	cryptorand.Read(seed[:])
	l := &Loop{network: network, wakeAt: noDeadline, stopped: make(chan struct{})}
	l.Reactor = reactor.New(reactor.Config{
		Self:    self,
		Clock:   systemClock{origin: time.Now()},
		Network: network,
		Random:  rand.New(rand.NewChaCha8(seed)),
		Logger:  logger,
	})
	l.timer = newTimer(func() { l.Run(func() { l.wakeAt = noDeadline }) })
	return l
}

// Run runs event, and then the reactor's deferred callbacks and expired timers, on the caller's goroutine.
// After Stop it runs nothing and returns false. An event must not block, nor call Run or Stop.
func (l *Loop) Run(event func()) bool {
	if !l.runExclusively(event) {
		return false
	}
	l.network.Flush()
	return true
}

func (l *Loop) runExclusively(event func()) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		return false
	}
	if l.OnEvent != nil {
		l.OnEvent()
	}
	event()
	if deadline, exists := l.Reactor.Flush(); exists && deadline != l.wakeAt {
		l.wakeAt = deadline
		l.timer.Reset(deadline - l.Reactor.GetNow())
	}
	return true
}

// Stop waits for the running event and prevents further ones. Pending callbacks never run.
func (l *Loop) Stop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		return
	}
	l.isStopped = true
	close(l.stopped)
	l.timer.Stop()
}

// GetStopSignal returns a channel that Stop closes.
func (l *Loop) GetStopSignal() <-chan struct{} { return l.stopped }

type systemClock struct{ origin time.Time }

func (c systemClock) GetMonotonicTime() reactor.Instant { return time.Since(c.origin) }

func (systemClock) GetWallTime() protocol.Timestamp { return protocol.NewTimestamp(time.Now()) }
