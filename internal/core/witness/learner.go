package witness

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// A witness holds no data of its group, so a learner hands off its copies before it votes. All other repair waits for
// the learner, and a lost group is worse than a voter with copies. That wait therefore ends in two cases:
//   - The group would not survive another failure beside its stopping voters, or a voter is in danger, and urgentHandoffTimeout has passed.
//   - The group needs a voter, and more than maxBlockedLearnerCount learners in a row could not hand off.

const (
	// learnerTimeout is how long a learner may be unresponsive before another candidate replaces it.
	learnerTimeout = 10 * time.Second
	// learnerStallTimeout is how long a responsive learner may make no progress. A snapshot on a slow link may take any time.
	learnerStallTimeout = 30 * time.Second
	// urgentHandoffTimeout suffices for the few batches that a peer of a large archive has in one group.
	urgentHandoffTimeout = 5 * time.Second
	// After maxBlockedLearnerCount learners, the cause is probably common to all candidates, such as full receivers.
	maxBlockedLearnerCount = 2
)

// learnerProgress is the best that a learner has reached. A repeated part of a snapshot is
// no progress, and neither are entries that it acknowledges more slowly than the group commits them.
type learnerProgress struct {
	replica        protocol.ReplicaID
	snapshotOffset int
	minLag         uint64
	minCopyCount   int64
	improvedAt     reactor.Instant
	caughtUpAt     reactor.Instant // Zero until it has first caught up.
}

// advanceLearner promotes or removes the learner if that is due. isNeeded is false if the learner would replace a healthy voter.
func (r *repairer) advanceLearner(learner protocol.Member, voters voterSet, isNeeded bool) {
	now, copyCount := r.reactor.GetNow(), r.countGroupCopies(learner.Peer)
	isCaughtUp := r.leader.IsResponsive(learner) && r.leader.IsCaughtUp(learner)
	r.updateLearnerProgress(learner, copyCount, isCaughtUp)
	isStalled := now-r.learner.improvedAt > r.reactor.ScaleInterval(learnerStallTimeout)
	isUrgent := voters.isAtRisk() || slices.ContainsFunc(voters, func(voter voterFacts) bool { return voter.isInDanger })
	hasWaitEnded := isUrgent && now-r.learner.caughtUpAt >= urgentHandoffTimeout ||
		isNeeded && isStalled && r.recruiting.blockedLearnerCount >= maxBlockedLearnerCount
	switch {
	case r.getRemovalReason(learner) != removalReasonNone || r.leader.GetIdleDuration(learner) > r.reactor.ScaleTimeout(learnerTimeout):
		// A peer whose disk is full stops responding when it writes the snapshot, and keeps the fewest replicas.
		r.removeLearner(learner)
	// A group with too few voters refuses every handoff.
	case isCaughtUp && (copyCount == 0 || len(voters) < protocol.MinVoterCount):
		r.promoteLearner(learner)
	case isCaughtUp && hasWaitEnded:
		r.reactor.Logger.Warn("promoting a learner that still has copies of its group", "group", r.group, "peer", learner.Peer, "copy_count", copyCount)
		r.promoteLearner(learner)
	case isStalled:
		r.reactor.Logger.Warn("removing a learner that makes no progress", "group", r.group, "peer", learner.Peer, "lag", r.leader.GetLag(learner), "copy_count", copyCount)
		if isCaughtUp {
			r.recruiting.blockedLearnerCount++
		}
		r.removeLearner(learner)
	}
}

func (r *repairer) promoteLearner(learner protocol.Member) {
	r.recruiting.stalledPeers, r.recruiting.blockedLearnerCount = nil, 0
	learner.IsLearner = false
	r.proposeMember(learner)
}

func (r *repairer) removeLearner(learner protocol.Member) {
	r.markStalled(learner.Peer)
	r.proposeRemoval(learner)
}

// countGroupCopies returns the recorded documents on a peer, and the copies on their way to it. It omits damaged ones, which cannot move.
// It also omits parity, which follows all documents of its holder, so that a loaded uplink would keep the group from getting a voter.
func (r *repairer) countGroupCopies(peer protocol.PeerID) (count int64) {
	for _, load := range listHolders(r.leader.GetLedger()) {
		if load.Holder == peer {
			count += load.ObjectCount - load.DamagedCount
		}
	}
	for pending := range r.leader.GetLedger().IterateTransfers() {
		if pending.Receiver == peer {
			count += int64(len(pending.Objects))
		}
	}
	return count
}

func (r *repairer) updateLearnerProgress(learner protocol.Member, copyCount int64, isCaughtUp bool) {
	now, offset, lag := r.reactor.GetNow(), r.leader.GetMaxSnapshotOffset(learner), r.leader.GetLag(learner)
	progress := &r.learner
	if learner.Replica != progress.replica {
		*progress = learnerProgress{replica: learner.Replica, minLag: lag, minCopyCount: copyCount, improvedAt: now}
	}
	if offset > progress.snapshotOffset || lag < progress.minLag {
		progress.snapshotOffset, progress.minLag, progress.improvedAt = offset, lag, now
	}
	if copyCount < progress.minCopyCount {
		progress.minCopyCount, progress.improvedAt = copyCount, now
	}
	if isCaughtUp && progress.caughtUpAt == 0 {
		progress.caughtUpAt = now
	}
}
