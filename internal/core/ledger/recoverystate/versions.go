package recoverystate

import (
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// A ledger lists a version if that is the record of its object, or is among the quarantined ones.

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
func (s *State) getSource(id protocol.ObjectID) source {
	known := source{s.metadata, slices.Clip(s.quarantined[id])}
	if current := s.ledger.Records.FindObject(id); current != nil {
		known.versions = append(known.versions, protocol.KnownVersion{Record: s.ledger.Records.BuildRecord(current)})
	}
	return known
}

// findListedVersion returns a result that the caller must not modify, or nil.
func (s *State) findListedVersion(id protocol.ObjectID, version protocol.Version) *protocol.KnownVersion {
	return findVersion(s.getSource(id).versions, version)
}

// addSource replaces the record and the quarantined versions of an object by the result of decideVersions.
func (s *State) addSource(id protocol.ObjectID, added source) {
	served, quarantined := decideVersions(s.getGeneration(), s.getSource(id), added)
	if current := s.ledger.Records.FindObject(id); current != nil && served != nil && current.Label == served.Label && current.Damage == served.Damage {
		s.ledger.Records.DescribeObject(&protocol.Describe{Object: id, Version: served.Label.Version, Name: served.Name, Attributes: served.Attributes})
	} else {
		s.replaceRecord(current, served)
	}
	if len(quarantined) > 0 {
		s.quarantined[id] = quarantined
	} else {
		delete(s.quarantined, id)
	}
}

// replaceRecord accepts nil for either parameter.
func (s *State) replaceRecord(current *records.Object, record *protocol.Record) {
	if current != nil {
		s.ledger.Transfers.CancelHandoff(current)
		// An unrecovered record that gets a copy of its own version has no other copy whose wipe the leader should await.
		if record == nil || record.Label.Version != current.Label.Version || current.Damage != protocol.CodeUnrecovered {
			s.ledger.ReleaseCopy(current)
		}
		s.ledger.Records.RemoveObject(current)
	}
	if record != nil {
		s.ledger.Records.InsertObject(*record)
	}
}

// addCopy adds a label as a source, and returns CodeOK if the ledger now lists that copy. damage is CodeOK or CodeUnrecovered.
func (s *State) addCopy(label protocol.Label, damage protocol.Code, commit protocol.EpochRecord) protocol.Code {
	id, previous, table := label.Object, protocol.Record{}, s.ledger.Records
	if current := table.FindObject(id); current != nil {
		previous = table.BuildRecord(current)
	}
	wasListed := s.findListedVersion(id, label.Version) != nil
	added := protocol.Record{Label: label, Epoch: s.GetNextEpoch(previous.Epoch, previous.Label.Transfer), Damage: damage}
	added.History, added.HeldSince = records.AddEpoch(&previous, commit)
	s.addSource(id, source{versions: []protocol.KnownVersion{{Record: added}}})
	if listed := s.findListedVersion(id, label.Version); listed == nil || listed.Record.Label != label {
		return protocol.CodeSuperseded
	}
	if !wasListed {
		s.merge.interrupt()
	}
	if current := table.FindObject(id); current != nil && current.Epoch == added.Epoch {
		table.ReportCommit(protocol.Event{Object: id, Epoch: added.Epoch, EpochRecord: commit})
	}
	return protocol.CodeOK
}

// addTombstone requires a version of this generation, which makes every quarantined version of the object obsolete.
func (s *State) addTombstone(id protocol.ObjectID, minVersion protocol.Version) {
	s.metadata.raiseTombstone(id, minVersion, protocol.VersionLimits{})
	delete(s.quarantined, id)
}

// WithholdVersions keeps the versions of an object below minVersion, listed or not, from being served. Their copies stay.
func (s *State) WithholdVersions(id protocol.ObjectID, minVersion protocol.Version) {
	s.metadata.raiseTombstone(id, 0, protocol.VersionLimits{WithheldBelow: minVersion})
	s.addSource(id, source{})
}

// findForkedVersion returns the highest quarantined version of an object that may be an acknowledged store on a timeline
// that no source replica has, or zero. Such a version has a copy, and neither a discard nor a known delete has ended it.
func (s *State) findForkedVersion(id protocol.ObjectID) (highest protocol.Version) {
	if s == nil {
		return 0
	}
	for _, known := range s.quarantined[id] {
		if version := known.Record.Label.Version; known.Verdict != protocol.VersionObsolete && known.Record.Damage != protocol.CodeUnrecovered &&
			version < s.metadata.uncomparedBelow && version >= s.metadata.tombstones[id].Limits.WithheldBelow {
			highest = max(highest, version)
		}
	}
	return highest
}
