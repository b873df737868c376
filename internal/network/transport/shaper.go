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
)

// Shaper limits the total rate of the streams that share it. It is safe for concurrent use.
type Shaper struct {
	limiter   *rate.Limiter
	chunkSize atomic.Int64 // Zero while there is no limit.
}

// NewShaper returns a Shaper without a limit.
func NewShaper() *Shaper { return &Shaper{limiter: rate.NewLimiter(rate.Inf, minChunkSize)} }

// SetRate sets the limit in bytes per second. Zero removes it.
func (s *Shaper) SetRate(byteRate int64) {
	if byteRate == 0 {
		s.chunkSize.Store(0)
		return
	}
	size := max(int64(float64(byteRate)*chunkDuration.Seconds()), minChunkSize)
	s.limiter.SetBurst(burstChunkCount * int(size))
	s.limiter.SetLimit(rate.Limit(byteRate))
	s.chunkSize.Store(size)
}

// isLimited reports whether there is a limit. s may be nil.
func (s *Shaper) isLimited() bool { return s != nil && s.chunkSize.Load() > 0 }

// limitChunk returns the part of chunk that belongs in one write. s may be nil.
func (s *Shaper) limitChunk(chunk []byte) []byte {
	if !s.isLimited() {
		return chunk
	}
	return chunk[:min(len(chunk), max(int(s.chunkSize.Load()), minChunkSize))]
}

// waitForBytes blocks until byteCount bytes may be sent. s may be nil.
func (s *Shaper) waitForBytes(ctx context.Context, byteCount int) error {
	if !s.isLimited() {
		return nil
	}
	var delay time.Duration
	// The tokens are taken in parts, because the burst may shrink at any time.
	for now := time.Now(); byteCount > 0; byteCount -= minChunkSize {
		delay = s.limiter.ReserveN(now, min(byteCount, minChunkSize)).DelayFrom(now)
	}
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
