package filetree

import (
	"cmp"
	"context"
	"io"
	"sync"

	"custody/client"
	"custody/internal/frontend/fixity"
)

// CollectEvidence reads every document below a prefix in full. It reports each problem to tracker and continues.
// The result is nil unless the listing is complete, and every document in it is intact and matches any evidence that it has.
func CollectEvidence(ctx context.Context, archive *client.Client, prefix string, tracker *Tracker) (*fixity.AttestationBuilder, error) {
	ctx, stopJob := context.WithCancelCause(ctx)
	defer stopJob(nil)
	var mutex sync.Mutex
	var listingErr error
	builder, bulk := &fixity.AttestationBuilder{}, newBulkDownloader(ctx, archive, stopJob)
	for record, err := range archive.List(ctx, client.ListOptions{Prefix: prefix, ContinueOnError: true, RecordsOnly: true}) {
		if listingErr = err; err != nil {
			bulk.stopIfLinkIsDead(err)
			break
		}
		tracker.foundCount.Add(1)
		var digest client.Digest
		var deposit *client.Deposit
		bulk.queueRead(ctx, record, func(reader *client.Reader) (err error) {
			digest, deposit, err = reader.VerifyContents(io.Discard)
			return err
		}, func(ctx context.Context, info client.Info, err error) {
			if client.GetCode(err) == client.CodeNotFound { // It was deleted since the listing, which could have omitted it too.
				tracker.foundCount.Add(-1)
				return
			}
			if err != nil {
				tracker.recordFailure(ctx, classifyReadError(err), info.Name, err)
				return
			}
			if deposit == nil {
				deposit = &client.Deposit{}
				deposit.Name, deposit.Size, deposit.SHA256 = info.Name, info.Size, digest
			}
			mutex.Lock()
			defer mutex.Unlock()
			builder.AddDocument(&deposit.Evidence, deposit.Depositor.ID)
			tracker.recordSuccess(OutcomeUnchanged, info.Size)
		})
	}
	bulk.finishReads(ctx)
	err := cmp.Or(context.Cause(ctx), listingErr)
	tracker.isPartial.Store(err != nil)
	if summary := tracker.GetSummary(); err != nil || summary.FoundCount == 0 || summary.Counts[OutcomeUnchanged] != summary.FoundCount {
		return nil, err
	}
	return builder, nil
}
