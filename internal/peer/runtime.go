package peer

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

// journal/peer-runtime.md has the measurements behind these values. GOGC in the environment overrides them.
const (
	gcPercentStep = 10
	maxGCPercent  = 300
	// A quiet peer allocates minGrowthBytes in about 30 s.
	minGrowthBytes = 3 << 20
	// The heap may also grow by the mean allocation of averagedPeriodCount periods, up to maxAveragedBytes.
	averagedPeriodCount = 4
	maxAveragedBytes    = 8 << 20
)

// heapTuner lets the heap grow by what the process allocated in each of the last two periods. A quiet peer
// therefore stays near its live heap, and a busy one spends memory to collect less often.
// A moving average covers a peer whose transfers come about once a period, so that many periods have none.
// A single burst, such as a snapshot, raises the limit no further, because it is over by then.
type heapTuner struct {
	allocatedBytes uint64 // Cumulative, at the last call.
	previousBytes  uint64 // The allocation of the period before the last.
	averagedBytes  uint64 // averagedPeriodCount times the moving average of a period's allocation.
	gcPercent      int
	hasHadBurst    bool // Since the last release of memory.
}

// adjustGCPercent must be called periodically.
func (t *heapTuner) adjustGCPercent() {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	allocatedBytes, liveBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	if percent := t.chooseGCPercent(allocatedBytes-t.allocatedBytes, liveBytes); percent != t.gcPercent {
		t.gcPercent = percent
		debug.SetGCPercent(percent)
	}
	t.allocatedBytes = allocatedBytes
	if t.takeBurstEnd() {
		debug.FreeOSMemory() // The runtime would need several collections, which take a quiet peer minutes.
	}
}

// takeBurstEnd returns true once after each burst of allocation.
func (t *heapTuner) takeBurstEnd() (hasEnded bool) {
	hasEnded = t.hasHadBurst && t.averagedBytes < maxAveragedBytes/2
	t.hasHadBurst = t.averagedBytes == maxAveragedBytes || t.hasHadBurst && !hasEnded
	return hasEnded
}

// chooseGCPercent rounds to steps, because each change stops the world.
func (t *heapTuner) chooseGCPercent(recentBytes, liveBytes uint64) int {
	t.averagedBytes = min(t.averagedBytes-t.averagedBytes/averagedPeriodCount+recentBytes, maxAveragedBytes)
	percent := min(100*max(min(recentBytes, t.previousBytes), t.averagedBytes, minGrowthBytes)/max(liveBytes, 1), maxGCPercent)
	t.previousBytes = recentBytes
	return max(int(percent)/gcPercentStep, 1) * gcPercentStep
}
