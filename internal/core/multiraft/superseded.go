package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/ledger"
	"custody/internal/protocol"
)

// IsSuperseded reports whether the replica's generation has a running successor.
// The replica is then stopped, and stays on the disk until DeleteSuperseded.
func (r *Replica) IsSuperseded() bool { return r.poll != nil && r.poll.isFinal }

// isRemovalKnown reports whether the appliedCount voters that have applied newest, which omits this replica, no longer need it.
// Within a generation half of them suffice: every majority then has one, from which the others adopt the commit.
func (r *Replica) isRemovalKnown(newest protocol.Route, appliedCount int) bool {
	voterCount := newest.CountVoters()
	if newest.Position.GetGeneration() == r.getRoute().Position.GetGeneration() && voterCount > protocol.MinVoterCount {
		return 2*appliedCount >= voterCount
	}
	return 2*appliedCount > voterCount
}

// handleRemoval runs once isRemovalKnown holds for newest.
func (r *Replica) handleRemoval(newest protocol.Route) {
	if newest.Position.GetGeneration() == r.getRoute().Position.GetGeneration() {
		r.host.deleteReplica(r)
		return
	}
	r.stopRaft()
	r.poll = &poll{isFinal: true}
}

// applyProvenEntries applies the entries that are known to be committed, and returns the rest.
func (r *Replica) applyProvenEntries() ledger.UnconfirmedLog {
	provenCommit := r.ledger.GetProvenCommit(r.getUnconfirmedLog())
	r.commit = max(r.commit, min(provenCommit, r.getTail().index))
	// Later entries may differ from those that the lost majority committed, and would make current copies obsolete.
	assertNoError(r.applyThrough(r.commit))
	return r.getUnconfirmedLog()
}

func (r *Replica) getUnconfirmedLog() ledger.UnconfirmedLog {
	log := ledger.UnconfirmedLog{LastTerm: r.getTail().term}
	for _, entry := range r.getEntries(r.getAppliedIndex()+1, r.getTail().index) {
		var decoded protocol.LogEntry
		if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			assertNoError(protocol.Decode(entry.GetData(), &decoded))
		}
		log.Entries = append(log.Entries, decoded)
	}
	return log
}

// CreateMergePages returns what a superseded replica contributes to the next generation.
func (r *Replica) CreateMergePages() []*protocol.MergeSurvivor {
	pages, err := r.ledger.CreateMergePages(protocol.Member{Peer: r.host.reactor.Self, Replica: r.id}, r.applyProvenEntries())
	assertNoError(err)
	return pages
}

// IsDeleted reports whether the replica has left its Host.
func (r *Replica) IsDeleted() bool { return r.isDeleted }

// DeleteSuperseded deletes a superseded replica, unless it is already deleted.
func (r *Replica) DeleteSuperseded() {
	if !r.isDeleted {
		r.host.deleteReplica(r)
	}
}
