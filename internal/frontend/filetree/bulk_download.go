package filetree

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"custody/client"
)

const (
	// maxDeferredReadCount bounds the refused reads that wait for their repetition.
	maxDeferredReadCount = 16384
	// maxRefusedRepetitionCount consecutive refusals end the repetitions, because each can take a timeout.
	maxRefusedRepetitionCount = 3
)

// bulkDownloader reads documents concurrently. On a slow link they can make each other time out,
// so it finally repeats the refused reads one at a time.
type bulkDownloader struct {
	archive   *client.Client
	reader    *client.BulkReader
	readCount atomic.Int64
	stopJob   context.CancelCauseFunc // Ends the context of the reads.
	// isLinkDead is set when the link has stopped the job. No refusal is a finding about its document then.
	isLinkDead atomic.Bool

	mutex    sync.Mutex
	deferred []*documentRead
}

type documentRead struct {
	record  client.Record
	consume func(*client.Reader) error
	done    func(context.Context, client.Info, error)
	info    client.Info
	err     error
}

func (r *documentRead) reportResult(ctx context.Context) {
	r.info.Name = r.record.Name
	r.done(ctx, r.info, r.err)
}

func newBulkDownloader(ctx context.Context, archive *client.Client, stopJob context.CancelCauseFunc) *bulkDownloader {
	return &bulkDownloader{archive: archive, reader: archive.NewBulkReader(ctx), stopJob: stopJob}
}

// stopIfLinkIsDead ends the job if failure may be due to a dead link. Each queued read would otherwise wait for several timeouts, and then report its group as failed.
func (d *bulkDownloader) stopIfLinkIsDead(failure error) {
	if linkErr := d.archive.CheckLink(failure); linkErr != nil {
		d.isLinkDead.Store(true)
		d.stopJob(linkErr)
	}
}

// queueRead is readVersion with the first attempt queued in bulk. The info that done receives always has its Name.
// The context that done receives has not ended if the read failed before the end of ctx, unless the link is dead.
func (d *bulkDownloader) queueRead(
	ctx context.Context, record client.Record, consume func(*client.Reader) error, done func(context.Context, client.Info, error),
) {
	d.readCount.Add(1)
	read := &documentRead{record: record, consume: consume, done: done}
	d.reader.Get(record, func(reader *client.Reader, err error) {
		if read.err = err; err == nil {
			read.info, read.err = reader.Info, consume(reader)
			if client.GetCode(read.err) == client.CodeSuperseded {
				read.info, read.err = readVersion(ctx, d.archive, record.Name, client.GetOptions{}, consume)
			}
		}
		if mayBeTimeout(read.err) {
			d.stopIfLinkIsDead(read.err)
		}
		if ctx.Err() != nil || !mayBeTimeout(read.err) || !d.deferRead(read) {
			read.reportResult(ctx)
		}
	})
}

func mayBeTimeout(err error) bool {
	code := client.GetCode(err)
	return errors.Is(err, client.ErrRefused) && !client.IsLoss(code) && code != client.CodeUnrecovered && code != client.CodeSuperseded
}

func (d *bulkDownloader) deferRead(read *documentRead) (isDeferred bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isDeferred = len(d.deferred) < maxDeferredReadCount; isDeferred {
		d.deferred = append(d.deferred, read)
	}
	return isDeferred
}

// finishReads returns when every done has returned. It repeats only the reads whose holders answer a check.
// Those checks run concurrently, so that absent holders cost one timeout together.
func (d *bulkDownloader) finishReads(ctx context.Context) {
	d.reader.Close()
	var records []*client.Record
	for _, read := range d.deferred {
		records = append(records, &read.record)
	}
	mayRepeat := len(records) > 0 && d.readCount.Load() > 1 && ctx.Err() == nil
	if mayRepeat {
		d.archive.NewCopyChecker(ctx).CheckRecords(records)
	}
	if len(records) > 0 {
		d.stopIfLinkIsDead(d.deferred[0].err)
	}
	refusalCount := 0
	for _, read := range d.deferred {
		if mayRepeat && ctx.Err() == nil && read.record.Damage == client.CodeOK && refusalCount < maxRefusedRepetitionCount {
			if info, err := readVersion(ctx, d.archive, read.record.Name, client.GetOptions{}, read.consume); err == nil || ctx.Err() == nil {
				read.info, read.err = info, err
			}
			if refusalCount++; !mayBeTimeout(read.err) {
				refusalCount = 0
			}
		}
		if d.isLinkDead.Load() {
			read.reportResult(ctx)
		} else {
			read.reportResult(context.WithoutCancel(ctx))
		}
	}
}
