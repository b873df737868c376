package testcluster

import (
	"context"
	"sync"
	"time"
)

// RepeatInBackground calls step on workerCount goroutines, each with a pause between its calls.
// The returned function lets the running calls finish; the end of the test cancels their context.
func (c *Cluster) RepeatInBackground(workerCount int, pause time.Duration, step func(ctx context.Context, worker int)) (stop func()) {
	ctx := c.t.Context()
	schedule, endSchedule := context.WithCancel(ctx)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for schedule.Err() == nil {
				step(ctx, worker)
				select {
				case <-schedule.Done():
				case <-time.After(pause):
				}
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
