package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"custody/client"
	"custody/internal/protocol"
)

const (
	// maxClassBatchCount is the number of documents in a full transfer of a BulkWriter.
	maxClassBatchCount = 256
	// maxClassBatchSize, in bytes, lets the other classes of a stripe follow within minutes on a home uplink.
	// During an import the leader waits for half an epoch before it makes a partial stripe, which costs up to 12 times its documents.
	maxClassBatchSize = 4 << 20
	// maxRestoreRoundCount ends an import whose documents keep getting lost before parity protects them.
	maxRestoreRoundCount = 5
)

type sizedItem struct {
	item     *importItem
	objectID client.ObjectID
	size     int64
}

// planBatches returns the order in which the items of one group are stored.
func (j *importer) planBatches(items []importItem) [][]importItem {
	if !j.archive.UsesParity() {
		return [][]importItem{items}
	}
	sized := make([]sizedItem, len(items))
	for index := range items {
		item := &items[index]
		sized[index] = sizedItem{item: item, objectID: j.archive.GetObjectID(item.Name)}
		if status, err := os.Lstat(j.getLocalPath(*item)); err == nil && status.Mode().IsRegular() { // The store reports any error.
			sized[index].size = status.Size()
		}
	}
	return interleaveClasses(sized)
}

// interleaveClasses returns batches of one placement class each. A stripe needs documents of similar size
// from several classes, so the classes take turns, and each goes from its smallest file to its largest.
func interleaveClasses(items []sizedItem) (batches [][]importItem) {
	slices.SortStableFunc(items, func(left, right sizedItem) int { return cmp.Compare(left.size, right.size) })
	var queues [protocol.SlotCount][]sizedItem
	for _, item := range items {
		class := item.objectID.GetSlot()
		queues[class] = append(queues[class], item)
	}
	for remainingCount := len(items); remainingCount > 0; {
		for class, queue := range queues {
			var batch []importItem
			for size := int64(0); len(queue) > 0 && len(batch) < maxClassBatchCount && size < maxClassBatchSize; queue = queue[1:] {
				batch, size = append(batch, *queue[0].item), size+queue[0].size
			}
			if len(batch) > 0 {
				batches, queues[class], remainingCount = append(batches, batch), queue, remainingCount-len(batch)
			}
		}
	}
	return batches
}

func (j *importer) addAwaitedVersion(info client.Info) {
	if j.waiter != nil {
		j.waiter.Add(info)
	}
}

// awaitProtection returns nil once each imported document is protected or reported as a failure, or if the archive protects none.
func (j *importer) awaitProtection(ctx context.Context, partitions *partitionedPaths) error {
	j.tracker.waiter.Store(j.waiter)
	for roundCount := 0; ; roundCount++ {
		stranded, err := j.waiter.Wait(ctx)
		switch count := j.waiter.GetPendingCount() + int64(len(stranded)); {
		case len(stranded) > 0 && roundCount == maxRestoreRoundCount:
			return protocol.NewError(client.CodeHolderUnreachable, "%d documents are unprotected, because holders keep failing before parity protects their copies", count)
		case len(stranded) > 0 && ctx.Err() == nil:
			if err := j.restoreDocuments(ctx, partitions, stranded); err != nil {
				return err
			}
		case errors.Is(err, client.ErrNoParity):
			if errors.Is(err, client.ErrParityOff) {
				j.tracker.waiter.Store(nil)
			}
			j.tracker.reportWarning("%d documents are stored, but can be lost with their holders, so keep the originals: %v", count, err)
			return nil
		case err != nil:
			return fmt.Errorf("%d documents are stored, but unprotected, so keep the originals and run the command again: %w", count, err)
		default:
			return ctx.Err()
		}
	}
}

// restoreDocuments runs a repair of the stranded documents. A repair stores only the contents that
// the record still describes, under the precondition of its version, so it undoes no delete and no overwrite.
func (j *importer) restoreDocuments(ctx context.Context, partitions *partitionedPaths, stranded map[client.ObjectID]client.Version) error {
	repair := *j
	repair.RepairOnly, repair.replacesUnreachable, repair.isRestoring = true, true, true
	repair.Force, repair.Overwrite, repair.storesEveryFile = false, false, false
	repair.checker = j.archive.NewCopyChecker(ctx) // The previous one may remember a holder that has returned.
	repair.tracker = NewTracker(func(path string, err error) {
		j.tracker.recordFailure(ctx, OutcomeUnreadable, path, fmt.Errorf("its holder failed before parity protected it: %w", err))
	})
	err := repair.importItems(ctx, partitions, func(item importItem) bool {
		isStranded := stranded[j.archive.GetObjectID(item.Name)] != 0
		if isStranded && !item.IsImplied {
			repair.tracker.foundCount.Add(1)
		}
		return isStranded
	})
	if count := repair.tracker.GetSummary().Counts[OutcomeCopied]; count > 0 {
		j.tracker.reportWarning("%d documents were stored again, because their holders failed before parity protected them", count)
	}
	return err
}
