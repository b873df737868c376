package witness

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// minPromisingHolderCount enrolled peers beside a group's witnesses are needed for a target. Among fewer, the placement
// classes cannot keep every peer at 8 shards or fewer, so no client waits for protection.
const minPromisingHolderCount = 6

// orderCatchUpDelay lets a new leader exchange its orders with its neighbours, and is well within the timeout of a write.
const orderCatchUpDelay = 10 * time.Second

// toleranceTargets has the number of holders whose loss each document survives, by the enrolled peers, the largest archive first.
var toleranceTargets = []struct{ peerCount, tolerance int }{{100, 6}, {40, 3}, {20, 2}, {0, 1}}

// countEnrolledHolders is exact only in a small archive.
func (c leaderContext) countEnrolledHolders() int {
	return c.table.Peers.CountEnrolled(toleranceTargets[0].peerCount) - c.table.GetArchive().WitnessCount
}

// getTargetTolerance counts the absent and evacuating peers too. Otherwise a night or a raid would waive the protection that it needs.
func (c leaderContext) getTargetTolerance() int {
	holderCount := c.countEnrolledHolders()
	for _, target := range toleranceTargets {
		if holderCount >= minPromisingHolderCount && holderCount+c.table.GetArchive().WitnessCount >= target.peerCount {
			return target.tolerance
		}
	}
	return 0
}

// policyUpdater keeps the protocol.ParityPolicy of the ledger current.
type policyUpdater struct {
	leaderContext
	deriver        *deriver
	startedAt      reactor.Instant
	hasSeenEnabled bool // The setting has been on during this term.
	fullUntil      reactor.Instant
	isProposing    bool
}

func (u *policyUpdater) updatePolicy() {
	now, table, isOff := u.reactor.GetNow(), u.getStripes(), u.table.Orders.GetSettings().IsParityOff
	u.hasSeenEnabled = u.hasSeenEnabled || !isOff
	if u.isProposing || table.GetStripeCount() == 0 || u.leader.GetLedger().GetFormat() < protocol.FormatTolerance {
		return
	}
	if u.deriver.lacksSpaceForWrites() {
		u.fullUntil = now + protocol.GracePeriod
	}
	policy := protocol.ParityPolicy{
		TargetTolerance: u.getTargetTolerance(), IsFull: now < u.fullUntil,
		// A leader that has just returned from an absence may lack the order that has turned parity on again.
		IsOff: isOff && (u.hasSeenEnabled || table.GetPolicy().IsOff || now-u.startedAt >= orderCatchUpDelay),
	}
	if policy != table.GetPolicy() {
		u.isProposing = true
		u.leader.ProposeCommand(u.getOwnCaller(), &protocol.SetParityPolicy{Policy: policy}, maxProposalCount, func(protocol.Message) { u.isProposing = false })
	}
}
