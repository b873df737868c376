package peer

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// journal/peer-runtime.md has the measurements behind these values. GOMAXPROCS and GOGC in the environment override them.
const (
	// maxProcessorCount is low because events are serialized: further processors add idle spinning and allocator caches.
	maxProcessorCount = 2
	gcPercentStep     = 25
	maxGCPercent      = 300
)

func limitProcessors() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxProcessorCount))
	}
}

// heapTuner lets the heap grow by what the process allocated in the last period. A quiet peer
// therefore stays near its live heap, and a busy one spends memory to collect less often.
type heapTuner struct {
	allocatedBytes uint64 // Cumulative, at the last call.
	gcPercent      int
}

// adjustGCPercent must be called periodically.
func (t *heapTuner) adjustGCPercent() {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	allocatedBytes, liveBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	if percent := chooseGCPercent(allocatedBytes-t.allocatedBytes, liveBytes); percent != t.gcPercent {
		t.gcPercent = percent
		debug.SetGCPercent(percent)
	}
	t.allocatedBytes = allocatedBytes
}

// chooseGCPercent rounds to steps, because each change stops the world.
func chooseGCPercent(recentBytes, liveBytes uint64) int {
	percent := min(100*recentBytes/max(liveBytes, 1), maxGCPercent)
	return max(int(percent)/gcPercentStep, 1) * gcPercentStep
}
