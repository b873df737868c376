package ledger

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// transfer is a pending handoff or store.
type transfer struct {
	protocol.PendingTransfer
	handoffObjects []*object // Parallel to Objects, for a handoff. An element is nil if a kept version moves.
}

func (t *transfer) isStore() bool { return len(t.Items) > 0 }

func (t *transfer) getPrepared() *protocol.Prepared {
	return &protocol.Prepared{Transfer: t.ID, Receiver: t.Receiver, Codes: slices.Clone(t.Codes), EarlierVersions: t.EarlierVersions}
}

func (l *Ledger) findTransfer(id protocol.TransferID) *transfer {
	index, found := slices.BinarySearchFunc(l.transfers, id, func(t *transfer, id protocol.TransferID) int {
		return cmp.Compare(t.ID, id)
	})
	if !found {
		return nil
	}
	return l.transfers[index]
}

func (l *Ledger) newTransfer(entry *protocol.LogEntry, receiver protocol.PeerID, attempt protocol.Attempt, objectCount int) *transfer {
	return &transfer{PendingTransfer: protocol.PendingTransfer{
		ID: protocol.TransferID(l.applied), Sender: entry.Caller.ID, Receiver: receiver, Attempt: attempt,
		PreparedAt: entry.Time, Codes: make([]protocol.Code, objectCount), Objects: make([]protocol.ObjectID, objectCount),
	}}
}

// openTransfer makes a new transfer pending, unless it has no object.
func (l *Ledger) openTransfer(opened *transfer) *protocol.Prepared {
	if slices.Contains(opened.Codes, protocol.CodeOK) {
		l.transfers = append(l.transfers, opened)
	}
	return opened.getPrepared()
}

// markOutcome ignores a handoff, because a recovery needs only the outcomes of versions.
func (l *Ledger) markOutcome(ended *transfer) {
	if ended.isStore() {
		l.lastOutcome = l.applied
	}
}

func (l *Ledger) closeTransfer(closed *transfer) {
	l.markOutcome(closed)
	for _, target := range closed.handoffObjects {
		if target != nil && target.handoff == closed.ID {
			target.handoff = 0
		}
	}
	l.transfers = slices.DeleteFunc(l.transfers, func(t *transfer) bool { return t == closed })
}

// cancelObject removes one object from a transfer, and closes the transfer if none is left.
func (l *Ledger) cancelObject(pending *transfer, index int) {
	l.markOutcome(pending)
	pending.Codes[index] = protocol.CodeSuperseded
	if !slices.Contains(pending.Codes[index:], protocol.CodeOK) && !slices.Contains(pending.Codes, protocol.CodeOK) {
		l.closeUncommittedTransfer(pending)
	}
}

func (l *Ledger) cancelHandoff(target *object) {
	if target.handoff != 0 {
		pending := l.findTransfer(target.handoff)
		target.handoff = 0
		l.cancelObject(pending, slices.Index(pending.handoffObjects, target))
	}
}

func (l *Ledger) checkTransferCapacity() *protocol.Error {
	if len(l.transfers) < maxPendingTransferCount {
		return nil
	}
	return protocol.NewError(protocol.CodeOverloaded, "group %d has %d pending transfers", l.route.Group, len(l.transfers))
}

func (l *Ledger) prepareHandoff(entry *protocol.LogEntry, command *protocol.PrepareHandoff) protocol.Message {
	sender := entry.Caller.ID
	for _, pending := range l.transfers {
		if !pending.isStore() && pending.Sender == sender && pending.Attempt == command.Attempt {
			// A restored sender can reuse an attempt, and would then stream copies that no entry has prepared.
			if !slices.EqualFunc(pending.Objects, command.Copies, func(id protocol.ObjectID, ref protocol.CopyRef) bool { return id == ref.Object }) {
				return protocol.NewError(protocol.CodeSuperseded, "attempt %d is already pending with other objects", command.Attempt.Number)
			}
			return pending.getPrepared()
		}
	}
	if err := l.checkTransferCapacity(); err != nil {
		return err
	}
	opened := l.newTransfer(entry, command.Receiver, command.Attempt, len(command.Copies))
	opened.handoffObjects = make([]*object, len(command.Copies))
	cursor := objectCursor{ledger: l}
	for index, ref := range command.Copies {
		opened.Objects[index] = ref.Object
		held := cursor.findObject(ref.Object)
		switch {
		case index < len(command.Labels) && l.KeepsVersions() && l.isKept(ref, held):
			opened.attachKeptLabel(index, command.Labels[index])
		case !l.isHeld(held, sender, ref) && (!command.IsRescue || !l.isRescuable(ref, held)),
			// Its commit would fail, and leave a further spare copy.
			index < len(command.Labels) && l.isOtherContent(command.Labels[index], held.Label):
			opened.Codes[index] = protocol.CodeNotHolder
		case held.handoff == opened.ID, opened.KeptLabels != nil && opened.isRepeated(index),
			held.handoff != 0 && !l.findTransfer(held.handoff).isEarlierAttempt(opened):
			opened.Codes[index] = protocol.CodeSuperseded
		default:
			l.cancelHandoff(held)
			opened.attachObject(index, held)
		}
	}
	return l.openTransfer(opened)
}

func (t *transfer) attachObject(index int, target *object) {
	t.handoffObjects[index], target.handoff = target, t.ID
}

func (t *transfer) attachKeptLabel(index int, label protocol.Label) {
	if t.isRepeated(index) {
		t.Codes[index] = protocol.CodeSuperseded
		return
	}
	if t.KeptLabels == nil {
		t.KeptLabels = make([]protocol.Label, len(t.Objects))
	}
	label.Transfer = t.ID
	t.KeptLabels[index] = label
}

// isRepeated reports whether the transfer includes the object at index already. It can carry only one version of each.
func (t *transfer) isRepeated(index int) bool {
	for earlier, id := range t.Objects[:index] {
		if id == t.Objects[index] && t.Codes[earlier] == protocol.CodeOK {
			return true
		}
	}
	return false
}

func (t *transfer) movesKeptVersion(index int) bool {
	return index < len(t.KeptLabels) && t.KeptLabels[index].Transfer != 0
}

func (t *transfer) isEarlierAttempt(other *transfer) bool {
	return t.Sender == other.Sender && t.Attempt.IsLess(other.Attempt)
}

// getExpectedDigest returns the digest of a pending object, which cannot change while it is pending.
func (t *transfer) getExpectedDigest(index int) protocol.Digest {
	if t.isStore() {
		return t.Items[index].Digest
	}
	if t.movesKeptVersion(index) {
		return t.KeptLabels[index].Digest
	}
	return t.handoffObjects[index].Label.Digest
}

// ShortenCommit returns a command that has the effect of command in this and every later state.
// Objects only ever leave a transfer, so the log need not carry digests that all match now.
func (l *Ledger) ShortenCommit(command *protocol.Commit) *protocol.Commit {
	pending := l.findTransfer(command.Transfer)
	if pending == nil {
		return command
	}
	verified := digestCursor{objects: command.Objects}
	for index, code := range pending.Codes {
		if code != protocol.CodeOK {
			continue
		}
		if digest, found := verified.findDigest(pending.Objects[index]); !found || digest != pending.getExpectedDigest(index) {
			return command
		}
	}
	return &protocol.Commit{Transfer: command.Transfer, IsVerified: true}
}

func (l *Ledger) commitTransfer(entry *protocol.LogEntry, command *protocol.Commit) protocol.Message {
	pending := l.findTransfer(command.Transfer)
	if pending == nil {
		return protocol.NewError(protocol.CodeSuperseded, "transfer %d is not pending", command.Transfer)
	}
	if pending.Receiver != entry.Caller.ID {
		return protocol.NewError(protocol.CodeDenied, "peer %s is not the receiver of transfer %d", entry.Caller.ID, pending.ID)
	}
	l.closeTransfer(pending)
	outcome := &protocol.Outcome{Transfer: pending.ID, Codes: pending.Codes, EarlierVersions: pending.EarlierVersions}
	verified := digestCursor{objects: command.Objects}
	for index, code := range pending.Codes {
		if code != protocol.CodeOK {
			continue
		}
		digest, found := pending.getExpectedDigest(index), true
		if !command.IsVerified {
			digest, found = verified.findDigest(pending.Objects[index])
		}
		switch {
		case !found || digest != pending.getExpectedDigest(index):
			outcome.Codes[index] = protocol.CodeCorrupt
		case pending.isStore():
			outcome.Codes[index] = l.commitStoreItem(pending, &pending.Items[index], entry.Time, outcome)
		case pending.movesKeptVersion(index):
			delete(l.recovery.undecided, protocol.CopyRef{Object: pending.Objects[index], Transfer: pending.ID})
			l.addCopy(l.resolveLabel(pending.KeptLabels[index]), pending.Receiver, protocol.CodeOK, entry.Time)
			outcome.Codes[index] = protocol.CodeUnrecovered // The receiver must ask whether its copy is current.
		default:
			l.commitHandoffObject(pending, pending.handoffObjects[index], entry.Time)
		}
	}
	if pending.isStore() {
		l.outcomes.recordOutcome(pending.Request, l.applied, outcome)
	}
	return outcome
}

func (l *Ledger) commitHandoffObject(pending *transfer, target *object, now protocol.Timestamp) {
	if l.getHolder(target) != pending.Sender {
		l.releaseCopy(target) // The holder took no part in this rescue, so the leader must notify it.
	}
	label := target.Label
	label.Transfer = pending.ID
	l.beginEpoch(target, label, pending.Receiver, now)
	l.handoffCount++
	l.handoffByteCount += uint64(label.Size)
}

// digestCursor finds verified objects in constant time if they are in the order of their transfer.
type digestCursor struct {
	objects []protocol.VerifiedObject
	next    int
}

func (c *digestCursor) findDigest(id protocol.ObjectID) (protocol.Digest, bool) {
	for offset := range c.objects {
		if index := (c.next + offset) % len(c.objects); c.objects[index].Object == id {
			c.next = index + 1
			return c.objects[index].Digest, true
		}
	}
	return protocol.Digest{}, false
}

func (l *Ledger) abortTransfer(caller protocol.PeerID, command *protocol.Abort) protocol.Message {
	pending := l.findTransfer(command.Transfer)
	if pending == nil {
		return &protocol.Done{}
	}
	if !l.route.HasPeer(caller) && caller != pending.Sender && caller != pending.Receiver {
		return protocol.NewError(protocol.CodeDenied, "%s is not a party to transfer %d", caller, pending.ID)
	}
	l.closeUncommittedTransfer(pending)
	return &protocol.Done{}
}
