package testpriority

import (
	"errors"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// setLowestPriority selects SCHED_IDLE, which unlike a nice value yields the core as soon as another thread wakes.
// The policy belongs to a thread, and a new thread inherits it, so the passes repeat until one finds no new thread.
func setLowestPriority() error {
	for previousCount := 0; ; {
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil || len(threads) == previousCount {
			return err
		}
		for _, thread := range threads {
			if err := unix.SchedSetAttr(thread.PID, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19}, 0); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
		previousCount = len(threads)
	}
}
