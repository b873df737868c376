package ledger

import (
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/transfers"
	"custody/internal/protocol"
)

func (l *Ledger) checkTransferCapacity() *protocol.Error {
	if count := len(l.transfers.ListTransfers()); count >= transfers.MaxCount {
		return protocol.NewError(protocol.CodeOverloaded, "group %d has %d pending transfers", l.route.Group, count)
	}
	return nil
}

func (l *Ledger) prepareHandoff(entry *protocol.LogEntry, command *protocol.PrepareHandoff) protocol.Message {
	sender := entry.Caller.ID
	repeated := l.transfers.FindFirst(func(pending *transfers.Transfer) bool {
		return !pending.IsStore() && pending.Sender == sender && pending.Attempt == command.Attempt
	})
	if repeated != nil {
		// A restored sender can reuse an attempt, and would then stream copies that no entry has prepared.
		if !slices.EqualFunc(repeated.Objects, command.Copies, func(id protocol.ObjectID, ref protocol.CopyRef) bool { return id == ref.Object }) {
			return protocol.NewError(protocol.CodeSuperseded, "attempt %d is already pending with other objects", command.Attempt.Number)
		}
		return repeated.GetPrepared()
	}
	if err := l.checkTransferCapacity(); err != nil {
		return err
	}
	opened, cursor := transfers.NewHandoff(l.applied, entry, command), l.records.NewCursor()
	for index, ref := range command.Copies {
		held, hasLabel, isAdmitted := cursor.FindObject(ref.Object), index < len(command.Labels), l.isAdmittedCopy(sender, command, index)
		isRecordedVersion := held != nil && held.Label.Version == ref.Version
		isSource := l.isHeld(held, sender, ref) || command.IsRescue && l.isRescuable(ref, held) || isAdmitted && isRecordedVersion
		switch {
		case hasLabel && l.recovery.HasQuarantine() && (l.recovery.IsQuarantined(ref, held) || isAdmitted && !isRecordedVersion):
			opened.AttachQuarantinedCopy(index, command.Labels[index])
		case !isSource,
			// Its commit would fail, and leave a further spare copy.
			hasLabel && l.recovery.IsOtherContent(command.Labels[index], held.Label):
			opened.Codes[index] = protocol.CodeNotHolder
		default:
			l.transfers.AttachObject(opened, index, held)
		}
	}
	return l.transfers.OpenTransfer(opened)
}

// isHeld reports whether current, which may be nil, is in holder's custody with ref as its current copy.
func (l *Ledger) isHeld(current *records.Object, holder protocol.PeerID, ref protocol.CopyRef) bool {
	return current != nil && current.Label.Transfer == ref.Transfer && l.records.GetHolder(current) == holder && current.Damage != protocol.CodeUnrecovered
}

// isRescuable reports whether a copy that is not the recorded one may be the source of a handoff of the record.
// That requires a recorded copy that is damaged, or that no handoff has verified since a recovery.
//
// The copy itself does not become current, because its holder may be wiping it on an earlier CopyStatusObsolete,
// and nobody has verified it. The commit of the handoff compares the new copy with the record's digest.
func (l *Ledger) isRescuable(ref protocol.CopyRef, current *records.Object) bool {
	return current != nil && ref.Version == current.Label.Version && (current.Damage != protocol.CodeOK || l.recovery.IsUnverified(current.Label))
}

// isAdmittedCopy reports whether the leader has admitted the copy at index, and it is either a former copy of sender,
// or that of an aborted handoff for which no handoff has since created a successor.
func (l *Ledger) isAdmittedCopy(sender protocol.PeerID, command *protocol.PrepareHandoff, index int) bool {
	if _, isAdmitted := slices.BinarySearch(command.AbortedIndexes, index); !isAdmitted {
		return false
	}
	ref := command.Copies[index]
	listed, holder := l.FindListedCopy(ref.Object, ref.Version)
	isFormerCopy := l.format >= protocol.FormatTolerance && listed.Transfer > ref.Transfer && l.stripes.MayBeFormerCopy(sender, ref)
	return holder != 0 && (listed.Transfer < ref.Transfer || isFormerCopy)
}

func (l *Ledger) prepareDerivation(entry *protocol.LogEntry, command *protocol.PrepareDerivation) protocol.Message {
	if l.recovery.MayAddStripes() && (l.format < protocol.FormatTolerance || !l.recovery.AwaitsOnlyHolders()) { // A merge would cancel the outputs.
		return l.newClosedError()
	}
	if err := l.checkTransferCapacity(); err != nil {
		return err
	}
	return l.stripes.PrepareDerivation(transfers.NewDerivation(l.applied, entry, command.Encoder), l.route.Group, command)
}

// commitTransfer is the only function in which a handoff, a store or a derivation changes custody.
func (l *Ledger) commitTransfer(entry *protocol.LogEntry, command *protocol.Commit) protocol.Message {
	pending := l.transfers.FindTransfer(command.Transfer)
	if pending == nil {
		return protocol.NewError(protocol.CodeSuperseded, "transfer %d is not pending", command.Transfer)
	}
	if pending.Receiver != entry.Caller.ID {
		return protocol.NewError(protocol.CodeDenied, "peer %s is not the receiver of transfer %d", entry.Caller.ID, pending.ID)
	}
	l.transfers.CloseTransfer(pending)
	outcome := &protocol.Outcome{Transfer: pending.ID, Codes: pending.Codes, EarlierVersions: pending.EarlierVersions}
	for _, index := range pending.ListUnverifiedIndexes(command) {
		outcome.Codes[index] = protocol.CodeCorrupt
	}
	l.stripes.UnmarkHolders(pending.Sender, pending.Receiver)
	commit := protocol.EpochRecord{Holder: pending.Receiver, CommittedAt: entry.Time}
	if pending.IsDerivation() {
		l.stripes.CommitDerivation(pending, command, func(target *records.Object, label protocol.Label) { l.beginEpoch(target, label, commit) })
		return outcome
	}
	if pending.IsStore() {
		refuseUnprotectedItems(l, pending)
		refuseBlockedOverwrites(l, pending)
	}
	for index, code := range outcome.Codes {
		switch {
		case code != protocol.CodeOK:
		case pending.IsStore():
			outcome.Codes[index] = l.commitStoreItem(pending, index, commit, outcome)
		case pending.MovesQuarantinedCopy(index):
			l.recovery.CommitQuarantinedCopy(pending.KeptLabels[index], commit)
			outcome.Codes[index] = protocol.CodeUnrecovered // The receiver must ask whether its copy is current.
		default:
			l.commitHandoffObject(pending, pending.GetHandoffObject(index), commit)
		}
	}
	if pending.IsStore() {
		l.requests.RecordOutcome(pending.Request, l.applied, outcome)
	}
	return outcome
}

func (l *Ledger) commitHandoffObject(pending *transfers.Transfer, target *records.Object, commit protocol.EpochRecord) {
	isRescue := l.records.GetHolder(target) != pending.Sender
	if isRescue {
		l.releaseCopy(target) // The holder took no part in this rescue, so the leader must notify it.
		l.stripes.RecordRescue(target, pending.Sender)
	}
	label := target.Label
	label.Transfer = pending.ID
	l.beginEpoch(target, label, commit)
	if isRescue {
		l.stripes.HandleCopyChange(target) // The former holder may be marked as missing.
	}
	if !label.Object.IsParity() {
		l.handoffCount++
		l.handoffByteCount += uint64(label.Size)
	}
}

func (l *Ledger) beginEpoch(target *records.Object, label protocol.Label, commit protocol.EpochRecord) {
	l.records.BeginEpoch(target, label, l.recovery.GetNextEpoch(target.Epoch, target.Label.Transfer), commit)
}

func (l *Ledger) abortTransfer(caller protocol.PeerID, command *protocol.Abort) protocol.Message {
	pending := l.transfers.FindTransfer(command.Transfer)
	if pending == nil {
		return &protocol.Done{}
	}
	if !l.route.HasPeer(caller) && caller != pending.Sender && caller != pending.Receiver {
		return protocol.NewError(protocol.CodeDenied, "%s is not a party to transfer %d", caller, pending.ID)
	}
	l.transfers.AbortTransfer(pending)
	l.stripes.RemoveUnencodedStripes(pending)
	return &protocol.Done{}
}

func (l *Ledger) recordDamage(holder protocol.PeerID, command *protocol.ReportDamage) protocol.Message {
	for _, ref := range command.Copies {
		if held := l.records.FindObject(ref.Object); l.isHeld(held, holder, ref) {
			l.records.SetDamage(held, command.Damage)
		} else {
			l.recovery.RecordDamage(holder, ref, command.Damage)
		}
	}
	return l.CheckCopies(command.Copies)
}
