package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"custody/internal/base/concurrency"
)

const (
	minRetryDelay  = 2 * time.Millisecond
	maxRetryDelay  = 500 * time.Millisecond
	minCallTimeout = 2 * time.Second
)

// retrier paces the attempts of one operation, and ends them after a timeout without progress.
type retrier struct {
	timeout  time.Duration
	deadline time.Time
	delay    time.Duration
}

func (c *Client) newRetrier() *retrier {
	return &retrier{timeout: c.options.Timeout, deadline: time.Now().Add(c.options.Timeout)}
}

// extendDeadline excludes a period in which data was moving from the timeout.
func (r *retrier) extendDeadline(period time.Duration) { r.deadline = r.deadline.Add(period) }

func (r *retrier) getRemaining() time.Duration { return time.Until(r.deadline) }

// waitForBackoff reports whether another attempt is allowed, and waits until it is due. The first is due at once.
func (r *retrier) waitForBackoff(ctx context.Context) bool {
	delay := r.delay/2 + rand.N(r.delay/2+1)
	r.delay = min(max(2*r.delay, minRetryDelay), maxRetryDelay)
	return delay < r.getRemaining() && concurrency.SleepFor(ctx, delay) == nil
}

// getCallTimeout returns the timeout for the next call to a group. It exceeds the remaining time if
// that is too short for an answer, so that the last attempt is not misreported as a lack of majority.
func (r *retrier) getCallTimeout() time.Duration {
	return max(r.getRemaining(), min(r.timeout, minCallTimeout))
}

// addContextError makes cause also match the error of ctx, if ctx has ended.
func addContextError(ctx context.Context, cause error) error {
	if err := ctx.Err(); err != nil && !errors.Is(cause, err) {
		return fmt.Errorf("%w (%w)", cause, err)
	}
	return cause
}
