package ledger

import (
	"cmp"

	"custody/internal/core/ledger/recoverystate"
	"custody/internal/core/ledger/stripes"
	"custody/internal/core/ledger/uploads"
	"custody/internal/protocol"
)

// Validate checks the limits of a command before it is proposed.
// isLocal reports whether an object belongs to the group.
func Validate(caller protocol.Caller, command protocol.Command, isLocal func(protocol.ObjectID) bool) *protocol.Error {
	switch command := command.(type) {
	case *protocol.PrepareHandoff:
		if command.Receiver == 0 || command.Receiver == caller.ID {
			return newInvalidError("receiver %s of a handoff from %s is not another peer", command.Receiver, caller.ID)
		}
		return cmp.Or(checkCount(len(command.Copies), protocol.MaxBatchCount), validateRescueLabels(command, isLocal))
	case *protocol.PrepareStore:
		return validateItems(command.Items, isLocal)
	case *protocol.Commit:
		if command.IsVerified {
			return newInvalidError("only the leader may mark the commit of transfer %d as verified", command.Transfer)
		}
		return checkCount(len(command.Objects), protocol.MaxBatchCount)
	case *protocol.Delete:
		if command.Object.IsChunk() {
			return newInvalidError("object %s is a chunk, which only the delete of its document removes", command.Object)
		}
		return cmp.Or(checkGroup(command.Object, isLocal), CheckDocumentID(command.Object))
	case *protocol.OpenUpload:
		return cmp.Or(uploads.ValidateUpload(command), checkGroup(command.Object, isLocal), checkGroup(command.Upload.GetChunkID(0), isLocal))
	case *protocol.TrimUpload:
		return cmp.Or(checkCount(len(command.Chunks), protocol.MaxChunkCount), uploads.ValidateChunkOrder(command.Chunks))
	case *protocol.ReleaseParity:
		return checkCount(len(command.Copies), protocol.MaxCopyRefCount)
	case *protocol.PrepareDerivation:
		return stripes.ValidateDerivation(command)
	case *protocol.ReportDamage:
		isWithdrawal := command.Damage == protocol.CodeOK && command.MarkRevision != 0
		if command.Damage != protocol.CodeMissing && command.Damage != protocol.CodeCorrupt && !isWithdrawal {
			return newInvalidError("damage is %s, expected missing or corrupt", command.Damage)
		}
		for _, ref := range command.Copies {
			if err := checkGroup(ref.Object, isLocal); err != nil {
				return err
			}
		}
		return checkCount(len(command.Copies), protocol.MaxCopyRefCount)
	case *protocol.Adopt:
		if command.Holder == 0 {
			return newInvalidError("holder of the adopted copies is 0, expected a peer")
		}
		for _, label := range command.Labels {
			if err := checkGroup(label.Object, isLocal); err != nil {
				return err
			}
		}
		return checkCount(len(command.Labels), protocol.MaxCopyRefCount)
	case *protocol.RecordProgress:
		if command.UpgradedRoute != 0 {
			return newInvalidError("UpgradedRoute is %d, expected 0 from any caller but the leader", command.UpgradedRoute)
		}
		if count := max(len(command.AskedPeers), len(command.AwaitedPeers)); count > protocol.MaxAskedPeerCount {
			return newInvalidError("command names %d peers, expected at most %d", count, protocol.MaxAskedPeerCount)
		}
		return nil
	case *protocol.MergeSurvivor:
		return recoverystate.ValidateMergePage(caller, command, isLocal, checkDetails)
	case *protocol.DiscardVersions:
		return checkCount(len(command.Versions), protocol.MaxBatchCount)
	case *protocol.Describe:
		return cmp.Or(checkDetails(command.Object, command.Name, command.Attributes), CheckDocumentID(command.Object))
	default:
		return nil
	}
}

func validateRescueLabels(command *protocol.PrepareHandoff, isLocal func(protocol.ObjectID) bool) *protocol.Error {
	for index, label := range command.Labels {
		if index >= len(command.Copies) || label.GetRef() != command.Copies[index] || !isLocal(label.Object) {
			return newInvalidError("label %d names %+v, expected the copy at that index, of this group", index, label.GetRef())
		}
	}
	return nil
}

func validateItems(items []protocol.StoreItem, isLocal func(protocol.ObjectID) bool) *protocol.Error {
	if err := checkCount(len(items), protocol.MaxBatchCount); err != nil {
		return err
	}
	seen, seenKeys := make(map[protocol.ObjectID]bool, len(items)), map[protocol.RequestID]bool{}
	for index := range items {
		item := &items[index]
		if err := cmp.Or(checkGroup(item.Object, isLocal), CheckDocumentID(item.Object)); err != nil {
			return err
		}
		if err := cmp.Or(checkDetails(item.Object, item.Name, item.Attributes), uploads.ValidateChunkList(item)); err != nil {
			return err
		}
		if item.Size < 0 || item.Size > protocol.MaxObjectSize {
			return newInvalidError("object size is %d bytes, expected at most %d", item.Size, protocol.MaxObjectSize)
		}
		if seen[item.Object] {
			return newInvalidError("object %s appears twice in one store", item.Object)
		}
		if seenKeys[item.Key] {
			return newInvalidError("key %x appears twice in one store", item.Key)
		}
		seen[item.Object], seenKeys[item.Key] = true, item.Key != protocol.RequestID{}
	}
	return nil
}

func checkDetails(id protocol.ObjectID, name protocol.SealedName, attributes []byte) *protocol.Error {
	if id.IsChunk() && len(name) > 0 {
		return newInvalidError("chunk %s has a sealed name of %d bytes, expected none", id, len(name))
	}
	if len(name) == 0 && !id.IsChunk() || len(name) > protocol.MaxSealedNameSize {
		return newInvalidError("sealed name has %d bytes, expected 1 to %d", len(name), protocol.MaxSealedNameSize)
	}
	if len(attributes) > protocol.MaxAttributesSize {
		return newInvalidError("attributes have %d bytes, expected at most %d", len(attributes), protocol.MaxAttributesSize)
	}
	return nil
}

func checkGroup(id protocol.ObjectID, isLocal func(protocol.ObjectID) bool) *protocol.Error {
	if !isLocal(id) {
		return newInvalidError("object %s belongs to another group", id)
	}
	return nil
}

// CheckDocumentID refuses the ID of a parity object, which no client may store, delete or read.
func CheckDocumentID(id protocol.ObjectID) *protocol.Error {
	if id.IsParity() {
		return newInvalidError("object %s has kind %s, expected %s", id, id.GetKind(), protocol.KindDocument)
	}
	return nil
}

func checkCount(count, limit int) *protocol.Error {
	if count == 0 || count > limit {
		return newInvalidError("command names %d objects, expected 1 to %d", count, limit)
	}
	return nil
}

func newInvalidError(format string, arguments ...any) *protocol.Error {
	return protocol.NewError(protocol.CodeInvalid, format, arguments...)
}

// CheckCommand refuses a valid command that the leader must not propose in this state.
func (l *Ledger) CheckCommand(command protocol.Command) *protocol.Error {
	switch command := command.(type) {
	case *protocol.Delete:
		return l.checkToken(command.Token)
	case *protocol.PrepareStore:
		for index := 0; l.recovery.IsRunning() && index < len(command.Items); index++ {
			if refusal := l.collections.CheckCreateInRecovery(command.Items[index].Object, l.route.Group); refusal != nil {
				return refusal
			}
		}
		return l.uploads.CheckItemFormats(command.Items)
	case *protocol.OpenUpload:
		if l.recovery.IsRunning() {
			return l.collections.CheckCreateInRecovery(command.Upload.GetChunkID(0), l.route.Group)
		}
		return nil
	case *protocol.DiscardOrphanedChunks:
		return l.collections.CheckDiscard(l.uploads.ListOrphanedChunks())
	case *protocol.MergeSurvivor:
		return cmp.Or(l.getRecoveryOrEmpty().CheckCommand(command), l.checkMergeFormat(command))
	case *protocol.DiscardVersions:
		ids := make([]protocol.ObjectID, len(command.Versions))
		for index, ref := range command.Versions {
			ids[index] = ref.Object
		}
		return cmp.Or(l.collections.CheckDiscard(ids), l.getRecoveryOrEmpty().CheckCommand(command))
	case *protocol.Adopt, *protocol.RecordProgress, *protocol.FinishRecovery:
		return l.getRecoveryOrEmpty().CheckCommand(command)
	default:
		return nil
	}
}

// checkToken refuses a token that is ahead of this ledger, because GetProvenCommit takes the token of a delete as proof of a commit.
func (l *Ledger) checkToken(token protocol.WriteToken) *protocol.Error {
	switch {
	case token.Since.GetGeneration() > l.applied.GetGeneration():
		return newInvalidError("the token is from generation %d, expected at most %d", token.Since.GetGeneration(), l.applied.GetGeneration())
	case token.Since > l.applied:
		return protocol.NewError(protocol.CodeNoMajority, "the leader of group %d has applied position %d, expected at least %d", l.route.Group, l.applied, token.Since)
	default:
		return nil
	}
}

// CheckStream returns an error unless the stream that receiver describes in query is that of a prepared transfer.
// The ledger must have applied that transfer's position, or every entry that was committed before the query.
func (l *Ledger) CheckStream(receiver protocol.PeerID, query *protocol.CheckTransfer) *protocol.Error {
	id := query.Transfer
	if protocol.Position(id) > l.applied {
		return protocol.NewError(protocol.CodeDenied, "the leader of group %d has applied position %d, expected at least that of transfer %d", l.route.Group, l.applied, id)
	}
	if len(query.StoreLabels) == 0 {
		return nil
	}
	prepared := map[protocol.Label]bool{}
	if pending := l.transfers.FindTransfer(id); pending != nil && pending.Sender == query.StoreSender && pending.Receiver == receiver {
		for index := range pending.Items {
			// An item that was cancelled since must not fail the others.
			prepared[pending.GetStoreLabel(index)] = pending.Codes[index] == protocol.CodeOK || pending.Codes[index] == protocol.CodeSuperseded
		}
	}
	for _, label := range query.StoreLabels {
		if !prepared[label] {
			return protocol.NewError(protocol.CodeDenied, "client %s has not prepared the label of object %s in transfer %d", query.StoreSender, label.Object, id)
		}
	}
	return nil
}
