package witness

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// orderCatchUpDelay lets a new leader exchange its orders with its neighbours, and is well within the timeout of a write.
const orderCatchUpDelay = 10 * time.Second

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
		TargetTolerance: u.table.GetTargetTolerance(), IsFull: now < u.fullUntil,
		// A leader that has just returned from an absence may lack the order that has turned parity on again.
		IsOff: isOff && (u.hasSeenEnabled || table.GetPolicy().IsOff || now-u.startedAt >= orderCatchUpDelay),
	}
	if policy != table.GetPolicy() {
		u.isProposing = true
		u.leader.ProposeCommand(u.getOwnCaller(), &protocol.SetParityPolicy{Policy: policy}, maxProposalCount, func(protocol.Message) { u.isProposing = false })
	}
}
