package admin

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"custody/test/testassert"
)

func TestSweepRepeatsOnlyCallsThatFailedOnACongestedLink(t *testing.T) {
	const targetCount, replyTimeout = 1024, 6 * time.Second
	for name, scenario := range map[string]struct {
		transmissionTime, maxDuration time.Duration
		liveCount                     int
	}{
		"slow link":             {20 * time.Millisecond, 30 * time.Second, targetCount},
		"outage":                {time.Microsecond, replyTimeout + time.Second, 600},
		"outage on a slow link": {8 * time.Millisecond, 3 * replyTimeout, 600},
	} {
		synctest.Test(t, func(t *testing.T) {
			targets, link, startedAt := make([]int, targetCount), make(chan struct{}, 1), time.Now()
			for index := range targets {
				targets[index] = index
			}
			var replyCount atomic.Int64
			_, err := callTargets(t.Context(), targets, groupConcurrency, replyTimeout, func(_ context.Context, target int) (bool, error) {
				if target >= scenario.liveCount {
					time.Sleep(replyTimeout)
					return false, nil
				}
				select {
				case link <- struct{}{}:
					time.Sleep(scenario.transmissionTime)
					<-link
					replyCount.Add(1)
					return true, nil
				case <-time.After(replyTimeout):
					return false, nil
				}
			}, func() {})
			if duration := time.Since(startedAt); err != nil || replyCount.Load() != int64(scenario.liveCount) || duration > scenario.maxDuration {
				t.Errorf("%s: %d replies in %s with error %v, expected %d within %s", name, replyCount.Load(), duration, err, scenario.liveCount, scenario.maxDuration)
			}
		})
	}
}

// The replies to calls that have timed out still occupy the link, and one reply of an otherwise prompt repetition is lost.
func TestSweepCompletesBehindLateAndLostReplies(t *testing.T) {
	const targetCount, replyTimeout, transmissionTime = 1024, 6 * time.Second, 30 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var replyCount atomic.Int64
		targets, callCounts, idleAt := make([]int, targetCount), make([]int, targetCount), time.Now()
		for index := range targets {
			targets[index] = index
		}
		_, err := callTargets(t.Context(), targets, groupConcurrency, replyTimeout, func(_ context.Context, target int) (bool, error) {
			mutex.Lock()
			delay := max(time.Until(idleAt), 0) + transmissionTime
			idleAt = time.Now().Add(delay)
			mutex.Unlock()
			if callCounts[target]++; delay >= replyTimeout || target == targetCount-1 && callCounts[target] == 2 {
				time.Sleep(replyTimeout)
				return false, nil
			}
			time.Sleep(delay)
			replyCount.Add(1)
			return true, nil
		}, func() { time.Sleep(time.Until(idleAt)) })
		if err != nil || replyCount.Load() != targetCount {
			t.Errorf("%d replies with error %v, expected %d", replyCount.Load(), err, targetCount)
		}
	})
}

func TestSweepOnACongestedLinkDoesNotOverstateAnOutage(t *testing.T) {
	const targetCount, silentCount, replyTimeout = 1024, 200, 6 * time.Second
	var replyCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		targets, link := make([]int, targetCount), make(chan struct{}, 1)
		for index := range targets {
			targets[index] = index
		}
		testassert.RequireValue(callTargets(t.Context(), targets, groupConcurrency, replyTimeout, func(_ context.Context, target int) (bool, error) {
			if target < silentCount {
				time.Sleep(replyTimeout)
				return false, nil
			}
			select {
			case link <- struct{}{}:
				time.Sleep(30 * time.Millisecond)
				<-link
				replyCount.Add(1)
				return true, nil
			case <-time.After(replyTimeout):
				return false, nil
			}
		}, func() {}))
	})
	if replyCount.Load() != targetCount-silentCount {
		t.Errorf("%d targets replied, expected %d", replyCount.Load(), targetCount-silentCount)
	}
}

// After a few prompt replies the link delivers nothing until every call has timed out, as if its connections were in retransmission backoff.
func TestKnownIssueSweepMistakesAStalledLinkForAnOutage(t *testing.T) {
	const targetCount, promptCount, replyTimeout = 1024, 35, 6 * time.Second
	var callCount, replyCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		resumesAt := time.Now().Add(2 * replyTimeout)
		testassert.RequireValue(callTargets(t.Context(), make([]int, targetCount), groupConcurrency, replyTimeout, func(context.Context, int) (bool, error) {
			if callCount.Add(1) > promptCount && time.Now().Before(resumesAt) {
				time.Sleep(replyTimeout)
				return false, nil
			}
			replyCount.Add(1)
			return true, nil
		}, func() {}))
	})
	var violation error
	if count := targetCount - replyCount.Load(); count > 0 {
		violation = fmt.Errorf("%d live targets count as unresponsive", count)
	}
	testassert.ExpectKnownIssue(t, violation)
}
