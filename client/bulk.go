package client

import (
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"custody/internal/core/operation"
)

const (
	// maxBulkPendingSize is the size in bytes of unsent documents above which the largest batch is sent.
	maxBulkPendingSize = 64 << 20
	// maxBulkActiveSize bounds the bytes in running transfers.
	maxBulkActiveSize = 64 << 20
	// maxBulkTransferWeight lets 4 transfers of any size run at once.
	maxBulkTransferWeight = maxBulkActiveSize / 4
	// writeOverhead approximates the memory of a write apart from its sealed bytes.
	writeOverhead = 1 << 10
)

// BulkWriter stores many documents in few transfers, and keeps at most 128 MiB of them.
// It collects a batch for each witness group. Batches are fullest, and the writer fastest,
// if names arrive in the order of Client.GetGroup. It is safe for concurrent use, and
// each caller encrypts its own document, so use several goroutines.
type BulkWriter struct {
	client    *Client
	ctx       context.Context
	capacity  *semaphore.Weighted
	window    *transferWindow
	transfers sync.WaitGroup

	mutex       sync.Mutex
	pending     map[GroupID]*bulkBatch
	pendingSize int64
}

type bulkBatch struct {
	operation.Batch
	writes []bulkWrite
}

type bulkWrite struct {
	*write
	object *sealedObject
	done   func(Info, error)
}

func (b *bulkBatch) getSize() int64 { return b.GetByteCount() + int64(len(b.writes))*writeOverhead }

// NewBulkWriter returns a BulkWriter whose stores are bound to ctx. The caller must call Flush after the last Put.
func (c *Client) NewBulkWriter(ctx context.Context) *BulkWriter {
	return &BulkWriter{
		client: c, ctx: ctx, capacity: semaphore.NewWeighted(maxBulkActiveSize), window: newTransferWindow(),
		pending: map[GroupID]*bulkBatch{},
	}
}

// Put reads and encrypts body before it returns, and blocks while the writer is full.
// done runs exactly once with the result that Client.Put would return, possibly on another
// goroutine, and must not call the BulkWriter. If a name is put twice before Flush, either may win.
func (b *BulkWriter) Put(name string, body io.Reader, options PutOptions, done func(Info, error)) {
	var object *sealedObject
	err := checkName(name)
	if err == nil {
		object, err = b.client.sealDocument(b.ctx, name, body, &options)
	}
	if err != nil {
		done(Info{}, wrapError("put", name, err))
		return
	}
	for _, ready := range b.addWrite(bulkWrite{b.client.newWrite(b.ctx, object, &options), object, done}) {
		b.startTransfer(ready)
	}
}

// FlushGroup starts to store the pending documents of a group. Call it after the last Put for that group.
func (b *BulkWriter) FlushGroup(group GroupID) {
	b.mutex.Lock()
	ready := b.takeBatch(group)
	b.mutex.Unlock()
	if ready != nil {
		b.startTransfer(ready)
	}
}

// Flush stores all pending documents, and returns when every callback has returned.
// It must not run concurrently with Put or FlushGroup. The writer remains usable.
func (b *BulkWriter) Flush() {
	for group := range GroupID(b.client.groupCount) {
		b.FlushGroup(group)
	}
	b.transfers.Wait()
}

// addWrite returns the batches that must be sent now.
func (b *BulkWriter) addWrite(added bulkWrite) (ready []*bulkBatch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	group := added.object.group
	current := b.pending[group]
	if current != nil && !current.TryAdd(added.state) {
		ready, current = append(ready, b.takeBatch(group)), nil
	}
	if current == nil {
		current = &bulkBatch{}
		current.TryAdd(added.state)
		b.pending[group] = current
	}
	current.writes = append(current.writes, added)
	b.pendingSize += added.object.item.Size + writeOverhead
	if current.IsFull() {
		ready = append(ready, b.takeBatch(group))
	}
	for b.pendingSize > maxBulkPendingSize {
		ready = append(ready, b.takeBatch(b.findLargestBatch()))
	}
	return ready
}

func (b *BulkWriter) findLargestBatch() (largest GroupID) {
	var largestSize int64
	for group, candidate := range b.pending {
		if size := candidate.getSize(); size > largestSize {
			largest, largestSize = group, size
		}
	}
	return largest
}

// takeBatch removes the pending batch of a group. It returns nil if there is none.
func (b *BulkWriter) takeBatch(group GroupID) *bulkBatch {
	taken := b.pending[group]
	if taken != nil {
		delete(b.pending, group)
		b.pendingSize -= taken.getSize()
	}
	return taken
}

func (b *BulkWriter) startTransfer(ready *bulkBatch) {
	weight := min(ready.getSize(), maxBulkTransferWeight)
	if b.client.lifetime.Err() != nil || b.capacity.Acquire(b.ctx, weight) != nil {
		ready.reportResults(b.ctx)
		return
	}
	b.window.acquireSlot()
	b.transfers.Go(func() {
		start, ended := time.Now(), make(chan struct{})
		b.client.session.RunEvent(func() { b.client.operations.StoreBatch(&ready.Batch, func() { close(ended) }) })
		_, _ = awaitValue(b.ctx, b.client, ended) // Each write reports an interruption.
		b.window.releaseSlot(start, time.Now())
		b.capacity.Release(weight)
		ready.reportResults(b.ctx)
	})
}

func (b *bulkBatch) reportResults(ctx context.Context) {
	for _, w := range b.writes {
		info, err := w.waitForResult(ctx)
		w.object.body.closeFile()
		w.done(info, wrapError("put", w.object.name, err))
	}
}
