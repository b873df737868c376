package ledger

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// evidence is what a ledger knows about the versions of earlier generations that it does not list.
type evidence struct {
	// The surviving replicas knew the outcome of every transfer below base, and in the generation of each horizon
	// up to that horizon. The exceptions are the copies in undecided, whose keys have no version.
	base      protocol.Position
	horizons  []protocol.Position
	undecided map[protocol.CopyRef]bool
	// A committed write has ended every version of an object below the MinVersion of its tombstone.
	tombstones map[protocol.ObjectID]protocol.Tombstone
	// The remaining fields are as in protocol.LedgerSnapshot.
	withheldBelow, unprovenBelow, uncomparedBelow protocol.Version
	isExtended                                    bool
	replaced                                      protocol.Generation
	logs                                          []protocol.LogSummary
	doubts                                        map[protocol.CopyRef]bool
	forks                                         []protocol.Position
}

func newEvidence(base protocol.Position) evidence {
	return evidence{
		base: base, undecided: map[protocol.CopyRef]bool{}, tombstones: map[protocol.ObjectID]protocol.Tombstone{}, doubts: map[protocol.CopyRef]bool{},
	}
}

// raiseTombstone keeps the higher value of each field.
func (e *evidence) raiseTombstone(id protocol.ObjectID, minVersion protocol.Version, limits protocol.VerdictLimits) {
	known := e.tombstones[id]
	limits.WithheldBelow, limits.UnprovenBelow = max(limits.WithheldBelow, known.Limits.WithheldBelow), max(limits.UnprovenBelow, known.Limits.UnprovenBelow)
	if minVersion = max(minVersion, known.MinVersion); minVersion != 0 || limits != (protocol.VerdictLimits{}) {
		e.tombstones[id] = protocol.Tombstone{Object: id, MinVersion: minVersion, Limits: limits}
	}
}

// addHorizons retains only the highest horizon of each generation.
func (e *evidence) addHorizons(added ...protocol.Position) {
	horizons := slices.Concat(e.horizons, added)
	slices.SortFunc(horizons, func(left, right protocol.Position) int {
		return cmp.Or(cmp.Compare(left.GetGeneration(), right.GetGeneration()), cmp.Compare(right, left))
	})
	e.horizons = slices.Clone(slices.CompactFunc(horizons, func(left, right protocol.Position) bool { return left.GetGeneration() == right.GetGeneration() }))
}

// isDecided reports whether a surviving replica knew the outcome of a transfer for one object.
func (e *evidence) isDecided(id protocol.ObjectID, transfer protocol.TransferID) bool {
	position := protocol.Position(transfer)
	if slices.ContainsFunc(e.forks, func(fork protocol.Position) bool {
		return position.GetGeneration() == fork.GetGeneration() && position >= fork
	}) {
		return false
	}
	return position < e.base || !e.undecided[protocol.CopyRef{Object: id, Transfer: transfer}] &&
		slices.ContainsFunc(e.horizons, func(horizon protocol.Position) bool {
			return position.GetGeneration() == horizon.GetGeneration() && position <= horizon
		})
}

// source is what one ledger or one label shows about one object. A label has no evidence.
type source struct {
	evidence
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

// judgeVersion never compares two versions, because a label does not show whether its store committed.
func (s source) judgeVersion(id protocol.ObjectID, version protocol.Version) protocol.Verdict {
	tombstone, isDecided, lowest := s.tombstones[id], s.isDecided(id, protocol.TransferID(version)), protocol.VerdictCandidate
	if version < tombstone.Limits.WithheldBelow {
		lowest = protocol.VerdictWithheld
	}
	switch listed := findVersion(s.versions, version); {
	case version < tombstone.MinVersion:
		return protocol.VerdictObsolete
	case listed != nil:
		return max(lowest, listed.Verdict)
	case isDecided && version >= max(s.unprovenBelow, s.uncomparedBelow, tombstone.Limits.UnprovenBelow):
		return protocol.VerdictObsolete
	case isDecided || version < s.withheldBelow:
		return protocol.VerdictWithheld
	default:
		return lowest
	}
}

// decideVersions is the only decision of a recovery, a merge, a salvage and the handoff of a kept copy. Each version
// gets its highest verdict and its best copy, so neither the order nor a repetition of sources affects the result.
// served is the highest candidate that is not doubted, or nil. kept has the other versions that the group must list, the highest first.
func decideVersions(generation protocol.Generation, sources ...source) (served *protocol.Record, kept []protocol.KnownVersion) {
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
			isDiscarded = isDiscarded || copies[0].Verdict == protocol.VerdictObsolete
			if len(best.Record.Name) == 0 {
				best.Record.Name, best.Record.Attributes = copies[0].Record.Name, copies[0].Record.Attributes
			}
		}
		isDoubted := label.Version.IsAlias()
		for _, s := range sources {
			best.Verdict = max(best.Verdict, s.judgeVersion(label.Object, label.Version))
			isDoubted = isDoubted || s.doubts[protocol.CopyRef{Object: label.Object, Version: label.Version}]
		}
		switch {
		case best.Verdict == protocol.VerdictCandidate && !isDoubted && served == nil:
			served = &best.Record
		case best.Verdict != protocol.VerdictObsolete || isDiscarded: // Only this list shows a discard.
			kept = append(kept, best)
		}
	}
	return served, kept
}

// copyRank orders the copies of one version.
type copyRank uint8

const (
	rankUnread   copyRank = iota // Only a label or a survivor's record is known.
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
