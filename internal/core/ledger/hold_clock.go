package ledger

import "time"

// holdClock gives a lower bound of each hold duration that needs no wall clock, because that of the leader
// which dated a record may have been ahead.
type holdClock struct {
	isStarted       bool
	origin, elapsed time.Duration
}

// AdvanceClock takes a reading of the monotonic clock. From the first call on, one must precede each Apply.
func (l *Ledger) AdvanceClock(now time.Duration) {
	clock := &l.histories.clock
	if !clock.isStarted {
		clock.isStarted, clock.origin = true, now
	}
	clock.elapsed = now - clock.origin
}

// getMeasuredHoldDuration returns for how long this replica has known of a hold.
func (l *Ledger) getMeasuredHoldDuration(shared *sharedHistory) time.Duration {
	return l.histories.clock.elapsed - shared.knownSince
}
