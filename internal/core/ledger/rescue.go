package ledger

import "custody/internal/protocol"

// getUnrecognizedStatus returns the status of a copy that is neither current nor pending. current is nil if its object has no record.
func (l *Ledger) getUnrecognizedStatus(ref protocol.CopyRef, current *object) protocol.CopyStatus {
	isRescuable := l.isRescuable(ref, current)
	switch isAdoptable := l.recovery.isActive && l.isAdoptable(ref, current); {
	case isAdoptable && isRescuable:
		return protocol.CopyStatusUnadopted
	case isAdoptable || l.mayBeRestored(ref, current):
		return protocol.CopyStatusUnknown
	case isRescuable:
		return protocol.CopyStatusSpare
	case l.isOrphaned(ref, current):
		return protocol.CopyStatusOrphaned
	default:
		return protocol.CopyStatusObsolete
	}
}

// isRescuable reports whether a copy that is not the recognized one may be the source of a handoff.
//
// The copy itself never becomes current, because its holder may be wiping it on an earlier CopyStatusObsolete,
// and nobody has verified it. The commit of the handoff compares the new copy with the record's digest.
func (l *Ledger) isRescuable(ref protocol.CopyRef, current *object) bool {
	if current == nil || ref.Version != current.Label.Version {
		return false
	}
	// A recovery adopts a copy by its label, so only its next handoff verifies it.
	isUnverified := l.isInherited(protocol.Position(current.Label.Transfer))
	return current.Damage != protocol.CodeOK || isUnverified
}

// isOrphaned reports whether a copy of an earlier generation may hold the last acknowledged or the last readable version of its object.
func (l *Ledger) isOrphaned(ref protocol.CopyRef, current *object) bool {
	switch state := &l.recovery; {
	case !state.isActive && !state.retainsEvidence || !l.isInherited(protocol.Position(ref.Transfer)):
		return false
	case state.isDecided(ref) || ref.Version < state.tombstones[ref.Object]:
		return false
	case current == nil || ref.Version > current.Label.Version:
		return true
	default:
		// A label does not show whether its store committed.
		return current.Damage != protocol.CodeOK && l.isInherited(protocol.Position(current.Label.Version))
	}
}
