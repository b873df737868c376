package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// baseMemoryLimit leaves headroom for the program's own pages within 256 MB. journal/large-documents.md has the measurements.
const baseMemoryLimit = 192 << 20

// limitMemory keeps the garbage of large transfers from doubling the process, whose buffers are cheap to scan.
// It runs again after each collection. GOMEMLIMIT or GOGC in the environment overrides it.
func limitMemory() {
	if os.Getenv("GOMEMLIMIT") != "" || os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	debug.SetMemoryLimit(chooseMemoryLimit(int64(samples[0].Value.Uint64())))
	runtime.AddCleanup(new(*byte), func(struct{}) { limitMemory() }, struct{}{})
}

// chooseMemoryLimit follows a large live heap, such as that of a long listing, because a fixed limit would make the collector run without a pause.
// From baseMemoryLimit on, it allows the doubling that is the runtime's default.
func chooseMemoryLimit(liveBytes int64) int64 {
	return max(baseMemoryLimit, liveBytes*3/2, 3*liveBytes-baseMemoryLimit)
}
