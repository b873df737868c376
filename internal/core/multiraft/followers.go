package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

const (
	// unreachableTimeout is how long a member may be unresponsive before it is replaced.
	unreachableTimeout = 30 * time.Second
	// restartGracePeriod postpones the replacement of a member that is polling, because its restart check may still admit it.
	restartGracePeriod = 20 * time.Second
	// A learner is promoted if it is at most maxLearnerLag entries behind the commit index, or at most maxLearnerDelay.
	// A busy group commits more entries than that during one round trip.
	maxLearnerLag    = 32
	maxLearnerDelay  = timing.TickInterval * 5 / 2
	slowLearnerDelay = time.Second
)

// followerState is what the leader knows about the liveness of one member.
type followerState struct {
	createdAt, lastMessageTime reactor.Instant
	// lastPollTime shows that a member is alive while its restart check keeps it out of Raft.
	lastPollTime reactor.Instant
	isGone       bool
	// barrierIndex is the entry that commitBarrier proposed for the member's boot barrierBoot.
	barrierBoot  uint32
	barrierIndex uint64

	appendedCommit uint64 // The commit index in Raft's last append for the member.
	// mayLackAppend is set from a heartbeat response until the next append, which may be Raft's test for a lost one.
	mayLackAppend bool
	// The last probe with entries followed probedIndex, and left at probedAt.
	probedIndex uint64
	probedAt    reactor.Instant

	heartbeatCommit uint64 // The commit index in Raft's last heartbeat for the member.
	watermarkDigest uint64 // Of the member's last packet.

	maxSnapshotOffset int // The end of the furthest chunk that the member has acknowledged, in any snapshot.

	// sampledCommit was the commit index at sampledAt. IsCaughtUp measures how long a learner takes to reach it.
	sampledCommit uint64
	sampledAt     reactor.Instant
	isCaughtUp    bool // The last result of IsCaughtUp.
}

// getFollower treats a member as alive when the leader first considers it.
func (l *Leader) getFollower(id protocol.ReplicaID) *followerState {
	if l.followers[id] == nil {
		l.followers[id] = &followerState{createdAt: l.reactor.GetNow(), lastMessageTime: l.reactor.GetNow()}
	}
	return l.followers[id]
}

func (l *Leader) recordMessage(message *raftpb.Message) {
	id := protocol.ReplicaID(message.GetFrom())
	if _, isMember := l.GetGroupConfig().FindReplica(id); isMember {
		sender := l.getFollower(id)
		sender.lastMessageTime = l.reactor.GetNow()
		sender.mayLackAppend = sender.mayLackAppend || message.GetType() == raftpb.MsgHeartbeatResp
	}
}

func (l *Leader) recordWatermarks(id protocol.ReplicaID, marks []protocol.Watermark) {
	if sender := l.followers[id]; sender != nil {
		sender.watermarkDigest = hashWatermarks(marks)
	}
}

// skipAppend reports whether an append is a repeated probe, or would only announce a commit index, which the next append or heartbeat
// also carries. Only the leader answers requests, so only a configuration change is worth the two messages.
func (l *Leader) skipAppend(message *raftpb.Message) bool {
	id := protocol.ReplicaID(message.GetTo())
	target := l.followers[id]
	if target == nil {
		return false
	}
	if len(message.GetEntries()) > 0 && l.isRepeatedProbe(target, message) {
		return true
	}
	isRedundant := len(message.GetEntries()) == 0 && !target.mayLackAppend && target.appendedCommit >= l.lastChangeIndex &&
		l.getProgress(id).State == tracker.StateReplicate
	target.appendedCommit, target.mayLackAppend = message.GetCommit(), false
	return isRedundant
}

// isRepeatedProbe limits Raft's repetitions of an append to one for each tick in which the follower answers. Raft repeats it for every
// heartbeat response, and after an outage the responses to all queued heartbeats arrive together.
func (l *Leader) isRepeatedProbe(target *followerState, message *raftpb.Message) bool {
	now := l.reactor.GetNow()
	if message.GetIndex() == target.probedIndex && (now-target.probedAt < timing.TickInterval*3/4 || target.lastMessageTime <= target.probedAt) {
		return true
	}
	if l.getProgress(protocol.ReplicaID(message.GetTo())).State == tracker.StateProbe {
		target.probedIndex, target.probedAt = message.GetIndex(), now
	}
	return false
}

func (l *Leader) recordPoll(id protocol.ReplicaID) {
	l.getFollower(id).lastPollTime = l.reactor.GetNow()
}

// GetIdleDuration returns the time since a member's last Raft message.
func (l *Leader) GetIdleDuration(member protocol.Member) time.Duration {
	if member.Replica == l.replica.id {
		return 0
	}
	return l.reactor.GetNow() - l.getFollower(member.Replica).lastMessageTime
}

// IsResponsive reports whether a member has answered within timing.ElectionTimeout and still has its replica.
func (l *Leader) IsResponsive(member protocol.Member) bool {
	return l.GetIdleDuration(member) < timing.ElectionTimeout && !l.getFollower(member.Replica).isGone
}

// IsUnreachable reports whether a member has been unresponsive for long enough to be replaced.
func (l *Leader) IsUnreachable(member protocol.Member) bool {
	idleDuration := l.GetIdleDuration(member)
	isPolling := l.reactor.GetNow()-l.getFollower(member.Replica).lastPollTime < 2*pollTimeout
	return idleDuration >= unreachableTimeout && (!isPolling || idleDuration >= unreachableTimeout+restartGracePeriod)
}

// IsGone reports whether a member's peer has answered that it no longer runs the replica.
func (l *Leader) IsGone(member protocol.Member) bool { return l.getFollower(member.Replica).isGone }

// GetMatchIndex returns the last index that a member has acknowledged.
func (l *Leader) GetMatchIndex(member protocol.Member) uint64 {
	return l.getProgress(member.Replica).Match
}

// GetLag returns the number of committed entries that a member has not acknowledged.
func (l *Leader) GetLag(member protocol.Member) uint64 {
	return l.replica.commit - min(l.replica.commit, l.GetMatchIndex(member))
}

// GetMaxSnapshotOffset returns how many bytes of its furthest unfinished snapshot a member has acknowledged.
func (l *Leader) GetMaxSnapshotOffset(member protocol.Member) int {
	return l.getFollower(member.Replica).maxSnapshotOffset
}

// HasSlowLearner reports whether a responsive learner has been catching up for longer than slowLearnerDelay.
func (l *Leader) HasSlowLearner() bool {
	return slices.ContainsFunc(l.GetGroupConfig().Members, func(member protocol.Member) bool {
		if !member.IsLearner {
			return false
		}
		learner := l.getFollower(member.Replica)
		return l.IsResponsive(member) && !learner.isCaughtUp && l.reactor.GetNow()-learner.createdAt > slowLearnerDelay
	})
}

// IsCaughtUp reports whether a member has the applied configuration and lags by at most maxLearnerLag entries or maxLearnerDelay.
// The caller must ask at every tick.
func (l *Leader) IsCaughtUp(member protocol.Member) bool {
	progress, follower, now := l.getProgress(member.Replica), l.getFollower(member.Replica), l.reactor.GetNow()
	isRecent := progress.Match+maxLearnerLag >= l.replica.commit
	if progress.Match >= follower.sampledCommit {
		isRecent = isRecent || follower.sampledCommit > 0 && now-follower.sampledAt <= maxLearnerDelay
		follower.sampledCommit, follower.sampledAt = l.replica.commit, now
	}
	follower.isCaughtUp = isRecent && progress.State == tracker.StateReplicate && progress.Match >= l.GetGroupConfig().Position.GetIndex()
	return follower.isCaughtUp
}

func (h *Host) handleReplicaGone(request reactor.Request, message *protocol.ReplicaGone) {
	if replica := h.replicas[message.Group]; replica != nil && replica.leadership != nil {
		if member, found := replica.getGroupConfig().FindReplica(message.Replica); found && member.Peer == request.Caller.ID {
			replica.leadership.getFollower(member.Replica).isGone = true
		}
	}
}

func (l *Leader) getProgress(id protocol.ReplicaID) (found tracker.Progress) {
	l.replica.node.WithProgress(func(candidate uint64, _ raft.ProgressType, progress tracker.Progress) {
		if candidate == uint64(id) {
			found = progress
		}
	})
	return found
}

// getLowestMatch returns the highest index that no member still needs from the leader's log.
func (l *Leader) getLowestMatch() uint64 {
	lowest := l.replica.getAppliedIndex()
	for _, member := range l.GetGroupConfig().Members {
		if progress := l.getProgress(member.Replica); !l.IsUnreachable(member) {
			lowest = min(lowest, max(progress.Match, progress.Next-1, progress.PendingSnapshot))
		}
	}
	return lowest
}
