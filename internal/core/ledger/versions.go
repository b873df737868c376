package ledger

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"custody/internal/protocol"
)

// getSource returns what the ledger knows about an object. current is nil if it has no record.
func (l *Ledger) getSource(id protocol.ObjectID, current *object) source {
	known := source{evidence: l.recovery.evidence, versions: slices.Clip(l.recovery.kept[id])}
	if current != nil {
		known.versions = append(known.versions, protocol.KnownVersion{Record: l.buildRecord(current)})
	}
	return known
}

// addSource replaces the record and the kept versions of an object by the result of decideVersions.
func (l *Ledger) addSource(id protocol.ObjectID, added source) {
	current := l.findObject(id)
	served, kept := decideVersions(l.applied.GetGeneration(), l.getSource(id, current), added)
	if current != nil && served != nil && current.Label == served.Label && current.Damage == served.Damage {
		l.describeObject(&protocol.Describe{Object: id, Version: served.Label.Version, Name: served.Name, Attributes: served.Attributes})
	} else {
		l.replaceRecord(current, served)
	}
	l.setKeptVersions(id, kept)
}

// replaceRecord accepts nil for either parameter.
func (l *Ledger) replaceRecord(current *object, record *protocol.Record) {
	if current != nil {
		l.cancelHandoff(current)
		if record == nil || record.Label.Version != current.Label.Version || current.Damage != protocol.CodeUnrecovered {
			l.releaseCopy(current)
		}
		l.removeObject(current)
	}
	if record != nil {
		l.insertObject(*record)
	}
}

func (l *Ledger) setKeptVersions(id protocol.ObjectID, kept []protocol.KnownVersion) {
	if delete(l.recovery.kept, id); len(kept) > 0 {
		l.recovery.kept[id] = kept
	}
}

// addCopy adds a label as a source, and returns CodeOK if the ledger now lists that copy. damage is CodeOK or CodeUnrecovered.
func (l *Ledger) addCopy(label protocol.Label, holder protocol.PeerID, damage protocol.Code, now protocol.Timestamp) protocol.Code {
	id, previous := label.Object, protocol.Record{}
	if current := l.findObject(id); current != nil {
		previous = l.buildRecord(current)
	}
	wasListed := findVersion(l.getSource(id, l.findObject(id)).versions, label.Version) != nil
	custody := (&history{previous.History, previous.HeldSince}).addEpoch(holder, now)
	added := protocol.Record{Label: label, Epoch: l.getNextEpoch(previous.Epoch, protocol.Position(previous.Label.Transfer)), History: custody.epochs, HeldSince: custody.heldSince, Damage: damage}
	l.addSource(id, source{versions: []protocol.KnownVersion{{Record: added}}})
	current := l.findObject(id)
	if listed := findVersion(l.getSource(id, current).versions, label.Version); listed == nil || listed.Record.Label != label {
		return protocol.CodeSuperseded
	}
	if !wasListed {
		l.recovery.mergingReplica = 0
	}
	if current != nil && current.Epoch == added.Epoch && l.commitObserver != nil {
		l.commitObserver(protocol.Event{Object: id, Epoch: added.Epoch, EpochRecord: added.History[0]})
	}
	return protocol.CodeOK
}

func (l *Ledger) adoptCopies(now protocol.Timestamp, command *protocol.Adopt) protocol.Message {
	codes, damage := slices.Repeat([]protocol.Code{protocol.CodeSuperseded}, len(command.Labels)), protocol.CodeOK
	if command.LacksBytes {
		damage = protocol.CodeUnrecovered
	}
	for index, origin := range command.Origins[:min(len(command.Origins), len(command.Labels))] {
		if l.RequiresForkAssumption(command.Holder, l.resolveLabel(command.Labels[index]).GetRef(), origin) {
			l.AssumeFork()
		}
	}
	for index, label := range command.Labels {
		label = l.resolveLabel(label)
		listed := findVersion(l.getSource(label.Object, l.findObject(label.Object)).versions, label.Version)
		isUnread := listed == nil || listed.Record.Damage == protocol.CodeUnrecovered
		switch {
		case listed != nil && l.recovery.isExtended && listed.Record.Label.Digest != label.Digest:
			// No store has created this copy. A handoff would verify it against its own digest, and then wipe the true one.
		case !isUnread && listed.Record.Label == label && listed.Verdict != protocol.VerdictObsolete:
			codes[index] = protocol.CodeAlreadyApplied
		case l.isInherited(protocol.Position(label.Transfer)):
			codes[index] = l.addCopy(label, command.Holder, damage, now)
		case isUnread && l.isInherited(protocol.Position(label.Version)) && protocol.Position(label.Transfer) < l.applied:
			// An evacuation wrote this copy and has not committed, so nobody has verified it.
			if codes[index] = l.addCopy(label, command.Holder, damage, now); codes[index] == protocol.CodeOK {
				l.recovery.undecided[protocol.CopyRef{Object: label.Object, Transfer: label.Transfer}] = true
			}
		}
	}
	return &protocol.Outcome{Codes: codes}
}

func (l *Ledger) discardVersions(command *protocol.DiscardVersions) protocol.Message {
	codes := slices.Repeat([]protocol.Code{protocol.CodeNotFound}, len(command.Versions))
	for index, ref := range command.Versions {
		if kept := findVersion(l.recovery.kept[ref.Object], ref.Version); kept != nil {
			codes[index], kept.Verdict, l.lastOutcome = protocol.CodeOK, protocol.VerdictObsolete, l.applied
		}
	}
	return &protocol.Outcome{Codes: codes}
}

// findForkedVersion returns the highest kept version of an object that no known delete withholds, and that may be from a history that no survivor has, or zero.
func (l *Ledger) findForkedVersion(id protocol.ObjectID) (highest protocol.Version) {
	for _, kept := range l.recovery.kept[id] {
		if version := kept.Record.Label.Version; kept.Verdict != protocol.VerdictObsolete && kept.Record.Damage != protocol.CodeUnrecovered &&
			version < l.recovery.uncomparedBelow && version >= l.recovery.tombstones[id].Limits.WithheldBelow {
			highest = max(highest, version)
		}
	}
	return highest
}

// isVersionUndecided reports whether a kept copy may be an acknowledged store that has created an object, or replaced its recorded version.
func (l *Ledger) isVersionUndecided(id protocol.ObjectID) bool {
	forked := l.findForkedVersion(id)
	if forked == 0 {
		return false
	}
	current := l.findObject(id)
	return current == nil || current.Label.Version < forked
}

func (l *Ledger) countUndecidedObjects() (count int) {
	for id := range l.recovery.kept {
		if l.isVersionUndecided(id) {
			count++
		}
	}
	return count
}

// The leader decides in the next two functions what a kept copy means for a write, so that stored entries keep their effects.

// RefuseUndecidedItems replaces each precondition on an object whose version is undecided by one that fails in every release.
func (l *Ledger) RefuseUndecidedItems(items []protocol.StoreItem) []protocol.StoreItem {
	if len(l.recovery.kept) == 0 {
		return items
	}
	items = slices.Clone(items)
	for index := range items {
		if item := &items[index]; l.isVersionUndecided(item.Object) {
			item.Precondition.Version = math.MaxUint64 // protocol.ConditionNone ignores it, unless the caller is a depositor.
		}
	}
	return items
}

// ExtendDelete returns the command that the leader proposes for request.
func (l *Ledger) ExtendDelete(request protocol.Delete) *protocol.Delete {
	request.WithholdsKeptVersions = l.findForkedVersion(request.Object) != 0
	if l.isVersionUndecided(request.Object) {
		request.Precondition.Version = math.MaxUint64
	}
	return &request
}

func compareObjectIDs(left, right protocol.ObjectID) int { return bytes.Compare(left[:], right[:]) }

// listKnownVersions returns protocol.LedgerSnapshot.KeptVersions, which includes the discarded ones.
func (l *Ledger) listKnownVersions() (versions []protocol.KnownVersion) {
	for _, id := range slices.SortedFunc(maps.Keys(l.recovery.kept), compareObjectIDs) {
		versions = append(versions, l.recovery.kept[id]...)
	}
	return versions
}

// ListKeptRecords returns the versions that are neither served nor obsolete, in object ID order.
func (l *Ledger) ListKeptRecords() (records []protocol.Record) {
	for _, known := range l.listKnownVersions() {
		if known.Verdict != protocol.VerdictObsolete {
			records = append(records, known.Record)
		}
	}
	return records
}

func (l *Ledger) listKeptPage(start protocol.ObjectID) *protocol.RecordPage {
	page, size := &protocol.RecordPage{}, 0
	for _, record := range l.ListKeptRecords() {
		id := record.Label.Object
		if size >= maxPageSize && id != page.Records[len(page.Records)-1].Label.Object {
			page.HasMore, page.Next = true, id
			break
		}
		if current := l.findObject(id); current != nil && len(record.Name) == 0 {
			record.Name, _ = l.getDetails(current)
		}
		if !id.IsLess(start) {
			page.Records, size = append(page.Records, record), size+record.Msgsize()
		}
	}
	return page
}

// LocateKeptVersion returns the location of a kept version, or an error with CodeNotFound.
func (l *Ledger) LocateKeptVersion(id protocol.ObjectID, version protocol.Version) (*protocol.Location, *protocol.Error) {
	kept := findVersion(l.recovery.kept[id], version)
	if kept == nil || kept.Verdict == protocol.VerdictObsolete {
		return nil, protocol.NewError(protocol.CodeNotFound, "group %d keeps no version %d of object %s", l.route.Group, version, id)
	}
	return &protocol.Location{Holder: kept.Record.GetHolder(), Copy: kept.Record.Label.GetRef()}, nil
}

// FindListedCopy is FindRecordedCopy for one version, which may also be a kept one.
func (l *Ledger) FindListedCopy(id protocol.ObjectID, version protocol.Version) (listed protocol.CopyRef, holder protocol.PeerID) {
	if listed, holder = l.FindRecordedCopy(id); listed.Version == version {
		return listed, holder
	}
	if kept := findVersion(l.recovery.kept[id], version); kept != nil && kept.Verdict != protocol.VerdictObsolete {
		return kept.Record.Label.GetRef(), kept.Record.GetHolder()
	}
	return protocol.CopyRef{}, 0
}
