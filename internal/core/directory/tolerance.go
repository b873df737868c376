package directory

// minPromisingHolderCount enrolled peers beside a group's witnesses are needed for a target. Among fewer, the placement
// classes cannot keep every peer at 8 shards or fewer, so no client waits for protection.
const minPromisingHolderCount = 6

// MinPresentHolderCount eligible peers beside a group's witnesses are needed for a new stripe: the encoder, and two that each take at most half of the stripe from it.
const MinPresentHolderCount = 3

// PromisesProtection reports whether stores wait for parity among holderCount enrolled peers beside a group's witnesses.
func PromisesProtection(holderCount int) bool { return holderCount >= minPromisingHolderCount }

// toleranceTargets has the number of holders whose loss each document survives, by the enrolled peers, the largest archive first.
var toleranceTargets = []struct{ peerCount, tolerance int }{{100, 6}, {40, 3}, {20, 2}, {0, 1}}

// CountEnrolledHolders returns the number of peers beside a group's witnesses that are not retired. It is exact only in a small archive.
func (t *Table) CountEnrolledHolders() int {
	return t.Peers.countEnrolled(toleranceTargets[0].peerCount) - t.GetArchive().WitnessCount
}

// GetTargetTolerance returns protocol.ParityPolicy.TargetTolerance. It counts the absent and evacuating peers too.
// Otherwise a night or a raid would waive the protection that it needs.
func (t *Table) GetTargetTolerance() int {
	holderCount := t.CountEnrolledHolders()
	for _, target := range toleranceTargets {
		if PromisesProtection(holderCount) && holderCount+t.GetArchive().WitnessCount >= target.peerCount {
			return target.tolerance
		}
	}
	return 0
}
