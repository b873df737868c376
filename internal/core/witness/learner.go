package witness

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// learnerTimeout is how long a learner may be unresponsive before another candidate replaces it.
	learnerTimeout = 10 * time.Second
	// learnerStallTimeout is how long a responsive learner may make no progress. A snapshot on a slow link may take any time.
	learnerStallTimeout = 30 * time.Second
	maxStalledPeerCount = 256
)

// learnerProgress is the best that a learner has reached. A repeated part of a snapshot is
// no progress, and neither are entries that it acknowledges more slowly than the group commits them.
type learnerProgress struct {
	replica        protocol.ReplicaID
	snapshotOffset int
	minLag         uint64
	improvedAt     reactor.Instant
}

// advanceLearner promotes or removes the learner if that is due. A group has one learner at a time, so all other repair waits for it.
func (r *repairer) advanceLearner(learner protocol.Member) {
	r.updateLearnerProgress(learner)
	switch {
	case r.getRemovalReason(learner) != removalReasonNone || r.leader.GetIdleDuration(learner) > learnerTimeout:
		// A peer whose disk is full falls unresponsive when it writes the snapshot, and keeps the fewest replicas.
		r.markStalled(learner.Peer)
		r.proposeRemoval(learner)
	case r.leader.IsResponsive(learner) && r.leader.IsCaughtUp(learner):
		learner.IsLearner, r.stalledPeers = false, nil
		r.proposeMember(learner)
	case r.reactor.GetNow()-r.learner.improvedAt > learnerStallTimeout:
		r.reactor.Logger.Warn("removing a learner that does not catch up", "group", r.group, "peer", learner.Peer, "lag", r.leader.GetLag(learner))
		r.markStalled(learner.Peer)
		r.proposeRemoval(learner)
	}
}

func (r *repairer) updateLearnerProgress(learner protocol.Member) {
	offset, lag := r.leader.GetMaxSnapshotOffset(learner), r.leader.GetLag(learner)
	if learner.Replica != r.learner.replica || offset > r.learner.snapshotOffset || lag < r.learner.minLag {
		r.learner = learnerProgress{replica: learner.Replica, snapshotOffset: offset, minLag: lag, improvedAt: r.reactor.GetNow()}
	}
}
