package eventloop

import "time"

// wakeTimer runs a callback once for each Reset that is not replaced in time. Reset must not follow Stop.
type wakeTimer interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

// newRuntimeTimer returns a stopped timer.
func newRuntimeTimer(callback func()) wakeTimer { return time.AfterFunc(noDeadline, callback) }
