//go:build unix

package peer

import (
	"math"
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

// getDescriptorLimit returns the number of files and sockets that the process may have open, or 0 if that is unknown.
func getDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return int(min(limit.Cur, math.MaxInt32))
}
