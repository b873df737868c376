// Package simnet drives reactors on a simulated clock and network. It is
// single-threaded, and all of its randomness comes from one seed.
package simnet

import (
	"container/heap"
	"log/slog"
	"math/rand/v2"
	"time"

	"custody/internal/protocol"
)

// World is a set of processes, the network between them, and the queue of their future events.
type World struct {
	Random     *rand.Rand
	Conditions Conditions
	// ModelsConnections selects the dials and connections of connections.go. Without it every envelope travels by itself and at once,
	// which lets a script decide each delay and loss. It must not change once a process has started.
	ModelsConnections bool
	// IsCut reports whether traffic from one identity to another is dropped.
	IsCut func(from, to protocol.PeerID) bool
	// GetQueueDelay returns how long a message waits in the queues of loaded links.
	GetQueueDelay func(from, to protocol.PeerID) time.Duration
	// ObserveSend runs for each envelope that a process sends, with its encoded size.
	ObserveSend func(from *Process, to protocol.PeerID, envelope protocol.Envelope, size int)
	// Intercept may take over a message by returning true. Each call of deliver, then or later, sends one copy.
	Intercept func(from, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool
	// RewriteMessage, if not nil, returns the message to send instead of its argument, which it must not modify.
	RewriteMessage func(protocol.Message) protocol.Message
	Logger         *slog.Logger

	now        time.Duration
	events     eventHeap
	sequence   uint64
	eventCount uint64
	traceHash  uint64
	processes  map[protocol.PeerID]*Process // The running ones.
}

// NewWorld returns a world at time zero with a reliable network.
func NewWorld(seed uint64) *World {
	return &World{
		Random:        rand.New(rand.NewPCG(seed, 0)),
		Conditions:    Conditions{MaxLatency: 40 * time.Millisecond},
		GetQueueDelay: func(_, _ protocol.PeerID) time.Duration { return 0 },
		IsCut:         func(_, _ protocol.PeerID) bool { return false },
		ObserveSend:   func(*Process, protocol.PeerID, protocol.Envelope, int) {},
		Intercept:     func(_, _ protocol.PeerID, _ protocol.Envelope, _ func()) bool { return false },
		Logger:        slog.New(slog.DiscardHandler),
		processes:     map[protocol.PeerID]*Process{},
	}
}

// GetNow returns the simulated time since the world was created.
func (w *World) GetNow() time.Duration { return w.now }

// GetEventCount returns the number of events that have run.
func (w *World) GetEventCount() uint64 { return w.eventCount }

// GetTraceHash returns a hash of the time of every event and the bytes of every message so far.
func (w *World) GetTraceHash() uint64 { return w.traceHash }

func (w *World) extendTrace(value uint64) { w.traceHash = mixBits(w.traceHash ^ value) }

// mixBits is the SplitMix64 step.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// DrawChance returns true with a probability.
func (w *World) DrawChance(probability float64) bool {
	return probability > 0 && w.Random.Float64() < probability
}

// DrawDuration returns a uniformly distributed duration from minimum to maximum.
func (w *World) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(w.Random.Int64N(int64(maximum-minimum)+1))
}

// Schedule runs callback after delay, outside any process. Events with equal times run in the order of scheduling.
func (w *World) Schedule(delay time.Duration, callback func()) {
	w.sequence++
	heap.Push(&w.events, &event{time: w.now + delay, sequence: w.sequence, callback: callback})
}

// RunFor runs the events of the next duration.
func (w *World) RunFor(duration time.Duration) { w.RunUntil(duration, func() bool { return false }) }

// RunUntil runs events until isDone returns true, or for timeout. It returns the last result of isDone.
func (w *World) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := w.now + timeout
	for !isDone() {
		if len(w.events) == 0 || w.events[0].time > deadline {
			w.now = deadline
			return isDone()
		}
		next := heap.Pop(&w.events).(*event)
		w.now = next.time
		w.eventCount++
		w.extendTrace(uint64(w.now))
		next.callback()
	}
	return true
}

type event struct {
	time     time.Duration
	sequence uint64
	callback func()
}

type eventHeap []*event

func (h eventHeap) Len() int { return len(h) }

func (h eventHeap) Less(left, right int) bool {
	return h[left].time < h[right].time || h[left].time == h[right].time && h[left].sequence < h[right].sequence
}

func (h eventHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }

func (h *eventHeap) Push(element any) { *h = append(*h, element.(*event)) }

func (h *eventHeap) Pop() any {
	last := len(*h) - 1
	next := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return next
}
