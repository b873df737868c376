package witness

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// The leader replaces a witness in three single-step configuration changes: add
// a learner, promote it once it has caught up, and remove the worst voter. Each
// step is decided from the applied configuration, so a new leader continues it.

const (
	unreachableTimeout = 30 * time.Second
	// learnerTimeout is how long a learner may be unresponsive before another candidate takes its place.
	learnerTimeout = 10 * time.Second
	// maxLearnerLag is how many entries behind the commit index a learner may be when it is promoted.
	maxLearnerLag = 32
	// changeTimeout is the wait for a proposed change, which Raft may drop silently.
	changeTimeout         = 3 * time.Second
	leaderTransferBackoff = 6 * time.Second
	// balanceInterval is the mean time between two attempts of one group to even out replicas.
	balanceInterval = 20 * time.Second
	// maxFailedRecruitmentCount is the number of failures after which an evacuating witness is released without a successor.
	maxFailedRecruitmentCount = 3
)

type repairState struct {
	nextStepTime           reactor.Instant
	nextTransferTime       reactor.Instant
	nextBalanceTime        reactor.Instant
	isRecruiting           bool
	failedRecruitmentCount int
	// overloaded is the healthy voter whose replica is being moved to a peer with fewer.
	overloaded protocol.ReplicaID
}

// removal reason ranks the reasons to remove a voter. Removing unresponsive voters first keeps a majority available.
type removalReason int

const (
	removalReasonNone removalReason = iota
	removalReasonOverloaded
	removalReasonEvacuating
	removalReasonUnreachable
	removalReasonGone
)

func (l *leadership) getRemovalReason(member protocol.Member) removalReason {
	switch table := l.service.table; {
	case l.getContact(member.Replica).isGone || table.IsRevoked(member.Peer):
		return removalReasonGone
	case l.isUnreachable(member):
		return removalReasonUnreachable
	case table.IsEvacuating(member.Peer):
		return removalReasonEvacuating
	case member.Replica == l.repair.overloaded:
		return removalReasonOverloaded
	default:
		return removalReasonNone
	}
}

// findWorstVoter returns the voter to remove next. Among equals it prefers an unresponsive one, and never the leader.
func (l *leadership) findWorstVoter() (protocol.Member, removalReason) {
	var worst protocol.Member
	worstRank := -1
	for _, member := range l.getRoute().Members {
		rank := 4 * int(l.getRemovalReason(member))
		if !l.isResponsive(member) {
			rank += 2
		}
		if member.Replica != l.id {
			rank++
		}
		if !member.IsLearner && rank > worstRank {
			worst, worstRank = member, rank
		}
	}
	return worst, l.getRemovalReason(worst)
}

func (l *leadership) repairGroup() {
	if !l.isCurrent() || l.repair.isRecruiting || l.reactor.GetNow() < l.repair.nextStepTime {
		return
	}
	if (l.service.isStopping || l.service.table.IsEvacuating(l.reactor.Self)) && l.transferLeadership() {
		return
	}
	route, targetCount := l.getRoute(), l.service.table.GetArchive().WitnessCount
	if index := slices.IndexFunc(route.Members, func(member protocol.Member) bool { return member.IsLearner }); index >= 0 {
		l.advanceLearner(route.Members[index])
		return
	}
	worst, reason := l.findWorstVoter()
	switch voterCount := route.CountVoters(); {
	case voterCount > targetCount:
		l.removeVoter(worst)
	case reason == removalReasonEvacuating && voterCount > protocol.MinVoterCount && l.repair.failedRecruitmentCount >= maxFailedRecruitmentCount:
		l.removeVoter(worst)
	case reason > removalReasonOverloaded:
		l.recruitWitness(worst, reason)
	case voterCount < targetCount:
		l.recruitWitness(protocol.Member{}, removalReasonNone)
	case l.reactor.GetNow() >= l.repair.nextBalanceTime:
		l.repair.nextBalanceTime = l.reactor.GetNow() + l.reactor.AddJitter(balanceInterval)
		l.balanceReplicas()
	}
}

func (l *leadership) advanceLearner(learner protocol.Member) {
	progress := l.getProgress(learner.Replica)
	switch {
	case l.getRemovalReason(learner) != removalReasonNone || l.getIdleDuration(learner) > learnerTimeout:
		l.proposeChange(raftpb.ConfChangeRemoveNode, learner)
	case l.isResponsive(learner) && progress.State == tracker.StateReplicate &&
		progress.Match >= l.getRoute().Position.GetIndex() && progress.Match+maxLearnerLag >= l.commit:
		learner.IsLearner = false
		l.proposeChange(raftpb.ConfChangeAddNode, learner)
	}
}

// removeVoter removes a voter if the rest still have a responsive majority, and otherwise an unresponsive voter instead.
func (l *leadership) removeVoter(removed protocol.Member) {
	responsiveCount, unresponsive := 0, protocol.Member{}
	for _, member := range l.getRoute().Members {
		switch {
		case member.IsLearner || member == removed:
		case l.isResponsive(member):
			responsiveCount++
		default:
			unresponsive = member
		}
	}
	if voterCount := l.getRoute().CountVoters(); responsiveCount <= (voterCount-1)/2 {
		if voterCount <= l.service.table.GetArchive().WitnessCount || unresponsive.Replica == 0 {
			l.repair.failedRecruitmentCount = 0
			return
		}
		removed = unresponsive
	}
	if removed.Replica == l.id {
		l.transferLeadership()
		return
	}
	l.reactor.Logger.Info("removing a witness", "group", l.group, "peer", removed.Peer, "silence", l.getIdleDuration(removed))
	l.service.counters.ReplacementCount++
	l.proposeChange(raftpb.ConfChangeRemoveNode, removed)
}

// proposeChange proposes one change. Its entry carries the resulting members, which map replicas to peers.
func (l *leadership) proposeChange(changeType raftpb.ConfChangeType, changed protocol.Member) {
	members := slices.DeleteFunc(slices.Clone(l.getRoute().Members), func(member protocol.Member) bool { return member.Replica == changed.Replica })
	if changeType != raftpb.ConfChangeRemoveNode {
		members = append(members, changed)
	}
	// Raft refuses the change while an earlier one is unapplied, so members is derived from the latest configuration.
	_ = l.node.ProposeConfChange(&raftpb.ConfChange{
		Type: changeType.Enum(), NodeId: new(uint64(changed.Replica)), Context: protocol.Encode(&protocol.Route{Members: members}),
	})
	l.repair.nextStepTime = l.reactor.GetNow() + changeTimeout
	l.service.markDirty(l.replica)
}

func (l *leadership) handleConfigurationChange() {
	maps.DeleteFunc(l.contacts, func(id protocol.ReplicaID, _ *contact) bool {
		_, isMember := l.getRoute().FindReplica(id)
		return !isMember
	})
	l.repair.nextStepTime, l.repair.failedRecruitmentCount = 0, 0
	l.reactor.Defer(l.repairGroup)
}

// transferLeadership reports whether it asked a healthy voter to take over.
func (l *leadership) transferLeadership() bool {
	now := l.reactor.GetNow()
	if now < l.repair.nextTransferTime {
		return false
	}
	var successor protocol.ReplicaID
	for _, member := range l.getRoute().Members {
		if member.IsLearner || member.Replica == l.id || l.getRemovalReason(member) != removalReasonNone || l.getIdleDuration(member) > 2*tickInterval {
			continue
		}
		if successor == 0 || l.getProgress(member.Replica).Match > l.getProgress(successor).Match {
			successor = member.Replica
		}
	}
	if successor == 0 {
		return false
	}
	l.repair.nextTransferTime, l.repair.nextStepTime = now+leaderTransferBackoff, now+changeTimeout
	l.node.TransferLeader(uint64(successor))
	l.service.markDirty(l.replica)
	return true
}
