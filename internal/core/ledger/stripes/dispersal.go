package stripes

import (
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// Only the leader calls these methods: a refusal at the commit of a handoff would waste its batch, and a check in Apply would cost every witness.

// Move is a handoff of one shard that the leader has proposed, and the ledger has not applied yet.
type Move struct {
	Object   protocol.ObjectID
	Receiver protocol.PeerID
}

// Moves has the unapplied moves of each stripe.
type Moves map[protocol.StripeID][]Move

// measureLastingSpread counts a member and the row of its slot as one spare shard, because a write or the removal of a surplus row may end either.
func (m *shardMap) measureLastingSpread(shards shardSet) spread {
	measured := m.measureSpread(shards)
	measured.spareCount -= (shards & (shards >> protocol.SlotCount)).countShards()
	return measured
}

// admitsMove reports whether the shard moved may go to receiver, if the set shards should keep target.
// A move changes only the losses that include its receiver. Below target it must make the spread more even, and not let that receiver's loss alone destroy the stripe.
func (m shardMap) admitsMove(shards, moved shardSet, receiver protocol.PeerID, target int) bool {
	isOnReceiver := false
	for rest := shards &^ moved; rest != 0 && !isOnReceiver; rest &= rest - 1 {
		isOnReceiver = m.holders[rest.getFirstIndex()] == receiver
	}
	if !isOnReceiver || shards&moved == 0 || shards.countShards() < m.columnCount {
		return true
	}
	sender := m.holders[moved.getFirstIndex()]
	m.moveShards(moved, receiver)
	if target == 0 { // The document would stay, so every shard counts. HasFatalHandoff covers one that ends before the prepare.
		after := m.measureSpread(shards)
		return after.getTolerance(receiver) >= 1
	}
	after := m.measureLastingSpread(shards)
	tolerance := after.getTolerance(receiver)
	return tolerance >= target || tolerance >= 1 && after.countShardsOn(receiver) <= after.countShardsOn(sender)
}

// AdmitsHandoff reports whether each stripe of shard keeps a remaining tolerance of target and an available one of 1 if receiver gets that shard.
// With a target of 0 it checks only for a remaining tolerance of 1.
// A stripe that is not established keeps a document only from a receiver whose loss alone would destroy it, such as its encoder.
func (g Guard) AdmitsHandoff(shard *records.Object, receiver protocol.PeerID, target int, unapplied Moves) bool {
	moved := getShardBit(shard.Label.Object)
	for s := range g.table.IterateStripesOf(shard) {
		stripeTarget := target
		if !s.IsEstablished && !shard.Label.Object.IsParity() {
			stripeTarget = min(target, 1)
		}
		if g.findFirstEncoder(s) == receiver && g.table.ledger.Transfers.FindHandoffReceiver(shard) != receiver {
			return false
		}
		if !s.IsEncoded { // Its rows will all be on the encoder, so no other holder can have more than the spare shards.
			continue
		}
		m := g.projectShards(s, g.table.mapShards(s), receiver)
		for _, move := range unapplied[s.ID] {
			if bit := getShardBit(move.Object); m.holders[bit.getFirstIndex()] != receiver {
				m.moveShards(bit, move.Receiver)
			}
		}
		if m.holders[moved.getFirstIndex()] == receiver { // The request is a repetition.
			continue
		}
		m.moveShards(moved, g.table.records.GetHolder(shard))
		if !m.admitsMove(m.remaining, moved, receiver, stripeTarget) || target > 0 && !m.admitsMove(m.available, moved, receiver, 1) {
			return false
		}
	}
	return true
}

// HasFatalHandoff reports whether shard has a pending handoff after which a stripe would not survive its receiver.
// Later entries respect that handoff, but those between AdmitsHandoff and its prepare could not.
func (g Guard) HasFatalHandoff(shard *records.Object) bool {
	receiver := g.table.ledger.Transfers.FindHandoffReceiver(shard)
	for s := range g.table.IterateStripesOf(shard) {
		if m := g.projectShards(s, g.table.mapShards(s), receiver); receiver != 0 && s.IsEncoded && !m.admitsMove(m.remaining, getShardBit(shard.Label.Object), receiver, 0) {
			return true
		}
	}
	return false
}

// findFirstEncoder returns the peer that is computing all rows of s, or zero if s has them. Its commit may precede that of a handoff.
func (g Guard) findFirstEncoder(s *Stripe) protocol.PeerID {
	if s.IsEncoded {
		return 0
	}
	if pending := g.table.ledger.Transfers.FindTransfer(s.Created); pending != nil {
		return pending.Receiver
	}
	return 0
}

// ListRefusedReceivers returns, in ID order, the peers for which AdmitsHandoff is false.
func (g Guard) ListRefusedReceivers(shard *records.Object, target int, unapplied Moves) (refused []protocol.PeerID) {
	for s := range g.table.IterateStripesOf(shard) {
		refused = append(refused, g.findFirstEncoder(s))
		for other := range g.table.IterateShards(s) {
			refused = append(refused, g.table.records.GetHolder(other), g.table.ledger.Transfers.FindHandoffReceiver(other))
		}
		for _, move := range unapplied[s.ID] {
			refused = append(refused, move.Receiver)
		}
	}
	slices.Sort(refused)
	return slices.DeleteFunc(slices.Compact(refused), func(peer protocol.PeerID) bool { return peer == 0 || g.AdmitsHandoff(shard, peer, target, unapplied) })
}

// ListConcentratedShards returns the shards that should leave their holders, because s lacks a tolerance that AdmitsHandoff would keep
// and a holder with fewer shards exists. It names members only if no row can help. presentCount is the number of peers that can take a shard of the group.
func (g Guard) ListConcentratedShards(s *Stripe, target, presentCount int) (shards []*records.Object) {
	if !s.IsEncoded || s.EncoderRows&s.AvailableRows != 0 { // Those are leaving already.
		return nil
	}
	m := g.projectShards(s, g.table.mapShards(s), 0)
	if available := m.measureLastingSpread(m.available); available.getTolerance(0) >= target {
		return nil
	}
	var selected shardSet
	for _, movable := range []shardSet{newShardSet(0, s.AvailableRows), newShardSet(s.AvailableMembers, 0)} {
		if selected == 0 {
			selected = m.selectConcentrated(m.remaining, movable, target, presentCount) | m.selectConcentrated(m.available, movable, 1, presentCount)
		}
	}
	for shard := range g.table.IterateShards(s) {
		if selected&getShardBit(shard.Label.Object) != 0 && shard.Handoff == 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}

// selectConcentrated takes from each holder that is in a fatal loss half of its excess over the emptiest present holder.
func (m *shardMap) selectConcentrated(shards, movable shardSet, target, presentCount int) (selected shardSet) {
	measured := m.measureLastingSpread(shards)
	if measured.spareCount < 0 || measured.getTolerance(0) >= target {
		return 0
	}
	lowestCount := 0
	if present := m.measureSpread(m.available); present.holderCount >= presentCount {
		lowestCount = len(m.holders)
		for _, share := range present.shares[:present.holderCount] {
			lowestCount = min(lowestCount, measured.countShardsOn(share.holder))
		}
	}
	for _, share := range measured.shares[:measured.holderCount] {
		excessCount := (share.shardCount - lowestCount) / 2
		for rest := movable; rest != 0 && excessCount > 0 && measured.getTolerance(share.holder) < target; rest &= rest - 1 {
			if m.holders[rest.getFirstIndex()] == share.holder {
				selected, excessCount = selected|rest&-rest, excessCount-1
			}
		}
	}
	return selected
}
