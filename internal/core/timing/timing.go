// Package timing defines the durations on which several packages must agree.
package timing

import "time"

const (
	// TickInterval is the period of Raft's clock, and of a leader's heartbeats.
	TickInterval = 500 * time.Millisecond
	// ElectionTimeout is the shortest time without a leader after which a follower campaigns. The longest is twice that.
	ElectionTimeout = 5 * TickInterval
	// GroupRequestTimeout is the longest that a leader works on one request, and a follower waits for a leader that is not slow.
	GroupRequestTimeout = 5 * time.Second
)
