// Package reactor is the deterministic event core of a peer or client: timers,
// calls with timeouts, and message dispatch.
//
// A Reactor performs no I/O, starts no goroutine and is not safe for concurrent
// use. Its driver, which is the real event loop or the simulator, serializes
// events and calls Flush after each one.
package reactor

import (
	"log/slog"
	"math/rand/v2"
	"reflect"
	"time"

	"custody/internal/protocol"
)

// Instant is a reading of the monotonic clock, as the time since an arbitrary origin.
type Instant = time.Duration

// Clock supplies time to a Reactor.
type Clock interface {
	GetMonotonicTime() Instant
	GetWallTime() protocol.Timestamp
}

// Network sends envelopes to peers. It may lose, delay, reorder and duplicate them.
type Network interface {
	// Send must not block, and must not call the Reactor before it returns.
	Send(destination protocol.PeerID, envelope protocol.Envelope)
	// IsConnected reports whether Send to peer needs no handshake.
	IsConnected(peer protocol.PeerID) bool
	// RetainConnection restarts the idle timeout of the connection to peer, if there is one. It makes no call.
	RetainConnection(peer protocol.PeerID)
}

// Config holds the dependencies of a Reactor.
type Config struct {
	Self    protocol.PeerID
	Clock   Clock
	Network Network
	Random  *rand.Rand // Must be unpredictable outside tests.
	Logger  *slog.Logger
}

// Reactor dispatches the events of one process.
type Reactor struct {
	Config

	timers        timerHeap
	timerSequence uint64
	deferred      []func()

	handlers      map[reflect.Type]func(Request, protocol.Message)
	calls         map[uint64]*pendingCall
	lastCallID    uint64
	recentSenders []protocol.PeerID
	failures      map[protocol.PeerID]failurePeriod

	peerLatencies  []peerLatency // The latest reply first.
	typicalLatency time.Duration

	disconnectObservers []func(protocol.PeerID)
	getPeerFormat       func(protocol.PeerID) protocol.FormatVersion // Nil in a client, whose directory has no versions.
}

// New returns a Reactor that answers only Ping.
func New(config Config) *Reactor {
	r := &Reactor{
		Config:   config,
		handlers: map[reflect.Type]func(Request, protocol.Message){},
		calls:    map[uint64]*pendingCall{},
		failures: map[protocol.PeerID]failurePeriod{},
		// A random origin keeps a reply to a previous process from matching a call of this one.
		lastCallID: config.Random.Uint64() >> 1,
	}
	Handle(r, func(request Request, _ *protocol.Ping) { request.Reply(&protocol.Done{}) })
	return r
}

// GetNow returns the monotonic time.
func (r *Reactor) GetNow() Instant { return r.Clock.GetMonotonicTime() }

// Defer runs callback before the current Flush returns, after the callbacks deferred earlier.
func (r *Reactor) Defer(callback func()) { r.deferred = append(r.deferred, callback) }

// Flush runs deferred callbacks and expired timers until none is left.
// It returns the deadline of the next timer, if there is one.
func (r *Reactor) Flush() (deadline Instant, hasDeadline bool) {
	for {
		for index := 0; index < len(r.deferred); index++ {
			callback := r.deferred[index]
			r.deferred[index] = nil
			callback()
		}
		r.deferred = r.deferred[:0]
		if len(r.timers) == 0 {
			return 0, false
		}
		next := r.timers[0]
		if next.deadline > r.GetNow() {
			return next.deadline, true
		}
		next.Stop()
		next.callback()
	}
}

// AddJitter returns a duration that is uniformly distributed between 0.75 and 1.25 times base.
func (r *Reactor) AddJitter(base time.Duration) time.Duration {
	return time.Duration(float64(base) * (0.75 + r.Random.Float64()/2))
}
