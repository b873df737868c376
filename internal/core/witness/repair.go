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
	// learnerTimeout is how long a learner may be silent before another candidate takes its place.
	learnerTimeout = 10 * time.Second
	// maxLearnerLag is how many entries behind the commit index a learner may be when it is promoted.
	maxLearnerLag = 32
	// changeTimeout is the wait for a proposed change, which Raft may drop silently.
	changeTimeout         = 3 * time.Second
	leaderTransferBackoff = 6 * time.Second
	// balanceInterval is the mean time between two attempts of one group to even out seats.
	balanceInterval = 20 * time.Second
	// maxFailedRecruitmentCount is the number of failures after which a fleeing witness is released without a successor.
	maxFailedRecruitmentCount = 3
)

type repairState struct {
	nextStepTime           reactor.Instant
	nextTransferTime       reactor.Instant
	nextBalanceTime        reactor.Instant
	isRecruiting           bool
	failedRecruitmentCount int
	// overloaded is the healthy voter whose seat is being moved to a peer with fewer.
	overloaded protocol.ReplicaID
}

// defect ranks the reasons to remove a voter. Removing silent voters first keeps a majority available.
type defect int

const (
	defectNone defect = iota
	defectOverloaded
	defectFleeing
	defectUnreachable
	defectGone
)

func (l *leadership) getDefect(member protocol.Member) defect {
	switch table := l.service.table; {
	case l.getContact(member.Replica).isGone || table.IsRevoked(member.Peer):
		return defectGone
	case l.isUnreachable(member):
		return defectUnreachable
	case table.IsFleeing(member.Peer):
		return defectFleeing
	case member.Replica == l.repair.overloaded:
		return defectOverloaded
	default:
		return defectNone
	}
}

// findWorstVoter returns the voter to remove next. Among equals it prefers a silent one, and never the leader.
func (l *leadership) findWorstVoter() (protocol.Member, defect) {
	var worst protocol.Member
	worstRank := -1
	for _, member := range l.getRoute().Members {
		rank := 4 * int(l.getDefect(member))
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
	return worst, l.getDefect(worst)
}

func (l *leadership) repairGroup() {
	if !l.isCurrent() || l.repair.isRecruiting || l.reactor.GetNow() < l.repair.nextStepTime {
		return
	}
	if (l.service.isStopping || l.service.table.IsFleeing(l.reactor.Self)) && l.transferLeadership() {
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
	case reason == defectFleeing && voterCount > protocol.MinVoterCount && l.repair.failedRecruitmentCount >= maxFailedRecruitmentCount:
		l.removeVoter(worst)
	case reason > defectOverloaded:
		l.recruitWitness(worst, reason)
	case voterCount < targetCount:
		l.recruitWitness(protocol.Member{}, defectNone)
	case l.reactor.GetNow() >= l.repair.nextBalanceTime:
		l.repair.nextBalanceTime = l.reactor.GetNow() + l.reactor.AddJitter(balanceInterval)
		l.balanceSeats()
	}
}

func (l *leadership) advanceLearner(learner protocol.Member) {
	progress := l.getProgress(learner.Replica)
	switch {
	case l.getDefect(learner) != defectNone || l.getSilence(learner) > learnerTimeout:
		l.proposeChange(raftpb.ConfChangeRemoveNode, learner)
	case l.isResponsive(learner) && progress.State == tracker.StateReplicate &&
		progress.Match >= l.getRoute().Position.GetIndex() && progress.Match+maxLearnerLag >= l.commit:
		learner.IsLearner = false
		l.proposeChange(raftpb.ConfChangeAddNode, learner)
	}
}

// removeVoter removes a voter if the rest still have a responsive majority, and otherwise a silent voter instead.
func (l *leadership) removeVoter(removed protocol.Member) {
	responsiveCount, silent := 0, protocol.Member{}
	for _, member := range l.getRoute().Members {
		switch {
		case member.IsLearner || member == removed:
		case l.isResponsive(member):
			responsiveCount++
		default:
			silent = member
		}
	}
	if voterCount := l.getRoute().CountVoters(); responsiveCount <= (voterCount-1)/2 {
		if voterCount <= l.service.table.GetArchive().WitnessCount || silent.Replica == 0 {
			l.repair.failedRecruitmentCount = 0
			return
		}
		removed = silent
	}
	if removed.Replica == l.id {
		l.transferLeadership()
		return
	}
	l.reactor.Logger.Info("removing a witness", "group", l.group, "peer", removed.Peer, "silence", l.getSilence(removed))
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
		if member.IsLearner || member.Replica == l.id || l.getDefect(member) != defectNone || l.getSilence(member) > 2*tickInterval {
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
