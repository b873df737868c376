// Package timing defines the durations on which several packages must agree.
package timing

import (
	"time"

	"custody/internal/protocol"
)

const (
	// TickInterval is the period of Raft's clock, and of a leader's heartbeats.
	TickInterval = 500 * time.Millisecond
	// ElectionTimeout is the shortest time without a leader after which a follower campaigns. The longest is twice that.
	ElectionTimeout = 5 * TickInterval
	// GroupRequestTimeout is the longest that a leader works on one request, and a follower waits for a leader that is not slow.
	GroupRequestTimeout = 5 * time.Second
	// PartInterval separates the events of a job that reads a whole ledger, so that heartbeats and requests run between them.
	PartInterval = time.Millisecond
)

// Each conversion fails to compile if its operand is negative, which asserts the relation above it.
const (
	// Two lost heartbeats cause no election.
	_ = uint64(ElectionTimeout - 3*TickInterval)
	// A follower waits for a forwarded request until it would have replaced an unresponsive leader.
	_ = uint64(GroupRequestTimeout - 2*ElectionTimeout)
	// A handoff ends within the grace period although each of its three group requests meets a timeout and two elections.
	_ = uint64(protocol.GracePeriod - 3*(GroupRequestTimeout+4*ElectionTimeout))
)
