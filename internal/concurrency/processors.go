package concurrency

import (
	"os"
	"runtime"
)

// LimitProcessors lowers GOMAXPROCS to maxCount, unless the environment variable sets it.
func LimitProcessors(maxCount int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxCount))
	}
}
