package transport

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A shaped write has the bytes of chunkDuration, which is the queue that it causes in a router.
	chunkDuration = 10 * time.Millisecond
	minChunkSize  = 4 << 10
	// A burst is burstChunkCount chunks, so that a late wake-up loses no bandwidth.
	burstChunkCount = 3
	// maxPaceDebt bounds how long other streams can delay one chunk of a paced stream.
	maxPaceDebt = 250 * time.Millisecond
	// minUnsentSize is the least that the kernel may queue for one shaped stream.
	minUnsentSize = 32 << 10
)

// Shaper limits the rates of an Endpoint's data connections. It is safe for concurrent use.
type Shaper struct {
	ceiling, pace *rate.Limiter
	chunkSize     atomic.Int64 // Zero while nothing is limited.
}

// NewShaper returns a Shaper without limits.
func NewShaper() *Shaper {
	return &Shaper{ceiling: rate.NewLimiter(rate.Inf, minChunkSize), pace: rate.NewLimiter(rate.Inf, minChunkSize)}
}

// SetRates sets two limits in bytes per second, or removes one that is zero. The bytes of all streams, and relayed
// bytes, count toward both. ceiling delays them all, and pace only the streams on which EnablePacing was called.
func (s *Shaper) SetRates(ceiling, pace int64) {
	var chunkSize int64
	for _, limit := range []struct {
		limiter *rate.Limiter
		rate    int64
	}{{s.ceiling, ceiling}, {s.pace, pace}} {
		if limit.rate == 0 {
			limit.limiter.SetLimit(rate.Inf)
			continue
		}
		size := max(int64(float64(limit.rate)*chunkDuration.Seconds()), minChunkSize)
		limit.limiter.SetBurst(burstChunkCount * int(size))
		limit.limiter.SetLimit(rate.Limit(limit.rate))
		if chunkSize == 0 || size < chunkSize {
			chunkSize = size
		}
	}
	s.chunkSize.Store(chunkSize)
}

// getChunkSize returns the size of one write, or zero if nothing is limited. s may be nil.
func (s *Shaper) getChunkSize() int {
	if s == nil {
		return 0
	}
	return int(s.chunkSize.Load())
}

// waitForBytes blocks until byteCount bytes may be sent. s may be nil.
func (s *Shaper) waitForBytes(ctx context.Context, byteCount int, isPaced bool) error {
	if s.getChunkSize() == 0 {
		return nil
	}
	now := time.Now()
	if isPaced {
		if err := waitForDelay(ctx, reserveBytes(s.pace, now, byteCount)); err != nil {
			return err
		}
		now = time.Now()
	} else if -s.pace.TokensAt(now) < float64(s.pace.Limit())*maxPaceDebt.Seconds() {
		reserveBytes(s.pace, now, byteCount)
	}
	return waitForDelay(ctx, reserveBytes(s.ceiling, now, byteCount))
}

// reserveBytes returns the wait for byteCount tokens. It takes them in parts, because the burst may shrink at any time.
func reserveBytes(limiter *rate.Limiter, now time.Time, byteCount int) (delay time.Duration) {
	for ; byteCount > 0; byteCount -= minChunkSize {
		delay = limiter.ReserveN(now, min(byteCount, minChunkSize)).DelayFrom(now)
	}
	return delay
}

func waitForDelay(ctx context.Context, delay time.Duration) error {
	if delay <= 0 {
		return nil
	}
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
