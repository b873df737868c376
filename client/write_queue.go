package client

import (
	"sync"
	"time"
)

// maxQueueDelay bounds the time for which a write waits for the preparation of an earlier transfer of its group.
const maxQueueDelay = 50 * time.Millisecond

// writeQueue coalesces the concurrent writes of one group. A write to an idle group starts at once.
// Writes that arrive while a transfer is being prepared leave together when its stream starts, or after maxQueueDelay.
// Each waiting write has a blocked caller, which bounds the queue.
type writeQueue struct {
	mutex   sync.Mutex
	isBusy  bool
	waiting []*write
}

// submitWrite starts a write in the background.
func (c *Client) submitWrite(w *write) {
	if w.object.item.Size > maxSpoolMemorySize {
		go c.storeBatch([]*write{w}, func() {})
		return
	}
	queue := &c.writeQueues[w.object.group]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.waiting = append(queue.waiting, w)
	if !queue.isBusy {
		queue.isBusy = true
		go c.storeNextBatch(queue)
	}
}

// storeNextBatch stores the oldest waiting writes, and starts its successor as soon as their transfer is prepared.
func (c *Client) storeNextBatch(queue *writeQueue) {
	writes := queue.takeBatch()
	if len(writes) == 0 {
		return
	}
	successor := time.AfterFunc(maxQueueDelay, func() { c.storeNextBatch(queue) })
	startSuccessor := func() {
		if successor.Stop() {
			go c.storeNextBatch(queue)
		}
	}
	c.storeBatch(writes, startSuccessor)
	startSuccessor()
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
