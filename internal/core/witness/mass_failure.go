package witness

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// In a split or a mass failure nearly every group lacks a witness. The groups then begin their repairs one after
// another, so that a split that heals has cost few snapshots. journal/cheap-splits.md has the measurements.
const (
	// massFailureSuspectCount witnesses that fail together are more than ordinary churn takes in massFailurePeriod.
	massFailureSuspectCount = 6
	// massFailurePeriod is how much earlier than a voter a witness may have failed, and still be part of the same failure.
	massFailurePeriod = 30 * time.Second
	// The slots cover the default number of groups, so the last repair begins after 5 minutes.
	massRepairSlotCount = 1024
	massRepairInterval  = 300 * time.Millisecond
	// urgentRepairInterval applies to a group that would not survive another failure.
	urgentRepairInterval = massRepairInterval / 10
	// The first slot follows a delay of groupDelay for each group of the archive, which is a minute at the default number.
	// A 60/40 split leaves half of the groups of seven without a spare voter, and most splits have healed by then.
	groupDelay = 60 * time.Millisecond
	// A storm takes a witness from most groups. Those that keep sufficientVoterCount voters release it at once, and recruit
	// its successor groupDelay apart, so that their snapshots do not all compete with the first documents.
	sufficientVoterCount = 5
)

type massFailureState struct {
	isDetected       bool
	unreachableSince reactor.Instant // Of the worst voter, if its reason is removalReasonUnreachable.
	// hasShortage means that since shortSince a voter is in danger or lacking, and none has a worse reason to leave.
	hasShortage bool
	shortSince  reactor.Instant
}

// detectMassFailure keeps its result until every voter answers, because suspicions expire.
func (r *repairer) detectMassFailure(worst voterFacts) {
	// Churn leaves absent holders suspect for good, and a lost group its dead witnesses. Neither shows a new failure.
	maxFailureDuration := r.leader.GetIdleDuration(worst.Member) + massFailurePeriod
	hasFailedWithVoter := func(peer protocol.PeerID) bool {
		return r.table.Routes.GetReplicaCount(peer) > 0 && r.reactor.GetFailureDuration(peer) <= maxFailureDuration
	}
	state := &r.massFailure
	state.isDetected = !worst.isResponsive && (state.isDetected || r.reactor.CountSuspects(hasFailedWithVoter) >= massFailureSuspectCount)
	if worst.reason < removalReasonUnreachable {
		state.unreachableSince = r.reactor.GetNow()
	}
}

// awaitsRepairSlot is false while a voter is evacuating, because its replacement follows that of the unreachable ones.
func (r *repairer) awaitsRepairSlot(voters voterSet) bool {
	interval := massRepairInterval
	if voters.countSpareVoters() <= 0 {
		interval = urgentRepairInterval
	}
	slot := r.group % massRepairSlotCount
	minDelay := time.Duration(min(r.table.GetArchive().GroupCount, massRepairSlotCount))*groupDelay + time.Duration(slot)*urgentRepairInterval
	return r.massFailure.isDetected && r.reactor.GetNow()-r.massFailure.unreachableSince < max(time.Duration(slot)*interval, minDelay) &&
		!slices.ContainsFunc(voters, func(voter voterFacts) bool { return r.table.Peers.IsEvacuating(voter.Peer) })
}

func (r *repairer) trackShortage(worst voterFacts, isShort bool) {
	state := &r.massFailure
	if !state.hasShortage {
		state.shortSince = r.reactor.GetNow()
	}
	state.hasShortage = worst.isEvacuating() && worst.isInDanger || worst.reason == removalReasonNone && isShort
}

func (r *repairer) awaitsStormSlot(voters voterSet) bool {
	staying := voters.filterVoters(func(voter voterFacts) bool { return voter.isResponsive && voter.reason == removalReasonNone })
	return r.massFailure.hasShortage && len(staying) >= sufficientVoterCount &&
		r.reactor.GetNow()-r.massFailure.shortSince < time.Duration(r.group%massRepairSlotCount)*groupDelay
}
