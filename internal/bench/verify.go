package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"custody/client"
	"custody/internal/base/concurrency"
	"custody/internal/base/textfile"
	"custody/internal/operator/admin"
)

const (
	// maxReadBackAttemptCount bounds the reads of one object whose read-back is refused.
	maxReadBackAttemptCount = 3
	// readBackRetryPeriod is the time after the first pass in which a repetition may start.
	readBackRetryPeriod = 30 * time.Second
	// readBackRetryDelay precedes each repetition, because a client refuses a read of an absent holder at once.
	readBackRetryDelay = 5 * time.Second
	// maxReadBacksPerHolder is the number of concurrent reads that a holder admits on any uplink.
	maxReadBacksPerHolder = 4
)

// holderSlots bounds the read-backs in progress at each holder. Otherwise all of them would accumulate at the slowest one, and exceed its limit.
type holderSlots struct {
	semaphores sync.Map // From PeerID to chan struct{}.
}

func (s *holderSlots) acquireSlot(holder client.PeerID) (releaseSlot func()) {
	value, _ := s.semaphores.LoadOrStore(holder, make(chan struct{}, maxReadBacksPerHolder))
	semaphore, _ := value.(chan struct{})
	semaphore <- struct{}{}
	return func() { <-semaphore }
}

// readBack is the latest attempt to read one object back.
type readBack struct {
	index  int
	result operationResult
}

// readObjectsBack is the verify phase. A refusal leaves the contents unchecked, so such a read is
// repeated after the others. A wrong answer or a lost copy is final.
func (b *benchmark) readObjectsBack(ctx context.Context) error {
	if err := b.pauseLocalRotation(ctx); err != nil {
		return err
	}
	listed, err := b.readVerifyList()
	if err != nil {
		return err
	}
	var listedCount atomic.Int64
	var counter operationCounter
	var mutex sync.Mutex
	var refused []readBack
	var firstRefusals Operations
	var slots holderSlots
	concurrency.VisitIndexes(ctx, b.objectCount, b.Concurrency, func(rank int) {
		index := b.Shard.getIndex(rank)
		if len(listed) > 0 && listed[b.client.GetObjectID(b.Dataset.GetName(index))] {
			listedCount.Add(1)
		} else if !b.oracle.hasWrites(index) && b.Dataset.drawFraction(index, drawReadBack) >= b.VerifyShare {
			return
		}
		result := b.attemptReadBack(ctx, &slots, index)
		if !result.verdict.isRefusal() {
			b.recordResult(result, &counter)
			return
		}
		// A repetition that succeeds would otherwise leave no trace of the cause.
		b.updateResult(func(total *Result) { total.addExample(result.verdict, result.err.Error()) })
		mutex.Lock()
		defer mutex.Unlock()
		refused = append(refused, readBack{index, result})
		firstRefusals.addCount(result.verdict, 1)
	})
	b.repeatRefusedReadBacks(ctx, &slots, refused)
	for _, read := range refused {
		b.recordResult(read.result, &counter)
	}
	if b.VerifyListPath != "" {
		b.ReportProgress("the read-back included %d of the %d listed objects; the others are not of this shard", listedCount.Load(), len(listed))
	}
	b.result.ReadBack, b.result.RefusedFirstReadBacks = *counter.takeOperations(), firstRefusals
	return ctx.Err()
}

func (b *benchmark) attemptReadBack(ctx context.Context, slots *holderSlots, index int) operationResult {
	// Reads of 4 KiB use little of a holder's uplink, and a Stat would double their cost.
	if b.Dataset.Sizes != SizesSmall {
		floor, _ := b.oracle.getFloor(index)
		record, err := b.client.StatRecord(ctx, b.Dataset.GetName(index))
		if err == nil {
			defer slots.acquireSlot(record.Holder)()
		} else if verdict := classifyFailure(err); verdict != VerdictWrong || b.oracle.checkAbsence(index, floor) != nil {
			return operationResult{verdict: verdict, err: err}
		}
	}
	return runOperation(time.Now(), func() (Verdict, error) { return b.readObject(ctx, index) })
}

// repeatRefusedReadBacks replaces the result of each read in refused by that of its last attempt.
func (b *benchmark) repeatRefusedReadBacks(ctx context.Context, slots *holderSlots, refused []readBack) {
	retryContext, cancel := context.WithTimeout(ctx, readBackRetryPeriod)
	defer cancel()
	for range maxReadBackAttemptCount - 1 {
		hasRefusal := slices.ContainsFunc(refused, func(read readBack) bool { return read.result.verdict.isRefusal() })
		if !hasRefusal || concurrency.SleepFor(retryContext, readBackRetryDelay) != nil {
			break
		}
		concurrency.VisitIndexes(retryContext, len(refused), b.Concurrency, func(rank int) {
			if read := &refused[rank]; read.result.verdict.isRefusal() {
				read.result = b.attemptReadBack(ctx, slots, read.index)
			}
		})
	}
}

// readVerifyList returns the set of objects in the file at VerifyListPath.
func (b *benchmark) readVerifyList() (map[client.ObjectID]bool, error) {
	listed := map[client.ObjectID]bool{}
	if b.VerifyListPath == "" {
		return listed, nil
	}
	text, err := textfile.ReadFile(b.VerifyListPath)
	if err != nil {
		return nil, err
	}
	for field := range strings.FieldsSeq(text) {
		var id client.ObjectID
		if err := id.UnmarshalText([]byte(field)); err != nil {
			return nil, fmt.Errorf("%s: %w", b.VerifyListPath, err)
		}
		listed[id] = true
	}
	return listed, nil
}

// auditArchive is the audit phase.
func (b *benchmark) auditArchive(ctx context.Context) error {
	if err := b.pauseLocalRotation(ctx); err != nil {
		return err
	}
	report, err := b.admin.AuditArchive(ctx, admin.AuditOptions{Shard: admin.Shard(b.Shard)})
	if err != nil {
		return err
	}
	b.result.Audit = &AuditResult{
		CheckedCount: report.CheckedCount, MissingCount: report.MissingCount + report.CorruptCount + report.LostCount,
		DuplicateCount: report.DuplicateCount, WrongStripeCount: report.WrongStripeCount, OverdueCount: report.OverdueCount, StrandedCount: report.StrandedCount,
		UnreachablePeerCount: int64(max(0, report.UnreachablePeerCount-b.AbsentPeerCount)), IncompleteGroupCount: int64(report.IncompleteGroupCount),
	}
	for _, finding := range report.Findings {
		b.result.addExample(Verdict("audit_"+finding.Kind), fmt.Sprintf("%s (object %s) on peer %s", finding.Name, finding.Object, finding.Peer))
	}
	return nil
}

// pauseLocalRotation frees the machine for the checks. The settings of another archive are its administrator's.
func (b *benchmark) pauseLocalRotation(ctx context.Context) error {
	if b.local == nil || b.admin.GetSettings().Rotation == admin.RotationPaused {
		return nil
	}
	return b.local.SetRotation(ctx, admin.RotationPaused)
}
