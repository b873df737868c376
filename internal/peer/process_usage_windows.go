package peer

import (
	"time"

	"golang.org/x/sys/windows"

	"custody/internal/protocol"
)

// getProcessUsage returns the CPU time of this process.
func getProcessUsage() (counters protocol.ProcessCounters) {
	var creation, exit, kernel, user windows.Filetime
	if windows.GetProcessTimes(windows.CurrentProcess(), &creation, &exit, &kernel, &user) == nil {
		counters.CPUTime = convertFiletime(kernel) + convertFiletime(user)
	}
	return counters
}

func convertFiletime(value windows.Filetime) time.Duration {
	return time.Duration(int64(value.HighDateTime)<<32|int64(value.LowDateTime)) * 100 * time.Nanosecond
}

// getDescriptorLimit returns 0, because Windows has no such limit.
func getDescriptorLimit() int { return 0 }
