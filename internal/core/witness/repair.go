package witness

import (
	"slices"
	"time"

	"custody/internal/core/multiraft"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// The leader replaces a witness in three single-step configuration changes: it adds a learner, promotes the
// learner, and removes a voter. Each step is decided from the applied configuration, so a new leader continues it.
//
//	removal.go           decides which voter leaves next
//	candidates.go        decides who may be recruited, and in which order
//	decoding_peers.go    finds the peers that must not get the group's keys
//	recruitment.go       probes the candidates, and adds the best as a learner
//	learner.go           promotes or removes the learner
//	balance.go           moves the replicas of healthy voters
//	population.go        derives the number of voters, and a peer's share of replicas
//	planned_stop.go      keeps a stopping peer running until it is replaced
//	change_slots.go      bounds the changes that the groups of one leader run at a time
//	mass_failure.go      paces the repairs after a split or a mass failure
//	receiver_release.go  frees a witness as the receiver of an evacuation
//	requested_release.go frees the one that a holder in a full archive names
//	leader_transfer.go   hands the leadership to another voter
//	starved_leader.go    does so if only the leader is slow
//
// Invariants:
//   - A group has at most one learner, and at most one configuration change is in flight.
//   - No removal leaves fewer than protocol.MinVoterCount voters.
//   - A group shrinks below its target only if a majority of the remaining voters is responsive.

// changeTimeout is the wait for a proposed change, which Raft may drop silently.
const changeTimeout = 3 * time.Second

// repairer keeps the members of one group fit for their work, for one term as leader.
type repairer struct {
	leaderContext
	host             *multiraft.Host
	population       *population
	countReplacement func()

	nextStepTime       reactor.Instant
	nextTransferTime   reactor.Instant
	nextBalanceTime    reactor.Instant
	nextSlowMoveTime   reactor.Instant
	nextUplinkPollTime reactor.Instant

	// endangered is the first follower in danger, as it has been since endangeredSince.
	endangered      protocol.Member
	endangeredSince reactor.Instant
	// transferee is the voter that was last asked to take over the leadership.
	transferee protocol.Member
	// moved is the healthy voter that the current learner, or the newest voter, replaces.
	moved protocol.ReplicaID

	slot           changeSlot
	recruiting     recruitmentState
	learner        learnerProgress
	massFailure    massFailureState
	receiverProbe  receiverProbe
	releaseRequest releaseRequest
	starvation     starvationState
}

func newRepairer(shared leaderContext, host *multiraft.Host, population *population, changes *reactor.CallQueue, countReplacement func()) *repairer {
	return &repairer{
		leaderContext: shared, host: host, population: population, countReplacement: countReplacement, slot: changeSlot{queue: changes},
		starvation:      starvationState{nextPollAt: shared.reactor.GetNow() + minStarvedTerm},
		nextBalanceTime: shared.reactor.GetNow() + shared.reactor.AddJitter(balanceInterval),
	}
}

// repairGroup takes at most one step, the most urgent first. A case without a body has either taken its step, or waits.
func (r *repairer) repairGroup() {
	defer r.releaseIdleChangeSlot()
	r.abandonRefusedTransfer()
	if !r.leader.IsCurrent() || r.recruiting.isRunning || r.reactor.GetNow() < r.nextStepTime || r.yieldLeadership() {
		return
	}
	members, voters, targetCount := r.leader.GetGroupConfig().Members, r.listVoters(), r.population.getTargetCount(r.leader.GetGroupConfig())
	learnerIndex := slices.IndexFunc(members, func(member protocol.Member) bool { return member.IsLearner })
	removed, isRemovalDue := chooseRemovedVoter(removalFacts{
		voters: voters, targetCount: targetCount, hasLearner: learnerIndex >= 0,
		lacksSuccessor: r.recruiting.failureCount >= maxFailedRecruitmentCount, hasDangerWaited: r.updateDangerWait(voters),
	})
	worst, isShort := voters.findWorst(), len(voters) < targetCount
	needsReplacement := worst.reason > removalReasonMoved
	r.detectMassFailure(worst)
	r.trackShortage(worst, isShort)
	switch {
	case isRemovalDue:
		r.removeVoter(removed.Member)
	case learnerIndex >= 0:
		r.advanceLearner(members[learnerIndex], voters, needsReplacement || isShort)
	case worst.reason == removalReasonUnreachable && r.awaitsRepairSlot(voters):
	case r.awaitsStormSlot(voters):
	case (needsReplacement || isShort) && r.isRecruitmentBlocked(voters) && r.rotateLeadership():
	case needsReplacement:
		r.recruitWitness(r.planReplacement(voters, worst))
	case r.releaseRequestedVoter(), r.releaseReceiver():
	case isShort:
		r.recruitWitness(r.planReplacement(voters, voterFacts{}))
	case r.moveSlowReplica(voters):
	case r.reactor.GetNow() >= r.nextBalanceTime:
		r.nextBalanceTime = r.reactor.GetNow() + r.reactor.AddJitter(balanceInterval)
		r.balanceReplicas(voters)
	}
}

func (r *repairer) listVoters() (voters voterSet) {
	for _, member := range r.leader.GetGroupConfig().Members {
		if !member.IsLearner {
			reason := r.getRemovalReason(member)
			voters = append(voters, voterFacts{
				Member: member, reason: reason, isLeader: member.Replica == r.leader.GetReplicaID(),
				isResponsive: r.leader.IsResponsive(member) && reason != removalReasonRevoked,
				isInDanger:   r.table.Peers.IsInDanger(member.Peer), hasSlowUplink: r.table.Peers.HasSlowUplink(member.Peer),
			})
		}
	}
	return voters
}

func (r *repairer) getRemovalReason(member protocol.Member) removalReason {
	switch table, fault := r.table, r.table.Peers.GetFault(member.Peer); {
	case table.Orders.IsRevoked(member.Peer):
		return removalReasonRevoked
	case r.leader.IsGone(member):
		return removalReasonGone
	case r.leader.IsUnreachable(member):
		return removalReasonUnreachable
	case table.Peers.IsEvacuating(member.Peer):
		return removalReasonEvacuating
	case table.Peers.IsStopping(member.Peer):
		return removalReasonStopping
	// A witness whose disk takes no writes becomes unreachable by itself.
	case table.Peers.IsOutboundOnly(member.Peer), fault == protocol.RefusalCannotDial, fault == protocol.RefusalDamagedDisk, r.isOutdated(member):
		return removalReasonUnfit
	case member.Replica == r.moved:
		return removalReasonMoved
	default:
		return removalReasonNone
	}
}

// updateDangerWait reports whether the first follower in danger has been so for earlyRemovalDelay.
func (r *repairer) updateDangerWait(voters voterSet) bool {
	if endangered, _ := voters.findFirst(voterFacts.isFollowerInDanger); endangered.Member != r.endangered {
		r.endangered, r.endangeredSince = endangered.Member, r.reactor.GetNow()
	}
	return r.reactor.GetNow()-r.endangeredSince >= earlyRemovalDelay
}

// removeVoter leaves the removal of the leader to its successor.
func (r *repairer) removeVoter(removed protocol.Member) {
	if removed.Replica == r.leader.GetReplicaID() {
		r.transferLeadership()
		return
	}
	if !r.slot.isUsed && !r.takeChangeSlot(reactor.PriorityHigh) { // The last step of a replacement keeps the slot of the first.
		return
	}
	r.reactor.Logger.Info("removing a witness", "group", r.group, "peer", removed.Peer, "idle_duration", r.leader.GetIdleDuration(removed))
	r.countReplacement()
	r.proposeRemoval(removed)
}

func (r *repairer) proposeMember(member protocol.Member) {
	r.leader.ProposeMember(member)
	r.nextStepTime = r.reactor.GetNow() + changeTimeout
}

func (r *repairer) proposeRemoval(member protocol.Member) {
	r.leader.ProposeRemoval(member)
	r.nextStepTime = r.reactor.GetNow() + changeTimeout
}

func (r *repairer) handleConfigurationChange() {
	r.nextStepTime, r.recruiting.failureCount = 0, 0
	r.reactor.Defer(r.repairGroup)
}
