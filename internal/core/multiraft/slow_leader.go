package multiraft

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// An overloaded leader sends its heartbeats late. Replacing it would move the same load to another peer and add
// a handshake for each caller, so a follower extends its election timeout in proportion to the gaps that it has seen.

const (
	leaderGapFactor = 5
	// maxElectionDelay is the most that the gaps add to the election timeout.
	maxElectionDelay  = 15 * time.Second
	leaderGapLifetime = 30 * time.Second
)

// leaderGap is the longest recent interval between two messages of one leader.
type leaderGap struct {
	length    time.Duration
	expiresAt reactor.Instant
}

// recordLeaderMessage ignores a gap during which this replica gave up on the leader, because that was an outage.
func (r *Replica) recordLeaderMessage(sender protocol.ReplicaID) {
	now := r.host.reactor.GetNow()
	if length := now - r.lastLeaderTime; sender == r.leader && (length > r.leaderGap.length || now >= r.leaderGap.expiresAt) {
		r.leaderGap = leaderGap{length: length, expiresAt: now + leaderGapLifetime}
	}
	r.lastLeaderTime, r.electionClock.elapsedTickCount = now, 0
}

// isAwaitingSlowLeader reports whether a follower must not yet advance Raft's election timer.
func (r *Replica) isAwaitingSlowLeader() bool {
	delay := min(leaderGapFactor*(r.leaderGap.length-2*timing.TickInterval), maxElectionDelay)
	return r.leader != 0 && r.leadership == nil && r.host.reactor.GetNow()-r.lastLeaderTime < delay
}
