package client

import (
	"sync"
	"time"
)

const (
	minWindowSize = 4
	maxWindowSize = 128
	// A transfer counts as queued if it takes longer than both minQueuedDuration and
	// queuedDurationRatio times the fastest transfer so far.
	minQueuedDuration   = 500 * time.Millisecond
	queuedDurationRatio = 3
)

// transferWindow limits the running transfers of a BulkWriter to what the archive completes promptly.
// With a fixed limit, several importers queue so much work that timeouts and retries replace progress.
type transferWindow struct {
	mutex        sync.Mutex
	hasRoom      sync.Cond
	size         float64
	runningCount int
	fastest      time.Duration
	shrunkAt     time.Time // Zero until the first reduction; until then the window doubles every round.
}

func newTransferWindow() *transferWindow {
	w := &transferWindow{size: minWindowSize}
	w.hasRoom.L = &w.mutex
	return w
}

// acquireSlot blocks until a transfer may start. Every transfer ends within its timeout, so the wait does too.
func (w *transferWindow) acquireSlot() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.runningCount >= int(w.size) {
		w.hasRoom.Wait()
	}
	w.runningCount++
}

// releaseSlot records a transfer that ran from start to end.
func (w *transferWindow) releaseSlot(start, end time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	duration, wasFull := end.Sub(start), w.runningCount >= int(w.size)
	if w.fastest == 0 || duration < w.fastest {
		w.fastest = duration
	}
	switch isQueued := duration > max(minQueuedDuration, queuedDurationRatio*w.fastest); {
	case isQueued && start.After(w.shrunkAt):
		w.size, w.shrunkAt = max(w.size*3/4, minWindowSize), end
	case isQueued || !wasFull:
	case w.shrunkAt.IsZero():
		w.size = min(w.size+1, maxWindowSize)
	default:
		w.size = min(w.size+1/w.size, maxWindowSize)
	}
	w.runningCount--
	w.hasRoom.Broadcast()
}
