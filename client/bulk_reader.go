package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"custody/internal/access/sealing"
	"custody/internal/network/stream"
	"custody/internal/protocol"
)

const (
	// maxBatchedDocumentSize is the size in bytes above which a document's bytes cost more than its confirmation.
	maxBatchedDocumentSize = sealing.ChunkSize
	// maxReadBatchSize is the size in bytes of the documents at which a batch is full.
	maxReadBatchSize = 1 << 20
	// maxQueuedReadCount is the number of queued documents above which the oldest batch is requested.
	maxQueuedReadCount      = 16384
	maxActiveReadBatchCount = 16
	bulkReadWorkerCount     = 64
	// maxHolderBatchCount keeps the batches of one holder with a slow uplink from filling the download window.
	maxHolderBatchCount = 2
	// maxWaitingBatchCount bounds the goroutines that wait for a presence check or a worker.
	maxWaitingBatchCount = 2048
)

// BulkReader reads many documents in few requests: small documents of one witness group and one holder
// share a request and its majority round. Batches are fullest if the records arrive in the order of
// Client.List. It is safe for concurrent use.
type BulkReader struct {
	client  *Client
	ctx     context.Context
	fetches errgroup.Group
	ready   chan *bulkRead
	workers sync.WaitGroup

	// Reads wait for the presence check of their holder without a worker, so absent holders delay no others, and their timeouts overlap.
	presenceChecks sync.Map // For each PeerID, a func() that returns when its check has ended.
	holderSlots    sync.Map // For each PeerID, a channel with one element for each of its active batches.
	checkSlots     *semaphore.Weighted
	waitingSlots   *semaphore.Weighted
	waiters        sync.WaitGroup
	load           ownLoad
	checker        *CopyChecker // Remembers which holders are revoked.

	mutex       sync.Mutex
	open        map[readDestination]*readBatch // The batches that are not full.
	queue       []*readBatch                   // Oldest first.
	queuedCount int                            // Of the reads in queue.
}

type readDestination struct {
	peer  PeerID
	group GroupID
}

type readBatch struct {
	destination readDestination
	reads       []*bulkRead
	byteCount   int64
}

type bulkRead struct {
	object     target
	holder     PeerID // A hint, or zero.
	consume    func(*Reader, error)
	prefetched prefetchResult
}

// NewBulkReader returns a BulkReader whose reads are bound to ctx. The caller must call Close after the last Get.
func (c *Client) NewBulkReader(ctx context.Context) *BulkReader {
	b := &BulkReader{
		client: c, ctx: ctx, ready: make(chan *bulkRead, protocol.MaxReadBatchCount), open: map[readDestination]*readBatch{},
		checkSlots: semaphore.NewWeighted(maxActiveCheckCount), waitingSlots: semaphore.NewWeighted(maxQueuedReadCount),
		load: ownLoad{holders: map[PeerID]*holderLoad{}}, checker: c.NewCopyChecker(ctx),
	}
	b.fetches.SetLimit(maxActiveReadBatchCount)
	for range bulkReadWorkerCount {
		b.workers.Go(b.consumeReads)
	}
	return b
}

// Get queues the read of the document that record names, and blocks while the reader is full. The rest of record
// is only a hint: the version is one that is current at some moment between this call and the call of consume.
//
// consume runs exactly once, on another goroutine and concurrently with others, with the result that Client.Get
// would return, or that of FindLoss for a lost document. It must not call the BulkReader. The Reader is closed when consume returns.
func (b *BulkReader) Get(record Record, consume func(*Reader, error)) {
	read := &bulkRead{object: b.client.resolveName(record.Name), holder: record.Holder, consume: consume}
	if record.Holder == 0 || checkName(record.Name) != nil {
		b.ready <- read
		return
	}
	if record.Size > maxBatchedDocumentSize {
		b.runAfterPresenceCheck(record.Holder, []*bulkRead{read}, func() { b.ready <- read })
	} else if oldest := b.addRead(read, readDestination{peer: record.Holder, group: read.object.group}, record.Size); oldest != nil {
		b.startFetch(oldest)
	}
}

// Close reads the queued documents, and returns when every callback has returned. It must not run concurrently with Get.
func (b *BulkReader) Close() {
	for _, queued := range b.queue {
		b.startFetch(queued)
	}
	b.queue = nil
	b.waiters.Wait()
	_ = b.fetches.Wait() // A fetch returns no error.
	close(b.ready)
	b.workers.Wait()
}

// addRead returns the batch that must be requested now, or nil.
func (b *BulkReader) addRead(read *bulkRead, destination readDestination, size int64) *readBatch {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	current := b.open[destination]
	if current == nil || current.isFull() {
		current = &readBatch{destination: destination}
		b.open[destination], b.queue = current, append(b.queue, current)
	}
	current.reads, current.byteCount = append(current.reads, read), current.byteCount+size
	b.queuedCount++
	oldest := b.queue[0]
	if !oldest.isFull() && b.queuedCount <= maxQueuedReadCount {
		return nil
	}
	if b.open[oldest.destination] == oldest {
		delete(b.open, oldest.destination)
	}
	b.queue[0], b.queue, b.queuedCount = nil, b.queue[1:], b.queuedCount-len(oldest.reads)
	return oldest
}

func (b *readBatch) isFull() bool {
	return len(b.reads) == protocol.MaxReadBatchCount || b.byteCount >= maxReadBatchSize
}

// runAfterPresenceCheck blocks only while too many reads are waiting. It runs start on another goroutine.
func (b *BulkReader) runAfterPresenceCheck(holder PeerID, reads []*bulkRead, start func()) {
	uncancelled, heldObject := context.WithoutCancel(b.ctx), reads[0].object.id // Every read must reach its consumer, so Acquire must not fail.
	waitForCheck, _ := b.presenceChecks.LoadOrStore(holder, sync.OnceFunc(func() {
		_ = b.checkSlots.Acquire(uncancelled, 1)
		defer b.checkSlots.Release(1)
		_ = b.client.checkPresence(b.ctx, holder, heldObject) // The client records an absence.
	}))
	weight := int64(max(len(reads), maxQueuedReadCount/maxWaitingBatchCount))
	_ = b.waitingSlots.Acquire(uncancelled, weight)
	b.waiters.Go(func() {
		defer b.waitingSlots.Release(weight)
		waitForCheck.(func())()
		start()
	})
}

func (b *BulkReader) startFetch(started *readBatch) {
	b.runAfterPresenceCheck(started.destination.peer, started.reads, func() {
		stored, _ := b.holderSlots.LoadOrStore(started.destination.peer, make(chan struct{}, maxHolderBatchCount))
		slots := stored.(chan struct{})
		slots <- struct{}{}
		b.fetches.Go(func() error {
			markReply, finishDownload := b.client.windows.batches.startDownload(b.ctx)
			b.fetchPrefixes(started.destination.peer, started.reads, markReply)
			finishDownload()
			<-slots
			for _, read := range started.reads {
				b.ready <- read
			}
			return nil
		})
	})
}

// fetchPrefixes makes one attempt. A read that gets no prefix is repeated alone, which finds its holder or the reason for a refusal.
// markReply runs after each prefix. The time for the whole batch would measure the holder's uplink, and not the client's downlink.
func (b *BulkReader) fetchPrefixes(holder PeerID, reads []*bulkRead, markReply func()) {
	c := b.client
	request := &protocol.ReadBatchRequest{Objects: make([]ObjectID, len(reads)), Length: prefetchSize}
	for index, read := range reads {
		request.Objects[index] = read.object.id
	}
	handle := newExchangeHandle(b.ctx)
	defer handle.Cancel()
	var finish func(error)
	var requestedAt time.Duration
	core, _, router := c.session.GetCore()
	if c.session.RunEvent(func() {
		finish, requestedAt = c.operations.AttemptExchange(holder, handle, c.options.Timeout), core.GetNow()
	}); finish == nil {
		b.refuseStrandedReads(holder, reads)
		return
	}
	locations, bodies := make([]protocol.Location, len(reads)), make([][]byte, len(reads))
	exchange, err := c.openStream(handle.ctx, holder)
	if err == nil {
		err = stream.RequestReadBatch(exchange, request, func(index int, header *protocol.ReadHeader, body []byte) {
			markReply()
			handle.byteCount.Add(header.Length)
			locations[index], bodies[index] = header.Location, body
		})
	}
	if b.ctx.Err() != nil {
		err = nil // The holder is not at fault.
	}
	c.session.RunEvent(func() {
		for index, location := range locations {
			switch read := reads[index]; {
			case location.Holder == 0 || router.AcceptLocation(read.object.group, location, requestedAt) != nil:
			case location.Holder == holder:
				read.prefetched = prefetchResult{version: location.Copy.Version, prefix: bodies[index]}
			default:
				c.operations.SuggestHolder(location.Copy.Object, location.Holder)
			}
		}
		finish(err)
	})
}

// refuseStrandedReads confirms in one majority round which documents are on a holder that answers no ping, and are neither striped nor known to be lost.
// If that round shows a dead link, it refuses the reads too: each further step would take another timeout before the caller can stop.
func (b *BulkReader) refuseStrandedReads(holder PeerID, reads []*bulkRead) {
	c, first := b.client, reads[0].object
	cause := c.checkPresence(b.ctx, holder, first.id)
	if GetCode(cause) != CodeUnreachable {
		return
	}
	type confirmation struct {
		read       *bulkRead
		isStranded bool
		err        error
	}
	_, _, router := c.session.GetCore()
	confirmations := make(chan confirmation, len(reads))
	c.session.RunEvent(func() {
		for _, read := range reads {
			router.ConfirmLocation(read.object.id, c.options.Timeout, func(location protocol.Location, err error) {
				confirmations <- confirmation{read, err == nil && location.Holder == holder && location.Damage == CodeOK && !location.IsStriped, err}
			})
		}
	})
	isRevoked := sync.OnceValue(func() bool { return b.checker.findHolderDamage(&Record{Holder: holder, Group: first.group}) != CodeOK })
	for range reads {
		switch result, _ := awaitValue(b.ctx, c, confirmations); { // A read that is repeated alone reports the error.
		case result.err != nil && c.CheckLink(result.err) != nil:
			result.read.prefetched.refusal = result.err
		case result.isStranded && !isRevoked():
			result.read.prefetched.refusal = classifyError(CodeHolderUnreachable, cause, "holder %s is unreachable", holder)
		}
	}
}

func (b *BulkReader) consumeReads() {
	for read := range b.ready {
		markReply, finishDownload := func() {}, func() {}
		if read.prefetched.isEmpty() {
			markReply, finishDownload = b.client.windows.documents.startDownload(b.ctx)
		}
		b.load.runRead(b.ctx, read.holder, func() (*Reader, error) {
			defer markReply()
			return b.openRead(read)
		}, read.consume)
		finishDownload()
	}
}

// openRead tells a lost document from a stranded one, unless its batch has done that.
func (b *BulkReader) openRead(read *bulkRead) (*Reader, error) {
	reader, err := b.client.openDocument(b.ctx, read.object, GetOptions{}, read.prefetched)
	if GetCode(err) == CodeHolderUnreachable && read.prefetched.refusal == nil && b.client.CheckLink(err) == nil {
		if loss := b.client.FindLoss(b.ctx, read.object.name); loss != nil {
			return nil, loss
		}
	}
	return reader, wrapError("get", read.object.name, err)
}
