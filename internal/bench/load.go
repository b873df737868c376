package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"custody/client"
	"custody/internal/base/concurrency"
)

// LoadMode selects how the load phase stores the objects.
type LoadMode string

// The load modes.
const (
	LoadBulk LoadMode = "bulk" // In full batches, like "custody import".
	LoadPut  LoadMode = "put"  // One put for each object.
	// LoadGroups is LoadBulk, but a shard stores whole groups instead of the objects that it later reads.
	// Its batches are full however many shards there are, at the cost of hashing every name of the dataset.
	LoadGroups LoadMode = "groups"
)

// loadStallTimeout is the time of retries without a success after which the load fails.
const loadStallTimeout = 2 * time.Minute

// loadRound is one attempt to store a list of objects.
type loadRound struct {
	mutex     sync.Mutex
	failed    []int32
	lastError error
}

func (r *loadRound) recordStore(index int32, err error) {
	if err != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.failed, r.lastError = append(r.failed, index), err
	}
}

// loadObjects stores write 0 of every object of the shard, and repeats each store until it is acknowledged.
func (b *benchmark) loadObjects(ctx context.Context) error {
	remaining := b.selectLoadedObjects()
	load := LoadResult{ObjectCount: int64(len(remaining))}
	for _, index := range remaining {
		load.ByteCount += b.Dataset.GetSize(int(index))
	}
	if b.hasHomes() {
		b.local.Homes.SetShaping(true)
	}
	load.Start = time.Now()
	for progressTime := load.Start; len(remaining) > 0; {
		var round loadRound
		if b.LoadMode == LoadPut {
			b.storeOneByOne(ctx, remaining, &round)
		} else {
			b.storeInBatches(ctx, remaining, &round)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if len(round.failed) < len(remaining) {
			progressTime = time.Now()
		}
		if time.Since(progressTime) > loadStallTimeout || errors.Is(round.lastError, client.ErrDenied) {
			return fmt.Errorf("%d of %d objects were not stored: %w", len(round.failed), load.ObjectCount, round.lastError)
		}
		if remaining = round.failed; len(remaining) > 0 {
			b.ReportProgress("repeating %d stores: %v", len(remaining), round.lastError)
			load.RetryCount += int64(len(remaining))
			remaining = b.selectUnstoredObjects(ctx, remaining, load.Start)
		}
	}
	load.End = time.Now()
	load.Fragmentation = *b.fragmentArchive(ctx)
	b.updateResult(func(result *Result) { result.Load = load })
	return ctx.Err()
}

// selectUnstoredObjects omits the indexes whose failed store has taken effect since start, as a repeated import does.
// Their repetition would be an overwrite, which waits for parity.
func (b *benchmark) selectUnstoredObjects(ctx context.Context, indexes []int32, start time.Time) []int32 {
	var round loadRound
	concurrency.VisitIndexes(ctx, len(indexes), b.Concurrency, func(position int) {
		record, err := b.client.StatRecord(ctx, b.Dataset.GetName(int(indexes[position])))
		if err == nil && record.ModifiedAt.Before(start.Truncate(time.Millisecond)) {
			err = client.ErrNotFound
		}
		round.recordStore(indexes[position], err)
	})
	return round.failed
}

func (b *benchmark) selectLoadedObjects() (indexes []int32) {
	for index := range b.Dataset.ObjectCount {
		owner := uint64(index)
		if b.LoadMode == LoadGroups {
			owner = uint64(b.client.GetGroup(b.Dataset.GetName(index)))
		}
		if b.Shard.containsNumber(owner) {
			indexes = append(indexes, int32(index))
		}
	}
	return indexes
}

func (b *benchmark) storeOneByOne(ctx context.Context, indexes []int32, round *loadRound) {
	concurrency.VisitIndexes(ctx, len(indexes), b.Concurrency, func(position int) {
		index := int(indexes[position])
		_, err := b.client.Put(ctx, b.Dataset.GetName(index), b.Dataset.OpenDocument(index, 0), client.PutOptions{})
		round.recordStore(indexes[position], err)
	})
}

// storeInBatches gives each goroutine whole groups, so that every batch but a group's last is full. As in an import, the wait for parity is a later phase.
func (b *benchmark) storeInBatches(ctx context.Context, indexes []int32, round *loadRound) {
	indexesByGroup := make([][]int32, b.client.GetGroupCount())
	for _, index := range indexes {
		group := b.client.GetGroup(b.Dataset.GetName(int(index)))
		indexesByGroup[group] = append(indexesByGroup[group], index)
	}
	// A random order keeps the shards from loading the same groups at the same time.
	groups := rand.Perm(len(indexesByGroup))
	sharedWriter := b.client.NewUnconfirmedBulkWriter(ctx)
	defer sharedWriter.Flush()
	concurrency.VisitIndexes(ctx, len(groups), runtime.GOMAXPROCS(0), func(position int) {
		writer := sharedWriter
		if b.hasHomes() {
			// The few streams of one writer would need longer than an epoch.
			writer = b.client.NewUnconfirmedBulkWriter(ctx)
			defer writer.Flush()
		}
		for _, index := range indexesByGroup[groups[position]] {
			if ctx.Err() != nil {
				return
			}
			name, document := b.Dataset.GetName(int(index)), b.Dataset.OpenDocument(int(index), 0)
			writer.Put(name, document, client.PutOptions{}, func(_ client.Info, err error) { round.recordStore(index, err) })
		}
		writer.FlushGroup(client.GroupID(groups[position]))
	})
}

// fragmentArchive deletes half of the FragmentShare of the objects, and overwrites the other half.
func (b *benchmark) fragmentArchive(ctx context.Context) *Operations {
	var counter operationCounter
	concurrency.VisitIndexes(ctx, b.objectCount, b.Concurrency, func(rank int) {
		index := b.Shard.getIndex(rank)
		if draw := b.Dataset.drawFraction(index, drawFragmentation); draw < b.FragmentShare {
			b.measureOperation(time.Now(), func() (Verdict, error) { return b.writeObject(ctx, index, draw < b.FragmentShare/2) }, &counter)
		}
	})
	return counter.takeOperations()
}
