package fanout

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/protocol"
)

const (
	testTargetCount  = 1024
	testReplyTimeout = 6 * time.Second
	testStallTimeout = 5 * testReplyTimeout
)

// modelLink transmits one reply at a time, in the order of the requests. A reply occupies it even if its call has timed out.
type modelLink struct {
	replyDuration, roundTrip time.Duration
	// firstLivePeer is the lowest of the recent senders 1 to 16 that answers a ping.
	firstLivePeer protocol.PeerID

	mutex                 sync.Mutex
	idleAt                time.Time
	stallsAt, stallsUntil time.Time
}

func (l *modelLink) stallFor(delay, duration time.Duration) {
	l.stallsAt, l.stallsUntil = time.Now().Add(delay), time.Now().Add(delay+duration)
}

// transmitReply returns whether the reply has arrived before ctx ends.
func (l *modelLink) transmitReply(ctx context.Context, duration time.Duration) bool {
	l.mutex.Lock()
	l.idleAt = time.Now().Add(max(time.Until(l.idleAt), 0) + duration)
	if l.idleAt.After(l.stallsAt) && l.idleAt.Before(l.stallsUntil) {
		l.idleAt = l.stallsUntil
	}
	arrivesAt := l.idleAt.Add(l.roundTrip)
	l.mutex.Unlock()
	return concurrency.SleepUntil(ctx, arrivesAt) == nil
}

func (*modelLink) ListRecentSenders() (peers []protocol.PeerID) {
	for peer := range protocol.PeerID(maxProbeTargetCount) {
		peers = append(peers, peer+1)
	}
	return peers
}

func (l *modelLink) SendPing(peer protocol.PeerID) bool {
	ctx, cancel := context.WithTimeout(context.Background(), testStallTimeout)
	defer cancel()
	if peer < l.firstLivePeer {
		<-ctx.Done()
		return false
	}
	return l.transmitReply(ctx, l.replyDuration/4)
}

// sweepResult counts the calls of a sweep by their result.
type sweepResult struct{ replyCount, silentCount, unreachedCount int64 }

// runSweep calls each target once. An attempt for which isSilent holds gets no answer, and any other first needs serviceDuration.
func runSweep(link *modelLink, isSilent func(target int) bool, serviceDuration time.Duration) (sweepResult, time.Duration) {
	var replyCount, silentCount, unreachedCount atomic.Int64
	pacer, startedAt := NewPacer(link), time.Now()
	concurrency.VisitIndexes(context.Background(), testTargetCount, testTargetCount, func(target int) {
		send := func(ctx context.Context) error {
			if !isSilent(target) && concurrency.SleepFor(ctx, serviceDuration) == nil && link.transmitReply(ctx, link.replyDuration) {
				return nil
			}
			<-ctx.Done()
			return protocol.NewError(protocol.CodeNoMajority, "no reply")
		}
		time.Sleep(time.Duration(target)) // This orders the calls.
		switch err := pacer.RunCall(context.Background(), Call{Queue: QueueGroups, ReplyTimeout: testReplyTimeout, StallTimeout: testStallTimeout, Send: send}); {
		case err == nil:
			replyCount.Add(1)
		case errors.Is(err, ErrNotReached) && protocol.GetCode(err) == protocol.CodeUnreachable:
			unreachedCount.Add(1)
		default:
			silentCount.Add(1)
		}
	})
	duration := time.Since(startedAt)
	time.Sleep(2 * testStallTimeout) // The last pings end.
	return sweepResult{replyCount.Load(), silentCount.Load(), unreachedCount.Load()}, duration
}

func TestSweepReportsExactlyTheSilentTargets(t *testing.T) {
	const fast, millisecond = time.Microsecond, time.Millisecond
	for name, scenario := range map[string]struct {
		replyDuration, roundTrip, serviceDuration, stallDuration, maxDuration time.Duration
		firstDeadTarget, deadCount, runCount                                  int
		firstLivePeer                                                         protocol.PeerID
	}{
		"fast link":                   {replyDuration: fast, roundTrip: 100 * millisecond, maxDuration: time.Second},
		"slow link":                   {replyDuration: 20 * millisecond, maxDuration: 25 * time.Second},
		"very slow link":              {replyDuration: 500 * millisecond, maxDuration: 560 * time.Second, runCount: 8},
		"long round trip":             {replyDuration: fast, roundTrip: 2 * time.Second, deadCount: 8, maxDuration: 20 * time.Second},
		"slow archive":                {replyDuration: fast, serviceDuration: 4 * time.Second, maxDuration: 10 * time.Second},
		"outage":                      {replyDuration: fast, deadCount: 424, maxDuration: testReplyTimeout + 2*time.Second},
		"outage of the last targets":  {replyDuration: fast, firstDeadTarget: 600, deadCount: 424, maxDuration: testReplyTimeout + time.Second},
		"outage of the probed peers":  {replyDuration: fast, deadCount: 1000, firstLivePeer: 16, maxDuration: 2 * testReplyTimeout},
		"outage on a slow link":       {replyDuration: 8 * millisecond, deadCount: 424, maxDuration: 3 * testReplyTimeout},
		"outage on a very slow link":  {replyDuration: 30 * millisecond, deadCount: 200, maxDuration: time.Minute},
		"stalled link":                {replyDuration: millisecond, stallDuration: 2 * testReplyTimeout, maxDuration: 3 * testReplyTimeout},
		"outage behind a stalled one": {replyDuration: millisecond, stallDuration: 2 * testReplyTimeout, deadCount: 8, maxDuration: 4 * testReplyTimeout},
	} {
		// The order of the goroutines that wake at one instant is random, and varies the duration on the very slow link by 1%.
		runCount, totalDuration := max(scenario.runCount, 1), time.Duration(0)
		for range runCount {
			synctest.Test(t, func(t *testing.T) {
				link := &modelLink{replyDuration: scenario.replyDuration, roundTrip: scenario.roundTrip, firstLivePeer: scenario.firstLivePeer}
				link.stallFor(35*millisecond, scenario.stallDuration)
				isDead := func(target int) bool {
					return target >= scenario.firstDeadTarget && target < scenario.firstDeadTarget+scenario.deadCount
				}
				result, duration := runSweep(link, isDead, scenario.serviceDuration)
				totalDuration += duration
				if expected := (sweepResult{replyCount: int64(testTargetCount - scenario.deadCount), silentCount: int64(scenario.deadCount)}); result != expected {
					t.Errorf("%s: the result is %+v, expected %+v", name, result, expected)
				}
			})
		}
		if duration := totalDuration / time.Duration(runCount); duration > scenario.maxDuration {
			t.Errorf("%s: the mean duration is %s, expected at most %s", name, duration, scenario.maxDuration)
		}
	}
}

func TestSweepRepeatsACallWhoseReplyACongestedLinkHasLost(t *testing.T) {
	for _, lostTarget := range []int{testTargetCount / 2, testTargetCount - 1} {
		synctest.Test(t, func(t *testing.T) {
			var hasLostReply atomic.Bool
			losesReply := func(target int) bool { return target == lostTarget && !hasLostReply.Swap(true) }
			if result, _ := runSweep(&modelLink{replyDuration: 30 * time.Millisecond}, losesReply, 0); result != (sweepResult{replyCount: testTargetCount}) {
				t.Errorf("after a lost reply of target %d the result is %+v, expected %d replies", lostTarget, result, testTargetCount)
			}
		})
	}
}

func TestSweepBehindADeadLinkReportsNoTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &modelLink{replyDuration: time.Millisecond}
		link.stallFor(35*time.Millisecond, time.Hour)
		result, duration := runSweep(link, func(int) bool { return false }, 0)
		if result.silentCount > 0 || result.unreachedCount < testTargetCount-35 || duration > testStallTimeout+time.Second {
			t.Errorf("the result is %+v after %s, expected every unanswered target to be unreached after %s", result, duration, testStallTimeout)
		}
	})
}

func TestImmediateFailureNeedsALaterAnswer(t *testing.T) {
	for _, isLinkUp := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			link, refusal := &modelLink{roundTrip: time.Millisecond}, protocol.NewError(protocol.CodeUnreachable, "connection refused")
			if !isLinkUp {
				link.stallFor(-time.Second, time.Hour)
			}
			startedAt := time.Now()
			err := NewPacer(link).RunCall(t.Context(), Call{ReplyTimeout: testReplyTimeout, StallTimeout: testStallTimeout, Send: func(context.Context) error { return refusal }})
			if errors.Is(err, refusal) != isLinkUp || errors.Is(err, ErrNotReached) == isLinkUp || isLinkUp && time.Since(startedAt) > link.roundTrip {
				t.Errorf("with isLinkUp = %t the error is %v after %s", isLinkUp, err, time.Since(startedAt))
			}
			time.Sleep(2 * testStallTimeout)
		})
	}
}

// After a stall the pings pass again, while the dial to one peer still waits for its retransmission.
func TestPeerIsNotReportedForADialThatAStallHasStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, dialEndsAt := &modelLink{roundTrip: time.Millisecond}, time.Now().Add(15*time.Second)
		link.stallFor(-time.Second, 5*time.Second)
		send := func(ctx context.Context) error {
			if concurrency.SleepUntil(ctx, dialEndsAt) != nil {
				return protocol.NewError(protocol.CodeUnreachable, "no reply")
			}
			return nil
		}
		if err := NewPacer(link).RunCall(t.Context(), Call{ReplyTimeout: testReplyTimeout, StallTimeout: testStallTimeout, Send: send}); err != nil {
			t.Errorf("the call has the error %v, expected none", err)
		}
		time.Sleep(2 * testStallTimeout)
	})
}
