package reactor

import "time"

// Priority orders the calls that wait in a CallQueue.
type Priority int

// Every waiting call with PriorityHigh starts before any with PriorityLow.
const (
	PriorityHigh Priority = iota
	PriorityLow
	priorityCount
)

// CallQueue bounds the calls in flight. Its owner bounds the waiting calls, for which it may use GetWaitingCount.
type CallQueue struct {
	reactor     *Reactor
	slotCount   int
	slotTimeout time.Duration

	waiting     [priorityCount][]func(done func())
	activeCount int
}

// NewCallQueue returns a queue with slotCount slots, divided by the slowdown. An unfinished call
// frees its slot after slotTimeout, multiplied by the slowdown, so that unresponsive peers do not block the rest.
func (r *Reactor) NewCallQueue(slotCount int, slotTimeout time.Duration) *CallQueue {
	return &CallQueue{reactor: r, slotCount: slotCount, slotTimeout: slotTimeout}
}

// EnqueueCall runs start once a slot is free, possibly at once. start must call done when its call ends.
func (q *CallQueue) EnqueueCall(priority Priority, start func(done func())) {
	q.waiting[priority] = append(q.waiting[priority], start)
	q.startCalls()
}

// GetWaitingCount returns the number of calls of a priority that have not started.
func (q *CallQueue) GetWaitingCount(priority Priority) int { return len(q.waiting[priority]) }

// DiscardWaiting drops the calls of a priority that have not started.
func (q *CallQueue) DiscardWaiting(priority Priority) { q.waiting[priority] = nil }

func (q *CallQueue) startCalls() {
	for priority := range priorityCount {
		for waiting := &q.waiting[priority]; len(*waiting) > 0 && q.activeCount < q.reactor.ScaleConcurrency(q.slotCount); {
			start := (*waiting)[0]
			(*waiting)[0], *waiting = nil, (*waiting)[1:]
			q.activeCount++
			slot := q.reactor.RunAfter(q.reactor.ScaleTimeout(q.slotTimeout), func() {
				q.activeCount--
				q.startCalls()
			})
			start(func() {
				if slot.IsRunning() {
					slot.Reset(0)
				}
			})
		}
	}
}
