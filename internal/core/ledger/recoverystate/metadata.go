package recoverystate

import (
	"cmp"
	"maps"
	"slices"

	"custody/internal/protocol"
)

// metadata is what a ledger knows about the inherited versions that it does not list.
//
// A ledger forgets a version when it ends. A missing record therefore shows that a version was refused, deleted or
// overwritten, but only if a source replica knew the outcome of its store, and only on that replica's own timeline.
type metadata struct {
	// The source replicas knew the outcome of every transfer below base, and in the generation of each horizon up to that
	// horizon. The exceptions are the copies in undecided, whose keys have no version, and a generation from its fork on.
	base      protocol.Position
	horizons  []protocol.Position
	undecided map[protocol.CopyRef]bool
	forks     []protocol.Position // Where the writes of two source replicas begin to differ. Sorted.
	// A committed write has ended every version of an object below the MinVersion of its tombstone.
	tombstones map[protocol.ObjectID]protocol.Tombstone

	// withheldBelow is the first version of the last generation whose recovery has finished. Clients have since
	// been told that the lower versions without a record do not exist, so those are never served.
	withheldBelow protocol.Version
	// Below either limit, a missing record only withholds a version. unprovenBelow follows from a generation that a source
	// replica has missed. uncomparedBelow follows from a possible fork, and also applies to the ledgers that are merged later.
	unprovenBelow, uncomparedBelow protocol.Version

	// isExtended is false in a generation that an old release has started. The following fields, forks and uncomparedBelow are then unused.
	isExtended bool
	replaced   protocol.Generation   // The one that the latest recovery succeeds.
	logs       []protocol.LogSummary // One for each generation that had a source replica.
	// uncommitted has the versions that the freshest log of their generation refuses or ends. Its keys have no transfer.
	uncommitted map[protocol.CopyRef]bool
}

func newMetadata(base protocol.Position) metadata {
	return metadata{
		base: base, undecided: map[protocol.CopyRef]bool{}, tombstones: map[protocol.ObjectID]protocol.Tombstone{}, uncommitted: map[protocol.CopyRef]bool{},
	}
}

// isDecided reports whether a source replica knew the outcome of a transfer for one object.
func (m *metadata) isDecided(id protocol.ObjectID, transfer protocol.TransferID) bool {
	position := protocol.Position(transfer)
	followsFork := func(fork protocol.Position) bool {
		return position.GetGeneration() == fork.GetGeneration() && position >= fork
	}
	isWithinHorizon := func(horizon protocol.Position) bool {
		return position.GetGeneration() == horizon.GetGeneration() && position <= horizon
	}
	if slices.ContainsFunc(m.forks, followsFork) {
		return false
	}
	return position < m.base || !m.undecided[protocol.CopyRef{Object: id, Transfer: transfer}] && slices.ContainsFunc(m.horizons, isWithinHorizon)
}

// raiseTombstone keeps the higher value of each field.
func (m *metadata) raiseTombstone(id protocol.ObjectID, minVersion protocol.Version, limits protocol.VersionLimits) {
	known := m.tombstones[id]
	raised := protocol.Tombstone{Object: id, MinVersion: max(minVersion, known.MinVersion), Limits: protocol.VersionLimits{
		WithheldBelow: max(limits.WithheldBelow, known.Limits.WithheldBelow), UnprovenBelow: max(limits.UnprovenBelow, known.Limits.UnprovenBelow),
	}}
	if raised != (protocol.Tombstone{Object: id}) {
		m.tombstones[id] = raised
	}
}

// addHorizons retains only the highest horizon of each generation.
func (m *metadata) addHorizons(added ...protocol.Position) {
	horizons := slices.Concat(m.horizons, added)
	slices.SortFunc(horizons, func(left, right protocol.Position) int {
		return cmp.Or(cmp.Compare(left.GetGeneration(), right.GetGeneration()), cmp.Compare(right, left))
	})
	m.horizons = slices.Clone(slices.CompactFunc(horizons, func(left, right protocol.Position) bool { return left.GetGeneration() == right.GetGeneration() }))
}

// withholdObsoleteVersions is for a source replica that has missed the generation of firstVersion. That generation may have
// served what the replica knows as obsolete, so its tombstones, its missing records and its listed versions now only withhold.
func (m *metadata) withholdObsoleteVersions(firstVersion protocol.Version, listed versionsByObject) {
	m.unprovenBelow = max(m.unprovenBelow, firstVersion)
	for id, known := range m.tombstones {
		known.MinVersion, known.Limits.WithheldBelow = 0, max(known.Limits.WithheldBelow, known.MinVersion)
		m.tombstones[id] = known
	}
	listed.updateVersions(func(known *protocol.KnownVersion) { known.Verdict = min(known.Verdict, protocol.VersionWithheld) })
}

// assumeForkIn makes a missing record only withhold the versions up to the end of generation.
func (m *metadata) assumeForkIn(generation protocol.Generation) {
	m.uncomparedBelow = max(m.uncomparedBelow, getFirstVersion(generation+1))
}

// findLog returns the summary of a generation, which is zero if there is none.
func findLog(logs []protocol.LogSummary, generation protocol.Generation) protocol.LogSummary {
	for _, log := range logs {
		if log.Applied.GetGeneration() == generation {
			return log
		}
	}
	return protocol.LogSummary{}
}

func isFresher(left, right protocol.LogSummary) bool {
	return left.LastTerm > right.LastTerm || left.LastTerm == right.LastTerm && left.LastIndex > right.LastIndex
}

// addLog keeps the highest applied position and the freshest last entry of each generation.
func (m *metadata) addLog(added protocol.LogSummary) {
	known := findLog(m.logs, added.Applied.GetGeneration())
	merged := known
	if isFresher(added, known) {
		merged = added
	}
	merged.Applied = max(known.Applied, added.Applied)
	m.logs = append(slices.DeleteFunc(slices.Clone(m.logs), func(log protocol.LogSummary) bool { return log == known }), merged)
}

func (m *metadata) writeSnapshot(snapshot *protocol.LedgerSnapshot) {
	snapshot.RecoveryBase, snapshot.RecoveryHorizons, snapshot.Forks = m.base, m.horizons, m.forks
	snapshot.WithheldBelow, snapshot.UnprovenBelow, snapshot.UncomparedBelow = m.withheldBelow, m.unprovenBelow, m.uncomparedBelow
	snapshot.HasExtendedEvidence, snapshot.ReplacedGeneration, snapshot.Logs = m.isExtended, m.replaced, m.logs
	snapshot.UndecidedCopies, snapshot.DoubtedVersions = listSortedRefs(m.undecided), listSortedRefs(m.uncommitted)
	for _, id := range listSortedIDs(m.tombstones) {
		snapshot.Tombstones = append(snapshot.Tombstones, m.tombstones[id])
	}
}

func readMetadata(snapshot *protocol.LedgerSnapshot) metadata {
	m := newMetadata(snapshot.RecoveryBase)
	m.horizons, m.forks = snapshot.RecoveryHorizons, snapshot.Forks
	m.withheldBelow, m.unprovenBelow, m.uncomparedBelow = snapshot.WithheldBelow, snapshot.UnprovenBelow, snapshot.UncomparedBelow
	m.isExtended, m.replaced, m.logs = snapshot.HasExtendedEvidence, snapshot.ReplacedGeneration, snapshot.Logs
	for _, ref := range snapshot.UndecidedCopies {
		m.undecided[ref] = true
	}
	for _, ref := range snapshot.DoubtedVersions {
		m.uncommitted[ref] = true
	}
	for _, tombstone := range snapshot.Tombstones {
		m.tombstones[tombstone.Object] = tombstone
	}
	return m
}

func compareObjectIDs(left, right protocol.ObjectID) int { return slices.Compare(left[:], right[:]) }

func listSortedIDs[Value any](byID map[protocol.ObjectID]Value) []protocol.ObjectID {
	return slices.SortedFunc(maps.Keys(byID), compareObjectIDs)
}

func listSortedRefs(refs map[protocol.CopyRef]bool) []protocol.CopyRef {
	return slices.SortedFunc(maps.Keys(refs), func(left, right protocol.CopyRef) int {
		return cmp.Or(cmp.Compare(left.Transfer, right.Transfer), compareObjectIDs(left.Object, right.Object), cmp.Compare(left.Version, right.Version))
	})
}

// uniteSorted returns the distinct elements of both slices in order.
func uniteSorted[Element cmp.Ordered](left, right []Element) []Element {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(left, right))))
}
