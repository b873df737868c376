package cli

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestMemoryLimitFollowsTheLiveHeap(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	t.Setenv("GOGC", "")
	collectUntil := func(isReached func(limit int64) bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !isReached(debug.SetMemoryLimit(-1)); runtime.GC() {
			if time.Now().After(deadline) {
				t.Fatalf("the limit stays at %d bytes", debug.SetMemoryLimit(-1))
			}
		}
	}
	limitMemory()
	live := make([]byte, baseMemoryLimit)
	collectUntil(func(limit int64) bool { return limit >= 2*baseMemoryLimit && limit < math.MaxInt64 })
	runtime.KeepAlive(live)
	collectUntil(func(limit int64) bool { return limit == baseMemoryLimit })
}
