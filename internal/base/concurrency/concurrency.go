// Package concurrency provides bounded parallel loops and sleeps that end with a context.
package concurrency

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// VisitIndexes calls visit for each index below count, on at most limit goroutines, until ctx ends.
// It returns when every call has returned.
func VisitIndexes(ctx context.Context, count, limit int, visit func(index int)) {
	var takenCount atomic.Int64
	var workers sync.WaitGroup
	for range min(count, limit) {
		workers.Go(func() {
			for next := int(takenCount.Add(1)); next <= count && ctx.Err() == nil; next = int(takenCount.Add(1)) {
				visit(next - 1)
			}
		})
	}
	workers.Wait()
}

// VisitItems calls visit for each item, at most limit at a time. The first error cancels the other calls.
// It returns that error, or else the error of ctx.
func VisitItems[Item any](
	ctx context.Context, items []Item, limit int, visit func(ctx context.Context, index int, item Item) error,
) error {
	visitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstErr error
	var once sync.Once
	VisitIndexes(visitContext, len(items), limit, func(index int) {
		if err := visit(visitContext, index, items[index]); err != nil {
			once.Do(func() { firstErr = err })
			cancel()
		}
	})
	return cmp.Or(firstErr, ctx.Err())
}

// RunTasks runs all tasks at once, with the result of VisitItems.
func RunTasks(ctx context.Context, tasks ...func(context.Context) error) error {
	return VisitItems(ctx, tasks, len(tasks), func(ctx context.Context, _ int, task func(context.Context) error) error {
		return task(ctx)
	})
}

// SleepFor returns the error of ctx if that ends within delay, or has ended.
func SleepFor(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	return ctx.Err()
}

// SleepUntil is SleepFor with a deadline.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	return SleepFor(ctx, time.Until(deadline))
}
