package client

import (
	"context"
	"testing"
	"time"
)

// runRounds keeps the window full against an archive that completes capacity transfers per 100 ms.
func runRounds(w *transferWindow, now time.Time, capacity, roundCount int) time.Time {
	for range roundCount {
		count := int(w.size)
		end := now.Add(100 * time.Millisecond * time.Duration(1+count/capacity))
		for range count {
			for w.runningCount < int(w.size) {
				_ = w.acquireSlot(context.Background())
			}
			w.releaseSlot(now, end)
		}
		now = end.Add(time.Millisecond)
	}
	return now
}

func TestWindowFollowsCapacityOfArchive(t *testing.T) {
	w := newTransferWindow(minWindowSize, minQueuedDuration)
	now := runRounds(w, time.Now(), 1000, 8)
	if w.size != maxWindowSize {
		t.Fatalf("window of an idle archive is %v, expected %d", w.size, maxWindowSize)
	}
	if runRounds(w, now, 2, 30); w.size > 12 {
		t.Fatalf("window of a saturated archive is %v, expected at most 12", w.size)
	}
}
