package witness

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// contact is what the leader knows about the liveness of one member.
type contact struct {
	lastMessageTime reactor.Instant
	// lastPollTime shows that a member is alive while its restart check keeps it out of Raft.
	lastPollTime reactor.Instant
	isGone       bool

	appendedCommit uint64 // The commit index in Raft's last append for the member.
	// mayLackAppend is set from a heartbeat response until the next append, which may be Raft's test for a lost one.
	mayLackAppend bool
}

// getContact treats a member as alive when the leader first considers it.
func (l *leadership) getContact(id protocol.ReplicaID) *contact {
	if l.contacts[id] == nil {
		l.contacts[id] = &contact{lastMessageTime: l.reactor.GetNow()}
	}
	return l.contacts[id]
}

func (l *leadership) recordContact(message *raftpb.Message) {
	id := protocol.ReplicaID(message.GetFrom())
	if _, isMember := l.getRoute().FindReplica(id); isMember {
		sender := l.getContact(id)
		sender.lastMessageTime = l.reactor.GetNow()
		sender.mayLackAppend = sender.mayLackAppend || message.GetType() == raftpb.MsgHeartbeatResp
	}
}

// skipAppend reports whether an append would only announce a commit index, which the next append or heartbeat
// also carries. Only the leader answers requests, so only a configuration change is worth the two messages.
func (l *leadership) skipAppend(message *raftpb.Message) bool {
	id := protocol.ReplicaID(message.GetTo())
	target := l.contacts[id]
	if target == nil {
		return false
	}
	isRedundant := len(message.GetEntries()) == 0 && !target.mayLackAppend && target.appendedCommit >= l.lastChangeIndex &&
		l.getProgress(id).State == tracker.StateReplicate
	target.appendedCommit, target.mayLackAppend = message.GetCommit(), false
	return isRedundant
}

func (l *leadership) recordPoll(id protocol.ReplicaID) {
	l.getContact(id).lastPollTime = l.reactor.GetNow()
}

// getIdleDuration returns the time since a member's last Raft message.
func (l *leadership) getIdleDuration(member protocol.Member) time.Duration {
	if member.Replica == l.id {
		return 0
	}
	return l.reactor.GetNow() - l.getContact(member.Replica).lastMessageTime
}

func (l *leadership) isResponsive(member protocol.Member) bool {
	return l.getIdleDuration(member) < electionTickCount*tickInterval && !l.getContact(member.Replica).isGone
}

// isUnreachable reports whether a member has been unresponsive for long enough to be replaced.
func (l *leadership) isUnreachable(member protocol.Member) bool {
	silence := l.getIdleDuration(member)
	isPolling := l.reactor.GetNow()-l.getContact(member.Replica).lastPollTime < 2*pollTimeout
	return silence >= unreachableTimeout && (!isPolling || silence >= unreachableTimeout+restartTimeout)
}

func (s *Service) handleReplicaGone(request reactor.Request, message *protocol.ReplicaGone) {
	if membership := s.replicas[message.Group]; membership != nil && membership.leadership != nil {
		if member, found := membership.getRoute().FindReplica(message.Replica); found && member.Peer == request.Caller.ID {
			membership.leadership.getContact(member.Replica).isGone = true
		}
	}
}

func (l *leadership) getProgress(id protocol.ReplicaID) (found tracker.Progress) {
	l.node.WithProgress(func(candidate uint64, _ raft.ProgressType, progress tracker.Progress) {
		if candidate == uint64(id) {
			found = progress
		}
	})
	return found
}

// getLowestMatch returns the highest index that no member still needs from the leader's log.
func (l *leadership) getLowestMatch() uint64 {
	lowest := l.getAppliedIndex()
	for _, member := range l.getRoute().Members {
		if progress := l.getProgress(member.Replica); !l.isUnreachable(member) {
			lowest = min(lowest, max(progress.Match, progress.Next-1, progress.PendingSnapshot))
		}
	}
	return lowest
}
