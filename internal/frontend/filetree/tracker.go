package filetree

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"custody/client"
)

// Outcome is the result for one file or document.
type Outcome uint8

// The outcomes. Those from OutcomeFailed on are reported with an error.
const (
	OutcomeCopied      Outcome = iota
	OutcomeUnchanged           // The document is readable, and equals the file if there is one to compare.
	OutcomeSkippedLink         // A symbolic link.
	OutcomeSkipped             // A repair found no lost document for the file.
	OutcomeExtra               // Verify read a document that has no file.
	OutcomeFailed              // Any other error.
	OutcomeDifferent           // The file and the document differ, and both are unchanged.
	OutcomeUnreadable          // The document has a record, but cannot be read.
	OutcomeAbsent              // Verify found a file that has no document.
	outcomeCount
)

// Summary counts the files of an import, export or verification.
type Summary struct {
	FoundCount int64 // Files found so far, including those that are not yet processed.
	Counts     [outcomeCount]int64
	ByteCount  int64 // Of the copied or verified documents.
	// IsPartial means that Verify has stopped early or lacks a part of the listing, so that Counts omits an unknown number of documents.
	IsPartial bool
	// UnprotectedCount is the number of documents for whose parity an import is waiting, or has waited without success.
	UnprotectedCount int64
}

// GetProcessedCount returns the number of files that have an outcome.
func (s Summary) GetProcessedCount() (total int64) {
	for _, count := range s.Counts {
		total += count
	}
	return total
}

// Tracker collects the results of one import, export or verification. GetSummary may be called at any time.
type Tracker struct {
	// OnWarning receives what a copy omits without a failure, one call at a time. It initially does nothing.
	OnWarning func(message string)

	foundCount, byteCount atomic.Int64
	counts                [outcomeCount]atomic.Int64
	isPartial             atomic.Bool
	waiter                atomic.Pointer[client.ProtectionWaiter] // Nil until an import waits for protection.

	mutex     sync.Mutex
	onFailure func(path string, err error)
}

// NewTracker returns a Tracker that calls onFailure for each outcome that has an error, one call at a time.
// path is a local path or the name of a document.
func NewTracker(onFailure func(path string, err error)) *Tracker {
	return &Tracker{onFailure: onFailure, OnWarning: func(string) {}}
}

// GetSummary returns the current counts.
func (t *Tracker) GetSummary() (summary Summary) {
	for outcome := range t.counts {
		summary.Counts[outcome] = t.counts[outcome].Load()
	}
	summary.ByteCount, summary.FoundCount = t.byteCount.Load(), t.foundCount.Load()
	summary.IsPartial = t.isPartial.Load()
	if waiter := t.waiter.Load(); waiter != nil {
		summary.UnprotectedCount = waiter.GetPendingCount()
	}
	return summary
}

// checkOutcomes ends a job without another error. A file whose callback has never run would otherwise pass as a success.
func (t *Tracker) checkOutcomes(ctx context.Context) error {
	summary := t.GetSummary()
	if count := summary.FoundCount - summary.GetProcessedCount(); count > 0 && ctx.Err() == nil {
		return fmt.Errorf("%d of %d files were not processed, which is a defect of custody: keep the originals, and report it", count, summary.FoundCount)
	}
	return ctx.Err()
}

func (t *Tracker) recordSuccess(outcome Outcome, byteCount int64) {
	t.counts[outcome].Add(1)
	t.byteCount.Add(byteCount)
}

// recordFailure ignores the failures that follow the end of ctx: those files count as not processed.
func (t *Tracker) recordFailure(ctx context.Context, outcome Outcome, path string, err error) {
	if ctx.Err() != nil {
		return
	}
	t.counts[outcome].Add(1)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.onFailure(path, err)
}

func (t *Tracker) reportWarning(format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.OnWarning(fmt.Sprintf(format, arguments...))
}
