package directory

import (
	"time"

	"custody/internal/core/reactor"
)

// pushBudget is a token bucket. Each entry that a peer pushes to its links takes one token.
type pushBudget struct {
	capacity       int
	refillInterval time.Duration // For one token.
	fullAt         reactor.Instant
}

// The refill rates exceed the changes of 20,000 peers with a churn of 5% an hour.
// Routes have few tokens, because an exchange transfers each of them once, and a push about three times.
var (
	recordBudget = pushBudget{capacity: 512, refillInterval: 250 * time.Millisecond}
	routeBudget  = pushBudget{capacity: 16, refillInterval: 4 * time.Second}
)

func (b *pushBudget) countUsedTokens(now reactor.Instant) int {
	return int(max(b.fullAt-now+b.refillInterval-1, 0) / b.refillInterval)
}

// restartRefill empties the bucket, so that the next token is available after a whole refillInterval.
func (b *pushBudget) restartRefill(now reactor.Instant) {
	b.fullAt = now + time.Duration(b.capacity)*b.refillInterval
}

func (b *pushBudget) takeToken(now reactor.Instant) (isTaken bool) {
	if isTaken = b.countUsedTokens(now) < b.capacity; isTaken {
		b.fullAt = max(b.fullAt, now) + b.refillInterval
	}
	return isTaken
}
