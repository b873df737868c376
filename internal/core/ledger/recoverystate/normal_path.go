package recoverystate

import (
	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// These methods are the points at which a recovery changes an ordinary read, write, handoff or copy status.
// On a nil State none of them has an effect. In each, current is the object's record, or nil if it has none.

// IsClosed reports whether the group refuses every read and write.
func (s *State) IsClosed() bool { return s != nil && s.progress.isClosed }

// MayAddStripes reports whether the ledger of a source replica may still be merged, which can add stripes, members and parity objects.
func (s *State) MayAddStripes() bool { return s.IsClosed() || s.IsAwaitingWitness() }

// MayLackRecords reports whether an unasked peer may have an object, so that the absence of its record proves nothing.
func (s *State) MayLackRecords() bool { return s.IsRunning() && !s.progress.confirmsAbsence }

// isUnrecovered reports whether the ledger cannot confirm an object.
func (s *State) isUnrecovered(id protocol.ObjectID, current *records.Object) bool {
	switch {
	case s.progress.isClosed:
		return true
	case current != nil:
		return current.Damage == protocol.CodeUnrecovered
	default: // An object that was deleted in an earlier generation may have been stored again in its lost entries.
		return s.MayLackRecords() && isInherited(s.ledger, s.versions.metadata.tombstones[id].MinVersion)
	}
}

// IsVersionUndecided reports whether a quarantined copy may be an acknowledged store that has created an object, or replaced its recorded version.
func (s *State) IsVersionUndecided(id protocol.ObjectID) bool {
	if !s.hasForkedVersion(id) {
		return false
	}
	recorded, _ := s.ledger.Records.FindRecordedCopy(id)
	return recorded.Version < s.versions.findForkedVersion(id)
}

// CountUndecidedObjects returns the number of objects for which IsVersionUndecided holds.
func (s *State) CountUndecidedObjects() (count int) {
	if s == nil {
		return 0
	}
	for id := range s.versions.quarantined {
		if s.IsVersionUndecided(id) {
			count++
		}
	}
	return count
}

// CheckRead returns an error with CodeUnrecovered if neither current nor "not found" is known to be the right answer.
func (s *State) CheckRead(id protocol.ObjectID, current *records.Object) *protocol.Error {
	var format string
	switch {
	case s.IsClosed():
		format = "group %d is being rebuilt, and waits for peers that may have a newer version of object %s"
	case s != nil && s.isUnrecovered(id, current):
		format = "group %d was rebuilt and has not found a copy of object %s"
	case s.IsVersionUndecided(id):
		format = "group %d keeps a copy of object %s whose store it may have lost: see --save and --discard of 'custody recover-group'"
	default:
		return nil
	}
	return protocol.NewError(protocol.CodeUnrecovered, format, s.ledger.GetGroupConfig().Group, id)
}

// AdjustPrecondition returns code, the result of comparing a precondition with current, or CodeUnrecovered if that result may be wrong.
// In a closed group every write fails.
func (s *State) AdjustPrecondition(id protocol.ObjectID, current *records.Object, condition protocol.Condition, code protocol.Code) protocol.Code {
	if s == nil || condition == protocol.ConditionNone && !s.progress.isClosed {
		return code
	}
	// Once every peer has been asked, no copy will replace an unrecovered record, so a client may name that record.
	isRecordFinal := condition == protocol.ConditionRecorded && current != nil && (s.phase != phaseRunning || s.progress.isComplete)
	if s.isUnrecovered(id, current) && !isRecordFinal || code == protocol.CodePreconditionFailed && s.IsVersionUndecided(id) {
		return protocol.CodeUnrecovered
	}
	return code
}

// RecordOverwrite ends the inherited versions of an object whose record, with the label replaced, is overwritten or deleted.
// A create ends none. Nor does its replacement if the group confirms absences, because the client may have taken the name for unused.
func (s *State) RecordOverwrite(replaced protocol.Label) {
	if s != nil && (s.HasQuarantine() || s.phase == phaseFinished) && (isInherited(s.ledger, replaced.Version) || s.MayLackRecords()) {
		s.versions.addTombstone(replaced.Object, getFirstVersion(s.ledger.getGeneration()))
	}
}

// GetAbsentDeleteCode returns the result of a delete whose precondition holds, and whose object has no record.
func (s *State) GetAbsentDeleteCode(command *protocol.Delete) protocol.Code {
	switch {
	case command.WithholdsKeptVersions && s.hasForkedVersion(command.Object) && !s.MayLackRecords():
		return protocol.CodeOK
	case s == nil || !s.isUnrecovered(command.Object, nil):
		return protocol.CodeNotFound
	case s.progress.isComplete:
		return protocol.CodeUnrecovered
	default: // A peer is unasked. The delete succeeds, and its tombstone ends any copy on that peer.
		return protocol.CodeOK
	}
}

func (s *State) hasForkedVersion(id protocol.ObjectID) bool {
	return s != nil && s.versions.findForkedVersion(id) != 0
}

// RecordDelete follows a successful delete. deleted is the label of the removed record, or nil.
// nextVersion is the lowest version that a store could still commit when the delete began.
func (s *State) RecordDelete(command *protocol.Delete, deleted *protocol.Label, nextVersion protocol.Version) {
	if s == nil {
		return
	}
	// The client may have created the object and known of no earlier version, so such a version is only withheld.
	withholdsInherited := s.progress.confirmsAbsence || command.WithholdsKeptVersions && s.hasForkedVersion(command.Object)
	if s.MayLackRecords() {
		s.versions.addTombstone(command.Object, nextVersion)
	}
	if deleted != nil {
		s.RecordOverwrite(*deleted)
	}
	if withholdsInherited {
		s.WithholdVersions(command.Object, getFirstVersion(s.ledger.getGeneration()))
	}
}

// GetNextEpoch returns the successor of an object's epoch, whose copy has the given transfer.
func (s *State) GetNextEpoch(epoch uint64, transfer protocol.TransferID) uint64 {
	if s.HasExtendedMetadata() && isInherited(s.ledger, transfer) {
		epoch = max(epoch, uint64(s.ledger.getGeneration())*protocol.EpochsPerGeneration)
	}
	return epoch + 1
}

// IsUnverified reports whether a copy was adopted, so that no committed handoff of this generation has checked its digest.
func (s *State) IsUnverified(label protocol.Label) bool {
	return s != nil && (isInherited(s.ledger, label.Transfer) || s.versions.metadata.undecided[protocol.CopyRef{Object: label.Object, Transfer: label.Transfer}])
}

// IsQuarantined reports whether a copy must stay although its version is not the recorded one.
// Only an inherited version can be, because a generation knows the outcome of each of its own stores.
func (s *State) IsQuarantined(ref protocol.CopyRef, current *records.Object) bool {
	if s == nil || s.phase == phaseWithoutMetadata || !isInherited(s.ledger, ref.Version) || ref.Object.IsParity() || current != nil && current.Label.Version == ref.Version {
		return false
	}
	known := source{s.versions.metadata, s.versions.quarantined[ref.Object]}
	if s.NeedsUpgrade() && current != nil && ref.Version < known.getLegacyLimits(s.ledger.GetApplied(), current.Label).UnprovenBelow {
		return ref.Version >= known.tombstones[ref.Object].MinVersion
	}
	if listed := findVersion(known.versions, ref.Version); listed != nil {
		// One verified copy of a version suffices.
		if best := &listed.Record; best.Label.Transfer != ref.Transfer && best.Damage == protocol.CodeOK && !s.IsUnverified(best.Label) {
			return false
		}
	}
	return known.classifyVersion(ref.Object, ref.Version) != protocol.VersionObsolete
}

// AdjustCopyStatus takes the status of a copy that is neither current nor pending, which is spare or obsolete by the records alone.
func (s *State) AdjustCopyStatus(ref protocol.CopyRef, current *records.Object, status protocol.CopyStatus) protocol.CopyStatus {
	switch {
	case status == protocol.CopyStatusSpare && s.IsRunning() && current.Damage == protocol.CodeUnrecovered && isInherited(s.ledger, ref.Transfer):
		return protocol.CopyStatusUnadopted
	case status == protocol.CopyStatusObsolete && ref.Object.IsParity() && s.MayAddStripes() && isInherited(s.ledger, ref.Transfer) &&
		(current == nil || current.Label.Version != ref.Version): // Otherwise a handoff has verified its successor.
		return protocol.CopyStatusUnknown
	case !s.IsQuarantined(ref, current):
		return status
	}
	switch listed := findVersion(s.versions.quarantined[ref.Object], ref.Version); {
	case listed != nil && listed.Record.Damage != protocol.CodeOK && listed.Record.Damage != protocol.CodeUnrecovered:
		return protocol.CopyStatusSpare
	case listed == nil && s.phase == phaseRunning: // An Adopt may still make it current.
		return protocol.CopyStatusUnknown
	default:
		return protocol.CopyStatusOrphaned
	}
}

// CommitQuarantinedCopy lists the copy that a handoff of a quarantined version has created and verified. It does nothing without a quarantine.
func (s *State) CommitQuarantinedCopy(label protocol.Label, commit protocol.EpochRecord) {
	if s.HasQuarantine() {
		delete(s.versions.metadata.undecided, protocol.CopyRef{Object: label.Object, Transfer: label.Transfer})
		s.addCopy(s.versions.resolveLabel(label), protocol.CodeOK, commit)
	}
}

// RecordDamage sets the damage of a quarantined version, if ref on holder is its listed copy.
func (s *State) RecordDamage(holder protocol.PeerID, ref protocol.CopyRef, damage protocol.Code) {
	if s == nil {
		return
	}
	if known := findVersion(s.versions.quarantined[ref.Object], ref.Version); known != nil && known.Record.Label.Transfer == ref.Transfer && known.Record.GetHolder() == holder {
		known.Record.Damage = damage
	}
}
