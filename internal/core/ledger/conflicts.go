package ledger

import (
	"slices"

	"custody/internal/protocol"
)

// MayChangeRecords reports whether command can change any result of GetRecord. It assumes so of a command that it does not know.
func MayChangeRecords(command protocol.Message) bool {
	switch command := command.(type) {
	case *protocol.PrepareHandoff, *protocol.PrepareStore, *protocol.Abort:
		return false
	case *protocol.ConfirmWipes:
		return command.AssumesFork
	default:
		return true
	}
}

// MayChangeRecord reports whether command can change the result of GetRecord(id), if it is applied in this or any later state.
func (l *Ledger) MayChangeRecord(command protocol.Message, id protocol.ObjectID) bool {
	switch command := command.(type) {
	case *protocol.Commit:
		if pending := l.findTransfer(command.Transfer); pending != nil {
			return slices.Contains(pending.Objects, id)
		}
		return protocol.Position(command.Transfer) > l.applied
	case *protocol.Delete:
		return command.Object == id
	case *protocol.ReportDamage:
		return slices.ContainsFunc(command.Copies, func(ref protocol.CopyRef) bool { return ref.Object == id })
	default:
		return MayChangeRecords(command)
	}
}
