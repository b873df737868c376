package ledger

import (
	"cmp"
	"maps"
	"slices"

	"custody/internal/protocol"
)

// A generation starts from one replica. Each other witness of the lost one may know of outcomes that this
// replica missed, so the group awaits it, and stays closed until every such ledger is merged. Until it
// opens, it also merges the ledger of any other peer, such as a witness whose appointment no survivor knew.

// mergePageSize is the size in bytes after which a MergeSurvivor takes no further object.
const mergePageSize = 64 << 10

// mergeState is the part of a recovery that concerns the awaited witnesses.
type mergeState struct {
	awaitedWitnesses []protocol.Member
	// A merge adds its horizons last, so another merge or a new label between its pages could restore a version that it
	// has removed. Either therefore resets mergingReplica, and the witness starts again.
	mergingReplica protocol.ReplicaID
	mergeCursor    protocol.ObjectID
}

// AwaitWitnesses adds members of the preceding generation to the awaited ones. It must directly follow BeginGeneration.
func (l *Ledger) AwaitWitnesses(witnesses []protocol.Member) {
	l.recovery.mergeState = mergeState{awaitedWitnesses: slices.Concat(l.recovery.awaitedWitnesses, witnesses)}
}

// IsAwaitingWitness reports whether a witness's ledger may still show that an adopted version is gone.
func (l *Ledger) IsAwaitingWitness() bool { return len(l.recovery.awaitedWitnesses) > 0 }

// isSameWitness ignores the replica ID, because an interrupted recovery gives the ledger of its bootstrap member a new one.
func (s *recoveryState) isSameWitness(left, right protocol.Member) bool {
	return left == right || s.isExtended && left.Peer == right.Peer
}

func (s *recoveryState) releaseWitnesses(released ...protocol.Member) {
	for _, witness := range released {
		s.awaitedWitnesses = slices.DeleteFunc(slices.Clone(s.awaitedWitnesses), func(member protocol.Member) bool { return s.isSameWitness(member, witness) })
	}
}

func (s *recoveryState) isAwaited(witness protocol.Member) bool {
	return slices.ContainsFunc(s.awaitedWitnesses, func(member protocol.Member) bool { return s.isSameWitness(member, witness) })
}

// checkMerge accepts a ledger that is not awaited only while the group is closed, because it could end a version
// that an open group has served, and only if no finished recovery has superseded it.
func (s *recoveryState) checkMerge(page *protocol.MergeSurvivor) *protocol.Error {
	if s.isAwaited(page.Witness) || s.isExtended && s.isClosed && protocol.Version(getApplied(page)) >= s.withheldBelow {
		return nil
	}
	return protocol.NewError(protocol.CodeNotFound, "replica %d of peer %s is not awaited", page.Witness.Replica, page.Witness.Peer)
}

func getApplied(page *protocol.MergeSurvivor) protocol.Position {
	return slices.Max(append([]protocol.Position{0}, page.RecoveryHorizons...))
}

// MayBeInOtherHistory reports whether an obsolete copy may be current for a survivor whose ledger the first run of the recovery still awaits.
func (l *Ledger) MayBeInOtherHistory(ref protocol.CopyRef) bool {
	return l.IsAwaitingWitness() && len(l.recovery.askedPeers) == 0 && l.isInherited(protocol.Position(ref.Transfer))
}

// CreateMergePages returns the commands that merge this ledger into the next generation.
func (l *Ledger) CreateMergePages(witness protocol.Member, log UnconfirmedLog) ([]*protocol.MergeSurvivor, error) {
	converted, generation := l.cloneLedger(), l.applied.GetGeneration()
	converted.BeginGeneration(protocol.Route{Position: protocol.NewPosition(generation+1, 0)}, generation, log)
	state := &converted.recovery
	template := protocol.MergeSurvivor{
		Witness: witness, RecoveryBase: state.base, RecoveryHorizons: state.horizons,
		WithheldBelow: state.withheldBelow, UnprovenBelow: state.unprovenBelow, KeepsVersions: true,
		Logs: state.logs, Forks: state.forks, UncomparedBelow: state.uncomparedBelow, Format: l.format,
	}
	builder := mergePageBuilder{template: template, pages: []*protocol.MergeSurvivor{new(template)}}
	for _, log := range state.logs {
		builder.pages[0].Histories = append(builder.pages[0].Histories, converted.outcomes.describeHistory(log.Applied))
	}
	// A page asserts that its range has no other object, and End cannot be zero before the last page.
	// The outcomes therefore follow the object with ID zero, in pages whose range is empty.
	objects, secondID := converted.listSurvivorObjects(), protocol.ObjectID{len(protocol.ObjectID{}) - 1: 1}
	if len(objects) > 0 && objects[0].Record.Label.Object.IsLess(secondID) {
		builder.pages[0].Objects, objects = []protocol.SurvivorObject{*objects[0]}, objects[1:]
	}
	for _, recorded := range converted.outcomes.ordered {
		page := builder.reserveSpace(secondID, recorded.Msgsize())
		page.Outcomes = append(page.Outcomes, *recorded)
	}
	for _, recorded := range converted.keys.ordered {
		page := builder.reserveSpace(secondID, recorded.Msgsize())
		page.KeyOutcomes = append(page.KeyOutcomes, *recorded)
	}
	for _, known := range objects {
		encoded, err := known.MarshalMsg(nil)
		if err != nil {
			return nil, err
		}
		page := builder.reserveSpace(known.Record.Label.Object, len(encoded))
		page.Objects = append(page.Objects, *known)
	}
	builder.pages[0].HistorySpanEnds, builder.pages[len(builder.pages)-1].HistorySpanEnds = converted.logHistory.spanEnds, converted.logHistory.spanEnds
	return builder.pages, nil
}

type mergePageBuilder struct {
	template     protocol.MergeSurvivor
	pages        []*protocol.MergeSurvivor
	lastPageSize int
}

// reserveSpace returns the page for size further bytes. If the last page is full, a new one starts at nextID.
func (b *mergePageBuilder) reserveSpace(nextID protocol.ObjectID, size int) *protocol.MergeSurvivor {
	page := b.pages[len(b.pages)-1]
	if b.lastPageSize >= mergePageSize {
		page.End = nextID
		page, b.lastPageSize = new(b.template), 0
		page.Start, b.pages = nextID, append(b.pages, page)
	}
	b.lastPageSize += size
	return page
}

// listSurvivorObjects returns every object that has a record, a kept version, a tombstone, an undecided copy or a doubt, in ID order.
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
	for id, versions := range l.recovery.kept {
		getObject(id).KeptVersions = versions
	}
	for id, tombstone := range l.recovery.tombstones {
		getObject(id).MinVersion, getObject(id).Limits = tombstone.MinVersion, tombstone.Limits
	}
	for ref := range l.recovery.undecided {
		known := getObject(ref.Object)
		known.UndecidedTransfers = append(known.UndecidedTransfers, ref.Transfer)
		slices.Sort(known.UndecidedTransfers)
	}
	for ref := range l.recovery.doubts {
		known := getObject(ref.Object)
		known.DoubtedVersions = append(known.DoubtedVersions, ref.Version)
		slices.Sort(known.DoubtedVersions)
	}
	return slices.SortedFunc(maps.Values(objects), func(left, right *protocol.SurvivorObject) int {
		return compareObjectIDs(left.Record.Label.Object, right.Record.Label.Object)
	})
}

func (l *Ledger) mergeSurvivor(page *protocol.MergeSurvivor, mergeObjects func(*protocol.MergeSurvivor, *evidence)) protocol.Message {
	state := &l.recovery
	if refusal := state.checkMerge(page); refusal != nil {
		return refusal
	}
	if page.Start != (protocol.ObjectID{}) && (state.mergingReplica != page.Witness.Replica || state.mergeCursor.IsLess(page.Start)) {
		return protocol.NewError(protocol.CodeSuperseded, "the merge of replica %d was interrupted before object %s", page.Witness.Replica, page.Start)
	}
	state.mergingReplica, state.mergeCursor = page.Witness.Replica, page.End
	merged := decodeEvidence(page)
	if state.isExtended {
		l.mergeExtendedEvidence(page, &merged)
	}
	mergeObjects(page, &merged)
	state.mergeExceptions(page, &merged)
	if page.End == (protocol.ObjectID{}) {
		state.base = max(state.base, merged.base)
		state.addHorizons(merged.horizons...)
		state.withheldBelow, l.lastOutcome = max(state.withheldBelow, merged.withheldBelow), l.applied
		state.unprovenBelow = max(state.unprovenBelow, merged.unprovenBelow)
		for _, log := range merged.logs {
			state.addLog(log)
		}
		state.releaseWitnesses(page.Witness)
	}
	return &protocol.Done{}
}

func (l *Ledger) mergeExtendedEvidence(page *protocol.MergeSurvivor, merged *evidence) {
	state := &l.recovery
	l.compareGenerations(page.Histories)
	l.outcomes.addOutcomes(page.Outcomes)
	l.keys.addOutcomes(page.KeyOutcomes)
	state.addForks(page.Forks...)
	l.mergeLogHistory(page)
	state.uncomparedBelow = max(state.uncomparedBelow, page.UncomparedBelow)
	merged.logs, merged.forks, merged.uncomparedBelow = page.Logs, state.forks, state.uncomparedBelow
	state.mergeDoubts(page)
}

// decodeEvidence returns evidence that is valid for the objects in the range of page.
func decodeEvidence(page *protocol.MergeSurvivor) evidence {
	decoded := newEvidence(page.RecoveryBase)
	decoded.horizons, decoded.withheldBelow, decoded.unprovenBelow = page.RecoveryHorizons, page.WithheldBelow, page.UnprovenBelow
	for _, known := range page.Objects {
		id := known.Record.Label.Object
		decoded.raiseTombstone(id, known.MinVersion, known.Limits)
		for _, transfer := range known.UndecidedTransfers {
			decoded.undecided[protocol.CopyRef{Object: id, Transfer: transfer}] = true
		}
	}
	return decoded
}

func isInPage(id protocol.ObjectID, page *protocol.MergeSurvivor) bool {
	return !id.IsLess(page.Start) && (page.End == protocol.ObjectID{} || id.IsLess(page.End))
}

func (l *Ledger) listRecordedIDs(page *protocol.MergeSurvivor) (ids []protocol.ObjectID) {
	l.ascendObjects(page.Start, func(current *object) bool {
		isIncluded := isInPage(current.Label.Object, page)
		if isIncluded {
			ids = append(ids, current.Label.Object)
		}
		return isIncluded
	})
	return ids
}

func listPageVersions(page *protocol.MergeSurvivor) versionsByObject {
	versions := versionsByObject{}
	for _, known := range page.Objects {
		label := known.Record.Label
		if versions[label.Object] = slices.Clone(known.KeptVersions); label.Version != 0 {
			versions[label.Object] = append(versions[label.Object], protocol.KnownVersion{Record: known.Record})
		}
	}
	return versions
}

// mergeVersions adds the witness as a source of each object in the range of page that either ledger lists.
func (l *Ledger) mergeVersions(page *protocol.MergeSurvivor, merged *evidence) {
	versions, applied := listPageVersions(page), getApplied(page)
	firstProven := l.recovery.unprovenBelow
	if !l.recovery.isAwaited(page.Witness) {
		firstProven = max(firstProven, protocol.Version(protocol.NewPosition(l.recovery.replaced, 0)))
	}
	if protocol.Version(applied) < firstProven {
		merged.weakenEvidence(firstProven, versions)
	}
	for _, known := range page.Objects {
		if label := known.Record.Label; !page.KeepsVersions {
			merged.raiseTombstone(label.Object, 0, merged.getLegacyLimits(applied, label))
		}
	}
	ids := slices.AppendSeq(l.listRecordedIDs(page), maps.Keys(versions))
	for id := range l.recovery.kept {
		if isInPage(id, page) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, compareObjectIDs)
	for _, id := range slices.Compact(ids) {
		own, added := l.getSource(id, l.findObject(id)), source{*merged, versions[id]}
		for index := range added.versions {
			added.versions[index].Record.Label = l.assignAlias(added.versions[index].Record.Label, own)
		}
		l.recovery.limitSilence(own, added)
		merged.limitSilence(added, own)
		if l.addSource(id, added); l.recovery.isExtended && page.End != (protocol.ObjectID{}) {
			l.listEndedVersions(id, own.versions)
		}
	}
}

// listEndedVersions lists those of previous that a page has removed as obsolete. The evidence for that arrives
// only with the last page, and until then a late Adopt could record a copy of them that a handoff has replaced.
func (l *Ledger) listEndedVersions(id protocol.ObjectID, previous []protocol.KnownVersion) {
	remaining := l.getSource(id, l.findObject(id)).versions
	for _, known := range previous {
		if known.Verdict = protocol.VerdictObsolete; findVersion(remaining, known.Record.Label.Version) == nil {
			l.addSource(id, source{versions: []protocol.KnownVersion{known}})
		}
	}
}

// mergeExceptions keeps the higher tombstone of each object, and the copies that neither side has decided.
func (s *evidence) mergeExceptions(page *protocol.MergeSurvivor, merged *evidence) {
	for id, tombstone := range merged.tombstones {
		s.raiseTombstone(id, tombstone.MinVersion, tombstone.Limits)
	}
	maps.DeleteFunc(s.undecided, func(ref protocol.CopyRef, _ bool) bool {
		return isInPage(ref.Object, page) && merged.isDecided(ref.Object, ref.Transfer)
	})
	for ref := range merged.undecided {
		if !s.isDecided(ref.Object, ref.Transfer) {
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
		err := checkSurvivorRecord(record.Label.Object, record)
		for index := range known.KeptVersions {
			err = cmp.Or(err, checkSurvivorRecord(record.Label.Object, &known.KeptVersions[index].Record))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func checkSurvivorRecord(id protocol.ObjectID, record *protocol.Record) *protocol.Error {
	switch {
	case record.Label.Object != id || record.Label.Version != 0 && record.Damage != protocol.CodeUnrecovered:
		return newInvalidError("a version of object %s has object %s and damage %s, expected unrecovered", id, record.Label.Object, record.Damage)
	case len(record.Name)+len(record.Attributes) == 0:
		return nil
	default:
		return checkDetails(record.Name, record.Attributes)
	}
}
