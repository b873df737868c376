package witness

import (
	"slices"

	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// earlyRemovalDelay is how long a witness in danger waits for its successor in any case. By then
// a small ledger has one, and the voters that failed when the danger began count as unresponsive.
const earlyRemovalDelay = timing.ElectionTimeout

// removalReason ranks the reasons to remove a voter. The voters that no longer vote rank highest, which keeps a majority available.
type removalReason int

const (
	removalReasonNone  removalReason = iota
	removalReasonMoved               // It is healthy, and balanceReplicas has found a better peer.
	removalReasonUnfit
	removalReasonStopping // Its peer exits with the seat if there is no successor, so the group never shrinks for it.
	removalReasonEvacuating
	removalReasonUnreachable
	removalReasonGone // Its peer runs, and has deleted or disqualified the replica.
	removalReasonRevoked
)

// voterFacts is what a leader knows about one voter.
type voterFacts struct {
	protocol.Member
	reason        removalReason
	isLeader      bool
	isResponsive  bool
	isInDanger    bool
	hasSlowUplink bool
}

func (v voterFacts) isSilent() bool           { return !v.isResponsive }
func (v voterFacts) isEvacuating() bool       { return v.reason == removalReasonEvacuating }
func (v voterFacts) isStopping() bool         { return v.reason == removalReasonStopping }
func (v voterFacts) isFollowerInDanger() bool { return v.isInDanger && !v.isLeader }

// awaitsRemoval reports whether the voter's peer is waiting to delete its log, which it does only after its removal.
func (v voterFacts) awaitsRemoval() bool { return v.isEvacuating() || v.reason == removalReasonRevoked }

// getRemovalRank orders the voters by their reasons, then the silent ones first, then the slow ones, and the leader last.
func (v voterFacts) getRemovalRank() int {
	rank := int(v.reason)
	for _, isWorse := range []bool{!v.isResponsive, v.hasSlowUplink, !v.isLeader} {
		rank *= 2
		if isWorse {
			rank++
		}
	}
	return rank
}

// voterSet has voters in the order of their route.
type voterSet []voterFacts

func (s voterSet) filterVoters(isIncluded func(voterFacts) bool) voterSet {
	return slices.DeleteFunc(slices.Clone(s), func(voter voterFacts) bool { return !isIncluded(voter) })
}

func (s voterSet) excludeVoter(excluded voterFacts) voterSet {
	return s.filterVoters(func(voter voterFacts) bool { return voter != excluded })
}

func (s voterSet) findFirst(isMatch func(voterFacts) bool) (voterFacts, bool) {
	if index := slices.IndexFunc(s, isMatch); index >= 0 {
		return s[index], true
	}
	return voterFacts{}, false
}

// findWorst requires that the set is not empty.
func (s voterSet) findWorst() voterFacts {
	return slices.MaxFunc(s, func(left, right voterFacts) int { return left.getRemovalRank() - right.getRemovalRank() })
}

// isAtRisk reports whether the set would survive no further failure once its stopping voters have exited.
func (s voterSet) isAtRisk() bool {
	return s.countSpareVoters() <= len(s.filterVoters(func(voter voterFacts) bool { return voter.isResponsive && voter.isStopping() }))
}

// countSpareVoters returns how many further failures the set survives. It is negative without a responsive majority.
func (s voterSet) countSpareVoters() int {
	return len(s) - len(s.filterVoters(voterFacts.isSilent)) - (len(s)/2 + 1)
}

// removalFacts is the input of chooseRemovedVoter.
type removalFacts struct {
	voters          voterSet
	targetCount     int
	hasLearner      bool
	lacksSuccessor  bool // Recruitment keeps failing.
	hasDangerWaited bool // The first follower in danger has waited for earlyRemovalDelay.
}

// chooseRemovedVoter returns the voter that leaves the group next, if one may leave now.
func chooseRemovedVoter(facts removalFacts) (removed voterFacts, isDue bool) {
	voters := facts.voters
	endangered, hasDanger := voters.findFirst(voterFacts.isFollowerInDanger)
	if hasDanger && facts.hasDangerWaited && canReleaseEarly(voters.excludeVoter(endangered)) {
		return endangered, true
	}
	hasSurplus := len(voters) > facts.targetCount
	mayShrink := facts.lacksSuccessor && len(voters) > protocol.MinVoterCount && slices.ContainsFunc(voters, voterFacts.awaitsRemoval)
	if facts.hasLearner || !hasSurplus && !mayShrink {
		return voterFacts{}, false
	}
	// The smallest group releases nobody without a successor, so the last removal before it goes to an evacuating voter.
	isLastRemoval := len(voters) == protocol.MinVoterCount+1
	removed = voters.findWorst()
	if evacuating := voters.filterVoters(voterFacts.isEvacuating); isLastRemoval && len(evacuating) > 0 {
		removed = evacuating.findWorst()
	}
	remaining := voters.excludeVoter(removed)
	switch spareCount := remaining.countSpareVoters(); {
	case spareCount < 0 && !hasSurplus:
		return voterFacts{}, false
	// A silent voter may be down for good, although it is not yet unreachable. It goes first if the rest would survive no failure.
	case spareCount < 0, spareCount == 0 && removed.isResponsive && !isLastRemoval:
		return remaining.filterVoters(voterFacts.isSilent).findWorst(), true
	default:
		return removed, true
	}
}

// canReleaseEarly reports whether a voter in danger need not keep its log until a successor has the snapshot. The remaining
// voters must survive the failure of any one, and those that are not evacuating must be a majority of the smallest group.
func canReleaseEarly(remaining voterSet) bool {
	staying := remaining.filterVoters(func(voter voterFacts) bool { return voter.isResponsive && !voter.isEvacuating() })
	return remaining.countSpareVoters() > 0 && len(staying) > protocol.MinVoterCount/2
}
