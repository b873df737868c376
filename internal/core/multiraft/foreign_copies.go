package multiraft

import (
	"time"

	"custody/internal/protocol"
)

// rollbackEvidencePeriod exceeds the time within which a running holder asks about each of its copies.
const rollbackEvidencePeriod = 15 * time.Minute

// A receiver stores a copy only after the entry that prepares its transfer has committed. A copy that
// the committed log has not prepared is therefore foreign: it proves that every voter with that entry has lost it.

// ListUnpreparedCopies returns the indexes of the copies that isSelected accepts, and that the retained entries show to be foreign.
// The result is proof only if the ledger reflects every entry that was committed before the copies were named.
func (l *Leader) ListUnpreparedCopies(copies []protocol.CopyRef, isSelected func(index int) bool) (indexes []int) {
	applied := l.GetLedger().GetApplied()
	firstIndex, err := l.replica.entries.FirstIndex()
	assertNoError(err)
	isPrepared := map[protocol.Position]map[protocol.ObjectID]bool{}
	for index, ref := range copies {
		position := protocol.Position(ref.Transfer)
		if position.GetGeneration() != applied.GetGeneration() || position.GetIndex() < firstIndex || !isSelected(index) {
			continue
		}
		if isPrepared[position] == nil && position <= applied {
			isPrepared[position] = l.listPreparedObjects(position.GetIndex())
		}
		if !isPrepared[position][ref.Object] {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (l *Leader) listPreparedObjects(entryIndex uint64) map[protocol.ObjectID]bool {
	objects := map[protocol.ObjectID]bool{}
	decoded, err := decodeEntry(l.replica.getEntries(entryIndex, entryIndex)[0])
	if assertNoError(err); decoded.command == nil {
		return objects
	}
	switch command := decoded.command.Command.Message.(type) {
	case *protocol.PrepareStore:
		for index := range command.Items {
			objects[command.Items[index].Object] = true
		}
	case *protocol.PrepareHandoff:
		position := protocol.NewPosition(l.GetLedger().GetApplied().GetGeneration(), entryIndex)
		for _, ref := range command.Copies {
			// The refused handoff of a foreign copy can take the position of that copy's own transfer.
			if protocol.Position(ref.Transfer) < position {
				objects[ref.Object] = true
			}
		}
	}
	return objects
}

// beginRollbackEvidencePeriod runs when a replica resumes. A period that its previous process has not finished begins again.
func (r *Replica) beginRollbackEvidencePeriod(tally pollTally) {
	hasGroupRun := r.sequence > 0 || tally.freshest.index > BootstrapIndex
	if !r.isTrusted && (hasGroupRun && !tally.hasLeader || tally.acceptsRollbackEvidence) {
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

// MayBeRestored reports whether the leader's replica has recently resumed after a reboot, in a group without a leader.
func (l *Leader) MayBeRestored() bool { return l.reactor.GetNow() < l.replica.rollbackEvidenceDeadline }

// DisqualifyGroup stops a group whose log a foreign copy of holder contradicts, so that a recovery adopts such copies.
// Any peer can claim one. So it does nothing unless MayBeRestored holds.
func (l *Leader) DisqualifyGroup(holder protocol.PeerID) {
	r := l.replica
	if !l.IsCurrent() || l.reactor.GetNow() >= r.rollbackEvidenceDeadline {
		return
	}
	l.reactor.Logger.Error("the witnesses of a group have lost entries, probably by a restore: run 'custody recover-group --all --accept-lost-writes'",
		"group", r.group, "remote_id", holder)
	proof := &protocol.RecordWatermarks{Group: r.group}
	for _, member := range l.GetRoute().Members {
		proof.Watermarks = append(proof.Watermarks, protocol.Watermark{Replica: member.Replica, Sequence: rolledBackSequence})
	}
	for _, member := range l.GetRoute().Members {
		if member.Replica != r.id {
			l.reactor.Notify(member.Peer, proof)
		}
	}
	r.mergeWatermarks(proof.Watermarks)
}

// IsMajorityRolledBack reports whether marks prove a rollback of most voters of route, as those of DisqualifyGroup do.
func IsMajorityRolledBack(route protocol.Route, marks []protocol.Watermark) bool {
	rolledBackCount := 0
	for _, mark := range marks {
		if member, isMember := route.FindReplica(mark.Replica); isMember && !member.IsLearner && mark.Sequence == rolledBackSequence {
			rolledBackCount++
		}
	}
	return rolledBackCount > route.CountVoters()/2
}
