package ledger

import (
	"slices"

	"custody/internal/protocol"
)

func (l *Ledger) prepareStore(entry *protocol.LogEntry, command *protocol.PrepareStore) protocol.Message {
	if reply := l.outcomes.findReply(command.Token); reply != nil {
		return reply
	}
	earlierVersions, refusal := l.findEarlierVersions(command)
	if refusal != nil {
		return refusal
	}
	// A request has at most one pending transfer, so it commits at most once.
	if earlier := l.findStore(command.Token.Request); earlier != nil {
		switch {
		case earlier.Sender != entry.Caller.ID:
			return protocol.NewError(protocol.CodeDenied, "the request ID belongs to client %s", earlier.Sender)
		case earlier.Attempt == command.Attempt:
			return earlier.getPrepared()
		case command.Attempt.IsLess(earlier.Attempt):
			return protocol.NewError(protocol.CodeSuperseded, "attempt %d of the request is already pending", earlier.Attempt.Number)
		}
		l.closeTransfer(earlier)
	}
	if err := l.checkTransferCapacity(); err != nil {
		return err
	}
	l.cancelPendingKeys(command.Items)
	l.abortedStores.recordAttempt(command, l.applied-1)
	l.lastStore = l.applied
	opened := l.newTransfer(entry, command.Receiver, command.Attempt, len(command.Items))
	opened.Request, opened.Items, opened.EarlierVersions = command.Token.Request, restrictItems(entry.Caller.Role, command.Items), earlierVersions
	for index, item := range opened.Items {
		opened.Objects[index] = item.Object
		switch {
		case earlierVersions != nil && earlierVersions[index] != 0:
			opened.Codes[index] = protocol.CodeAlreadyApplied
		case l.isKeyUndecided(item.Key):
			opened.Codes[index] = protocol.CodeOutcomeUnknown
		case item.Precondition.Condition != protocol.ConditionNone || l.recovery.isClosed:
			opened.Codes[index] = l.checkPrecondition(item.Object, l.findObject(item.Object), item.Precondition)
		}
	}
	return l.openTransfer(opened)
}

func (l *Ledger) findStore(request protocol.RequestID) *transfer {
	for _, pending := range l.transfers {
		if pending.isStore() && pending.Request == request {
			return pending
		}
	}
	return nil
}

// checkPrecondition tests a precondition against current, which is nil if the object has no record.
// In a closed group every write fails it.
func (l *Ledger) checkPrecondition(id protocol.ObjectID, current *object, precondition protocol.Precondition) protocol.Code {
	var version protocol.Version
	if current != nil {
		version = current.Label.Version
	}
	isRecordFinal := precondition.Condition == protocol.ConditionRecorded && current != nil && (!l.recovery.isActive || l.recovery.isComplete)
	switch {
	case precondition.Condition == protocol.ConditionNone && !l.recovery.isClosed:
		return protocol.CodeOK
	case l.isUnrecovered(id, current) && !isRecordFinal:
		return protocol.CodeUnrecovered
	case precondition.Condition == protocol.ConditionDeposit && current != nil:
		return protocol.CodeDenied
	case version != precondition.Version && l.isVersionUndecided(id):
		return protocol.CodeUnrecovered
	case version != precondition.Version:
		return protocol.CodePreconditionFailed
	default:
		return protocol.CodeOK
	}
}

func (l *Ledger) commitStoreItem(pending *transfer, item *protocol.StoreItem, now protocol.Timestamp, outcome *protocol.Outcome) protocol.Code {
	label := protocol.Label{
		Object: item.Object, Transfer: pending.ID, Version: protocol.Version(pending.ID), Size: item.Size, Digest: item.Digest,
	}
	target := l.findObject(item.Object)
	if code := l.checkPrecondition(item.Object, target, item.Precondition); code != protocol.CodeOK {
		return code
	}
	switch {
	case target == nil:
		target = l.insertObject(protocol.Record{Label: label})
	case target.Label.Version > label.Version:
		// Versions must increase, because recovery orders copies by their labels alone.
		return protocol.CodeSuperseded
	default:
		outcome.KeptHolder = outcome.KeptHolder || l.getHolder(target) == pending.Receiver
		l.recordSupersession(target)
		l.releaseCopy(target)
	}
	l.setDetails(target, item.Name, item.Attributes)
	l.beginEpoch(target, label, pending.Receiver, now)
	l.recordKey(item, pending.ID)
	return protocol.CodeOK
}

func (l *Ledger) deleteObject(command *protocol.Delete) protocol.Message {
	switch reply := l.outcomes.findReply(command.Token).(type) {
	case *protocol.Error:
		return reply
	case *protocol.Outcome:
		repeated := *reply
		repeated.IsRepeated = !l.recovery.isClosed || !isUnrecoveredOutcome(reply) // A merge may still replace that refusal.
		return &repeated
	}
	target := l.findObject(command.Object)
	code := l.checkPrecondition(command.Object, target, command.Precondition)
	withholdsKeptVersions := command.WithholdsKeptVersions && l.findForkedVersion(command.Object) != 0
	if code == protocol.CodeOK && target == nil && (!withholdsKeptVersions || l.recovery.mayLackRecords()) {
		// While a peer is unasked, the delete succeeds, and its tombstone supersedes any copy on that peer.
		if !l.isUnrecovered(command.Object, nil) {
			code = protocol.CodeNotFound
		} else if l.recovery.isComplete {
			code = protocol.CodeUnrecovered
		}
	}
	if code == protocol.CodeOK {
		if l.lastOutcome = l.applied; l.recovery.mayLackRecords() {
			l.addTombstone(command.Object, protocol.Version(l.getFirstUndecided()))
		}
		if target != nil {
			l.recordSupersession(target)
			l.releaseCopy(target)
			l.cancelOlderStores(target)
			l.removeObject(target)
		}
		if l.recovery.confirmsAbsence || withholdsKeptVersions { // The client may have created the object, and known of no earlier version.
			l.withholdVersions(command.Object, l.getFirstVersion())
		}
	}
	outcome := &protocol.Outcome{Codes: []protocol.Code{code}}
	l.outcomes.recordOutcome(command.Token.Request, l.applied, outcome)
	return outcome
}

// cancelOlderStores keeps a pending store from recreating a deleted object with a lower version.
func (l *Ledger) cancelOlderStores(deleted *object) {
	for _, pending := range slices.Clone(l.transfers) {
		if !pending.isStore() || protocol.Version(pending.ID) > deleted.Label.Version {
			continue
		}
		if index := slices.Index(pending.Objects, deleted.Label.Object); index >= 0 && pending.Codes[index] == protocol.CodeOK {
			l.cancelObject(pending, index)
		}
	}
}
