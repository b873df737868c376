package client

import (
	"context"
	"sync"
	"time"
)

const (
	minWindowSize = 4
	maxWindowSize = 128
	// A transfer counts as queued if it takes longer than both the minQueuedDuration of its window and
	// queuedDurationRatio times the fastest transfer so far.
	minQueuedDuration   = 500 * time.Millisecond
	queuedDurationRatio = 3
)

// transferWindow limits the running transfers to what the archive and the link complete promptly.
// With a fixed limit, several importers queue so much work that timeouts and retries replace progress.
type transferWindow struct {
	minSize           float64
	minQueuedDuration time.Duration

	mutex         sync.Mutex
	slotAvailable sync.Cond
	size          float64
	runningCount  int
	fastest       time.Duration
	releasedAt    time.Time
	shrunkAt      time.Time // Zero until the first reduction; until then the window doubles every round.
}

func newTransferWindow(minSize float64, minQueuedDuration time.Duration) *transferWindow {
	w := &transferWindow{size: minSize, minSize: minSize, minQueuedDuration: minQueuedDuration}
	w.slotAvailable.L = &w.mutex
	return w
}

// acquireSlot blocks until a transfer may start. After an error the caller has no slot.
func (w *transferWindow) acquireSlot(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.slotAvailable.Broadcast()
	})()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.runningCount >= int(w.size) {
		if err := ctx.Err(); err != nil {
			return err
		}
		w.slotAvailable.Wait()
	}
	w.runningCount++
	return nil
}

// reacquireSlot counts a transfer again that continues after releaseIdleSlot, even if the window is full.
func (w *transferWindow) reacquireSlot() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.runningCount++
}

// releaseIdleSlot gives up the slot of a transfer that has left the link idle. The window does not grow, because the link may be down.
func (w *transferWindow) releaseIdleSlot() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.runningCount, w.releasedAt = w.runningCount-1, time.Now()
	w.slotAvailable.Broadcast()
}

// releaseSlot records a transfer that ran from start to end.
func (w *transferWindow) releaseSlot(start, end time.Time) {
	w.releaseSlotWithin(start, end, maxWindowSize)
}

// releaseSlotWithin is releaseSlot for a window that must gain no slot beyond growthLimit.
func (w *transferWindow) releaseSlotWithin(start, end time.Time, growthLimit float64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	duration, wasFull := end.Sub(start), w.runningCount >= int(w.size)
	if w.fastest == 0 || duration < w.fastest {
		w.fastest = duration
	}
	switch isQueued := duration > max(w.minQueuedDuration, queuedDurationRatio*w.fastest); {
	case isQueued && start.After(w.shrunkAt):
		w.size, w.shrunkAt = max(w.size*3/4, w.minSize), end
	case isQueued || !wasFull || int(w.size) >= int(growthLimit):
	case w.shrunkAt.IsZero():
		w.size = min(w.size+1, maxWindowSize)
	default:
		w.size = min(w.size+1/w.size, maxWindowSize)
	}
	w.runningCount, w.releasedAt = w.runningCount-1, time.Now()
	w.slotAvailable.Broadcast()
}

// hasShrunkSince reports whether a transfer that ended after start was queued.
func (w *transferWindow) hasShrunkSince(start time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.shrunkAt.After(start)
}

// restartAfterPause forgets the size once no transfer has run for pause, because the next ones may be much larger.
func (w *transferWindow) restartAfterPause(pause time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.runningCount == 0 && time.Since(w.releasedAt) > pause {
		w.size, w.fastest, w.shrunkAt = w.minSize, 0, time.Time{}
	}
}
