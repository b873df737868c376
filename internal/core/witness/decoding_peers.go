package witness

import (
	"slices"

	"custody/internal/core/ledger/stripes"
	"custody/internal/protocol"
)

// countKnownColumns returns what one member contributes to decoding the others. A lone one has all columns, but its holder could decode only its own copy.
func countKnownColumns(stripe *stripes.Stripe) int {
	if stripe.CutSlots.CountSlots() == 1 {
		return 1
	}
	return stripe.GetPieceCount()
}

// collectDecodingPeers returns the non-witnesses that hold or expect as many shards of one stripe as it has columns, as an encoder does.
// A learner gets the member keys with its snapshot, so the disk of such a peer would then have a second copy of each member.
func (c leaderContext) collectDecodingPeers() map[protocol.PeerID]bool {
	state, table := c.leader.GetLedger(), c.getStripes()
	receivers := map[protocol.StripeID][]protocol.PeerID{}
	for pending := range state.IterateTransfers() {
		for _, id := range pending.Objects {
			if id.IsParity() {
				receivers[id.GetStripe()] = append(receivers[id.GetStripe()], pending.Receiver)
			} else if document := state.GetRecords().FindObject(id); document != nil && len(pending.Items) == 0 {
				for stripe := range table.IterateStripesOf(document) {
					receivers[stripe.ID] = append(receivers[stripe.ID], slices.Repeat([]protocol.PeerID{pending.Receiver}, countKnownColumns(stripe))...)
				}
			}
		}
	}
	canDecode, shardCounts := map[protocol.PeerID]bool{}, map[protocol.PeerID]int{}
	for stripe := range table.IterateStripes(0) {
		clear(shardCounts)
		for _, receiver := range receivers[stripe.ID] {
			shardCounts[receiver]++
		}
		for shard := range table.IterateShards(stripe) {
			holder := state.GetRecords().GetHolder(shard)
			if shardCounts[holder]++; !shard.Label.Object.IsParity() {
				shardCounts[holder] += countKnownColumns(stripe) - 1
			}
		}
		for peer, shardCount := range shardCounts {
			if shardCount >= stripe.ColumnSlots.CountSlots() && !c.leader.GetGroupConfig().HasPeer(peer) {
				canDecode[peer] = true
			}
		}
	}
	return canDecode
}
