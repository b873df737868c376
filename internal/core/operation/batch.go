package operation

import (
	"slices"
	"time"

	"custody/internal/protocol"
)

const (
	// maxBatchCount is below the protocol's limit because a client does not know a peer's fair load.
	// Where larger batches do not unbalance the load, the leader sends several to one receiver.
	maxBatchCount = 256
	// maxBatchCommandSize limits the encoded items of a batch. A follower hears no heartbeat while their entry crosses the leader's uplink.
	maxBatchCommandSize = 96 << 10
	// maxQueuedObjectSize is the size in bytes above which an object would delay the others of its transfer.
	maxQueuedObjectSize = 1 << 20
	// maxQueueDelay bounds the time for which a write waits for the preparation of an earlier transfer of its BatchKey.
	maxQueueDelay = 50 * time.Millisecond
	// maxPreparationDelay is the resolution of an HTTP date. A write that is prepared later gets a new time, once.
	maxPreparationDelay = time.Second
)

// BatchKey is what the objects of one Batch have in common.
type BatchKey struct {
	Group protocol.GroupID
	Class protocol.Slot // Zero in an archive without parity.
	// Collection keeps objects with different epochs apart.
	Collection protocol.CollectionID
}

// NewBatchKey keeps the placement classes apart if usesParity is set, because the members of a stripe must not share their first holder.
func NewBatchKey(object protocol.ObjectID, groupCount int, usesParity bool) BatchKey {
	key := BatchKey{Group: object.GetGroup(groupCount), Collection: object.GetCollection()}
	if usesParity {
		key.Class = object.GetSlot()
	}
	return key
}

// Batch is a set of writes of distinct objects with one BatchKey that fits in one transfer.
// The zero value is empty. It may be filled on any goroutine.
type Batch struct {
	writes      []*Write
	objects     map[protocol.ObjectID]bool // Of writes.
	byteCount   int64
	commandSize int
}

// TryAdd adds a write if it fits. An empty batch accepts any write.
func (b *Batch) TryAdd(added *Write) bool {
	item := &added.item
	byteCount, commandSize := b.byteCount+item.Size, b.commandSize+item.Msgsize()
	isTooLarge := b.IsFull() || byteCount > protocol.MaxBatchSize || commandSize > maxBatchCommandSize
	if len(b.writes) == 0 {
		b.objects = map[protocol.ObjectID]bool{}
	} else if isTooLarge || b.objects[item.Object] {
		return false
	}
	b.objects[item.Object] = true
	b.writes, b.byteCount, b.commandSize = append(b.writes, added), byteCount, commandSize
	return true
}

// IsFull reports whether no further write fits.
func (b *Batch) IsFull() bool {
	return len(b.writes) >= maxBatchCount || b.byteCount >= protocol.MaxBatchSize
}

// GetByteCount returns the total size of the sealed objects.
func (b *Batch) GetByteCount() int64 { return b.byteCount }

// SubmitWrite coalesces the concurrent writes of one BatchKey. A write with an idle key starts at once.
// Writes that arrive while a transfer is being prepared leave together when its stream starts, or after maxQueueDelay.
func (c *Client) SubmitWrite(w *Write) {
	key := NewBatchKey(w.item.Object, c.table.GetArchive().GroupCount, c.usesParity())
	w.outdatedAt = c.reactor.GetNow() + maxPreparationDelay
	if w.item.Size > maxQueuedObjectSize {
		c.startStore([]*Write{w}, func() {}, func() {})
		return
	}
	waiting, isPreparing := c.writeQueues[key]
	c.writeQueues[key] = append(waiting, w)
	if !isPreparing {
		c.storeQueuedWrites(key)
	}
}

// StoreBatch stores a batch that is not empty, without coalescing it. done runs after its last attempt.
func (c *Client) StoreBatch(batch *Batch, done func()) { c.startStore(batch.writes, func() {}, done) }

func (c *Client) storeQueuedWrites(key BatchKey) {
	var taken Batch
	c.writeQueues[key] = slices.DeleteFunc(c.writeQueues[key], func(w *Write) bool { return !w.isRunning() || taken.TryAdd(w) })
	if len(taken.writes) == 0 {
		delete(c.writeQueues, key)
		return
	}
	successor := c.reactor.RunAfter(maxQueueDelay, func() { c.storeQueuedWrites(key) })
	startSuccessor := func() {
		if successor.IsRunning() {
			successor.Reset(0)
		}
	}
	c.startStore(taken.writes, startSuccessor, startSuccessor)
}
