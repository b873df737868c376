package client

import "custody/internal/protocol"

const (
	// maxBatchCount is below the protocol's limit because a client does not know a peer's fair load.
	// Where larger batches do not upset the balance, the leader sends several to one receiver.
	maxBatchCount = 256
	// maxBatchCommandSize limits the encoded items of a batch, and leaves room for the rest of the command.
	maxBatchCommandSize = protocol.MaxCommandSize - 64<<10
)

// batch is a set of writes of distinct objects in one group that fits in one transfer.
type batch struct {
	writes      []*write
	objects     map[protocol.ObjectID]bool // Of writes.
	byteCount   int64
	commandSize int
}

// tryAdd adds a write if it fits. An empty batch accepts any write.
func (b *batch) tryAdd(added *write) bool {
	item := &added.object.item
	byteCount, commandSize := b.byteCount+item.Size, b.commandSize+item.Msgsize()
	isTooLarge := b.isFull() || byteCount > protocol.MaxBatchSize || commandSize > maxBatchCommandSize
	if len(b.writes) == 0 {
		b.objects = map[protocol.ObjectID]bool{}
	} else if isTooLarge || b.objects[item.Object] {
		return false
	}
	b.objects[item.Object] = true
	b.writes, b.byteCount, b.commandSize = append(b.writes, added), byteCount, commandSize
	return true
}

func (b *batch) isFull() bool {
	return len(b.writes) >= maxBatchCount || b.byteCount >= protocol.MaxBatchSize
}

// storeBatch stores the writes and finishes each of them. It outlives callers that abandon
// their writes for as long as a stream's result is open, so that a Token can learn that result.
// onPrepared runs before each stream.
func (c *Client) storeBatch(writes []*write, onPrepared func()) {
	retrier := c.newRetrier()
	for len(writes) > 0 {
		outcome, err := c.newStoreRequest(writes).runAttempts(retrier, onPrepared)
		var remaining []*write
		for index, w := range writes {
			if err != nil {
				w.recordFailure(err)
			} else if w.recordResult(outcome, index) && !w.isAbandoned() {
				remaining = append(remaining, w)
				continue
			}
			w.finishWrite()
		}
		if writes = remaining; len(writes) > 0 && !retrier.waitForBackoff(c.lifetime) {
			break
		}
	}
	for _, w := range writes {
		w.finishWrite()
	}
}
