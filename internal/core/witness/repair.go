package witness

import (
	"slices"
	"time"

	"custody/internal/core/multiraft"
	"custody/internal/core/placement"
	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// The leader replaces a witness in three single-step configuration changes: add
// a learner, promote it once it has caught up, and remove the worst voter. Each
// step is decided from the applied configuration, so a new leader continues it.
// A witness in danger whose successor is slow to arrive is removed first, if the group can spare it.

const (
	// changeTimeout is the wait for a proposed change, which Raft may drop silently.
	changeTimeout         = 3 * time.Second
	leaderTransferBackoff = 6 * time.Second
	// earlyRemovalDelay is how long a witness in danger waits for its successor in any case. By then
	// a small ledger has one, and the voters that failed when the danger began count as unresponsive.
	earlyRemovalDelay = timing.ElectionTimeout
	// balanceInterval is the mean time between two attempts of one group to even out replicas.
	balanceInterval = 20 * time.Second
	// receiverProbeInterval is the mean time between two checks of which peers an evacuating holder reaches.
	receiverProbeInterval = 10 * time.Second
	// receiverProbeTimeout exceeds the timeout of the holder's Ping.
	receiverProbeTimeout = 10 * time.Second
	// maxFailedRecruitmentCount is the number of failures after which an evacuating witness is released without a successor.
	maxFailedRecruitmentCount = 3
	// A leader whose recruitments have failed for this long, beside a present candidate that it cannot reach, lets the next voter try.
	blockedRepairTimeout     = 45 * time.Second
	blockedEvacuationTimeout = 10 * time.Second
	// A leader that suspects massFailureSuspectCount witnesses sees a split or a mass failure, in which nearly every group lacks a witness.
	// The groups then begin their repairs massRepairInterval apart, so that a split that heals has cost few snapshots.
	// Those that would not survive another failure begin urgentRepairInterval apart.
	massFailureSuspectCount = 6
	massRepairSlotCount     = 1024
	massRepairInterval      = 300 * time.Millisecond
	urgentRepairInterval    = 30 * time.Millisecond
)

// repairer replaces the members of a group that are unreachable, gone, evacuating, outbound-only, faulty, outdated or overloaded.
type repairer struct {
	leaderContext
	host             *multiraft.Host
	countReplacement func()

	nextStepTime            reactor.Instant
	nextTransferTime        reactor.Instant
	nextBalanceTime         reactor.Instant
	nextUplinkPollTime      reactor.Instant
	isRecruiting            bool
	isMassFailure           bool
	unreachableSince        reactor.Instant // Of the worst voter, if its reason is removalReasonUnreachable.
	failedRecruitmentCount  int
	firstFailureAt          reactor.Instant // Of those recruitments.
	hasUnreachableCandidate bool            // A peer that is not absent did not answer the last recruitment.
	// endangered is the first voter in danger, as it has been since endangeredSince.
	endangered      protocol.Member
	endangeredSince reactor.Instant
	// overloaded is the healthy voter whose replica is being moved to a peer with fewer, or to another failure domain.
	overloaded     protocol.ReplicaID
	minPenaltyGain int // By which the successor of that voter must lower getReplicaPenalty.
	learner        learnerProgress
	// stalledPeers are the most recent candidates that were chosen and did not become voters. A promotion clears it.
	stalledPeers  []protocol.PeerID
	receiverProbe receiverProbe
}

// receiverProbe is the latest check of which peer an evacuating holder reaches.
type receiverProbe struct {
	isRunning     bool
	receiver      protocol.PeerID // Zero if it reaches no candidate.
	routePosition protocol.Position
	expiresAt     reactor.Instant
}

func newRepairer(shared leaderContext, host *multiraft.Host, countReplacement func()) *repairer {
	return &repairer{
		leaderContext: shared, host: host, countReplacement: countReplacement,
		nextBalanceTime: shared.reactor.GetNow() + shared.reactor.AddJitter(balanceInterval),
	}
}

// removalReason ranks the reasons to remove a voter. Removing unresponsive voters first keeps a majority available.
type removalReason int

const (
	removalReasonNone removalReason = iota
	removalReasonOverloaded
	removalReasonUnfit
	removalReasonEvacuating
	removalReasonUnreachable
	removalReasonGone
)

func (r *repairer) getRemovalReason(member protocol.Member) removalReason {
	switch table, fault := r.table, r.table.GetFault(member.Peer); {
	case r.leader.IsGone(member) || table.IsRevoked(member.Peer):
		return removalReasonGone
	case r.leader.IsUnreachable(member):
		return removalReasonUnreachable
	case table.IsEvacuating(member.Peer):
		return removalReasonEvacuating
	// A witness whose disk takes no writes becomes unreachable by itself.
	case table.IsOutboundOnly(member.Peer), fault == protocol.RefusalCannotDial, fault == protocol.RefusalDamagedDisk, r.isOutdated(member):
		return removalReasonUnfit
	case member.Replica == r.overloaded:
		return removalReasonOverloaded
	default:
		return removalReasonNone
	}
}

// findWorstVoter returns the voter to remove next. Among equals it prefers an unresponsive one, and never the leader.
func (r *repairer) findWorstVoter() (protocol.Member, removalReason) {
	var worst protocol.Member
	worstRank := -1
	for _, member := range r.leader.GetRoute().Members {
		rank := 4 * int(r.getRemovalReason(member))
		if !r.leader.IsResponsive(member) {
			rank += 2
		}
		if member.Replica != r.leader.GetReplicaID() {
			rank++
		}
		if !member.IsLearner && rank > worstRank {
			worst, worstRank = member, rank
		}
	}
	return worst, r.getRemovalReason(worst)
}

func (r *repairer) repairGroup() {
	if !r.leader.IsCurrent() || r.isRecruiting || r.reactor.GetNow() < r.nextStepTime {
		return
	}
	if (r.host.IsStopping() || r.table.IsEvacuating(r.reactor.Self) || r.table.GetFault(r.reactor.Self) == protocol.RefusalCannotDial) && r.transferLeadership() {
		return
	}
	if endangered, found := r.findSpareVoterInDanger(); found {
		r.removeVoter(endangered)
		return
	}
	route, targetCount := r.leader.GetRoute(), r.table.GetArchive().WitnessCount
	if index := slices.IndexFunc(route.Members, func(member protocol.Member) bool { return member.IsLearner }); index >= 0 {
		r.advanceLearner(route.Members[index])
		return
	}
	worst, reason := r.findWorstVoter()
	r.detectMassFailure(worst, reason)
	switch voterCount := route.CountVoters(); {
	case voterCount > targetCount, r.hasEvacuatingVoter() && voterCount > protocol.MinVoterCount && r.failedRecruitmentCount >= maxFailedRecruitmentCount:
		r.removeVoter(r.chooseRemovedVoter(worst, reason))
	case reason == removalReasonUnreachable && r.awaitsRepairSlot():
	case (reason > removalReasonOverloaded || voterCount < targetCount) && r.isRecruitmentBlocked() && r.rotateLeadership():
	case reason > removalReasonOverloaded:
		r.recruitWitness(worst, reason)
	case r.releaseReceiver():
	case voterCount < targetCount:
		r.recruitWitness(protocol.Member{}, removalReasonNone)
	case r.reactor.GetNow() >= r.nextBalanceTime:
		r.nextBalanceTime = r.reactor.GetNow() + r.reactor.AddJitter(balanceInterval)
		r.balanceReplicas()
	}
}

// releaseReceiver reports whether it removed a healthy follower, because an evacuating holder reaches no other eligible peer.
func (r *repairer) releaseReceiver() bool {
	members := r.leader.GetRoute().Members
	isUnhealthy := func(member protocol.Member) bool {
		return !r.table.IsEligible(member.Peer) || !r.leader.IsResponsive(member)
	}
	if len(members) <= protocol.MinVoterCount || r.table.GetEligibleCount() >= len(members)+minNonWitnessCount || slices.ContainsFunc(members, isUnhealthy) {
		return false
	}
	if r.reactor.GetNow() >= r.receiverProbe.expiresAt {
		r.startReceiverProbe()
		return false
	}
	index := slices.IndexFunc(members, func(member protocol.Member) bool { return member.Peer == r.receiverProbe.receiver })
	if index < 0 || r.receiverProbe.routePosition != r.leader.GetRoute().Position {
		return false
	}
	r.removeVoter(members[index])
	return true
}

// startReceiverProbe asks one evacuating holder which peer it reaches: first the eligible non-witnesses, then the followers.
func (r *repairer) startReceiverProbe() {
	if r.receiverProbe.isRunning {
		return
	}
	holders := slices.DeleteFunc(r.leader.GetLedger().GetStatus(&protocol.GetGroupStatus{IncludeHolders: true}, 0, 0).Holders, func(load protocol.HolderLoad) bool {
		return !r.table.IsEvacuating(load.Holder) || r.table.IsAbsent(load.Holder) || r.table.IsRetired(load.Holder)
	})
	if len(holders) == 0 {
		return
	}
	route := r.leader.GetRoute()
	candidates := placement.ChoosePeers(r.reactor, r.table, route, minNonWitnessCount, r.table.IsEligible, func(protocol.PeerRecord) int { return 0 })
	for _, member := range route.Members {
		if r.canLead(member) {
			candidates = append(candidates, member.Peer)
		}
	}
	if len(candidates) == 0 {
		return
	}
	r.receiverProbe.isRunning = true
	r.findReachablePeer(holders[r.reactor.Random.IntN(len(holders))].Holder, candidates, func(receiver protocol.PeerID) {
		r.receiverProbe = receiverProbe{receiver: receiver, routePosition: route.Position, expiresAt: r.reactor.GetNow() + r.reactor.AddJitter(receiverProbeInterval)}
		r.repairGroup()
	})
}

// findReachablePeer passes done the first of candidates that holder does not report as unreachable, or zero.
// A holder that does not answer this leader may still reach the group through a follower.
func (r *repairer) findReachablePeer(holder protocol.PeerID, candidates []protocol.PeerID, done func(protocol.PeerID)) {
	if len(candidates) == 0 || !r.leader.IsCurrent() {
		done(0)
		return
	}
	reactor.Call(r.reactor, holder, &protocol.ProbePeer{Peer: candidates[0]}, r.reactor.ScalePeerTimeout(holder, receiverProbeTimeout), func(result *protocol.ProbeResult, err error) {
		if err == nil && !result.IsAlive {
			r.findReachablePeer(holder, candidates[1:], done)
		} else {
			done(candidates[0])
		}
	})
}

func (r *repairer) isEvacuatingVoter(member protocol.Member) bool {
	return !member.IsLearner && r.getRemovalReason(member) == removalReasonEvacuating
}

func (r *repairer) hasEvacuatingVoter() bool {
	return slices.ContainsFunc(r.leader.GetRoute().Members, r.isEvacuatingVoter)
}

// chooseRemovedVoter gives the last removal before the smallest group to an evacuating voter, because a successor may never be found.
func (r *repairer) chooseRemovedVoter(worst protocol.Member, reason removalReason) protocol.Member {
	route := r.leader.GetRoute()
	index := slices.IndexFunc(route.Members, r.isEvacuatingVoter)
	if index >= 0 && reason > removalReasonEvacuating && route.CountVoters() == protocol.MinVoterCount+1 {
		return route.Members[index]
	}
	return worst
}

// detectMassFailure keeps its result until every voter answers, because suspicions expire.
func (r *repairer) detectMassFailure(worst protocol.Member, reason removalReason) {
	// Ordinary churn leaves absent holders suspect for good, whereas absent witnesses are replaced.
	isWitness := func(peer protocol.PeerID) bool { return r.table.GetReplicaCount(peer) > 0 }
	r.isMassFailure = !r.leader.IsResponsive(worst) && (r.isMassFailure || r.reactor.CountSuspects(isWitness) >= massFailureSuspectCount)
	if reason < removalReasonUnreachable {
		r.unreachableSince = r.reactor.GetNow()
	}
}

// awaitsRepairSlot is false while a voter is evacuating, because its replacement follows that of the unreachable ones.
func (r *repairer) awaitsRepairSlot() bool {
	members, interval := r.leader.GetRoute().Members, massRepairInterval
	isUnresponsive := func(member protocol.Member) bool { return !r.leader.IsResponsive(member) }
	if responsiveCount := len(slices.DeleteFunc(slices.Clone(members), isUnresponsive)); responsiveCount <= len(members)/2+1 {
		interval = urgentRepairInterval
	}
	return r.isMassFailure && r.reactor.GetNow()-r.unreachableSince < time.Duration(r.group%massRepairSlotCount)*interval &&
		!slices.ContainsFunc(members, func(member protocol.Member) bool { return r.table.IsEvacuating(member.Peer) })
}

// findSpareVoterInDanger returns a follower that need not keep its log until a successor has the snapshot. Without it the
// group must survive the failure of any one voter, and those that are not evacuating must be a majority of the smallest group.
func (r *repairer) findSpareVoterInDanger() (endangered protocol.Member, found bool) {
	remainingCount, responsiveCount, stayingCount := 0, 0, 0
	for _, member := range r.leader.GetRoute().Members {
		if member.IsLearner {
			continue
		}
		if !found && member.Replica != r.leader.GetReplicaID() && r.table.IsInDanger(member.Peer) {
			endangered, found = member, true
			continue
		}
		remainingCount++
		if r.leader.IsResponsive(member) && !r.table.IsRevoked(member.Peer) {
			responsiveCount++
			if !r.table.IsEvacuating(member.Peer) {
				stayingCount++
			}
		}
	}
	if endangered != r.endangered {
		r.endangered, r.endangeredSince = endangered, r.reactor.GetNow()
	}
	hasWaited, majority := r.reactor.GetNow()-r.endangeredSince >= earlyRemovalDelay, remainingCount/2+1
	return endangered, found && hasWaited && responsiveCount > majority && stayingCount > protocol.MinVoterCount/2
}

// removeVoter removes a voter if the rest still have a responsive majority, and otherwise an unresponsive voter instead.
func (r *repairer) removeVoter(removed protocol.Member) {
	responsiveCount, unresponsive := 0, protocol.Member{}
	for _, member := range r.leader.GetRoute().Members {
		switch {
		case member.IsLearner || member == removed:
		case r.leader.IsResponsive(member):
			responsiveCount++
		default:
			unresponsive = member
		}
	}
	if voterCount := r.leader.GetRoute().CountVoters(); responsiveCount <= (voterCount-1)/2 {
		if voterCount <= r.table.GetArchive().WitnessCount || unresponsive.Replica == 0 {
			r.failedRecruitmentCount = 0
			return
		}
		removed = unresponsive
	}
	if removed.Replica == r.leader.GetReplicaID() {
		r.transferLeadership()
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
	r.nextStepTime, r.failedRecruitmentCount = 0, 0
	r.reactor.Defer(r.repairGroup)
}

func (r *repairer) canLead(member protocol.Member) bool {
	return !member.IsLearner && member.Replica != r.leader.GetReplicaID() &&
		r.getRemovalReason(member) == removalReasonNone && r.leader.GetIdleDuration(member) <= 2*timing.TickInterval
}

// transferLeadership reports whether it asked a healthy voter to take over. It prefers the longest log.
func (r *repairer) transferLeadership() bool {
	var successor protocol.Member
	for _, member := range r.leader.GetRoute().Members {
		if r.canLead(member) && (successor.Replica == 0 || r.leader.GetMatchIndex(member) > r.leader.GetMatchIndex(successor)) {
			successor = member
		}
	}
	return successor.Replica != 0 && r.transferLeadershipTo(successor)
}

// transferLeadershipTo reports whether it asked successor to take over.
func (r *repairer) transferLeadershipTo(successor protocol.Member) bool {
	now := r.reactor.GetNow()
	if now < r.nextTransferTime || !r.canLead(successor) {
		return false
	}
	r.nextTransferTime, r.nextStepTime = now+leaderTransferBackoff, now+changeTimeout
	r.leader.TransferLeadership(successor.Replica)
	return true
}

// isRecruitmentBlocked reports whether another voter may reach the candidates that this leader cannot.
// The first members of a rebuilt group keep their leader, which runs the recovery.
func (r *repairer) isRecruitmentBlocked() bool {
	timeout := blockedRepairTimeout
	if r.hasEvacuatingVoter() {
		timeout = blockedEvacuationTimeout
	}
	return r.hasUnreachableCandidate && r.failedRecruitmentCount >= maxFailedRecruitmentCount &&
		r.reactor.GetNow()-r.firstFailureAt >= timeout && r.leader.GetRoute().CountVoters() >= protocol.MinVoterCount
}

// rotateLeadership reports whether it asked the next healthy voter of the route to take over. That order gives each a turn.
func (r *repairer) rotateLeadership() bool {
	members := r.leader.GetRoute().Members
	next := 1 + slices.IndexFunc(members, func(member protocol.Member) bool { return member.Replica == r.leader.GetReplicaID() })
	return slices.ContainsFunc(slices.Concat(members[next:], members[:next]), r.transferLeadershipTo)
}
