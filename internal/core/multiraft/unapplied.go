package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

// maxUnappliedCount bounds the entries that one read examines.
const maxUnappliedCount = 256

// unappliedEntry is a decoded entry that the replica has accepted, and that may be committed without its knowledge.
type unappliedEntry struct {
	logTail
	isConfigurationChange bool
	mayChange             statemachine.ConflictTest // Nil if the entry changes no record.
}

// FindLastConflict returns the position of the last unapplied entry that may change the record of id or the configuration, or zero.
// isKnown is false if there are too many such entries, or if a rollback may have removed one that the replica acknowledged.
func (r *Replica) FindLastConflict(id protocol.ObjectID) (position protocol.Position, isKnown bool) {
	tail := r.getTail()
	if r.mayLackEntries() || tail.Index > r.getAppliedIndex()+maxUnappliedCount {
		return 0, false
	}
	r.decodeUnapplied(tail)
	for _, entry := range slices.Backward(r.unapplied) {
		if entry.isConfigurationChange || entry.mayChange != nil && entry.mayChange(id) {
			return protocol.NewPosition(r.machine.GetApplied().GetGeneration(), entry.Index), true
		}
	}
	return 0, true
}

// decodeUnapplied makes r.unapplied match the log. It decodes each entry once, and only if a read needs it.
func (r *Replica) decodeUnapplied(tail logTail) {
	decodedIndex := r.getAppliedIndex()
	r.unapplied = slices.DeleteFunc(r.unapplied, func(entry unappliedEntry) bool { return entry.Index <= decodedIndex })
	if count := len(r.unapplied); count > 0 {
		// Logs that agree in one entry agree in all earlier ones.
		if last := r.unapplied[count-1]; last.Index <= tail.Index && last.Term == r.getTerm(last.Index) {
			decodedIndex = last.Index
		} else {
			r.unapplied = nil
		}
	}
	for _, entry := range r.getEntries(decodedIndex+1, tail.Index) {
		added := unappliedEntry{logTail: logTail{Term: entry.GetTerm(), Index: entry.GetIndex()}, isConfigurationChange: entry.GetType() != raftpb.EntryNormal}
		if command := getCommand(entry); len(command) > 0 {
			var err error
			added.mayChange, err = r.machine.DecodeConflictTest(command)
			assertNoError(err)
		}
		r.unapplied = append(r.unapplied, added)
	}
}
