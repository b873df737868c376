package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/multiraft/restart"
	"custody/internal/protocol"
)

// This file carries out the rules of package restart, which defines when a replica is trusted.

// VolatileWatermark is the last write that a trusted replica may have acknowledged.
type VolatileWatermark struct {
	Replica  protocol.ReplicaID
	Sequence uint64
	Term     uint64 // It may exceed the term in the log, because a suppressed vote is not written.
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
		r.check.TrustDisk()
		r.suppressVote(mark.Term)
	}
}

// saveWatermark must run after each fsync and before its acknowledgement, and whenever the required log tail changes.
func (r *Replica) saveWatermark() {
	if r.node != nil {
		r.check.RecordDurableTail(r.durableTail)
	}
	if r.check.IsTrusted() && !r.isDeleted {
		r.host.volatileWatermarks.SaveWatermark(r.group, VolatileWatermark{Replica: r.id, Sequence: r.durableSequence, Term: r.term})
	}
}

// listAwaitedPeers returns the voters without which an untrusted replica cannot become trusted, as of its last poll.
func (r *Replica) listAwaitedPeers() []protocol.PeerID {
	if r.check.IsTrusted() || r.isDisqualified || r.leader != 0 {
		return nil
	}
	return r.check.ListAwaitedPeers()
}

// commitBarrier proposes an empty entry for a member that has restarted, once for each boot. It returns the index
// of that entry once it has committed, and zero before. No entry that the member acknowledged before that boot follows it,
// and no candidate that the member voted for has it.
func (l *Leader) commitBarrier(id protocol.ReplicaID, boot uint32) (index uint64) {
	r, follower := l.replica, l.getFollower(id)
	if follower.barrierBoot != boot && r.IsActive() && r.node.Propose(nil) == nil {
		follower.barrierBoot, follower.barrierIndex = boot, r.getTail().Index+1
		r.host.markDirty(r)
	}
	if follower.barrierBoot != boot || follower.barrierIndex > r.commit {
		return 0
	}
	return follower.barrierIndex
}

// MayBeRestored reports whether a replica that has run before is untrusted.
func (h *Host) MayBeRestored() bool {
	return slices.ContainsFunc(h.ordered, func(r *Replica) bool { return !r.check.IsTrusted() && r.sequence > 0 })
}

func (r *Replica) getPhase() restart.Phase {
	switch {
	case r.isDisqualified:
		return restart.PhaseDisqualified
	case r.node == nil:
		return restart.PhaseChecking
	default:
		return restart.PhaseRunning
	}
}

// mayLackEntries reports whether a rollback may have removed an acknowledged entry that the replica has not received again.
func (r *Replica) mayLackEntries() bool {
	return !r.check.IsTrusted() && r.check.MayLackEntries(r.getTail())
}

// resumeRaft ends the restart check.
func (r *Replica) resumeRaft(decision restart.Decision) {
	r.beginRollbackEvidencePeriod(decision.MayFollowGroupRestore)
	r.suppressVote(decision.SuppressedTerm)
	r.startRaft()
	// If the data directory was moved, the former machine has a volatile watermark that would validate the copy which stayed there.
	// A replica therefore makes one write after a reboot, whose watermark the other members store.
	if !r.check.IsTrusted() && r.sequence > 0 {
		r.submitWrite(r.newWrite(nil), nil)
	}
	if !decision.HasLeader {
		r.election.scheduleCampaign()
	}
}

// suppressVote makes the replica act as if it had voted in term. A vote that it cast before a
// rollback may still be in flight, in which case no peer has a watermark that reveals it.
// Nothing is written, because the next restart finds the term in the volatile watermark or polls again.
func (r *Replica) suppressVote(term uint64) {
	if term > r.term || term == r.term && r.vote == 0 {
		r.term, r.vote = term, r.id
	}
}

// enterFenceTerm makes a replica without a leader refuse the entries and vote requests of all lower terms.
// It waits for unprocessed Raft output, which may have an entry that the replica's answer to the poll would omit.
func (r *Replica) enterFenceTerm(term uint64) {
	if term <= r.term || r.leader != 0 || r.isDirty || r.isDisqualified {
		return
	}
	r.suppressVote(term)
	r.saveWatermark()
	// The group is about to resume without a voter, so it may follow a restore even if this replica is trusted.
	r.beginRollbackEvidencePeriod(true)
	if r.node != nil {
		assertNoError(r.node.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term}))
		r.host.markDirty(r)
	}
}

// checkCommittedEntries disqualifies a replica whose group has resumed without some of its committed entries, as a later term
// at one of their indexes proves. Its state could otherwise win a quorum read. Its watermarks expose the restored voters.
func (r *Replica) checkCommittedEntries(reported logTail) {
	if reported.Index <= r.commit && reported.Term > r.getTerm(r.commit) && !r.isDisqualified {
		r.sendWatermarks(r.getWatermarks())
		r.disqualifyReplica("the other voters have lost entries that this replica has committed")
	}
}

// disqualifyReplica permanently withdraws a replica whose disk may have lost promises.
// Its log stays until the group has removed it, because a recovery may need it.
func (r *Replica) disqualifyReplica(reason string) {
	if r.isDisqualified {
		return
	}
	r.host.reactor.Logger.Warn("retiring a replica that may have lost writes", "group", r.group, "evidence", reason)
	r.host.counters.RetiredCount++
	r.stopRaft()
	r.isDisqualified = true
	if r.machine != nil {
		r.submitWrite(r.newWrite(nil), nil)
	}
}

// disqualifyAllReplicas replaces a damaged log by what remains of it. Any of the replicas may have lost a vote or an acknowledged entry.
func (h *Host) disqualifyAllReplicas() {
	h.reactor.Logger.Error("the witness log is damaged; its replicas no longer vote, and stay until their groups have replaced them")
	for _, replica := range h.ordered {
		replica.disqualifyReplica("the witness log is damaged")
	}
	h.writer.rewriteLog()
}
