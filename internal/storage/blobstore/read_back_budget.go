package blobstore

import (
	"math"
	"sync"
	"time"

	"custody/internal/base/tokenbucket"
)

// A disk that reads minReadBackRate, and at least half its own peak rate, has every batch read back. Beyond that allowance
// a store spends at most 1/readBackTimeRatio of the time, after a burst of readBackBurst. That covers a sample on a saturated disk,
// where reads would halve the rate of writes. journal/fewer-mechanisms.md has the measurements.
const (
	minReadBackRate   = 20e6 // Bytes per second.
	readBackTimeRatio = 20
	readBackBurst     = 250 * time.Millisecond
	peakRateHalfLife  = 10 * time.Minute
	maxReadBackDebt   = 3 * readBackBurst
)

// readBackBudget is a token bucket of time. It is safe for concurrent use.
type readBackBudget struct {
	mutex                 sync.Mutex
	createdAt, measuredAt time.Time
	nanoseconds           tokenbucket.Bucket
	peakRate              float64 // Bytes per second.
}

func newReadBackBudget() *readBackBudget {
	return &readBackBudget{createdAt: time.Now(), nanoseconds: tokenbucket.Bucket{Capacity: int(readBackBurst), RefillInterval: readBackTimeRatio * time.Nanosecond}}
}

// runCheck returns nil without running readBack if the budget is exhausted.
func (b *readBackBudget) runCheck(byteCount int64, readBack func() error) error {
	if !b.chargeRead(0, 0) {
		return nil
	}
	startedAt := time.Now()
	if readBack() != nil {
		// One wrong read does not show that the stored bytes are wrong. A failure is free, so the next batch is checked too.
		return readBack()
	}
	b.chargeRead(byteCount, time.Since(startedAt))
	return nil
}

// chargeRead reports whether any budget remains. It caps the debt, so that one stall suspends the checks only briefly.
func (b *readBackBudget) chargeRead(byteCount int64, duration time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if duration > 0 {
		decayedRate := b.peakRate * math.Exp2(-time.Since(b.measuredAt).Seconds()/peakRateHalfLife.Seconds())
		b.peakRate, b.measuredAt = max(decayedRate, float64(byteCount)/duration.Seconds()), time.Now()
	}
	allowance := time.Duration(float64(byteCount) / max(minReadBackRate, b.peakRate/2) * float64(time.Second))
	now, excess := time.Since(b.createdAt), max(duration-allowance, 0)
	b.nanoseconds.ChargeTokens(now, int(min(excess, maxReadBackDebt-time.Duration(b.nanoseconds.CountUsedTokens(now)))))
	return b.nanoseconds.GetDelay(now) == 0
}
