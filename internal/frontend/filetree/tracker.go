package filetree

import (
	"sync"
	"sync/atomic"
)

// Summary counts the files of an import or export.
type Summary struct {
	FoundCount     int64 // Files found so far, including those that are not yet processed.
	CopiedCount    int64
	UnchangedCount int64
	FailedCount    int64
	ByteCount      int64 // Of the copied files.
}

// GetProcessedCount returns the number of files that were copied, were unchanged or failed.
func (s Summary) GetProcessedCount() int64 { return s.CopiedCount + s.UnchangedCount + s.FailedCount }

// Tracker collects the results of one import or export. GetSummary may be called at any time.
type Tracker struct {
	foundCount, copiedCount, unchangedCount, failedCount, byteCount atomic.Int64

	mutex     sync.Mutex
	onFailure func(path string, err error)
}

// NewTracker returns a Tracker that calls onFailure for each file that fails, one call at a time.
// path is a local path for an import, and a name for an export.
func NewTracker(onFailure func(path string, err error)) *Tracker {
	return &Tracker{onFailure: onFailure}
}

// GetSummary returns the current counts.
func (t *Tracker) GetSummary() Summary {
	return Summary{
		CopiedCount: t.copiedCount.Load(), UnchangedCount: t.unchangedCount.Load(), FailedCount: t.failedCount.Load(),
		ByteCount: t.byteCount.Load(), FoundCount: t.foundCount.Load(),
	}
}

func (t *Tracker) recordCopy(size int64) {
	t.copiedCount.Add(1)
	t.byteCount.Add(size)
}

func (t *Tracker) recordFailure(path string, err error) {
	t.failedCount.Add(1)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.onFailure(path, err)
}
