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
)

type massFailureState struct {
	isDetected       bool
	unreachableSince reactor.Instant // Of the worst voter, if its reason is removalReasonUnreachable.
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
	return r.massFailure.isDetected && r.reactor.GetNow()-r.massFailure.unreachableSince < time.Duration(r.group%massRepairSlotCount)*interval &&
		!slices.ContainsFunc(voters, func(voter voterFacts) bool { return r.table.Peers.IsEvacuating(voter.Peer) })
}
