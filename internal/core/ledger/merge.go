package ledger

import (
	"bytes"
	"maps"
	"slices"

	"custody/internal/protocol"
)

// A generation may start while some witnesses of the lost one are unreachable. Each may know of writes that the survivor
// missed, so the group awaits it: copies rotate, but no version supersedes another until every such ledger is merged.

// mergePageSize is the size in bytes after which a MergeSurvivor takes no further object.
const mergePageSize = 64 << 10

// mergeState is the part of a recovery that concerns the awaited witnesses.
type mergeState struct {
	awaitedWitnesses []protocol.Member
	// A merge adds its horizons last, so another merge or an adoption between its pages could restore a version that it
	// has removed. Either therefore resets mergingReplica, and the witness starts again.
	mergingReplica protocol.ReplicaID
	mergeCursor    protocol.ObjectID
}

// AwaitWitnesses adds members of the preceding generation to the awaited ones. It must directly follow BeginGeneration.
func (l *Ledger) AwaitWitnesses(witnesses []protocol.Member) {
	l.recovery.mergeState = mergeState{awaitedWitnesses: slices.Concat(l.recovery.awaitedWitnesses, witnesses)}
}

// IsAwaitingWitness reports whether a witness's ledger may still show that an adopted version is gone.
func (l *Ledger) IsAwaitingWitness() bool { return l.recovery.isAwaitingWitness() }

func (s *mergeState) isAwaitingWitness() bool { return len(s.awaitedWitnesses) > 0 }

func (s *mergeState) releaseWitnesses(released ...protocol.Member) {
	s.awaitedWitnesses = slices.DeleteFunc(slices.Clone(s.awaitedWitnesses), func(member protocol.Member) bool { return slices.Contains(released, member) })
}

func (s *mergeState) checkAwaited(witness protocol.Member) *protocol.Error {
	if !slices.Contains(s.awaitedWitnesses, witness) {
		return protocol.NewError(protocol.CodeNotFound, "replica %d of peer %s is not awaited", witness.Replica, witness.Peer)
	}
	return nil
}

// isStoreDecided reports whether a surviving replica knew the outcome of the store that created a version.
func (s *evidence) isStoreDecided(label protocol.Label) bool {
	return s.isDecided(protocol.CopyRef{Object: label.Object, Transfer: protocol.TransferID(label.Version)})
}

// isVersionGone reports whether a version that the survivors do not record was refused, overwritten or deleted.
func (s *evidence) isVersionGone(label protocol.Label) bool {
	return label.Version < s.tombstones[label.Object] || s.isStoreDecided(label)
}

// mayBeRestored reports whether an awaited witness could show that the recorded store never replaced the version of ref.
func (l *Ledger) mayBeRestored(ref protocol.CopyRef, current *object) bool {
	return l.recovery.isAwaitingWitness() && current != nil && ref.Version < current.Label.Version && !l.recovery.isStoreDecided(current.Label)
}

// CreateMergePages returns the commands that merge this ledger into the next generation. deletes are as in BeginGeneration.
func (l *Ledger) CreateMergePages(witness protocol.Member, deletes []*protocol.Delete) ([]*protocol.MergeSurvivor, error) {
	converted, err := DecodeSnapshot(l.EncodeSnapshot())
	if err != nil {
		return nil, err
	}
	converted.BeginGeneration(protocol.Route{Position: protocol.NewPosition(l.applied.GetGeneration()+1, 0)}, deletes)
	state := &converted.recovery
	template := protocol.MergeSurvivor{Witness: witness, RecoveryBase: state.base, RecoveryHorizons: state.horizons, LacksSurvivor: state.lacksSurvivor}
	page, pageSize := new(template), 0
	pages := []*protocol.MergeSurvivor{page}
	for _, known := range converted.listSurvivorObjects() {
		if id := known.Record.Label.Object; pageSize >= mergePageSize {
			page.End = id
			page, pageSize = new(template), 0
			page.Start, pages = id, append(pages, page)
		}
		encoded, err := known.MarshalMsg(nil)
		if err != nil {
			return nil, err
		}
		page.Objects, pageSize = append(page.Objects, *known), pageSize+len(encoded)
	}
	return pages, nil
}

// listSurvivorObjects returns every object that has a record, a tombstone or an undecided copy, in ID order.
func (l *Ledger) listSurvivorObjects() []*protocol.SurvivorObject {
	objects := map[protocol.ObjectID]*protocol.SurvivorObject{}
	getObject := func(id protocol.ObjectID) *protocol.SurvivorObject {
		if objects[id] == nil {
			objects[id] = &protocol.SurvivorObject{Record: protocol.Record{Label: protocol.Label{Object: id}}}
		}
		return objects[id]
	}
	for record := range l.IterateRecords() {
		getObject(record.Label.Object).Record = *record
	}
	for id, version := range l.recovery.tombstones {
		getObject(id).MinVersion = version
	}
	for ref := range l.recovery.undecided {
		known := getObject(ref.Object)
		known.UndecidedTransfers = append(known.UndecidedTransfers, ref.Transfer)
		slices.Sort(known.UndecidedTransfers)
	}
	return slices.SortedFunc(maps.Values(objects), func(left, right *protocol.SurvivorObject) int {
		return bytes.Compare(left.Record.Label.Object[:], right.Record.Label.Object[:])
	})
}

func (l *Ledger) mergeSurvivor(page *protocol.MergeSurvivor) protocol.Message {
	state := &l.recovery
	if refusal := state.checkAwaited(page.Witness); refusal != nil {
		return refusal
	}
	if page.Start != (protocol.ObjectID{}) && (state.mergingReplica != page.Witness.Replica || state.mergeCursor.IsLess(page.Start)) {
		return protocol.NewError(protocol.CodeSuperseded, "the merge of replica %d was interrupted before object %s", page.Witness.Replica, page.Start)
	}
	state.mergingReplica, state.mergeCursor = page.Witness.Replica, page.End
	merged := decodeEvidence(page)
	l.mergeRecords(page, &merged)
	state.mergeExceptions(page, &merged)
	if page.End == (protocol.ObjectID{}) {
		state.base, state.horizons = max(state.base, merged.base), slices.Concat(state.horizons, merged.horizons)
		state.lacksSurvivor = state.lacksSurvivor && page.LacksSurvivor
		state.releaseWitnesses(page.Witness)
	}
	return &protocol.Done{}
}

// decodeEvidence returns evidence that is valid for the objects in the range of page.
func decodeEvidence(page *protocol.MergeSurvivor) evidence {
	decoded := newEvidence(page.RecoveryBase)
	decoded.horizons = page.RecoveryHorizons
	for _, known := range page.Objects {
		id := known.Record.Label.Object
		if known.MinVersion != 0 {
			decoded.tombstones[id] = known.MinVersion
		}
		for _, transfer := range known.UndecidedTransfers {
			decoded.undecided[protocol.CopyRef{Object: id, Transfer: transfer}] = true
		}
	}
	return decoded
}

func isInPage(id protocol.ObjectID, page *protocol.MergeSurvivor) bool {
	return !id.IsLess(page.Start) && (page.End == protocol.ObjectID{} || id.IsLess(page.End))
}

// mergeRecords removes the versions that the witness knows to be gone, and adds its records unless this ledger knows the same of them.
func (l *Ledger) mergeRecords(page *protocol.MergeSurvivor, merged *evidence) {
	versions := map[protocol.ObjectID]protocol.Version{}
	for _, known := range page.Objects {
		versions[known.Record.Label.Object] = known.Record.Label.Version
	}
	var goneIDs []protocol.ObjectID
	l.ascendObjects(page.Start, func(current *object) bool {
		label := current.Label
		if isInPage(label.Object, page) && label.Version != versions[label.Object] && merged.isVersionGone(label) {
			goneIDs = append(goneIDs, label.Object)
		}
		return isInPage(label.Object, page)
	})
	isRemoved := map[protocol.ObjectID]bool{}
	for _, id := range goneIDs {
		gone := l.findObject(id)
		l.releaseCopy(gone)
		l.removeObject(gone)
		isRemoved[id] = true
	}
	for _, known := range page.Objects {
		// A witness that has removed a version knows more about that object than this ledger does.
		if label := known.Record.Label; label.Version != 0 && (isRemoved[label.Object] || l.isRecordNewer(label)) {
			l.replaceRecord(known.Record)
		}
	}
}

func (l *Ledger) isRecordNewer(label protocol.Label) bool {
	current := l.findObject(label.Object)
	if current != nil && current.Label.Version == label.Version {
		return current.Damage == protocol.CodeUnrecovered && label.Transfer >= current.Label.Transfer
	}
	return (current == nil || label.Version > current.Label.Version) && !l.recovery.isVersionGone(label)
}

// replaceRecord inserts a survivor's record as unrecovered.
func (l *Ledger) replaceRecord(record protocol.Record) {
	if replaced := l.findObject(record.Label.Object); replaced != nil {
		if l.cancelHandoff(replaced); replaced.Label.Version != record.Label.Version {
			l.releaseCopy(replaced)
		}
		l.removeObject(replaced)
	}
	record.Damage = protocol.CodeUnrecovered
	l.insertObject(record)
}

// mergeExceptions keeps the higher tombstone of each object, and the copies that neither side has decided.
func (s *evidence) mergeExceptions(page *protocol.MergeSurvivor, merged *evidence) {
	for id, version := range merged.tombstones {
		s.tombstones[id] = max(s.tombstones[id], version)
	}
	maps.DeleteFunc(s.undecided, func(ref protocol.CopyRef, _ bool) bool { return isInPage(ref.Object, page) && merged.isDecided(ref) })
	for ref := range merged.undecided {
		if !s.isDecided(ref) {
			s.undecided[ref] = true
		}
	}
}

func validateMerge(caller protocol.Caller, page *protocol.MergeSurvivor, isLocal func(protocol.ObjectID) bool) *protocol.Error {
	if page.Witness.Peer != caller.ID {
		return newInvalidError("Witness names peer %s, expected the caller %s", page.Witness.Peer, caller.ID)
	}
	for _, known := range page.Objects {
		record := &known.Record
		if !isInPage(record.Label.Object, page) || !isLocal(record.Label.Object) {
			return newInvalidError("object %s is outside the page or the group", record.Label.Object)
		}
		if len(record.Name)+len(record.Attributes) == 0 {
			continue
		}
		if err := checkDetails(record.Name, record.Attributes); err != nil {
			return err
		}
	}
	return nil
}
