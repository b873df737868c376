package client

import (
	"context"
	"fmt"
	"sync"
	"time"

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
	mutex        sync.Mutex
	queues       map[readDestination]*readQueue // Only those in use.
	fastestReply time.Duration                  // Zero before the first reply.
}

type readDestination struct {
	peer  PeerID
	group GroupID
	scale int // Set by acquireSlot. A change of the scale starts a new queue.
}

type readQueue struct {
	slots     chan struct{}
	failed    chan struct{} // Closed when the queue is retired because the peer is unresponsive or has no majority.
	stallErr  error         // Set before failed is closed.
	userCount int           // Reads that have a slot or wait for one. Guarded by the limiter's mutex.
}

// acquireSlot waits in FIFO order. After success the caller must call release.
// If it passes an error that explains why the peer cannot answer, the waiting reads fail with it, instead of each waiting in turn.
func (l *readLimiter) acquireSlot(
	ctx context.Context, destination readDestination, timeout time.Duration,
) (release func(stallErr error), err error) {
	destination.scale = l.getScale()
	queue := l.joinQueue(destination)
	select {
	case queue.slots <- struct{}{}:
		return func(stallErr error) {
			l.leaveQueue(destination, queue, stallErr)
			if stallErr == nil {
				<-queue.slots
			}
		}, nil
	case <-queue.failed:
		return nil, fmt.Errorf("an earlier read failed: %w", queue.stallErr)
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	l.leaveQueue(destination, queue, nil)
	return nil, protocol.NewError(CodeOverloaded, "%d earlier reads of group %d are waiting for peer %s",
		cap(queue.slots), destination.group, destination.peer)
}

// recordReply takes the time from a read's request until its ReadHeader.
func (l *readLimiter) recordReply(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.fastestReply == 0 || latency < l.fastestReply {
		l.fastestReply = latency
	}
}

func (l *readLimiter) getScale() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return int(min(max(l.fastestReply/limitScaleUnit, 1), maxLimitScale))
}

func (l *readLimiter) joinQueue(destination readDestination) *readQueue {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := l.queues[destination]
	if queue == nil {
		queue = &readQueue{slots: make(chan struct{}, maxPendingReadCount*destination.scale), failed: make(chan struct{})}
		l.queues[destination] = queue
	}
	queue.userCount++
	return queue
}

func (l *readLimiter) leaveQueue(destination readDestination, queue *readQueue, stallErr error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queues[destination] != queue {
		return
	}
	if stallErr != nil {
		queue.stallErr = stallErr
		close(queue.failed)
	}
	if queue.userCount--; queue.userCount == 0 || stallErr != nil {
		delete(l.queues, destination)
	}
}
