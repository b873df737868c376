package node

import (
	"slices"
	"time"

	"custody/internal/core/membership"
	"custody/internal/protocol"
)

// traitCheckInterval is shorter than the time that a group takes to move a replica.
const traitCheckInterval = 10 * time.Second

// isRateSlow takes a limit or a measured rate, which is zero if it does not limit the peer.
func isRateSlow(rate int64) bool { return rate > 0 && rate < protocol.MinWitnessUplink }

// updateTraits records the peer's presence, and sets the traits of record by which leaders choose witnesses.
func (n *Node) updateTraits(record *protocol.PeerRecord, measuredRate int64) {
	n.uptime.RecordPresence(n.reactor.Clock.GetWallTime())
	record.SetSlowUplink(isRateSlow(measuredRate) || slices.ContainsFunc(n.uploadLimits, isRateSlow))
	record.SetLongUptime(n.uptime.IsLong())
}

// watchTraits announces each change of those traits.
func (n *Node) watchTraits() {
	n.reactor.RunAfter(traitCheckInterval, func() {
		updated := n.Gossip.GetSelf()
		n.updateTraits(&updated, n.Holder.GetUplinkEstimate().Uplink)
		if updated != n.Gossip.GetSelf() {
			n.Gossip.UpdateSelf(func(record *protocol.PeerRecord) { *record = updated })
		}
		n.watchTraits()
	})
}

// GetUptime returns the Config.Uptime of the next start.
func (n *Node) GetUptime() membership.Uptime { return n.uptime }
