package stripes

import (
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// A stored entry must keep its effect, so a ledger below protocol.FormatTolerance applies these rules. They count
// slots instead of holders, and must never change. Nothing else may use them.

// format1MinSpareCount is the number of spare shards that a write must leave.
const format1MinSpareCount = 2

func (g Guard) usesFormat1() bool { return g.table.ledger.GetFormat() < protocol.FormatTolerance }

// countFormat1Spares returns the available shards beyond the columns, if only staying remain of the members. All rows on one encoder count as one shard.
func (g Guard) countFormat1Spares(s *Stripe, staying protocol.SlotSet) int {
	encoders := make([]protocol.PeerID, 0, protocol.SlotCount)
	for slot := range (s.AvailableRows & s.EncoderRows).IterateSlots() {
		if encoder := g.table.records.GetHolder(g.table.GetRow(s, slot)); !slices.Contains(encoders, encoder) {
			encoders = append(encoders, encoder)
		}
	}
	return newShardSet(s.AvailableMembers&staying, s.AvailableRows&^s.EncoderRows).countShards() + len(encoders) - s.ColumnSlots.CountSlots()
}

func (g Guard) hasFormat1Successor(s *Stripe, member *records.Object, minSpareCount int) bool {
	for newer := range g.table.IterateStripesOf(member) {
		if newer == s {
			break
		}
		if newer.IsEstablished && g.countFormat1Spares(newer, newer.Members) >= minSpareCount {
			return true
		}
	}
	return false
}

func (g Guard) isRemovableInFormat1(s *Stripe) bool {
	minSpareCount := min(g.countFormat1Spares(s, s.Members), soundSpareCount)
	for slot := range s.Members.IterateSlots() {
		if s.IsEstablished && !g.hasFormat1Successor(s, g.table.GetMember(s, slot), minSpareCount) {
			return false
		}
	}
	return true
}

func (g Guard) isSurplusRowInFormat1(s *Stripe, slot protocol.Slot) bool {
	staying := s.AvailableMembers &^ g.selectOverwritten(s)
	return (staying & s.Rows).HasSlot(slot) && (!s.AvailableRows.HasSlot(slot) || g.countFormat1Spares(s, staying) > format1MinSpareCount)
}

func (s *Stripe) isReleasableInFormat1(slot protocol.Slot) bool {
	return s.Members == s.AvailableMembers || newShardSet(s.AvailableMembers, s.AvailableRows&^(1<<slot)).countShards() > s.ColumnSlots.CountSlots()
}

func (g Guard) isEndangeredInFormat1(s *Stripe, slot protocol.Slot, written protocol.SlotSet) bool {
	staying := s.AvailableMembers &^ g.selectOverwritten(s)
	if !s.IsEstablished || !s.hasEnoughShards(s.Members&^s.LostMembers&^s.UnrecoveredMembers, s.Rows&^s.LostRows) || !staying.HasSlot(slot) {
		return false
	}
	m := g.table.mapShards(s)
	unfilled := m.measureSpread(newShardSet(staying&^written&^s.AvailableRows, s.AvailableRows))
	if g.countFormat1Spares(s, staying&^written) >= format1MinSpareCount && (s.AvailableRows.HasSlot(slot) || unfilled.getTolerance(0) >= format1MinSpareCount) {
		return false
	}
	for remaining := range (s.Members &^ written).IterateSlots() {
		if !g.hasFormat1Successor(s, g.table.GetMember(s, remaining), soundSpareCount) {
			return true
		}
	}
	return false
}
