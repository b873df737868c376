package simulator

import (
	"slices"

	"custody/internal/core/ledger"
	"custody/internal/protocol"
)

// isRescuable reports whether another peer than its holder may hand off an object, which may be nil.
func (o *oracle) isRescuable(object *objectState) bool {
	if object == nil || !object.exists {
		return false
	}
	label := object.record.Label
	isAdopted := protocol.Position(label.Transfer).GetGeneration() < o.getGroupState(label.Object).position.GetGeneration()
	return isAdopted || o.unverifiedAdoptions[object.getCopyKey()] || object.record.Damage != protocol.CodeOK
}

// observeRescue reports whether the record of object, which may be nil, has been rescuable while rescue was pending, and has the same copy as then.
// A holder may withdraw its damage mark beside a pending rescue. That rescue may still commit, because the commit checks the digest and releases the holder's copy.
func (o *oracle) observeRescue(rescue *protocol.PendingTransfer, object *objectState) bool {
	if object == nil || !object.exists {
		return false
	}
	created := copyKey{object: object.record.Label.Object, transfer: rescue.ID}
	if o.isRescuable(object) || o.hasFormerCopy(rescue.Sender, object) {
		o.rescuedCopies[created] = object.getCopyKey()
	}
	return o.rescuedCopies[created] == object.getCopyKey()
}

// hasFormerCopy reports whether sender counts as a former holder, and has received the recorded version of object before its holder has.
func (o *oracle) hasFormerCopy(sender protocol.PeerID, object *objectState) bool {
	recorded := object.record.Label.GetRef()
	formerHolders := o.getGroupState(recorded.Object).ledger.GetStripes().ListFormerHolders()
	return slices.ContainsFunc(formerHolders, func(former protocol.FormerHolder) bool { return former.Holder == sender }) &&
		slices.ContainsFunc(o.versionCopies[getVersionKey(recorded)], func(key copyKey) bool {
			return key.transfer < recorded.Transfer && o.durableCopies[key].record.ID == sender
		})
}

// hasAbortedCopy reports whether the sender of rescue has received the recorded version of object, which may be nil,
// in a handoff that lies between the record's and rescue, and that is no longer pending.
func (o *oracle) hasAbortedCopy(rescue *protocol.PendingTransfer, object *objectState) bool {
	return object != nil && object.exists && slices.ContainsFunc(o.versionCopies[getVersionKey(object.record.Label.GetRef())], func(key copyKey) bool {
		isAborted := key.transfer > object.record.Label.Transfer && !o.getGroupState(key.object).ledger.IsPending(key.transfer)
		return isAborted && key.transfer < rescue.ID && o.durableCopies[key].record.ID == rescue.Sender
	})
}

func getHandoffCount(applied *ledger.Ledger) uint64 {
	return applied.GetStatus(&protocol.GetGroupStatus{}, 0, 0).HandoffCount
}

// observeAdoption takes a label that has just become the record. A Commit would have closed its transfer in the same entry.
// An adoption also closes a handoff of the record that it replaces, but does not count it.
func (o *oracle) observeAdoption(label protocol.Label) {
	state, key := o.getGroupState(label.Object), getCopyKey(label.GetRef())
	if !o.unverifiedOffers[key] {
		return
	}
	prepared := state.prepared[label.Transfer]
	isClosed := slices.Contains(state.pendingIDs, label.Transfer) && !state.ledger.IsPending(label.Transfer)
	movesRecord := len(prepared.Items) == 0 && !slices.Contains(prepared.KeptLabels, label)
	if !isClosed || movesRecord && getHandoffCount(state.ledger) == state.handoffCount {
		o.unverifiedAdoptions[key] = true
	}
}

// listIntactCopies returns the intact copies of a label's version on all disks.
func (c *cluster) listIntactCopies(label protocol.Label) (intact []protocol.CopyRef) {
	for _, h := range c.hosts {
		for _, stored := range h.disk.copies {
			if stored.label.Version == label.Version && stored.label.Object == label.Object && h.disk.checkCopy(stored.label.GetRef()) == protocol.CodeOK {
				intact = append(intact, stored.label.GetRef())
			}
		}
	}
	slices.SortFunc(intact, func(left, right protocol.CopyRef) int { return compareCopyKeys(getCopyKey(left), getCopyKey(right)) })
	return intact
}

// checkSparesAreKept checks that a ledger with a damaged record orders no wipe of an intact copy of that version.
func (o *oracle) checkSparesAreKept(record *protocol.Record) {
	if record.Damage == protocol.CodeOK {
		return
	}
	for _, ref := range o.cluster.listIntactCopies(record.Label) {
		if isObsolete(o.getGroupState(ref.Object).ledger, ref) {
			o.cluster.failRun("I2: intact copy %+v is obsolete, although its record is %s", ref, record.Damage)
		}
	}
}

// checkStreamedVersion checks that a handoff which can still commit streams the recorded version, or the kept one that it names.
func (o *oracle) checkStreamedVersion(h *host, transfer protocol.TransferID, source protocol.CopyRef) {
	for pending := range o.getGroupState(source.Object).ledger.IterateTransfers() {
		isKept := slices.ContainsFunc(pending.KeptLabels, func(kept protocol.Label) bool { return getVersionKey(kept.GetRef()) == getVersionKey(source) })
		if pending.ID == transfer && includesObject(pending, source.Object) && !isKept && o.objects[source.Object].record.Label.Version != source.Version {
			o.cluster.failRun("I4: peer %s streams %+v, which does not have the recorded version", h, source)
		}
	}
}

// isLostUnreported reports whether the holder of a document is destroyed, and so reports no damage, and the other disks cannot decode it.
func (c *cluster) isLostUnreported(id protocol.ObjectID) bool {
	if object := c.oracle.objects[id]; id.IsParity() || object == nil || !object.exists || !c.getHolder(id).isDestroyed {
		return false
	}
	return !c.oracle.getDocument(c.oracle.readGroupFacts(c.oracle.getGroupState(id)), id).survivesLoss(shardFacts.isOnDisk)
}

// isRetainable reports whether a disk may keep a copy that is not current: a damaged copy of a lost version, which
// may become readable again, or a copy from before a recovery that the administrator finds in the list of kept versions.
func (c *cluster) isRetainable(h *host, key copyKey) bool {
	object, ref := c.oracle.objects[key.object], h.disk.copies[key].label.GetRef()
	if object != nil && object.exists && ref.Version == object.record.Label.Version {
		return (object.record.Damage != protocol.CodeOK || c.isLostUnreported(key.object)) && h.disk.checkCopy(ref) != protocol.CodeOK
	}
	// The next run of a recovery lists a label that was unreadable.
	return c.oracle.unlistedCopies[key] || isKeptVersion(c.oracle.getGroupState(key.object).ledger, ref)
}
