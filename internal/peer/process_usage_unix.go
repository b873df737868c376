//go:build unix

package peer

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"custody/internal/protocol"
)

// getProcessUsage returns the counters that the operating system keeps. Only Linux has a proc file system.
func getProcessUsage() (counters protocol.ProcessCounters) {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		counters.CPUTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	process, err := procfs.Self()
	if err != nil {
		return counters
	}
	if stat, err := process.Stat(); err == nil {
		counters.ResidentByteCount = int64(stat.ResidentMemory())
	}
	if accounting, err := process.IO(); err == nil {
		counters.DiskWrittenByteCount = accounting.WriteBytes
	}
	return counters
}
