package client

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"custody/internal/core/operation"
)

const (
	// maxBulkPendingSize is the size in bytes of unsent documents above which the largest batch is sent.
	maxBulkPendingSize = 64 << 20
	// maxBulkSize bounds the bytes of the documents that are being encrypted, are unsent, or await their parity or their callback.
	maxBulkSize = 128 << 20
	// maxDocumentWeight is the most that one document counts, so that it fits beside the unsent ones.
	maxDocumentWeight = maxBulkSize - maxBulkPendingSize
	// writeOverhead approximates the memory of a write apart from its header and body.
	writeOverhead = 2 << 10
)

// BulkWriter stores many documents in few transfers, and keeps at most 128 MiB of them.
// A document above 64 MiB counts as 64 MiB, and so does one above 1 MiB of unknown size while it is read.
// It collects a batch for each witness group and, with parity, each of its 16 placement classes. Batches are fullest, and the writer fastest,
// if names arrive in the order of Client.GetGroup. It is safe for concurrent use, and
// each caller encrypts its own document, so use several goroutines.
type BulkWriter struct {
	client    *Client
	ctx       context.Context
	capacity  *semaphore.Weighted
	window    *transferWindow
	transfers sync.WaitGroup
	// usesParity is fixed for the life of the writer.
	usesParity bool
	// skipsProtection makes a callback report the commit.
	skipsProtection bool

	mutex       sync.Mutex
	pending     map[operation.BatchKey]*bulkBatch
	pendingSize int64
	active      map[GroupID]*activeGroup
}

// activeGroup has batches that were taken and have not ended. A wait for protection closes
// the stripes, which need members of several classes, so it begins only after the last of them.
type activeGroup struct {
	batchCount int
	ended      []bulkWrite
}

type bulkBatch struct {
	operation.Batch
	group  GroupID
	writes []bulkWrite
}

type bulkWrite struct {
	*write
	object *sealedObject
	weight int64 // Of the writer's capacity.
	done   func(Info, error)
}

func (b *bulkBatch) getSize() int64 { return b.GetByteCount() + int64(len(b.writes))*writeOverhead }

// NewBulkWriter returns a BulkWriter whose stores are bound to ctx. The caller must call Flush after the last Put.
func (c *Client) NewBulkWriter(ctx context.Context) *BulkWriter {
	return &BulkWriter{
		client: c, ctx: ctx, capacity: semaphore.NewWeighted(maxBulkSize), window: newTransferWindow(minWindowSize, minQueuedDuration),
		usesParity: c.UsesParity(), pending: map[operation.BatchKey]*bulkBatch{}, active: map[GroupID]*activeGroup{},
	}
}

// NewUnconfirmedBulkWriter returns a BulkWriter whose callbacks may report a new name while it has only one copy. It serves
// the commands of this module that read their originals again: they pass each version to a ProtectionWaiter after the last store.
func (c *Client) NewUnconfirmedBulkWriter(ctx context.Context) *BulkWriter {
	writer := c.NewBulkWriter(ctx)
	writer.skipsProtection = true
	return writer
}

// Put reads and encrypts body before it returns, and blocks while the writer is full.
// done runs exactly once with the result that Client.Put would return, possibly on another
// goroutine, and must not call the BulkWriter. If a name is put twice before Flush, either may win.
func (b *BulkWriter) Put(name string, body io.Reader, options PutOptions, done func(Info, error)) {
	rewindBody := newRewinder(body)
	object, weight, err := b.sealDocument(name, body, &options)
	if mayResendChunks(err, rewindBody) {
		object, weight, err = b.sealDocument(name, body, &options)
	}
	if err != nil {
		done(Info{}, wrapError("put", name, err))
		return
	}
	// Versions that commit at once fill their stripes. The commit of a manifest ends its upload, so it cannot be repeated.
	object.item.IsRepeatable = !object.header.Attributes.Link.IsManifest()
	for _, ready := range b.addWrite(bulkWrite{b.client.newWrite(b.ctx, object, &options), object, weight, done}) {
		b.startTransfer(ready)
	}
}

// sealDocument acquires the capacity for a document before its temporary file grows, and for a small one afterwards.
func (b *BulkWriter) sealDocument(name string, body io.Reader, options *PutOptions) (object *sealedObject, weight int64, err error) {
	if err := b.client.checkAccess(name); err != nil {
		return nil, 0, err
	}
	largeWeight := min(estimateSize(body), maxDocumentWeight)
	// A cancellation ends the running transfers, and sealDocument reports it.
	acquireCapacity := func(size int64) {
		if b.capacity.Acquire(b.ctx, size) == nil {
			weight = size
		}
	}
	object, err = b.client.sealDocument(b.ctx, name, &thresholdReader{body, maxSpoolMemorySize, func() { acquireCapacity(largeWeight) }}, options)
	var neededWeight int64
	if err == nil {
		neededWeight = min(object.item.Size+writeOverhead, maxDocumentWeight)
	}
	if weight == 0 {
		acquireCapacity(neededWeight)
	} else if weight > neededWeight {
		b.capacity.Release(weight - neededWeight)
		weight = neededWeight
	}
	return object, weight, err
}

// estimateSize returns MaxDocumentSize unless body tells its size.
func estimateSize(body io.Reader) int64 {
	switch body := body.(type) {
	case interface{ Size() int64 }:
		return max(body.Size(), maxSpoolMemorySize)
	case fs.File:
		if status, err := body.Stat(); err == nil && status.Mode().IsRegular() {
			return max(status.Size(), maxSpoolMemorySize)
		}
	}
	return MaxDocumentSize
}

// thresholdReader runs onThreshold when it has passed on more than remainingCount bytes.
type thresholdReader struct {
	source         io.Reader
	remainingCount int64
	onThreshold    func()
}

func (r *thresholdReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if r.remainingCount >= 0 {
		r.remainingCount -= int64(count)
		if r.remainingCount < 0 {
			r.onThreshold()
		}
	}
	return count, err
}

// FlushGroup starts to store the pending documents of a group. Call it after the last Put for that group.
func (b *BulkWriter) FlushGroup(group GroupID) {
	b.flushBatches(func(key operation.BatchKey) bool { return key.Group == group })
}

// flushBatches selects among the pending keys, so that it cannot overlook one that it does not expect.
func (b *BulkWriter) flushBatches(isSelected func(operation.BatchKey) bool) {
	b.mutex.Lock()
	ready := b.takeBatches(isSelected)
	b.mutex.Unlock()
	for _, batch := range ready {
		b.startTransfer(batch)
	}
}

// Flush stores all pending documents, and returns when every callback has returned.
// It must not run concurrently with Put or FlushGroup. The writer remains usable.
func (b *BulkWriter) Flush() {
	b.flushBatches(func(operation.BatchKey) bool { return true })
	b.transfers.Wait()
}

// addWrite returns the batches that must be sent now.
func (b *BulkWriter) addWrite(added bulkWrite) (ready []*bulkBatch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	key := operation.NewBatchKey(added.object.id, b.client.groupCount, b.usesParity)
	current := b.pending[key]
	if current != nil && !current.TryAdd(added.state) {
		ready, current = b.takeStripeBatches(key), nil
	}
	if current == nil {
		current = &bulkBatch{group: key.Group}
		current.TryAdd(added.state)
		b.pending[key] = current
	}
	current.writes = append(current.writes, added)
	b.pendingSize += added.object.item.Size + writeOverhead
	if current.IsFull() {
		ready = append(ready, b.takeStripeBatches(key)...)
	}
	for b.pendingSize > maxBulkPendingSize {
		ready = append(ready, b.takeStripeBatches(b.findLargestBatch())...)
	}
	return ready
}

func (b *BulkWriter) findLargestBatch() (largest operation.BatchKey) {
	var largestSize int64
	for key, candidate := range b.pending {
		if size := candidate.getSize(); size > largestSize {
			largest, largestSize = key, size
		}
	}
	return largest
}

// takeStripeBatches removes the pending batch of key and, if a wait for protection follows it, those that can share its stripes.
func (b *BulkWriter) takeStripeBatches(key operation.BatchKey) []*bulkBatch {
	if !b.awaitsParity() {
		return []*bulkBatch{b.takeBatch(key)}
	}
	return b.takeBatches(func(other operation.BatchKey) bool { return other.Group == key.Group })
}

func (b *BulkWriter) awaitsParity() bool { return b.usesParity && !b.skipsProtection }

func (b *BulkWriter) takeBatches(isSelected func(operation.BatchKey) bool) (taken []*bulkBatch) {
	for key := range b.pending {
		if isSelected(key) {
			taken = append(taken, b.takeBatch(key))
		}
	}
	return taken
}

// takeBatch removes the pending batch of a key. The caller must pass it to startTransfer.
func (b *BulkWriter) takeBatch(key operation.BatchKey) *bulkBatch {
	taken := b.pending[key]
	delete(b.pending, key)
	b.pendingSize -= taken.getSize()
	if b.active[key.Group] == nil {
		b.active[key.Group] = &activeGroup{}
	}
	b.active[key.Group].batchCount++
	return taken
}

func (b *BulkWriter) startTransfer(ready *bulkBatch) {
	if b.client.lifetime.Err() != nil || b.ctx.Err() != nil || b.window.acquireSlot(b.ctx) != nil {
		b.reportResults(ready)
		return
	}
	b.transfers.Go(func() {
		b.signBatch(ready)
		start, ended := time.Now(), make(chan struct{})
		core, _, _ := b.client.session.GetCore()
		b.client.session.RunEvent(func() {
			for _, w := range ready.writes {
				w.state.SetAge(core.GetNow(), start.Sub(w.info.ModifiedAt))
			}
			b.client.operations.StoreBatch(&ready.Batch, func() { close(ended) })
		})
		_, _ = awaitValue(b.ctx, b.client, ended) // Each write reports an interruption.
		b.window.releaseSlot(start, time.Now())
		b.reportResults(ready)
	})
}

// signBatch lets the documents of a batch share signatures.
func (b *BulkWriter) signBatch(ready *bulkBatch) {
	objects := make([]*sealedObject, len(ready.writes))
	for index, w := range ready.writes {
		objects[index] = w.object
	}
	b.client.signObjects(objects...)
	for _, w := range ready.writes {
		w.state.SetItem(w.object.item)
	}
}

// endBatch returns the writes whose results are due.
func (b *BulkWriter) endBatch(ended *bulkBatch) (due []bulkWrite) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	group := b.active[ended.group]
	group.batchCount, group.ended = group.batchCount-1, append(group.ended, ended.writes...)
	if group.batchCount == 0 {
		delete(b.active, ended.group)
	}
	if group.batchCount == 0 || !b.awaitsParity() {
		due, group.ended = group.ended, nil
	}
	return due
}

// reportResults releases the capacity last, because the batches reference every document until then.
func (b *BulkWriter) reportResults(ended *bulkBatch) {
	for _, w := range ended.writes {
		_, w.err = w.waitForResult(b.ctx)
	}
	due := b.endBatch(ended)
	if !b.skipsProtection {
		b.confirmWrites(due)
	}
	var weight int64
	for _, w := range due {
		if w.err != nil && !errors.Is(w.err, ErrUnconfirmed) {
			w.info = Info{}
		}
		w.object.releaseObject(w.info, w.err)
		w.done(w.info, wrapError("put", w.object.name, w.err))
		weight += w.weight
	}
	b.capacity.Release(weight)
}

// confirmWrites updates the result of each write that was applied.
func (b *BulkWriter) confirmWrites(writes []bulkWrite) {
	writes = slices.DeleteFunc(slices.Clone(writes), func(w bulkWrite) bool { return w.err != nil || w.isProtected })
	versions := make([]*committedVersion, len(writes))
	for index, w := range writes {
		versions[index] = &committedVersion{info: w.info}
		if !w.info.Link.IsManifest() {
			versions[index].restoreVersion = b.client.newObjectRestorer(b.ctx, w.object)
		}
	}
	b.client.protectVersions(b.ctx, versions)
	for index, w := range writes {
		w.info, w.err = versions[index].info, newUnconfirmedError(versions[index].info.Version, versions[index].err)
	}
}
