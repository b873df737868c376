package peer

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a sleep. After each wake-up the Go runtime's monitor thread
// polls every 20 µs, which at the default of 50 µs is a tenth of a peer's CPU time. See journal/connections.md.
const timerSlack = 2 * time.Millisecond

// setTimerSlack must run before any disk write, because it stops all goroutines until every system call has returned.
func setTimerSlack() {
	// It fails only in a binary that uses cgo, which then keeps the default.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack.Nanoseconds()), 0)
}
