package reactor

import (
	"container/heap"
	"time"
)

// Timer runs a callback once per Reset.
type Timer struct {
	reactor   *Reactor
	callback  func()
	deadline  Instant
	sequence  uint64 // Orders timers with equal deadlines.
	heapIndex int    // -1 while stopped.
}

// NewTimer returns a stopped timer.
func (r *Reactor) NewTimer(callback func()) *Timer {
	return &Timer{reactor: r, callback: callback, heapIndex: -1}
}

// RunAfter returns a timer that runs callback after delay.
func (r *Reactor) RunAfter(delay time.Duration, callback func()) *Timer {
	timer := r.NewTimer(callback)
	timer.Reset(delay)
	return timer
}

// Reset replaces the timer's deadline.
func (t *Timer) Reset(delay time.Duration) {
	t.Stop()
	t.reactor.timerSequence++
	t.deadline, t.sequence = t.reactor.GetNow()+delay, t.reactor.timerSequence
	heap.Push(&t.reactor.timers, t)
}

// RunWithin resets the timer unless it is already due within delay.
func (t *Timer) RunWithin(delay time.Duration) {
	if !t.IsRunning() || t.deadline > t.reactor.GetNow()+delay {
		t.Reset(delay)
	}
}

// IsRunning reports whether the timer has a deadline.
func (t *Timer) IsRunning() bool { return t.heapIndex >= 0 }

// Stop cancels the timer's deadline, if it has one.
func (t *Timer) Stop() {
	if t.IsRunning() {
		heap.Remove(&t.reactor.timers, t.heapIndex)
	}
}

type timerHeap []*Timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(left, right int) bool {
	if h[left].deadline != h[right].deadline {
		return h[left].deadline < h[right].deadline
	}
	return h[left].sequence < h[right].sequence
}

func (h timerHeap) Swap(left, right int) {
	h[left], h[right] = h[right], h[left]
	h[left].heapIndex, h[right].heapIndex = left, right
}

func (h *timerHeap) Push(element any) {
	timer := element.(*Timer)
	timer.heapIndex = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last]
	(*h)[last], timer.heapIndex = nil, -1
	*h = (*h)[:last]
	return timer
}
