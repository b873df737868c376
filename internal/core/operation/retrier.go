package operation

import (
	"time"

	"custody/internal/core/reactor"
)

var retryBackoff = reactor.Backoff{Min: time.Millisecond, Max: 400 * time.Millisecond}

// retrier is the deadline and the backoff of one operation.
type retrier struct {
	reactor    *reactor.Reactor
	deadline   reactor.Instant
	retryCount int
}

func newRetrier(r *reactor.Reactor, timeout time.Duration) retrier {
	return retrier{reactor: r, deadline: r.GetNow() + timeout}
}

func (r *retrier) getRemaining() time.Duration { return r.deadline - r.reactor.GetNow() }

func (r *retrier) isExpired() bool { return r.getRemaining() <= 0 }

// scheduleAttempt runs attempt after the next backoff delay, or expire at the deadline if that comes first.
func (r *retrier) scheduleAttempt(attempt, expire func()) {
	delay := r.reactor.AddJitter(retryBackoff.GetDelay(r.retryCount))
	r.retryCount++
	r.reactor.RunAfter(min(delay, r.getRemaining()), func() {
		if r.isExpired() {
			expire()
		} else {
			attempt()
		}
	})
}
