package peer

import (
	"os"
	"runtime"
)

// maxProcessorCount limits GOMAXPROCS. Events are serialized, so further processors
// add only idle spinning, threads and allocator caches (journal/peer-runtime.md).
const maxProcessorCount = 2

// TuneRuntime configures the Go runtime for a process that runs one peer. The runtime's environment variables take precedence.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxProcessorCount))
	}
}
