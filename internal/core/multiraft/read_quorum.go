package multiraft

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// maxHeartbeatGap is the time after which a follower gets the next heartbeat whatever its rank.
	// In a group with few reads, every round therefore goes to every follower.
	maxHeartbeatGap = 100 * time.Millisecond
	// The withheld heartbeats are sent once a round has waited for minFallbackDelay plus twice the usual time.
	minFallbackDelay = 2 * time.Millisecond
)

// readQuorum sends the heartbeats of a ReadIndex round only to the fastest followers that make a majority.
// It only delays or drops messages, so it has no effect on safety. journal/s3-small-objects.md has the measurements.
type readQuorum struct {
	followers     []*readFollower // In the order in which they acknowledged their latest rounds.
	roundDuration time.Duration   // Moving average.
	fallbackTimer *reactor.Timer
}

type readFollower struct {
	id           uint64
	acknowledged uint64 // Raft's count of the rounds that the follower has acknowledged.
	sentAt       reactor.Instant
	withheld     *raftpb.Message // The latest heartbeat, if it was not sent.
}

func (q *readQuorum) findRank(id uint64) int {
	return slices.IndexFunc(q.followers, func(follower *readFollower) bool { return follower.id == id })
}

// withholdHeartbeat reports whether the current round can probably do without a heartbeat, which it then retains.
func (l *Leader) withholdHeartbeat(heartbeat *raftpb.Message) bool {
	q := &l.readQuorum
	rank := q.findRank(heartbeat.GetTo())
	if rank < 0 {
		return false
	}
	follower, now := q.followers[rank], l.reactor.GetNow()
	if len(heartbeat.GetContext()) == 0 || rank < l.GetRoute().CountVoters()/2 || now-follower.sentAt >= maxHeartbeatGap {
		follower.withheld, follower.sentAt = nil, now
		return false
	}
	follower.withheld = heartbeat
	q.fallbackTimer.RunWithin(q.getFallbackDelay())
	return true
}

func (q *readQuorum) getFallbackDelay() time.Duration { return minFallbackDelay + 2*q.roundDuration }

func (l *Leader) sendWithheldHeartbeats() {
	for _, follower := range l.readQuorum.followers {
		if follower.withheld != nil && l.IsCurrent() && l.replica.IsActive() {
			follower.sentAt = l.reactor.GetNow() - maxHeartbeatGap
			l.replica.sendMessage(follower.withheld)
			l.replica.host.markDirty(l.replica)
		}
	}
}

// rankFollower moves a voter that has acknowledged a round ahead of those that have not.
func (l *Leader) rankFollower(response *raftpb.Message) {
	q := &l.readQuorum
	if response.GetType() != raftpb.MsgHeartbeatResp || len(response.GetContext()) == 0 || response.GetTerm() != l.term {
		return
	}
	rank := q.findRank(response.GetFrom())
	if rank < 0 {
		if member, isMember := l.GetRoute().FindReplica(protocol.ReplicaID(response.GetFrom())); !isMember || member.IsLearner {
			return
		}
		rank, q.followers = len(q.followers), append(q.followers, &readFollower{id: response.GetFrom()})
	}
	follower := q.followers[rank]
	follower.acknowledged = max(follower.acknowledged, binary.LittleEndian.Uint64(response.GetContext()))
	slices.SortStableFunc(q.followers, func(left, right *readFollower) int { return cmp.Compare(right.acknowledged, left.acknowledged) })
}

// recordConfirmation takes the duration of a confirmed round, and whether later rounds are still waiting.
func (q *readQuorum) recordConfirmation(duration time.Duration, hasWaitingRounds bool) {
	q.roundDuration += (min(duration, maxHeartbeatGap) - q.roundDuration) / 8
	if !hasWaitingRounds {
		q.fallbackTimer.Stop()
	} else if q.fallbackTimer.IsRunning() {
		q.fallbackTimer.Reset(q.getFallbackDelay())
	}
}
