package admin

import (
	"context"
	"sync"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/network/session"
	"custody/internal/protocol"
)

const (
	// congestionDivisor lowers the concurrency of each repetition in callTargets.
	congestionDivisor = 4
	// drainTimeoutFactor is the timeout of drainConnections, in reply timeouts.
	drainTimeoutFactor = 8
)

// callTargets runs call for each target, limit at a time. If over a quarter of the replies take over a third of replyTimeout, and one over three quarters of it,
// the other calls may have failed only behind those, so it repeats them with ever lower limits, until a repetition gets no reply.
// Before each, drain waits for the replies to the calls that have timed out. A repetition starts no call after half a timeout without a reply.
func callTargets[Target any](
	ctx context.Context, targets []Target, limit int, replyTimeout time.Duration, call func(context.Context, Target) (hasReplied bool, err error),
	drain func(),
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
		wasCongested = wasCongested || isCongested
		if err != nil || !wasCongested || len(unanswered) == 0 || len(unanswered) == len(targets) || limit == 1 {
			return wasCongested, err
		}
		targets, limit = unanswered, max(min(limit, len(targets))/congestionDivisor, 1)
		drain()
	}
}

// drainConnections pings peers that have just answered. Each reply follows those that are queued on its connection.
func (a *Admin) drainConnections(ctx context.Context, peers []protocol.PeerID) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeoutFactor*a.replyTimeout)
	defer cancel()
	// The repeated calls report any failure.
	_ = concurrency.VisitItems(ctx, sortIDs(peers), limitToCores(peerConcurrency), func(ctx context.Context, _ int, peer protocol.PeerID) error {
		_, _ = session.Call[protocol.Message](ctx, a.session, peer, &protocol.Ping{})
		return nil
	})
}
