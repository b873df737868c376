package cli

import "runtime"

// heapHeadroom is the least number of bytes that the process allocates between two collections at the default GOGC.
const heapHeadroom = 64 << 20

// reserveHeapHeadroom keeps a process with a small live heap and many requests from collecting continuously
// (journal/interface-speed.md). The collector counts the reservation as live, but nothing touches its pages.
func reserveHeapHeadroom() (release func()) {
	reservation := make([]byte, heapHeadroom)
	return func() { runtime.KeepAlive(reservation) }
}
