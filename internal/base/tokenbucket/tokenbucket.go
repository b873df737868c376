// Package tokenbucket limits rates. Unlike golang.org/x/time/rate it has no clock, lock or rounding, so the deterministic core can use it.
package tokenbucket

import "time"

// Bucket is a token bucket that starts full. Each parameter now is a reading of one monotonic clock.
type Bucket struct {
	Capacity       int
	RefillInterval time.Duration // For one token.

	fullAt time.Duration
}

// CountUsedTokens exceeds Capacity if the bucket is in debt.
func (b *Bucket) CountUsedTokens(now time.Duration) int {
	return int(max(b.fullAt-now+b.RefillInterval-1, 0) / b.RefillInterval)
}

// GetDelay returns the time until a token is available.
func (b *Bucket) GetDelay(now time.Duration) time.Duration {
	return max(b.fullAt-now-time.Duration(b.Capacity-1)*b.RefillInterval, 0)
}

// TakeToken takes one token if one is available.
func (b *Bucket) TakeToken(now time.Duration) (isTaken bool) {
	if isTaken = b.GetDelay(now) == 0; isTaken {
		b.ChargeTokens(now, 1)
	}
	return isTaken
}

// ChargeTokens takes count tokens, and leaves a debt if fewer are available.
func (b *Bucket) ChargeTokens(now time.Duration, count int) {
	b.fullAt = max(b.fullAt, now) + time.Duration(count)*b.RefillInterval
}

// RestartRefill empties the bucket, so that the next token is available after a whole RefillInterval.
func (b *Bucket) RestartRefill(now time.Duration) {
	b.fullAt = now + time.Duration(b.Capacity)*b.RefillInterval
}
