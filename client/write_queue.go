package client

import (
	"sync"
	"time"
)

// maxQueueDelay bounds the time for which a write waits behind a slow transfer of its group.
const maxQueueDelay = 50 * time.Millisecond

// writeQueue coalesces the concurrent writes of one group. A write to an idle group starts at once.
// Writes that arrive during a transfer leave together when it ends, or after maxQueueDelay.
// Each waiting write has a blocked caller, which bounds the queue.
type writeQueue struct {
	mutex   sync.Mutex
	isBusy  bool
	waiting []*write
}

// submitWrite starts a write in the background.
func (c *Client) submitWrite(w *write) {
	if w.object.item.Size > maxSpoolMemorySize {
		go c.storeBatch([]*write{w})
		return
	}
	queue := &c.writeQueues[w.object.group]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.waiting = append(queue.waiting, w)
	if !queue.isBusy {
		queue.isBusy = true
		go c.drainQueue(queue)
	}
}

// drainQueue stores batches until the queue is empty, or until a slow batch has made another goroutine take over.
func (c *Client) drainQueue(queue *writeQueue) {
	for writes := queue.takeBatch(); len(writes) > 0; writes = queue.takeBatch() {
		takeover := time.AfterFunc(maxQueueDelay, func() { c.drainQueue(queue) })
		c.storeBatch(writes)
		if !takeover.Stop() {
			return
		}
	}
}

// takeBatch removes the oldest writes that fit in one transfer. If there are none, the queue becomes idle.
func (q *writeQueue) takeBatch() []*write {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var taken batch
	var remaining []*write
	for _, w := range q.waiting {
		if w.isAbandoned() {
			w.finishWrite()
		} else if !taken.tryAdd(w) {
			remaining = append(remaining, w)
		}
	}
	q.waiting, q.isBusy = remaining, len(taken.writes) > 0
	return taken.writes
}
