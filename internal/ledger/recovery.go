package ledger

import (
	"slices"

	"custody/internal/protocol"
)

// recoveryState exists from the start of a generation until every peer's copies have been offered to it.
type recoveryState struct {
	isActive bool
	// base is the position below which the surviving replica knew the outcome of every transfer.
	base       protocol.Position
	tombstones map[protocol.ObjectID]protocol.Version // The lowest adoptable version of each object deleted since.
}

func newRecoveryState(base protocol.Position) recoveryState {
	return recoveryState{isActive: true, base: base, tombstones: map[protocol.ObjectID]protocol.Version{}}
}

func (l *Ledger) addTombstone(id protocol.ObjectID) {
	if l.recovery.isActive {
		l.recovery.tombstones[id] = protocol.Version(l.getFirstUndecided())
	}
}

// getFirstUndecided returns the position below which every transfer has committed or aborted.
func (l *Ledger) getFirstUndecided() protocol.Position {
	if len(l.transfers) > 0 {
		return protocol.Position(l.transfers[0].ID)
	}
	return l.applied + 1
}

// BeginGeneration turns the state of a surviving replica, or an empty ledger,
// into the first state of the generation of route. The survivor may lack
// committed entries, so each record is refused until Adopt confirms it.
func (l *Ledger) BeginGeneration(route protocol.Route) {
	if !l.recovery.isActive {
		l.recovery = newRecoveryState(l.getFirstUndecided())
	}
	if route.Position.GetGeneration() > l.applied.GetGeneration()+1 {
		// A generation in between may have adopted a copy that this state knows as obsolete, and wiped the others.
		l.recovery = newRecoveryState(0)
	}
	for len(l.transfers) > 0 {
		l.closeTransfer(l.transfers[0])
	}
	l.objects.Scan(func(entry indexEntry) bool {
		entry.object.Damage = protocol.CodeUnrecovered
		return true
	})
	l.applied, l.route = route.Position, route
	l.outcomes, l.keys = outcomeWindow{horizon: route.Position}, outcomeWindow{horizon: route.Position}
}

// CheckGeneration refuses a recovery command that was prepared for another generation.
// Its listing may lack copies that were made since, and name copies that were wiped since.
func (l *Ledger) CheckGeneration(command protocol.Command) *protocol.Error {
	var expected protocol.Generation
	switch command := command.(type) {
	case *protocol.Adopt:
		expected = command.Generation
	case *protocol.FinishRecovery:
		expected = command.Generation
	}
	if actual := l.applied.GetGeneration(); expected != 0 && expected != actual {
		return protocol.NewError(protocol.CodeSuperseded,
			"group %d is in generation %d, but the copies were listed for generation %d, so run the recovery again", l.route.Group, actual, expected)
	}
	return nil
}

// IsRecovering reports whether some peer may hold a copy that the group has not been offered.
func (l *Ledger) IsRecovering() bool { return l.recovery.isActive }

// isUnrecovered reports whether the ledger cannot vouch for an object. current is nil if it has no record.
func (l *Ledger) isUnrecovered(id protocol.ObjectID, current *object) bool {
	if current != nil {
		return current.Damage == protocol.CodeUnrecovered
	}
	// An object that was deleted in an earlier generation may have been stored again in its lost entries.
	return l.recovery.isActive && protocol.Position(l.recovery.tombstones[id]).GetGeneration() < l.applied.GetGeneration()
}

// isAdoptable reports whether a copy that is not the vouched current one could still be adopted.
// Once false for a copy, it stays false.
func (l *Ledger) isAdoptable(ref protocol.CopyRef, current *object) bool {
	position := protocol.Position(ref.Transfer)
	switch {
	case position.GetGeneration() >= l.applied.GetGeneration():
		return false
	case current != nil && current.Label.Transfer == ref.Transfer:
		return current.Damage == protocol.CodeUnrecovered
	case !l.recovery.isActive || position < l.recovery.base || ref.Version < l.recovery.tombstones[ref.Object]:
		return false
	case current == nil:
		return true
	default:
		return ref.Version > current.Label.Version ||
			ref.Version == current.Label.Version && current.Damage == protocol.CodeUnrecovered
	}
}

func (l *Ledger) adoptCopies(now protocol.Timestamp, command *protocol.Adopt) protocol.Message {
	codes := slices.Repeat([]protocol.Code{protocol.CodeSuperseded}, len(command.Labels))
	for index, label := range command.Labels {
		target := l.findObject(label.Object)
		if !l.isAdoptable(label.GetRef(), target) {
			continue
		}
		codes[index] = protocol.CodeOK
		if target == nil {
			target = l.insertObject(protocol.Record{Label: label})
		} else if target.Label.Version != label.Version {
			l.releaseCopy(target)
			target.Name, target.Attributes = nil, nil
		}
		l.beginEpoch(target, label, command.Holder, now)
	}
	return &protocol.Outcome{Codes: codes}
}

func (l *Ledger) describeObject(command *protocol.Describe) protocol.Message {
	if target := l.findObject(command.Object); target != nil && target.Label.Version == command.Version && len(target.Name) == 0 {
		target.Name, target.Attributes = command.Name, command.Attributes
	}
	return &protocol.Done{}
}
