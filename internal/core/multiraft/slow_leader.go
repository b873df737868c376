package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// An overloaded leader sends its heartbeats late. Replacing it would move the same load to another peer and add
// a handshake for each caller, so a follower extends its election timeout in proportion to the gaps that it has seen.
// That ends if the leader keeps missing the election timeout, because it may do no work between its heartbeats.

const (
	leaderGapFactor = 5
	// maxElectionDelay is the most that the gaps add to the election timeout.
	maxElectionDelay  = 15 * time.Second
	leaderGapLifetime = 30 * time.Second
	// maxStallDuration is the sum of leaderStalls beyond which the election timeout is not extended.
	maxStallDuration = 15 * time.Second
)

// leaderGap is the longest recent interval between two messages of one leader.
type leaderGap struct {
	length    time.Duration
	expiresAt reactor.Instant
	stalls    leaderStalls
}

// leaderStalls sums the gaps of one leader that exceeded timing.ElectionTimeout, until leaderGapLifetime passes without one.
type leaderStalls struct {
	leader    protocol.ReplicaID
	duration  time.Duration
	expiresAt reactor.Instant
}

// recordLeaderMessage ignores a gap during which this replica gave up on the leader, because that was an outage.
// It counts a gap only as far as the replica's own ticks ran, because a pause of this process says nothing about the leader.
func (e *electionTimer) recordLeaderMessage(sender protocol.ReplicaID) {
	r, now := e.replica, e.reactor.GetNow()
	length := min(now-r.lastLeaderTime, time.Duration(e.silentTickCount+1)*timing.TickInterval)
	if sender == r.leader && (length > e.leaderGap.length || now >= e.leaderGap.expiresAt) {
		e.leaderGap.length, e.leaderGap.expiresAt = length, now+leaderGapLifetime
	}
	if sender != e.leaderGap.stalls.leader || now >= e.leaderGap.stalls.expiresAt {
		e.leaderGap.stalls = leaderStalls{}
	}
	if sender == r.leader && length > timing.ElectionTimeout {
		e.leaderGap.stalls = leaderStalls{leader: sender, duration: e.leaderGap.stalls.duration + length, expiresAt: now + leaderGapLifetime}
		if e.leaderGap.stalls.duration > maxStallDuration {
			e.resetTimeout() // The timeout of every follower may be just above the stalls.
		}
	}
	r.lastLeaderTime, e.silentTickCount, e.elapsedTickCount = now, 0, 0
}

// isAwaitingSlowLeader reports whether a follower must not yet advance Raft's election timer.
func (e *electionTimer) isAwaitingSlowLeader() bool {
	r := e.replica
	delay := min(leaderGapFactor*(e.leaderGap.length-2*timing.TickInterval), maxElectionDelay)
	isWithinGap := e.leaderGap.stalls.duration <= maxStallDuration && e.reactor.GetNow()-r.lastLeaderTime < delay
	return r.leader != 0 && r.leadership == nil && (isWithinGap || r.host.largeBatches.isReceiving(r.GetLeaderPeer()))
}

// markSlowFollowersActive keeps an overloaded leader from stepping down because it reads its followers' responses late.
// For as long as its own slowdown or a large batch extends the election timeout, Raft gets a response that confirms no read and no entry.
func (l *Leader) markSlowFollowersActive() {
	delay := min(2*(l.reactor.ScaleTimeout(timing.ElectionTimeout)-timing.ElectionTimeout), maxElectionDelay)
	for _, member := range l.GetGroupConfig().Members {
		if idleDuration := l.GetIdleDuration(member); idleDuration > 3*timing.TickInterval && (idleDuration < delay || l.replica.host.largeBatches.isSending(member.Peer)) {
			// Raft returns an error only for a member that it does not know yet.
			_ = l.replica.node.Step(&raftpb.Message{
				Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(member.Replica)), To: new(uint64(l.replica.id)), Term: new(l.replica.term),
			})
		}
	}
}
