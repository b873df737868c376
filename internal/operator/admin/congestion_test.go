package admin

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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
			})
			if duration := time.Since(startedAt); err != nil || replyCount.Load() != int64(scenario.liveCount) || duration > scenario.maxDuration {
				t.Errorf("%s: %d replies in %s with error %v, expected %d within %s", name, replyCount.Load(), duration, err, scenario.liveCount, scenario.maxDuration)
			}
		})
	}
}
