package blobstore

import (
	"sync"
	"time"
)

// A store spends at most 1/readBackTimeRatio of the time on reading batches back, after a burst of readBackBurst.
// That covers every batch on a disk that reads 20 times as fast as batches arrive, and a sample on a
// saturated one, where reads would halve the rate of writes. journal/fewer-mechanisms.md has the measurements.
const (
	readBackTimeRatio = 20
	readBackBurst     = 250 * time.Millisecond
)

// readBackBudget is a token bucket of time. It is safe for concurrent use.
type readBackBudget struct {
	mutex  sync.Mutex
	fullAt time.Time
}

// runCheck returns nil without running readBack if the budget is exhausted.
func (b *readBackBudget) runCheck(readBack func() error) error {
	if !b.chargeDuration(0) {
		return nil
	}
	startedAt := time.Now()
	if readBack() != nil {
		// One wrong read does not show that the stored bytes are wrong. A failure is free, so the next batch is checked too.
		return readBack()
	}
	b.chargeDuration(time.Since(startedAt))
	return nil
}

// chargeDuration reports whether any budget remains. It caps the debt, so that one stall suspends the checks only briefly.
func (b *readBackBudget) chargeDuration(duration time.Duration) bool {
	const refillDuration = readBackTimeRatio * readBackBurst
	b.mutex.Lock()
	defer b.mutex.Unlock()
	debt := min(max(time.Until(b.fullAt), 0)+readBackTimeRatio*duration, 3*refillDuration)
	b.fullAt = time.Now().Add(debt)
	return debt < refillDuration
}
