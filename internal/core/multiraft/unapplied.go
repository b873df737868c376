package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/ledger"
	"custody/internal/protocol"
)

// maxUnappliedCount bounds the entries that one read examines.
const maxUnappliedCount = 256

// unappliedEntry is a decoded entry that the replica has accepted, and that may be committed without its knowledge.
type unappliedEntry struct {
	logTail
	isConfigurationChange bool
	command               protocol.Message // Nil if the entry changes no record.
}

// FindLastConflict returns the position of the last unapplied entry that may change the record of id or the configuration, or zero.
// isKnown is false if there are too many such entries, or if a rollback may have removed one that the replica acknowledged.
func (r *Replica) FindLastConflict(id protocol.ObjectID) (position protocol.Position, isKnown bool) {
	tail := r.getTail()
	if tail.isBehind(r.floor) || tail.index > r.getAppliedIndex()+maxUnappliedCount {
		return 0, false
	}
	r.decodeUnapplied(tail)
	for _, entry := range slices.Backward(r.unapplied) {
		if entry.isConfigurationChange || entry.command != nil && r.ledger.MayChangeRecord(entry.command, id) {
			return protocol.NewPosition(r.ledger.GetApplied().GetGeneration(), entry.index), true
		}
	}
	return 0, true
}

// decodeUnapplied makes r.unapplied match the log. It decodes each entry once, and only if a read needs it.
func (r *Replica) decodeUnapplied(tail logTail) {
	decodedIndex := r.getAppliedIndex()
	r.unapplied = slices.DeleteFunc(r.unapplied, func(entry unappliedEntry) bool { return entry.index <= decodedIndex })
	if count := len(r.unapplied); count > 0 {
		// Logs that agree in one entry agree in all earlier ones.
		if last := r.unapplied[count-1]; last.index <= tail.index && last.term == r.getTerm(last.index) {
			decodedIndex = last.index
		} else {
			r.unapplied = nil
		}
	}
	for _, entry := range r.getEntries(decodedIndex+1, tail.index) {
		added := unappliedEntry{logTail: logTail{entry.GetTerm(), entry.GetIndex()}, isConfigurationChange: entry.GetType() != raftpb.EntryNormal}
		if !added.isConfigurationChange && len(entry.GetData()) > 0 {
			var decoded protocol.LogEntry
			assertNoError(protocol.Decode(entry.GetData(), &decoded))
			if ledger.MayChangeRecords(decoded.Command.Message) {
				added.command = decoded.Command.Message
			}
		}
		r.unapplied = append(r.unapplied, added)
	}
}
