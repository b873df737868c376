package admin

import (
	"context"
	"sync"
	"time"

	"custody/internal/base/concurrency"
)

// congestionDivisor lowers the concurrency of each repetition in callTargets.
const congestionDivisor = 4

// callTargets runs call for each target, limit at a time. If over a quarter of the replies take over a third of replyTimeout, and one over three quarters of it,
// the other calls may have failed only behind those, so it repeats them with a lower limit. A repetition starts no call after half a timeout without a reply.
func callTargets[Target any](
	ctx context.Context, targets []Target, limit int, replyTimeout time.Duration, call func(context.Context, Target) (hasReplied bool, err error),
) (wasCongested bool, err error) {
	for {
		var mutex sync.Mutex
		var unanswered []Target
		slowCount, repliedAt, hasLateReply := 0, time.Now(), false
		err := concurrency.VisitItems(ctx, targets, limit, func(ctx context.Context, _ int, target Target) (err error) {
			mutex.Lock()
			isAbandoned := wasCongested && time.Since(repliedAt) > replyTimeout/2
			mutex.Unlock()
			startedAt, hasReplied := time.Now(), false
			if !isAbandoned {
				hasReplied, err = call(ctx, target)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if hasReplied {
				slowCount, repliedAt = slowCount+countIf(time.Since(startedAt) > replyTimeout/3), time.Now()
				hasLateReply = hasLateReply || time.Since(startedAt) > replyTimeout*3/4
			} else {
				unanswered = append(unanswered, target)
			}
			return err
		})
		isCongested := hasLateReply && 4*slowCount > len(targets)-len(unanswered)
		limit, wasCongested = min(limit, len(targets))/congestionDivisor, wasCongested || isCongested
		if targets = unanswered; err != nil || !isCongested || len(targets) == 0 || limit == 0 {
			return wasCongested, err
		}
	}
}
