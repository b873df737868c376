package multiraft

import (
	"slices"

	"custody/internal/protocol"
)

// A replica is trusted once it knows that its disk lacks nothing that it has acknowledged: it is new, its log reaches
// its volatile watermark, or the restart check has admitted it and its log has reached its floor.

// VolatileWatermark is the last write that a trusted replica may have acknowledged.
type VolatileWatermark struct {
	Replica  protocol.ReplicaID
	Sequence uint64
	Term     uint64 // It may exceed the term in the log, because a forfeited vote is not written.
}

// WatermarkStore is memory that outlasts the process, but that neither a reboot nor a restored disk brings back.
// Its methods do not block. A store that fails must forget its contents instead of keeping outdated ones.
type WatermarkStore interface {
	// LoadWatermark returns the last saved watermark of group, or the zero value.
	LoadWatermark(group protocol.GroupID) VolatileWatermark
	SaveWatermark(group protocol.GroupID, mark VolatileWatermark)
}

// checkVolatileWatermark decides whether a restored replica starts as trusted.
func (r *Replica) checkVolatileWatermark() {
	switch mark := r.host.volatileWatermarks.LoadWatermark(r.group); {
	case mark.Replica != r.id:
	case mark.Sequence > r.sequence:
		r.disqualifyReplica("this machine remembers a write that the local log lacks")
	default:
		r.isTrusted = true
		r.forfeitVote(mark.Term)
	}
}

// saveWatermark must run after each fsync and before its acknowledgement, and whenever the floor changes.
func (r *Replica) saveWatermark() {
	if r.node != nil && !r.durableTail.isBehind(r.floor) {
		r.isTrusted, r.floor, r.lastAnswers = true, logTail{}, nil
	}
	if r.isTrusted && !r.isDeleted {
		r.host.volatileWatermarks.SaveWatermark(r.group, VolatileWatermark{Replica: r.id, Sequence: r.durableSequence, Term: r.term})
	}
}

// listAwaitedPeers returns the voters without which an untrusted replica cannot become trusted, as of its last poll.
func (r *Replica) listAwaitedPeers() []protocol.PeerID {
	if r.isTrusted || r.isDisqualified || r.leader != 0 {
		return nil
	}
	return slices.Clone(r.awaitedPeers)
}

// commitBarrier proposes an empty entry for a member that has restarted, once for each boot. It returns the index
// of that entry once it has committed, and zero before. No entry that the member acknowledged before that boot follows it,
// and no candidate that the member voted for has it.
func (l *Leader) commitBarrier(id protocol.ReplicaID, boot uint32) (index uint64) {
	r, follower := l.replica, l.getFollower(id)
	if follower.barrierBoot != boot && r.IsActive() && r.node.Propose(nil) == nil {
		follower.barrierBoot, follower.barrierIndex = boot, r.getTail().index+1
		r.host.markDirty(r)
	}
	if follower.barrierBoot != boot || follower.barrierIndex > r.commit {
		return 0
	}
	return follower.barrierIndex
}

// MayBeRestored reports whether a replica that has run before is untrusted.
func (h *Host) MayBeRestored() bool {
	return slices.ContainsFunc(h.ordered, func(r *Replica) bool { return !r.isTrusted && r.sequence > 0 })
}

// announceBoot makes one write after a reboot, whose watermark the other members store. If the data directory was moved,
// the former machine still has a volatile watermark that would vouch for the copy which stayed there.
func (r *Replica) announceBoot() {
	if !r.isTrusted && r.sequence > 0 {
		r.submitWrite(r.newWrite(nil), nil)
	}
}
