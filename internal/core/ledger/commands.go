package ledger

import (
	"slices"

	"custody/internal/core/ledger/stripes"
	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

// A new command needs:
//
//   - a handler, which Apply calls;
//   - a case in Validate, for the limits that do not depend on the state;
//   - a case in findConflictTest, unless it may change any record;
//   - for new state, a section in encodeSections and readSections of snapshot.go.
//
// Every replica must apply it alike, so it also needs a protocol.FormatVersion.

// Apply executes the committed entry at a Raft index and returns the command's reply.
func (l *Ledger) Apply(index uint64, entry *protocol.LogEntry) protocol.Message {
	l.Skip(index)
	l.entryTime = entry.Time
	l.records.ReleaseRecentHistories()
	l.timeline.RecordCommand(l.applied, entry.Proposal)
	defer removeEndedVersions(l)
	defer l.uploads.FinishEntry(l.uploads.CountReleased())
	switch command := entry.Command.Message.(type) {
	case *protocol.PrepareHandoff:
		return l.prepareHandoff(entry, command)
	case *protocol.PrepareStore:
		return l.prepareStore(entry, command)
	case *protocol.Stage:
		stripes.GetStaging(l.stripes).StageItems(command)
		return &protocol.Done{}
	case *protocol.PrepareDerivation:
		return l.prepareDerivation(entry, command)
	case *protocol.RemoveParity:
		if !l.recovery.MayAddStripes() { // Until then a stripe may only seem to lack its members or its rows.
			l.stripes.GetGuard().RemoveParity(command)
		}
		return &protocol.Done{}
	case *protocol.ReleaseParity:
		l.stripes.GetGuard().ReleaseParity(entry.Caller.ID, command, l.recovery.MayAddStripes())
		return &protocol.Done{}
	case *protocol.SetParityPolicy:
		l.stripes.SetPolicy(command.Policy)
		return &protocol.Done{}
	case *protocol.MarkHolders:
		l.stripes.MarkHolders(command)
		return &protocol.Done{}
	case *protocol.ClearFormerHolder:
		l.stripes.ClearFormerHolder(command)
		return &protocol.Done{}
	case *protocol.Commit:
		return l.commitTransfer(entry, command)
	case *protocol.Abort:
		return l.abortTransfer(entry.Caller.ID, command)
	case *protocol.Delete:
		return l.deleteObject(command)
	case *protocol.OpenUpload:
		return l.uploads.OpenUpload(entry.Caller.ID, command)
	case *protocol.EndUpload:
		return l.uploads.EndUpload(entry.Caller.ID, command)
	case *protocol.CollectUploads:
		return l.uploads.CollectUploads(command)
	case *protocol.DiscardOrphanedChunks:
		return l.uploads.DiscardOrphanedChunks()
	case *protocol.TrimUpload:
		return l.uploads.TrimUpload(command)
	case *protocol.ReportDamage:
		return l.recordDamage(entry.Caller.ID, command)
	case *protocol.ConfirmWipes:
		l.wipes.removeWipes(command.Copies)
		return &protocol.Done{}
	case *protocol.DeclareFork:
		l.timeline.AddDivergentTransfers(command.ForeignTransfers)
		if command.AssumesFork {
			l.recovery.AssumeFork()
		}
		return &protocol.Done{}
	case *protocol.Describe:
		l.records.DescribeObject(command)
		return &protocol.Done{}
	case *protocol.AddDisputes:
		l.disputes.AddDisputes(command)
		return &protocol.Done{}
	case *protocol.EndDisputes:
		l.disputes.EndDisputes(command)
		return &protocol.Done{}
	case *protocol.SetMonitors:
		l.monitors = protocol.MonitorSet{Position: l.applied, Peers: command.Peers}
		return &protocol.Done{}
	case *protocol.SetCollections:
		return l.collections.SetCollections(command.States...)
	case *protocol.ChangeCollection:
		return l.collections.ChangeCollection(command.State)
	case *protocol.RaiseFormat:
		l.RaiseFormat(command.Version)
		return &protocol.Done{}
	case *protocol.Adopt, *protocol.RecordProgress, *protocol.MergeSurvivor, *protocol.DiscardVersions, *protocol.FinishRecovery:
		return l.getRecoveryOrEmpty().ApplyCommand(command, entry.Time)
	default:
		return newInvalidError("%s is not a command", protocol.GetMessageName(command))
	}
}

// findConflictTest returns nil if command can change neither the location of a document nor the refusal to read one. A quorum read does not wait for such a command.
func (l *Ledger) findConflictTest(command protocol.Message) statemachine.ConflictTest {
	switch command := command.(type) {
	case *protocol.PrepareHandoff, *protocol.PrepareStore, *protocol.Stage, *protocol.Abort, *protocol.ConfirmWipes, *protocol.SetMonitors, *protocol.OpenUpload:
		return nil
	case *protocol.PrepareDerivation, *protocol.RemoveParity, *protocol.ReleaseParity, *protocol.MarkHolders, *protocol.ClearFormerHolder:
		return nil
	case *protocol.SetCollections, *protocol.ChangeCollection, *protocol.SetParityPolicy:
		return nil
	case *protocol.EndUpload, *protocol.CollectUploads, *protocol.DiscardOrphanedChunks, *protocol.TrimUpload:
		return protocol.ObjectID.IsChunk
	case *protocol.DeclareFork:
		if !command.AssumesFork {
			return nil
		}
	case *protocol.Commit:
		return func(id protocol.ObjectID) bool {
			if pending := l.transfers.FindTransfer(command.Transfer); pending != nil {
				return slices.Contains(pending.Objects, id) || id.IsChunk() && pending.IsStore() && slices.ContainsFunc(pending.Objects, isDocument)
			}
			return protocol.Position(command.Transfer) > l.applied
		}
	case *protocol.Delete:
		return func(id protocol.ObjectID) bool { return command.Object == id || id.IsChunk() }
	case *protocol.ReportDamage:
		return func(id protocol.ObjectID) bool {
			return slices.ContainsFunc(command.Copies, func(ref protocol.CopyRef) bool { return ref.Object == id })
		}
	}
	return func(protocol.ObjectID) bool { return true }
}

func isDocument(id protocol.ObjectID) bool { return id.GetKind() == protocol.KindDocument }

// DecodeCommand returns the contents of a Raft entry. An empty command gives the zero value.
func DecodeCommand(command []byte) (*protocol.LogEntry, error) {
	entry := &protocol.LogEntry{}
	if len(command) == 0 {
		return entry, nil
	}
	err := protocol.Decode(command, entry)
	// A witness that cannot decode a raise acknowledges no later entry, whose new fields it would ignore.
	if raise, isRaise := entry.Command.Message.(*protocol.RaiseFormat); isRaise && err == nil {
		err = raise.Version.CheckSupport()
	}
	entry.Command.Message = protocol.ConvertCommandFromBase(entry.Command.Message)
	return entry, err
}

// ApplyCommand is Apply for an encoded entry.
func (l *Ledger) ApplyCommand(index uint64, command []byte) (proposal uint64, reply protocol.Message, err error) {
	entry, err := DecodeCommand(command)
	if err != nil {
		return 0, nil, err
	}
	return entry.Proposal, l.Apply(index, entry), nil
}

// DecodeConflictTest is findConflictTest for an encoded entry.
func (l *Ledger) DecodeConflictTest(command []byte) (statemachine.ConflictTest, error) {
	entry, err := DecodeCommand(command)
	return l.findConflictTest(entry.Command.Message), err
}

// Decoder implements statemachine.Decoder for ledgers.
type Decoder struct{}

// CheckCommand implements statemachine.Decoder.
func (Decoder) CheckCommand(command []byte) error {
	_, err := DecodeCommand(command)
	return err
}

// NewSnapshotDecoder implements statemachine.Decoder.
func (Decoder) NewSnapshotDecoder() statemachine.SnapshotDecoder {
	return &snapshotDecoder{ledger: New(protocol.GroupConfig{})}
}
