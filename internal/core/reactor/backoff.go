package reactor

import "time"

// Backoff is a policy of exponential delays: Min, twice that, and so on up to Max.
// It has no state, so any goroutine may use it. A caller that shares a failure with other peers adds jitter.
type Backoff struct{ Min, Max time.Duration }

// GetDelay returns the delay that follows retryCount earlier retries, which is Min for 0.
func (b Backoff) GetDelay(retryCount int) time.Duration {
	if b.Min > b.Max>>retryCount {
		return b.Max
	}
	return b.Min << retryCount
}
