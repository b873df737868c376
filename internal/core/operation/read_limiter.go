package operation

import (
	"container/list"
	"fmt"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// maxPendingReadCount is the number of reads of one group that may wait for one peer's reply on a fast network.
	maxPendingReadCount = 16
	// The number is multiplied by the fastest reply over limitScaleUnit, up to maxLimitScale, so that long
	// round trips do not cap the rate of a hot key. Overload cannot raise the fastest reply.
	limitScaleUnit = 16 * time.Millisecond
	maxLimitScale  = 16
)

// readLimiter makes a backlog of reads reuse a few connections. Without it each read would dial its
// own, and after a stall the handshakes would keep the client overloaded. The limit applies per
// group, so that a group without a majority does not block the other groups of a holder.
type readLimiter struct {
	reactor      *reactor.Reactor
	queues       map[readDestination]*readQueue // Only those in use.
	fastestReply time.Duration                  // Zero before the first reply.
}

type readDestination struct {
	peer  protocol.PeerID
	group protocol.GroupID
}

type readQueue struct {
	activeCount int
	waiters     list.List // Of *slotWaiter, oldest first. Each has a blocked caller, which bounds the list.
	isBlocked   bool      // Since its last reply to a read, the peer has answered a ping.
}

type slotWaiter struct {
	timer *reactor.Timer
	done  func(error)
}

// acquireSlot grants slots in FIFO order. If it passes nil to done, the caller must call releaseSlot.
func (l *readLimiter) acquireSlot(destination readDestination, timeout time.Duration, done func(error)) {
	queue := l.queues[destination]
	if queue == nil {
		queue = &readQueue{}
		l.queues[destination] = queue
	}
	if queue.activeCount < l.getLimit(destination) && queue.waiters.Len() == 0 {
		queue.activeCount++
		done(nil)
		return
	}
	waiter := &slotWaiter{done: done}
	element := queue.waiters.PushBack(waiter)
	waiter.timer = l.reactor.RunAfter(timeout, func() {
		queue.waiters.Remove(element)
		done(newQueuedReadError(destination))
	})
}

// releaseSlot takes an error if the peer cannot answer. The waiting reads then fail with it, instead of each waiting in turn.
func (l *readLimiter) releaseSlot(destination readDestination, stallErr error) {
	queue := l.queues[destination]
	queue.activeCount--
	if stallErr != nil {
		stallErr = fmt.Errorf("an earlier read failed: %w", stallErr)
	}
	for queue.waiters.Len() > 0 && (stallErr != nil || queue.activeCount < l.getLimit(destination)) {
		waiter := queue.waiters.Remove(queue.waiters.Front()).(*slotWaiter)
		waiter.timer.Stop()
		if stallErr == nil {
			queue.activeCount++
		}
		l.reactor.Defer(func() { waiter.done(stallErr) })
	}
	if queue.activeCount == 0 {
		delete(l.queues, destination)
	}
}

// recordReply takes the time from the request of a read that has a slot until its ReadHeader.
func (l *readLimiter) recordReply(destination readDestination, latency time.Duration) {
	l.queues[destination].isBlocked = false
	if l.fastestReply == 0 || latency < l.fastestReply {
		l.fastestReply = latency
	}
}

// markBlocked requires that the caller has a slot.
func (l *readLimiter) markBlocked(destination readDestination) {
	l.queues[destination].isBlocked = true
}

func (l *readLimiter) isBlocked(destination readDestination) bool {
	queue := l.queues[destination]
	return queue != nil && queue.isBlocked
}

func (l *readLimiter) getLimit(destination readDestination) int {
	// In an overload most holders seem to fail, and each decoding read would add 16 handshakes.
	if destination == unlistedCopies && l.reactor.IsCongested() {
		return 1
	}
	return maxPendingReadCount * int(min(max(l.fastestReply/limitScaleUnit, 1), maxLimitScale))
}

func newQueuedReadError(destination readDestination) error {
	return protocol.NewError(protocol.CodeOverloaded, "earlier reads of group %d are waiting for peer %s", destination.group, destination.peer)
}
