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
	// LeaderWaitTimeout is the longest timeout of a request that a witness holds until it knows a leader.
	LeaderWaitTimeout = 30 * time.Second
	// MaxReplyDelay is the time within which a handler must reply, because the transport may drop a later reply.
	MaxReplyDelay = protocol.GracePeriod / 2
	// PartInterval separates the events of a job that reads a whole ledger, so that heartbeats and requests run between them.
	PartInterval = time.Millisecond
	// MaxViewAge is the time after a comparison of views from which a client accepts no answer until it has made another.
	MaxViewAge = 20 * time.Second
	// StandingLease is how long a peer counts as connected after the start of a check that most of its sample answered.
	StandingLease = 30 * time.Second
	// LeaseExpiryDelay is how long a recovery beside revoked peers waits between its last fence and the opening of a group.
	LeaseExpiryDelay = 32 * time.Second
)

// Each conversion fails to compile if its operand is negative, which asserts the relation above it.
const (
	// No lease and no comparison from before a recovery's fences is valid when the group opens, although clock rates differ by 5%.
	_ = uint64(LeaseExpiryDelay - max(StandingLease, MaxViewAge)*21/20)
	// Two lost heartbeats cause no election.
	_ = uint64(ElectionTimeout - 3*TickInterval)
	// A follower waits for a forwarded request until it would have replaced an unresponsive leader.
	_ = uint64(GroupRequestTimeout - 2*ElectionTimeout)
	// A handoff ends within the grace period although each of its three group requests meets a timeout and two elections.
	_ = uint64(protocol.GracePeriod - 3*(GroupRequestTimeout+4*ElectionTimeout))
)

// ParityDurationPerByte is what a wait for protection allows for each byte of a document, which must cross an uplink of 1 Mbit/s to its encoder.
const ParityDurationPerByte = 11 * time.Microsecond

// TransferReportInterval is the pause between a receiver's reports to the group that a transfer is still arriving.
const TransferReportInterval = 4 * time.Second
