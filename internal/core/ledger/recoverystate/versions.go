package recoverystate

import (
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// versionTable applies the results of decideVersions to a ledger, whatever the progress of its recovery.
// The ledger lists a version if that is the record of its object, or is among the quarantined ones.
type versionTable struct {
	ledger   *Ledger
	metadata metadata
	// quarantined has the versions that decideVersions lists beside each record. It is nil until upgradeState has run.
	quarantined versionsByObject
}

type versionsByObject map[protocol.ObjectID][]protocol.KnownVersion

func (v versionsByObject) updateVersions(update func(*protocol.KnownVersion)) {
	for _, versions := range v {
		for index := range versions {
			update(&versions[index])
		}
	}
}

// listVersions returns them in object ID order.
func (v versionsByObject) listVersions() (versions []protocol.KnownVersion) {
	for _, id := range listSortedIDs(v) {
		versions = append(versions, v[id]...)
	}
	return versions
}

// getSource returns what the ledger knows about an object.
func (t *versionTable) getSource(id protocol.ObjectID) source {
	known := source{t.metadata, slices.Clip(t.quarantined[id])}
	if current := t.ledger.Records.FindObject(id); current != nil {
		known.versions = append(known.versions, protocol.KnownVersion{Record: t.ledger.Records.BuildRecord(current)})
	}
	return known
}

// findListedVersion returns a result that the caller must not modify, or nil.
func (t *versionTable) findListedVersion(id protocol.ObjectID, version protocol.Version) *protocol.KnownVersion {
	return findVersion(t.getSource(id).versions, version)
}

// addSource replaces the record and the quarantined versions of an object by the result of decideVersions.
func (t *versionTable) addSource(id protocol.ObjectID, added source) {
	served, quarantined := decideVersions(t.ledger.getGeneration(), t.getSource(id), added)
	if served == nil && id.IsChunk() && t.ledger.GetFormat() >= protocol.FormatTolerance {
		served, quarantined = takeWithheldChunk(quarantined, t.metadata.tombstones[id])
	}
	if current := t.ledger.Records.FindObject(id); current != nil && served != nil && current.Label == served.Label && current.Damage == served.Damage {
		t.ledger.Records.DescribeObject(&protocol.Describe{Object: id, Version: served.Label.Version, Name: served.Name, Attributes: served.Attributes})
	} else {
		t.replaceRecord(current, served)
	}
	if len(quarantined) > 0 {
		t.quarantined[id] = quarantined
	} else {
		delete(t.quarantined, id)
	}
}

// replaceRecord accepts nil for either parameter.
func (t *versionTable) replaceRecord(current *records.Object, record *protocol.Record) {
	if current != nil {
		t.ledger.Transfers.CancelHandoff(current)
		// An unrecovered record that gets a copy of its own version has no other copy whose wipe the leader should await.
		if record == nil || record.Label.Version != current.Label.Version || current.Damage != protocol.CodeUnrecovered {
			t.ledger.ReleaseCopy(current)
		}
		if record != nil && record.Label.Version == current.Label.Version && record.Label.Digest == current.Label.Digest {
			t.ledger.Records.ReplaceCopy(current, *record) // The version stays in its stripes.
			return
		}
		t.ledger.Records.RemoveObject(current)
	}
	if record != nil {
		t.ledger.Records.InsertObject(*record)
	}
}

// addCopy adds a label as a source, and returns CodeOK if the ledger now lists that copy. damage is CodeOK or CodeUnrecovered.
func (s *State) addCopy(label protocol.Label, damage protocol.Code, commit protocol.EpochRecord) protocol.Code {
	id, previous, table := label.Object, protocol.Record{}, s.ledger.Records
	if current := table.FindObject(id); current != nil {
		previous = table.BuildRecord(current)
	}
	wasListed := s.versions.findListedVersion(id, label.Version) != nil
	added := protocol.Record{Label: label, Epoch: s.GetNextEpoch(previous.Epoch, previous.Label.Transfer), Damage: damage}
	added.History, added.HeldSince = records.AddEpoch(&previous, commit)
	s.versions.addSource(id, source{versions: []protocol.KnownVersion{{Record: added}}})
	if listed := s.versions.findListedVersion(id, label.Version); listed == nil || listed.Record.Label != label {
		return protocol.CodeSuperseded
	}
	if !wasListed {
		s.merge.abandonMerge()
	}
	if current := table.FindObject(id); current != nil && current.Epoch == added.Epoch {
		table.ReportCommit(protocol.Event{Object: id, Epoch: added.Epoch, EpochRecord: commit})
	}
	return protocol.CodeOK
}

// addTombstone requires a version of this generation, which makes every quarantined version of the object obsolete.
func (t *versionTable) addTombstone(id protocol.ObjectID, minVersion protocol.Version) {
	t.metadata.raiseTombstone(id, minVersion, protocol.VersionLimits{})
	delete(t.quarantined, id)
}

// WithholdVersions keeps the versions of an object below minVersion, listed or not, from being served. Their copies stay.
func (s *State) WithholdVersions(id protocol.ObjectID, minVersion protocol.Version) {
	s.versions.metadata.raiseTombstone(id, 0, protocol.VersionLimits{WithheldBelow: minVersion})
	s.versions.addSource(id, source{})
}

// findForkedVersion returns the highest quarantined version of an object that may be an acknowledged store on a timeline
// that no source replica has, or zero. Such a version has a copy, and neither a discard nor a known delete has ended it.
func (t *versionTable) findForkedVersion(id protocol.ObjectID) (highest protocol.Version) {
	for _, known := range t.quarantined[id] {
		if version := known.Record.Label.Version; known.Verdict != protocol.VersionObsolete && known.Record.Damage != protocol.CodeUnrecovered &&
			version < t.metadata.uncomparedBelow && version >= t.metadata.tombstones[id].Limits.WithheldBelow {
			highest = max(highest, version)
		}
	}
	return highest
}
