package simulator

import (
	"slices"

	"custody/internal/core/ledger"
	"custody/internal/protocol"
)

// newestCopy is the last copy that a group confirmed, of the highest version that it ever confirmed.
// Unlike a record, it survives the loss of the group, so it is what every later generation must preserve.
type newestCopy struct {
	ref       protocol.CopyRef
	isDeleted bool
	// predecessor is set if ref was lost before its adoption became final. It may be the last acknowledged version.
	predecessor protocol.CopyRef
}

func (n *newestCopy) observeRecord(record *protocol.Record) {
	switch ref := record.Label.GetRef(); {
	case record.Damage == protocol.CodeUnrecovered:
	case ref.Object.IsParity(): // A recovery may lose a stripe that no survivor knows, and a running one may remove a row.
	case ref.Version > n.ref.Version:
		*n = newestCopy{ref: ref}
	case ref.Version == n.ref.Version:
		n.ref = ref
	}
}

// isProtected reports whether an object's newest copy is neither deleted nor lost to a disk fault. object may be nil.
func (o *oracle) isProtected(object *objectState) bool {
	return object != nil && object.newest.ref.Version != 0 && !object.newest.isDeleted && !o.lostCopies[getCopyKey(object.newest.ref)]
}

// checkRecoveredGroup checks that a rebuilt group answers "not found" for a protected copy only after a delete,
// never confirms an older version, and has adopted every protected copy once the recovery has finished.
func (o *oracle) checkRecoveredGroup(state *groupState) {
	for _, kept := range state.ledger.GetRecovery().ListQuarantinedRecords() {
		if o.observeVerification(&kept); !o.mayBeKept(kept.Label, state.position) {
			o.cluster.failRun("P3: copy %+v is kept, although its group knows that its version has ended", kept.Label.GetRef())
		}
		if ref := kept.Label.GetRef(); o.durableCopies[getCopyKey(ref)] != o.cluster.hostsByID[kept.GetHolder()] {
			o.cluster.failRun("I1: copy %+v is kept, but holder %s has not made it durable", ref, kept.GetHolder())
		} else if object := o.objects[ref.Object]; o.isProtected(object) && object.newest.ref.Version == ref.Version {
			object.newest.observeRecord(&kept)
		}
	}
	for _, id := range o.cluster.objects {
		object := o.objects[id]
		if o.getGroupState(id) != state {
			continue
		}
		record, err := state.ledger.GetRecord(id)
		switch isAbsent := err != nil && err.Code == protocol.CodeNotFound; {
		case state.ledger.GetRecovery().IsAwaitingWitness() && !o.acceptsStale && (err == nil || err.Code != protocol.CodeUnrecovered):
			o.cluster.failRun("the group awaits a witness, but answers for object %s with %+v, error %v", id, record.Label.GetRef(), err)
		case !o.isProtected(object):
		case err != nil && o.hasOpenDelete(id) &&
			(isObsolete(state.ledger, object.newest.ref) || !object.exists && isKeptVersion(state.ledger, object.newest.ref) || isAbsent && o.isGivenUp(object)):
			// A delete applied in this generation, or was in the survivor's log.
			object.newest.isDeleted = true
		case object.exists && object.record.Label.Version > object.newest.ref.Version && isKeptVersion(state.ledger, object.newest.ref):
			// A label without bytes shows a newer version.
		case !state.ledger.GetRecovery().IsRunning() && record.Label.GetRef() != object.newest.ref:
			o.cluster.failRun("the recovery finished without copy %+v: the record has %+v, error %v", object.newest.ref, record.Label.GetRef(), err)
		case err == nil && record.Label.Version < object.newest.ref.Version && !o.acceptsStale:
			o.cluster.failRun("the group confirms copy %+v, although %+v exists", record.Label.GetRef(), object.newest.ref)
		case isAbsent && !o.isGivenUp(object):
			o.cluster.failRun("copy %+v is not found, although no client is deleting it", object.newest.ref)
		}
	}
}

// isGivenUp reports whether the administrator lets the group answer without the holder of an object's newest copy.
func (o *oracle) isGivenUp(object *objectState) bool {
	progress := o.getGroupState(object.newest.ref.Object).ledger.GetRecovery().GetProgress()
	return o.acceptsStale && !progress.IsFinished && !slices.Contains(progress.AskedPeers, o.durableCopies[getCopyKey(object.newest.ref)].record.ID)
}

// mayBeKept reports whether a version is inherited at position, and neither the generation nor its origin has seen it end.
func (o *oracle) mayBeKept(label protocol.Label, position protocol.Position) bool {
	generation := position.GetGeneration()
	if object := o.objects[label.Object]; object != nil && object.overwrittenAt.GetGeneration() == generation && object.overwrittenAt <= position {
		return false
	}
	origin := o.origins[generation]
	return protocol.Position(label.Version).GetGeneration() < generation && (origin == nil || label.Version < o.unprovenBelow || len(o.groups) > 1 || !hasSeenEnd(origin, label))
}

func hasSeenEnd(known *ledger.Ledger, label protocol.Label) bool {
	store := protocol.CopyRef{Object: label.Object, Transfer: protocol.TransferID(label.Version), Version: label.Version}
	recorded, _ := known.GetRecords().FindRecordedCopy(store.Object)
	return recorded.Version != store.Version && isObsolete(known, store) && !isKeptVersion(known, store)
}

func (o *oracle) observeVerification(record *protocol.Record) {
	if label := record.Label; record.Damage == protocol.CodeOK && protocol.Position(label.Transfer).GetGeneration() == o.getGroupState(label.Object).position.GetGeneration() {
		o.verifiedCopies[getCopyKey(label.GetRef())] = true
	}
}

// observeReplacedGeneration follows a generation that still commits, because its successor has not yet fenced its peers.
func (o *oracle) observeReplacedGeneration(state *groupState, replaced *ledger.Ledger) {
	for pending := range replaced.IterateTransfers() {
		state.recordPrepared(pending)
	}
	isNewest := replaced.GetApplied() > state.replacedPosition
	if isNewest {
		state.replacedCopies, state.replacedPosition = map[protocol.ObjectID]protocol.CopyRef{}, replaced.GetApplied()
	}
	for record := range replaced.IterateRecords() {
		if isNewest {
			state.replacedCopies[record.Label.Object] = record.Label.GetRef()
		}
		// The successor must then find the receiver's copy. Its own records stay protected by checkWipe.
		object, ref := o.objects[record.Label.Object], record.Label.GetRef()
		if object != nil && ref.Version == object.newest.ref.Version && ref.Transfer > object.newest.ref.Transfer {
			object.newest.observeRecord(record)
		}
	}
}

// getVersionKey returns the key of the copy that the store of a version created.
func getVersionKey(ref protocol.CopyRef) copyKey {
	return copyKey{ref.Object, protocol.TransferID(ref.Version)}
}

// isLastCopy reports whether a version has no other readable copy. A lost one counts only if
// it was verified in a generation from which h accepts copy statuses, because its loss may be undetected.
func (o *oracle) isLastCopy(h *host, ref protocol.CopyRef) bool {
	for _, key := range slices.Backward(o.versionCopies[getVersionKey(ref)]) {
		isCounted := o.durableCopies[key].disk.checkCopy(protocol.CopyRef{Object: key.object, Transfer: key.transfer}) == protocol.CodeOK
		if !isCounted && o.lostCopies[key] {
			isCounted = o.verifiedCopies[key] && protocol.Position(key.transfer).GetGeneration() >= h.table.Routes.GetGroupConfig(o.cluster.getGroup(key.object)).Position.GetGeneration()
		}
		if isCounted && key != getCopyKey(ref) {
			return false
		}
	}
	return true
}

func (o *oracle) recordDiscard(label protocol.Label) {
	if object := o.objects[label.Object]; object != nil {
		object.newest.isDeleted = object.newest.isDeleted || object.newest.ref.Version == label.Version
		if object.newest.predecessor.Version == label.Version {
			object.newest.predecessor = protocol.CopyRef{}
		}
		if object.storedVersion == label.Version {
			object.storedVersion = 0
		}
	}
}

func (o *oracle) observeDeletes() {
	for _, op := range o.cluster.history.operations {
		if !op.isOpenDelete() {
			continue
		}
		if object := o.objects[op.object]; object != nil && !object.exists {
			object.storedVersion = 0
		}
	}
}

func (op *operation) isOpenDelete() bool { return op.kind == kindDelete && op.result == resultUnknown }

func (o *oracle) hasOpenDelete(object protocol.ObjectID) bool {
	return slices.ContainsFunc(o.cluster.history.operations, func(op *operation) bool {
		return op.object == object && op.isOpenDelete()
	})
}

func isObsolete(state *ledger.Ledger, ref protocol.CopyRef) bool {
	return getCopyStatus(state, ref) == protocol.CopyStatusObsolete
}

func isKeptVersion(state *ledger.Ledger, ref protocol.CopyRef) bool {
	_, err := state.LocateQuarantinedVersion(ref.Object, ref.Version)
	return err == nil
}

func getCopyStatus(state *ledger.Ledger, ref protocol.CopyRef) protocol.CopyStatus {
	return state.CheckCopies([]protocol.CopyRef{ref}).CopyStatuses[0]
}

// checkBootstrapMember checks that a generation is started only once.
func (o *oracle) checkBootstrapMember(state *groupState, route protocol.GroupConfig) {
	generation := route.Position.GetGeneration()
	if generation == 0 || route.Position.GetIndex() != 1 {
		return
	}
	if earlier, found := state.bootstrapMembers[generation]; found && earlier != route.Members[0] {
		o.cluster.failRun("generation %d has the bootstrap members %+v and %+v", generation, earlier, route.Members[0])
	}
	state.bootstrapMembers[generation] = route.Members[0]
}

// watchSurvivor returns a check that the generation which a host starts next inherits each copy status "obsolete" of its replica,
// except on the copies of a recorded or kept version, or of a parity row, which are all alike.
func (o *oracle) watchSurvivor(h *host) (checkSuccessor func()) {
	survivor := h.node.Witness.GetLedger(0)
	if survivor == nil || o.hasForked {
		return func() {}
	}
	previous, err := ledger.DecodeSnapshot(survivor.EncodeSnapshot())
	o.cluster.assertNoError(err)
	generation := previous.GetApplied().GetGeneration()
	isOutdated := protocol.NewPosition(generation, h.node.Witness.GetReplicaState(0).LastIndex) < o.groups[0].route.Position
	return func() {
		if started := survivor.GetApplied().GetGeneration(); isOutdated && started > generation {
			o.unprovenBelow = max(o.unprovenBelow, protocol.Version(protocol.NewPosition(started, 0)))
		}
		// A bootstrap member converts the ledger of its replica without copying it.
		if survivor.GetApplied().GetGeneration() != previous.GetApplied().GetGeneration()+1 {
			return
		}
		o.origins[survivor.GetApplied().GetGeneration()] = previous
		versions := map[protocol.ObjectID]protocol.Version{}
		for record := range survivor.IterateRecords() {
			versions[record.Label.Object] = record.Label.Version
		}
		for _, holder := range o.cluster.hosts {
			for _, key := range holder.disk.listCopyKeys() {
				label := holder.disk.copies[key].label
				ref := label.GetRef()
				wasRecorded := ref.Object.IsParity() || ref.Version == versions[ref.Object] || isKeptVersion(survivor, ref) && !hasSeenEnd(previous, label)
				if !wasRecorded && isObsolete(previous, ref) && !isObsolete(survivor, ref) && !isKeptVersion(previous, ref) &&
					(label.Version >= o.unprovenBelow || o.wouldRecord(survivor, holder, label)) {
					o.cluster.failRun("copy %+v is adoptable, although survivor %s knew it as obsolete", ref, h)
				}
			}
		}
	}
}

// wouldRecord reports whether an adoption would make label the record of rebuilt.
func (o *oracle) wouldRecord(rebuilt *ledger.Ledger, holder *host, label protocol.Label) bool {
	clone, err := ledger.DecodeSnapshot(rebuilt.EncodeSnapshot())
	o.cluster.assertNoError(err)
	adoption := &protocol.Adopt{Holder: holder.record.ID, Labels: []protocol.Label{label}}
	clone.Apply(clone.GetApplied().GetIndex()+1, &protocol.LogEntry{Command: protocol.Operation{Message: adoption}})
	recorded, _ := clone.GetRecords().FindRecordedCopy(label.Object)
	return recorded.Version == label.Version
}
