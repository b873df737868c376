package gateway

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// journal/s3-small-objects.md has the measurements behind these values.
const (
	limitedProcessorCount = 8
	// The limit applies after an interval with at least minLimitedRequestCount requests of at most maxLimitedMeanSize bytes on average.
	tuningInterval         = 250 * time.Millisecond
	minLimitedRequestCount = 250
	maxLimitedMeanSize     = 16 << 10
)

// processorTuner limits the processors under a load of small requests. Each of those changes goroutines several
// times, and with idle processors every change wakes a thread. Large objects need all processors for their hashes.
type processorTuner struct {
	requestCount, byteCount atomic.Int64 // Of the current interval.
}

func (t *processorTuner) recordRequest(byteCount int64) {
	t.requestCount.Add(1)
	t.byteCount.Add(byteCount)
}

// adjustProcessors returns when ctx ends, with the limit removed.
func (t *processorTuner) adjustProcessors(ctx context.Context, setLimited func(bool)) {
	ticker := time.NewTicker(tuningInterval)
	defer ticker.Stop()
	for isLimited := false; isLimited || ctx.Err() == nil; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		requestCount, byteCount := t.requestCount.Swap(0), t.byteCount.Swap(0)
		needsLimit := ctx.Err() == nil && requestCount >= minLimitedRequestCount && byteCount <= requestCount*maxLimitedMeanSize
		if needsLimit != isLimited {
			isLimited = needsLimit
			setLimited(isLimited)
		}
	}
}

// mayLimitProcessors is false if the environment sets GOMAXPROCS.
func mayLimitProcessors() bool {
	return os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > limitedProcessorCount
}

func setProcessorsLimited(isLimited bool) {
	if isLimited {
		runtime.GOMAXPROCS(limitedProcessorCount)
	} else {
		runtime.SetDefaultGOMAXPROCS()
	}
}
