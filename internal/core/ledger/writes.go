package ledger

import (
	"cmp"
	"slices"

	"custody/internal/core/ledger/outcomes"
	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/stripes"
	"custody/internal/core/ledger/transfers"
	"custody/internal/protocol"
)

// A write applies at most once. A request has at most one pending transfer, and none once it has an outcome.
// The key of a store item does the same for that item, in whichever request it travels.

func (l *Ledger) prepareStore(entry *protocol.LogEntry, command *protocol.PrepareStore) protocol.Message {
	if reply := l.requests.FindReply(command.Token); reply != nil {
		return reply
	}
	earlier := l.transfers.FindStore(command.Token.Request)
	earlierVersions, refusal := findEarlierVersions(&l.keys, command, earlier)
	if refusal != nil {
		return refusal
	}
	if earlier != nil {
		switch {
		case earlier.Sender != entry.Caller.ID:
			return protocol.NewError(protocol.CodeDenied, "the request ID belongs to client %s", earlier.Sender)
		case earlier.Attempt == command.Attempt:
			return earlier.GetPrepared()
		case command.Attempt.IsLess(earlier.Attempt):
			return protocol.NewError(protocol.CodeSuperseded, "attempt %d of the request is already pending", earlier.Attempt.Number)
		}
		l.transfers.CloseTransfer(earlier)
	}
	if err := l.checkTransferCapacity(); err != nil {
		return err
	}
	opened := transfers.NewStore(l.applied, entry, command)
	opened.Items, opened.EarlierVersions = restrictItems(entry.Caller.Role, command.Items), earlierVersions
	for index, item := range opened.Items {
		switch {
		case earlierVersions != nil && earlierVersions[index] != 0:
			opened.Codes[index] = protocol.CodeAlreadyApplied
		case l.keys.HasUndecidedOutcome(item.Key):
			opened.Codes[index] = protocol.CodeOutcomeUnknown
		case item.Precondition.Condition != protocol.ConditionNone || l.recovery.IsClosed() || len(l.disputes) > 0 ||
			l.uploads.IsChunked(&item) || len(l.collections.GetStates()) > 0: // Otherwise the lookup can be saved.
			current := l.records.FindObject(item.Object)
			opened.Codes[index] = cmp.Or(l.collections.CheckItem(&item, current), l.uploads.CheckItem(opened.Sender, &item, current))
		}
	}
	var written []protocol.ObjectID
	for _, item := range opened.IteratePendingItems {
		written = append(written, item.Object)
	}
	for _, blocked := range l.stripes.GetGuard().ListBlockedStores(written...) {
		opened.Codes[slices.Index(opened.Objects, written[blocked])] = protocol.CodeOverloaded
	}
	return l.transfers.OpenTransfer(opened)
}

// findEarlierVersions returns the value of Prepared.EarlierVersions. It refuses a request that is old enough
// for one of its keys to have been applied and discarded. earlier is the request's pending transfer, or nil.
func findEarlierVersions(keys *outcomes.Window, command *protocol.PrepareStore, earlier *transfers.Transfer) (versions []protocol.Version, refusal *protocol.Error) {
	for index := range command.Items {
		key := command.Items[index].Key
		// A pending key was not applied, however many keys the group has discarded since.
		if key == (protocol.RequestID{}) || earlier.HasPendingKey(index, key) || keys.HasUndecidedOutcome(key) {
			continue
		}
		switch reply := keys.FindReply(protocol.WriteToken{Request: key, Since: command.Token.Since}).(type) {
		case *protocol.Error:
			return nil, reply
		case *protocol.Outcome:
			if versions == nil {
				versions = make([]protocol.Version, len(command.Items))
			}
			versions[index] = protocol.Version(reply.Transfer)
		}
	}
	return versions, nil
}

// restrictItems returns the items of a store with the preconditions that role imposes. No item of a depositor can
// replace a record, not even a lost one of its own. The pending transfer retains the result, so the commit checks it again.
func restrictItems(role protocol.Role, items []protocol.StoreItem) []protocol.StoreItem {
	if role != protocol.RoleDepositor {
		return items
	}
	absence, restricted := protocol.Precondition{Condition: protocol.ConditionVersion}, slices.Clone(items)
	for index := range restricted {
		restricted[index].IsRepeatable = false
		if precondition := &restricted[index].Precondition; *precondition != absence {
			precondition.Condition = protocol.ConditionDeposit
		}
	}
	return restricted
}

// checkPrecondition tests a precondition against current, which is nil if the object has no record.
func (l *Ledger) checkPrecondition(id protocol.ObjectID, current *records.Object, precondition protocol.Precondition) protocol.Code {
	var version protocol.Version
	if current != nil {
		version = current.Label.Version
	}
	code, isHeld := protocol.CodeOK, l.collections.IsUnderHold(id)
	if isHeld && precondition.Condition == protocol.ConditionNone {
		// A rebuilt group then refuses a name whose document it may yet adopt.
		precondition = protocol.Precondition{Condition: protocol.ConditionVersion, Version: version}
	}
	switch {
	case l.isDisputed(id, current):
		// A recovery adopts the disputed copy, whose version may be the higher one. That would undo any write that is acknowledged now.
		return protocol.CodeUnrecovered
	case precondition.Condition == protocol.ConditionNone:
	case precondition.Condition == protocol.ConditionDeposit && current != nil:
		code = protocol.CodeDenied
	case version != precondition.Version:
		code = protocol.CodePreconditionFailed
	case isHeld && current != nil:
		return protocol.CodeHeld
	}
	return l.recovery.AdjustPrecondition(id, current, precondition.Condition, code)
}

// checkStoreItem returns the refusal of an item at its commit. target is nil if the object has no record.
func checkStoreItem(l *Ledger, pending *transfers.Transfer, item *protocol.StoreItem, target *records.Object) protocol.Code {
	code := cmp.Or(l.collections.CheckItem(item, target), l.uploads.CheckItem(pending.Sender, item, target))
	if code == protocol.CodeOK && target != nil && target.Label.Version > protocol.Version(pending.ID) {
		return protocol.CodeSuperseded // Versions must increase, because recovery orders copies by their labels alone.
	}
	return code
}

// refuseBlockedOverwrites precedes the commit of a store. The stripes may have lost shards since its prepare.
func refuseBlockedOverwrites(l *Ledger, closed *transfers.Transfer) {
	if l.format < protocol.FormatTolerance {
		return
	}
	var written []protocol.ObjectID
	for _, item := range closed.IteratePendingItems {
		if target := l.records.FindObject(item.Object); target != nil && target.Stripe != 0 && checkStoreItem(l, closed, item, target) == protocol.CodeOK {
			written = append(written, item.Object)
		}
	}
	for _, blocked := range l.stripes.ListBlockedWrites(written...) {
		closed.Codes[slices.Index(closed.Objects, written[blocked])] = protocol.CodeOverloaded
	}
}

func (l *Ledger) commitStoreItem(pending *transfers.Transfer, index int, commit protocol.EpochRecord, outcome *protocol.Outcome) protocol.Code {
	item, label := &pending.Items[index], pending.GetStoreLabel(index)
	target := l.records.FindObject(item.Object)
	if code := checkStoreItem(l, pending, item, target); code != protocol.CodeOK {
		return code
	}
	if target == nil {
		target = l.records.InsertObject(protocol.Record{Label: label})
	} else {
		outcome.KeptHolder = outcome.KeptHolder || l.records.GetHolder(target) == pending.Receiver
		l.uploads.ReleaseChunks(target)
		l.recovery.RecordOverwrite(target.Label)
		l.releaseCopy(target)
	}
	l.records.SetDetails(target, item.Name, item.Attributes)
	l.beginEpoch(target, label, commit)
	stripes.GetStaging(l.stripes).CommitVersion(pending, index, target)
	l.uploads.UpdateUpload(item)
	if item.Key != (protocol.RequestID{}) {
		l.keys.RecordOutcome(item.Key, l.applied, &protocol.Outcome{Transfer: pending.ID})
	}
	return protocol.CodeOK
}

func (l *Ledger) deleteObject(command *protocol.Delete) protocol.Message {
	switch reply := l.requests.FindReply(command.Token).(type) {
	case *protocol.Error:
		return reply
	case *protocol.Outcome:
		repeated := *reply
		repeated.IsRepeated = !l.recovery.IsClosed() || !outcomes.IsUnrecovered(reply) // A merge may still replace that refusal.
		return &repeated
	}
	target := l.records.FindObject(command.Object)
	code := l.checkPrecondition(command.Object, target, command.Precondition)
	if code == protocol.CodeOK && l.collections.IsUnderHold(command.Object) { // The tombstone of an absent object would end its kept versions.
		code = protocol.CodeHeld
	}
	if code == protocol.CodeOK && target == nil {
		code = l.recovery.GetAbsentDeleteCode(command)
	}
	if code == protocol.CodeOK {
		if l.stripes.ListBlockedWrites(command.Object) != nil { // No outcome is recorded, so the client can repeat the request.
			return l.stripes.GetGuard().NewBlockedDeleteError(target)
		}
		l.removeObject(command, target)
	}
	outcome := &protocol.Outcome{Codes: []protocol.Code{code}}
	l.requests.RecordOutcome(command.Token.Request, l.applied, outcome)
	return outcome
}

// removeObject applies a delete that has passed its checks. target is nil if the object has no record.
func (l *Ledger) removeObject(command *protocol.Delete, target *records.Object) {
	var deleted *protocol.Label
	nextVersion := protocol.Version(l.transfers.GetFirstUndecided())
	if target != nil {
		deleted = new(target.Label)
		l.uploads.ReleaseChunks(target)
		l.releaseCopy(target)
		// An older pending store would recreate the object with a lower version.
		l.transfers.CancelItems(protocol.TransferID(deleted.Version), func(item *protocol.StoreItem) bool { return item.Object == command.Object })
		l.records.RemoveObject(target)
	}
	l.recovery.RecordDelete(command, deleted, nextVersion)
	l.lastOutcome = l.applied
}

// Only the leader calls the following methods. They change what it proposes, and so leave the effect of a stored entry alone.

// RenewToken returns token, or if its position precedes a discarded outcome, a token with the last position
// at which its request and keys are known to have been unapplied. Without that, a long upload could not be retried.
func (l *Ledger) RenewToken(token protocol.WriteToken) protocol.WriteToken {
	if token.Since < max(l.requests.GetHorizon(), l.keys.GetHorizon()) {
		token.Since = max(token.Since, l.transfers.GetUnappliedPosition(token.Request))
	}
	return token
}

// GetFreeStoreCount returns how many further stores may become pending. A request that is pending or has ended needs no further transfer, and has no limit.
func (l *Ledger) GetFreeStoreCount(token protocol.WriteToken) int {
	if l.requests.FindReply(token) != nil || l.transfers.FindStore(token.Request) != nil {
		return transfers.MaxCount
	}
	return l.transfers.GetFreeStoreCount()
}

// FindKeyedDelete returns a reply to command if another request ID of its key has succeeded, and nil otherwise.
func (l *Ledger) FindKeyedDelete(command *protocol.Delete) *protocol.Outcome {
	return l.requests.FindKeyedDelete(command)
}
