package ledger

import "custody/internal/protocol"

// getUnrecognizedStatus returns the status of a copy that is neither current nor pending. current is nil if its object has no record.
func (l *Ledger) getUnrecognizedStatus(ref protocol.CopyRef, current *object) protocol.CopyStatus {
	state, kept := &l.recovery, findVersion(l.recovery.kept[ref.Object], ref.Version)
	switch isRescuable := l.isRescuable(ref, current); {
	case isRescuable && state.isActive && current.Damage == protocol.CodeUnrecovered && l.isInherited(protocol.Position(ref.Transfer)):
		return protocol.CopyStatusUnadopted
	case isRescuable:
		return protocol.CopyStatusSpare
	case !l.isKept(ref, current):
		return protocol.CopyStatusObsolete
	case kept != nil && kept.Record.Damage != protocol.CodeOK && kept.Record.Damage != protocol.CodeUnrecovered:
		return protocol.CopyStatusSpare
	case state.isActive && kept == nil:
		return protocol.CopyStatusUnknown
	default:
		return protocol.CopyStatusOrphaned
	}
}

// isVerified reports whether a listed copy makes the other copies of its version obsolete.
func (l *Ledger) isVerified(label protocol.Label, damage protocol.Code) bool {
	transfer := label.Transfer
	return damage == protocol.CodeOK && !l.recovery.undecided[protocol.CopyRef{Object: label.Object, Transfer: transfer}] && !l.isInherited(protocol.Position(transfer))
}

// isRescuable reports whether a copy that is not the recognized one may be the source of a handoff of the record.
//
// The copy itself does not become current, because its holder may be wiping it on an earlier CopyStatusObsolete,
// and nobody has verified it. The commit of the handoff compares the new copy with the record's digest.
func (l *Ledger) isRescuable(ref protocol.CopyRef, current *object) bool {
	return current != nil && ref.Version == current.Label.Version && !l.isVerified(current.Label, current.Damage)
}

// isKept reports whether a copy must stay although its version is not the recorded one.
// A generation knows the outcome of each of its own stores.
func (l *Ledger) isKept(ref protocol.CopyRef, current *object) bool {
	if !l.recovery.hasEvidence() || !l.isInherited(protocol.Position(ref.Version)) || current != nil && current.Label.Version == ref.Version {
		return false
	}
	known := l.getSource(ref.Object, nil)
	if l.NeedsUpgrade() && current != nil && ref.Version < known.getLegacyLimits(l.applied, current.Label).UnprovenBelow {
		return ref.Version >= known.tombstones[ref.Object].MinVersion
	}
	if listed := findVersion(known.versions, ref.Version); listed != nil {
		if best := &listed.Record; best.Label.Transfer != ref.Transfer && l.isVerified(best.Label, best.Damage) {
			return false
		}
	}
	return known.judgeVersion(ref.Object, ref.Version) != protocol.VerdictObsolete
}
