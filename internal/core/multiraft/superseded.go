package multiraft

// IsSuperseded reports whether the replica's generation has a running successor.
// The replica is then stopped, and stays on the disk until DeleteSuperseded.
func (r *Replica) IsSuperseded() bool { return r.isSuperseded }

// ListUnappliedCommands returns the term of the last entry, and one element for each entry beyond the applied index.
// The element is empty if the entry has no command.
func (r *Replica) ListUnappliedCommands() (lastTerm uint64, commands [][]byte) {
	for _, entry := range r.getEntries(r.getAppliedIndex()+1, r.getTail().Index) {
		commands = append(commands, getCommand(entry))
	}
	return r.getTail().Term, commands
}

// ApplyCommittedEntries makes a superseded or deleted replica apply its log up to its own commit index, or up to
// provenCommit if the caller knows that this is committed too.
func (r *Replica) ApplyCommittedEntries(provenCommit uint64) {
	r.commit = max(r.commit, min(provenCommit, r.getTail().Index))
	// Later entries may differ from those that the lost majority committed, and would make current copies obsolete.
	assertNoError(r.applyThrough(r.commit))
}

// IsDeleted reports whether the replica has left its Host.
func (r *Replica) IsDeleted() bool { return r.isDeleted }

// DeleteSuperseded deletes a superseded replica, unless it is already deleted.
func (r *Replica) DeleteSuperseded() {
	if !r.isDeleted {
		r.host.deleteReplica(r)
	}
}
