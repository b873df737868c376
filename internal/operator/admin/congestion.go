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
	// congestionDivisor shrinks the window of callTargets after each congested pass.
	congestionDivisor  = 4
	maxRepetitionCount = 5
	// drainTimeoutFactor is the timeout of drainConnections, in reply timeouts.
	drainTimeoutFactor = 8
)

// callTargets runs call for each target, limit at a time. If over a quarter of the replies take over a third of replyTimeout, and one over three quarters of it,
// the other calls may have failed only behind those. It then repeats them in a smaller window, until a repetition gets no reply.
// Before each, drain waits for the replies to the calls that have timed out.
func callTargets[Target any](
	ctx context.Context, targets []Target, limit int, replyTimeout time.Duration, call func(context.Context, Target) (hasReplied bool, err error),
	drain func(),
) (wasCongested bool, err error) {
	for windowSize, repetitionCount := limit, 0; ; repetitionCount++ {
		var mutex sync.Mutex
		var unanswered []Target
		slowCount, hasLateReply, window := 0, false, newCallWindow(windowSize, replyTimeout/4)
		err := concurrency.VisitItems(ctx, targets, limit, func(ctx context.Context, _ int, target Target) error {
			if err := window.acquireSlot(ctx); err != nil {
				return err
			}
			startedAt := time.Now()
			hasReplied, err := call(ctx, target)
			window.releaseSlot(hasReplied)
			mutex.Lock()
			defer mutex.Unlock()
			if hasReplied {
				slowCount += countIf(time.Since(startedAt) > replyTimeout/3)
				hasLateReply = hasLateReply || time.Since(startedAt) > replyTimeout*3/4
			} else {
				unanswered = append(unanswered, target)
			}
			return err
		})
		if hasLateReply && 4*slowCount > len(targets)-len(unanswered) {
			wasCongested, windowSize = true, max(min(windowSize, len(unanswered))/congestionDivisor, 1)
		}
		if err != nil || !wasCongested || len(unanswered) == 0 || len(unanswered) == len(targets) || repetitionCount == maxRepetitionCount {
			return wasCongested, err
		}
		targets = unanswered
		drain()
	}
}

// callWindow admits size calls at a time. It doubles that number for each idleTimeout
// since the last reply, because the calls to unresponsive targets do not load the downlink.
type callWindow struct {
	size        int
	idleTimeout time.Duration
	waiterLock  chan struct{} // Only its holder polls.

	mutex     sync.Mutex
	callCount int
	repliedAt time.Time
}

func newCallWindow(size int, idleTimeout time.Duration) *callWindow {
	return &callWindow{size: size, idleTimeout: max(idleTimeout, 1), waiterLock: make(chan struct{}, 1), repliedAt: time.Now()}
}

func (w *callWindow) acquireSlot(ctx context.Context) error {
	const pollInterval = 10 * time.Millisecond
	w.waiterLock <- struct{}{}
	defer func() { <-w.waiterLock }()
	for !w.tryAcquireSlot() {
		if err := concurrency.SleepFor(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (w *callWindow) tryAcquireSlot() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isAdmitted := w.callCount>>(time.Since(w.repliedAt)/w.idleTimeout) < w.size
	w.callCount += countIf(isAdmitted)
	return isAdmitted
}

func (w *callWindow) releaseSlot(hasReplied bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.callCount--; hasReplied {
		w.repliedAt = time.Now()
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
