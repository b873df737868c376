package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyManySmallRequestsLimitTheProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tuner processorTuner
		var isLimited atomic.Bool
		ctx, cancel := context.WithCancel(t.Context())
		go tuner.adjustProcessors(ctx, isLimited.Store)
		for _, load := range []struct {
			requestCount, size int64
			expectsLimit       bool
		}{{10, 4096, false}, {1000, 4096, true}, {1000, 1 << 20, false}, {1000, 0, true}, {0, 0, false}, {1000, 4096, true}} {
			for range load.requestCount {
				tuner.recordRequest(load.size)
			}
			time.Sleep(tuningInterval)
			if synctest.Wait(); isLimited.Load() != load.expectsLimit {
				t.Errorf("isLimited is %t after the load %+v", isLimited.Load(), load)
			}
		}
		cancel()
		if synctest.Wait(); isLimited.Load() {
			t.Error("the limit remains after the context has ended")
		}
	})
}
