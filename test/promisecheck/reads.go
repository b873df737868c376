package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"custody/client"
)

// concurrentGetCount is the number of gets that start on each side of a write in performConcurrentGets.
const concurrentGetCount = 2

// cachedDocument is what a worker last saw of a name. Its version is zero if the name was absent.
type cachedDocument struct {
	Version client.Version
	Digest  string
}

// drawGetOptions makes a quarter of the gets conditional, and independently a quarter NoWait.
func (w *worker) drawGetOptions(call *operation) {
	if cached := w.cache[call.Name]; w.random.IntN(4) == 0 && cached.Version != 0 {
		call.Cached = &cached
	}
	call.NoWait = w.random.IntN(4) == 0
}

// performConcurrentGets starts gets of one name on one connection before and after a write, so that they share downloads.
// A later get must not return the bytes of an earlier download that is still running.
func (w *worker) performConcurrentGets(ctx context.Context, write operation) operation {
	var gets sync.WaitGroup
	defer gets.Wait()
	startGets := func(maxDelay time.Duration) {
		for range concurrentGetCount {
			reader, delay := w.newWorker(nil, w.connection, false), time.Duration(w.random.Int64N(int64(maxDelay)+1))
			gets.Go(func() {
				sleepFor(ctx, delay)
				reader.performOperation(ctx, operation{Kind: kindGet, Name: write.Name})
			})
		}
	}
	startGets(meanRequestPause)
	defer startGets(0)
	return w.performOperation(ctx, write)
}

// checkReadCoverage requires a successful get of each variant of the read path.
func checkReadCoverage(history *record) (violations violationList) {
	for variant, isVariant := range map[string]func(operation) bool{
		"the answer not modified":   func(call operation) bool { return call.IsNotModified },
		"an outdated UnlessVersion": func(call operation) bool { return call.Cached != nil && call.Version != call.Cached.Version },
		"NoWait":                    func(call operation) bool { return call.NoWait },
	} {
		isExercised := slices.ContainsFunc(history.Operations, func(call operation) bool { return call.Outcome == outcomeOK && isVariant(call) })
		violations.addIf(!isExercised, "no get with %s succeeded", variant)
	}
	return violations
}
