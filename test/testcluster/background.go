package testcluster

import (
	"context"
	"sync"
	"time"

	"custody/internal/base/concurrency"
)

// RepeatInBackground calls step on workerCount goroutines, each with a pause between its calls.
// The returned function lets the running calls finish; the end of the test cancels their context.
func (c *Cluster) RepeatInBackground(workerCount int, pause time.Duration, step func(ctx context.Context, worker int)) (stop func()) {
	ctx := c.t.Context()
	schedule, endSchedule := context.WithCancel(ctx)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for err := schedule.Err(); err == nil; err = concurrency.SleepFor(schedule, pause) {
				step(ctx, worker)
			}
		})
	}
	stop = func() {
		endSchedule()
		workers.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}
