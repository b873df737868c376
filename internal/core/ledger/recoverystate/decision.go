package recoverystate

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// source is what one ledger or one label shows about one object. A label has no metadata.
type source struct {
	metadata
	versions []protocol.KnownVersion
}

func findVersion(versions []protocol.KnownVersion, version protocol.Version) *protocol.KnownVersion {
	for index := range versions {
		if versions[index].Record.Label.Version == version {
			return &versions[index]
		}
	}
	return nil
}

// classifyVersion returns the state of a version according to this source alone.
// It never compares two versions, because a label does not show whether its store committed.
func (s source) classifyVersion(id protocol.ObjectID, version protocol.Version) protocol.VersionState {
	tombstone, isDecided, lowest := s.tombstones[id], s.isDecided(id, protocol.TransferID(version)), protocol.VersionCandidate
	if version < tombstone.Limits.WithheldBelow {
		lowest = protocol.VersionWithheld
	}
	switch listed := findVersion(s.versions, version); {
	case version < tombstone.MinVersion:
		return protocol.VersionObsolete
	case listed != nil:
		return max(lowest, listed.Verdict)
	// The source knew the outcome of the store, and has no record of it. Within the limits, the version has therefore ended.
	case isDecided && version >= max(s.unprovenBelow, s.uncomparedBelow, tombstone.Limits.UnprovenBelow):
		return protocol.VersionObsolete
	case isDecided || version < s.withheldBelow:
		return protocol.VersionWithheld
	default:
		return lowest
	}
}

// decideVersions is the only decision of a recovery, a merge, a salvage and the handoff of a quarantined copy. Each version
// gets the highest state that any source gives it, and its best copy. served is the highest candidate that is neither
// uncommitted nor an alias, or nil. quarantined has the other versions that the group must list, the highest first.
func decideVersions(generation protocol.Generation, sources ...source) (served *protocol.Record, quarantined []protocol.KnownVersion) {
	var copies []protocol.KnownVersion
	for _, s := range sources {
		copies = append(copies, s.versions...)
	}
	slices.SortStableFunc(copies, func(left, right protocol.KnownVersion) int {
		return compareCopies(generation, &right.Record, &left.Record)
	})
	for len(copies) > 0 {
		best, isDiscarded := copies[0], false
		label := best.Record.Label
		for ; len(copies) > 0 && copies[0].Record.Label.Version == label.Version; copies = copies[1:] {
			isDiscarded = isDiscarded || copies[0].Verdict == protocol.VersionObsolete
			if len(best.Record.Name) == 0 { // A label has no name, so the best copy takes that of another.
				best.Record.Name, best.Record.Attributes = copies[0].Record.Name, copies[0].Record.Attributes
			}
		}
		mayBeServed := !label.Version.IsAlias()
		for _, s := range sources {
			best.Verdict = max(best.Verdict, s.classifyVersion(label.Object, label.Version))
			mayBeServed = mayBeServed && !s.uncommitted[protocol.CopyRef{Object: label.Object, Version: label.Version}]
		}
		switch {
		case best.Verdict == protocol.VersionCandidate && mayBeServed && served == nil:
			served = &best.Record
		case best.Verdict != protocol.VersionObsolete || isDiscarded: // No metadata shows a discard, so that version stays listed.
			quarantined = append(quarantined, best)
		}
	}
	return served, quarantined
}

// takeWithheldChunk serves the highest intact version of a chunk that has no candidate, unless a delete has withheld it. No client has acted
// on its absence: a chunk is visible only through a manifest, which lists its keyed hash. Without one it is orphaned.
func takeWithheldChunk(quarantined []protocol.KnownVersion, tombstone protocol.Tombstone) (served *protocol.Record, remaining []protocol.KnownVersion) {
	for index, known := range quarantined {
		if version := known.Record.Label.Version; known.Verdict == protocol.VersionWithheld && known.Record.Damage == protocol.CodeOK &&
			!version.IsAlias() && version >= tombstone.Limits.WithheldBelow {
			return &known.Record, slices.Delete(quarantined, index, index+1)
		}
	}
	return nil, quarantined
}

// copyRank orders the copies of one version.
type copyRank uint8

const (
	rankUnread   copyRank = iota // Only a label or a source replica's record is known.
	rankListed                   // Its holder has found its bytes.
	rankVerified                 // A handoff in this generation has created it, and checked its digest if it committed.
)

func getCopyRank(generation protocol.Generation, transfer protocol.TransferID, damage protocol.Code) copyRank {
	switch {
	case damage == protocol.CodeUnrecovered:
		return rankUnread
	case protocol.Position(transfer).GetGeneration() == generation:
		return rankVerified
	default:
		return rankListed
	}
}

func compareCopies(generation protocol.Generation, left, right *protocol.Record) int {
	return cmp.Or(
		cmp.Compare(left.Label.Version, right.Label.Version),
		cmp.Compare(getCopyRank(generation, left.Label.Transfer, left.Damage), getCopyRank(generation, right.Label.Transfer, right.Damage)),
		cmp.Compare(left.Label.Transfer, right.Label.Transfer))
}
