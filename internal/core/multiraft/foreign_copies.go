package multiraft

import (
	"time"

	"custody/internal/protocol"
)

// rollbackEvidencePeriod exceeds the time within which a running holder asks about each of its copies.
const rollbackEvidencePeriod = 15 * time.Minute

// beginRollbackEvidencePeriod runs when a replica resumes. A period that its previous process has not finished begins again.
func (r *Replica) beginRollbackEvidencePeriod(mayFollowGroupRestore bool) {
	if mayFollowGroupRestore {
		r.acceptsRollbackEvidence = true // The next write stores it, and precedes any acknowledgement.
	}
	if r.acceptsRollbackEvidence {
		r.rollbackEvidenceDeadline = r.host.reactor.GetNow() + rollbackEvidencePeriod
	}
}

func (r *Replica) expireRollbackEvidencePeriod() {
	if r.acceptsRollbackEvidence && r.IsActive() && r.host.reactor.GetNow() >= r.rollbackEvidenceDeadline {
		r.acceptsRollbackEvidence = false
		r.submitWrite(r.newWrite(nil), nil)
	}
}

// MayBeRestoredWithin reports whether the leader's replica has resumed within duration after a reboot that left the group without a leader.
func (l *Leader) MayBeRestoredWithin(duration time.Duration) bool {
	return l.reactor.GetNow() < l.replica.rollbackEvidenceDeadline-rollbackEvidencePeriod+duration
}

// DisqualifyGroup stops a group whose log a foreign copy or a monitor record on peer contradicts, so that a recovery adopts the lost stores.
// Any peer can claim either. So it does nothing after rollbackEvidencePeriod.
func (l *Leader) DisqualifyGroup(peer protocol.PeerID) {
	r := l.replica
	if !l.IsCurrent() || l.reactor.GetNow() >= r.rollbackEvidenceDeadline {
		return
	}
	l.reactor.Logger.Error("the witnesses of a group have lost entries, probably by a restore: run 'custody recover-group --all --accept-lost-writes'",
		"group", r.group, "remote_id", peer)
	var proof []protocol.Watermark
	for _, member := range l.GetGroupConfig().Members {
		proof = append(proof, protocol.Watermark{Replica: member.Replica, Sequence: rolledBackSequence})
	}
	r.sendWatermarks(proof)
	r.mergeWatermarks(proof)
}

// IsMajorityRolledBack reports whether marks prove a rollback of most voters of route, as those of DisqualifyGroup do.
func IsMajorityRolledBack(route protocol.GroupConfig, marks []protocol.Watermark) bool {
	rolledBackCount := 0
	for _, mark := range marks {
		if member, isMember := route.FindReplica(mark.Replica); isMember && !member.IsLearner && mark.Sequence == rolledBackSequence {
			rolledBackCount++
		}
	}
	return rolledBackCount > route.CountVoters()/2
}
