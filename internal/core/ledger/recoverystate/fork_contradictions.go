package recoverystate

import "custody/internal/protocol"

// detectContradictions is a fork detector for two timelines that differ in no write which both have applied. On one timeline, a replica
// that has applied at least as much as another cannot list a version which the other has seen end. If it does, the other's missing record only withholds that version.
// A source shares the map of tombstones with its ledger or page, so the limit lasts.
func detectContradictions(left, right source) {
	for _, pair := range [][2]source{{left, right}, {right, left}} {
		own, other := pair[0], pair[1]
		for _, listed := range other.versions {
			label := listed.Record.Label
			generation := protocol.Position(label.Version).GetGeneration()
			applied := findLog(own.logs, generation).Applied
			if applied != 0 && applied <= findLog(other.logs, generation).Applied && listed.Verdict == protocol.VersionCandidate &&
				findVersion(own.versions, label.Version) == nil && own.isDecided(label.Object, protocol.TransferID(label.Version)) {
				own.raiseTombstone(label.Object, 0, protocol.VersionLimits{UnprovenBelow: label.Version + 1})
			}
		}
	}
}
