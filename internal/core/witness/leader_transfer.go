package witness

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

const (
	// leaderTransferBackoff leaves time for one repair step between two transfers that fail.
	leaderTransferBackoff = 2 * changeTimeout
	// A leader whose recruitments have failed for this long, beside a present candidate that it cannot reach, lets the next voter try.
	// The first outlasts a report of that candidate's absence. An evacuation cannot wait for one.
	blockedRepairTimeout     = 45 * time.Second
	blockedEvacuationTimeout = 10 * time.Second
	// slowCommitDelay is several round trips of any link, so a longer commit has waited in a queue.
	slowCommitDelay = time.Second
	// minUplinkRatio makes each transfer raise the leader's rate by more than the error of a measurement, so the leadership does not circulate.
	minUplinkRatio   = 2
	uplinkPollPeriod = 30 * time.Second
)

func (r *repairer) isHealthyFollower(member protocol.Member) bool {
	return !member.IsLearner && member.Replica != r.leader.GetReplicaID() && r.getRemovalReason(member) == removalReasonNone
}

// canLead reports whether a member is a healthy follower that has answered one of the last two heartbeats.
func (r *repairer) canLead(member protocol.Member) bool {
	return r.isHealthyFollower(member) && r.leader.GetIdleDuration(member) <= 2*timing.TickInterval
}

// yieldLeadership reports whether this peer should not lead, and has asked another voter to take over.
func (r *repairer) yieldLeadership() bool {
	self := r.reactor.Self
	if r.host.IsStopping() || r.table.Peers.IsEvacuating(self) || r.table.Peers.GetFault(self) == protocol.RefusalCannotDial {
		return r.transferLeadership()
	}
	return r.table.Peers.HasSlowUplink(self) && r.transferToFastVoter()
}

// transferLeadership reports whether it asked a healthy voter to take over.
func (r *repairer) transferLeadership() bool {
	return r.transferToFastVoter() || r.transferToLongestLog(r.canLead)
}

func (r *repairer) transferToFastVoter() bool {
	return r.transferToLongestLog(func(member protocol.Member) bool {
		return r.canLead(member) && !r.table.Peers.HasSlowUplink(member.Peer)
	})
}

// transferToLongestLog chooses the voter that can take over soonest among those that isAllowed accepts. A wait for a slot counts as a request.
func (r *repairer) transferToLongestLog(isAllowed func(protocol.Member) bool) bool {
	var successor protocol.Member
	for _, member := range r.leader.GetGroupConfig().Members {
		if isAllowed(member) && (successor.Replica == 0 || r.leader.GetMatchIndex(member) > r.leader.GetMatchIndex(successor)) {
			successor = member
		}
	}
	isDue := successor.Replica != 0 && r.reactor.GetNow() >= r.nextTransferTime
	return isDue && (!r.takeChangeSlot(reactor.PriorityHigh) || r.transferLeadershipTo(successor))
}

// transferLeadershipTo reports whether it asked successor to take over.
func (r *repairer) transferLeadershipTo(successor protocol.Member) bool {
	return r.canLead(successor) && r.beginTransfer(successor)
}

// beginTransfer is transferLeadershipTo for a successor that has just answered a poll. A slow leader reads its heartbeats too late for canLead.
func (r *repairer) beginTransfer(successor protocol.Member) bool {
	now := r.reactor.GetNow()
	if now < r.nextTransferTime {
		return false
	}
	r.nextTransferTime, r.nextStepTime = now+leaderTransferBackoff, now+changeTimeout
	r.transferee = successor
	r.leader.TransferLeadership(successor.Replica)
	return true
}

// abandonRefusedTransfer ends the wait for a voter that refuses the leadership, because it has begun to stop together with this peer.
func (r *repairer) abandonRefusedTransfer() {
	if r.transferee.Replica != 0 && r.table.Peers.IsStopping(r.transferee.Peer) {
		r.transferee, r.nextTransferTime, r.nextStepTime = protocol.Member{}, 0, 0
	}
}

// isRecruitmentBlocked reports whether another voter may reach the candidates that this leader cannot.
// The first members of a rebuilt group keep their leader, which runs the recovery.
func (r *repairer) isRecruitmentBlocked(voters voterSet) bool {
	timeout := blockedRepairTimeout
	if slices.ContainsFunc(voters, voterFacts.isEvacuating) {
		timeout = blockedEvacuationTimeout
	}
	return r.recruiting.hasUnreachableCandidate && r.recruiting.failureCount >= maxFailedRecruitmentCount &&
		r.reactor.GetNow()-r.recruiting.firstFailureAt >= timeout && len(voters) >= protocol.MinVoterCount
}

// rotateLeadership reports whether it asked the next healthy voter of the route to take over. That order gives each a turn.
func (r *repairer) rotateLeadership() bool {
	members := r.leader.GetGroupConfig().Members
	next := 1 + slices.IndexFunc(members, func(member protocol.Member) bool { return member.Replica == r.leader.GetReplicaID() })
	return slices.ContainsFunc(slices.Concat(members[next:], members[:next]), r.transferLeadershipTo)
}

// seekFasterLeader runs at each tick. On a limited uplink, slow replies mostly come from the leader's own traffic, which a successor would inherit.
func (r *repairer) seekFasterLeader() {
	r.starvation.recordTick(r.reactor.GetNow())
	if ownUplink := r.host.GetUplink(); r.starvation.isStalled() || ownUplink == protocol.UnlimitedUplink {
		r.yieldIfStarved()
	} else if ownUplink != 0 {
		r.seekFasterUplink(ownUplink)
	}
}

// seekFasterUplink hands over to a voter with a much faster uplink if replication is slow, because a leader sends every
// entry to each member, and all snapshots.
func (r *repairer) seekFasterUplink(ownUplink int64) {
	now := r.reactor.GetNow()
	if now < r.nextUplinkPollTime || !r.leader.HasSlowLearner() && !r.leader.HasProposalOlderThan(slowCommitDelay) {
		return
	}
	r.nextUplinkPollTime = now + uplinkPollPeriod
	r.pollSuccessors(func(answers []successorAnswer) {
		fastest := slices.MaxFunc(answers, func(left, right successorAnswer) int { return cmp.Compare(left.state.Uplink, right.state.Uplink) })
		if fastest.state.Uplink >= minUplinkRatio*ownUplink && r.transferLeadershipTo(fastest.Member) {
			r.reactor.Logger.Info("transferring a leadership to a witness with a faster uplink", "group", r.group, "peer", fastest.Peer)
		}
	})
}

// successorAnswer is a voter's reply to pollSuccessors.
type successorAnswer struct {
	protocol.Member
	state     *protocol.ReplicaState
	roundTrip time.Duration
}

// pollSuccessors asks the healthy followers. It passes their answers to done in the order of arrival, if there is one and the term has not ended.
func (r *repairer) pollSuccessors(done func([]successorAnswer)) {
	var answers []successorAnswer
	pendingCount, askedAt := 0, r.reactor.GetNow()
	for _, member := range r.leader.GetGroupConfig().Members {
		if !r.isHealthyFollower(member) {
			continue
		}
		pendingCount++
		reactor.Call(r.reactor, member.Peer, &protocol.PollReplica{Group: r.group}, recruitmentTimeout, func(state *protocol.ReplicaState, err error) {
			if err == nil && state.Replica == member.Replica && !state.IsStalled && !state.IsUntrusted {
				answers = append(answers, successorAnswer{member, state, r.reactor.GetNow() - askedAt})
			}
			if pendingCount--; pendingCount == 0 && len(answers) > 0 && r.leader.IsCurrent() {
				done(answers)
			}
		})
	}
}
