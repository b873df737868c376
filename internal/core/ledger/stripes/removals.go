package stripes

import (
	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// Guard decides which shards of a Table may end or move: no entry that can wait endangers a document that stays.
// This file has that rule for the entries that end parity, writes.go for those that end members, and dispersal.go for handoffs.
type Guard struct{ table *Table }

// GetGuard returns the Guard of the table.
func (t *Table) GetGuard() Guard { return Guard{t} }

// soundSpareCount is the lowest number of spare shards that lazy repair leaves alone.
const soundSpareCount = protocol.SpareShardCount - 2

// Lower bounds for keepUpTo.
var (
	readableMargin  = margin{0, 0, noLimit, noLimit}
	protectedMargin = margin{1, 1, noLimit, noLimit}
	// decodableMargin keeps an unavailable member decodable, whether or not its holder returns.
	decodableMargin = margin{1, 0, noLimit, noLimit}
)

// GetPolicy returns the last policy that the leader has logged.
func (t *Table) GetPolicy() protocol.ParityPolicy { return t.policy }

// SetPolicy applies a SetParityPolicy.
func (t *Table) SetPolicy(policy protocol.ParityPolicy) {
	t.policy = policy
	t.revision++
}

// mayBeEstablished includes a stripe of an earlier generation, which a lost majority may have established.
// Any other stripe is being dispersed, and owes its members only the protectedMargin on which their writes were confirmed.
func (g Guard) mayBeEstablished(s *Stripe) bool {
	return s.IsEstablished || protocol.Position(s.Created).GetGeneration() < g.table.ledger.GetApplied().GetGeneration()
}

// getTargetMargin returns what an entry must leave to the members of s.
// An archive that is too small for a target still reports it, and so keeps a tolerance of 1.
func (g Guard) getTargetMargin(s *Stripe) margin {
	if !g.mayBeEstablished(s) {
		return protectedMargin
	}
	return margin{max(g.table.policy.TargetTolerance, 1), 1, noLimit, noLimit}
}

// admitsRemoval reports whether the members of s keep their floors without the shards in removed.
func (g Guard) admitsRemoval(s *Stripe, removed shardSet, getFloor func(before margin) margin) bool {
	return g.admitsChange(s, change{getFloor: getFloor, apply: func(changed *Stripe, m *shardMap) protocol.SlotSet {
		if changed == s {
			m.removeShards(removed)
		}
		return 0
	}})
}

// IsRemovable reports whether RemoveParity may end a stripe. If it is established, each live member must be in a newer
// established stripe that is sound and has the target tolerance, or is at least no weaker.
func (g Guard) IsRemovable(s *Stripe) bool {
	if g.usesFormat1() {
		return g.isRemovableInFormat1(s)
	}
	if s.StagedSlots != 0 {
		return false
	}
	limit := g.getTargetMargin(s)
	if !s.IsEstablished {
		return g.admitsRemoval(s, newShardSet(0, s.Rows), keepUpTo(limit))
	}
	for slot := range s.Members.IterateSlots() {
		if g.table.GetMember(s, slot).Stripe == s.index { // That is nearly every stripe, and needs no measurement.
			return false
		}
	}
	limit.availableSpareCount = soundSpareCount
	m := g.table.mapShards(s)
	margins, unchanged := m.measureMargins(s.Members), change{apply: func(*Stripe, *shardMap) protocol.SlotSet { return 0 }}
	for slot := range s.Members.IterateSlots() {
		if !g.hasSuccessor(s, g.table.GetMember(s, slot), unchanged, margins[slot].limitTo(limit)) {
			return false
		}
	}
	return true
}

// IsSurplusRow reports whether RemoveParity may end the parity object of slot, because an available member fills that slot.
func (g Guard) IsSurplusRow(s *Stripe, slot protocol.Slot) bool {
	if g.usesFormat1() {
		return g.isSurplusRowInFormat1(s, slot)
	}
	limit := g.getTargetMargin(s)
	limit.availableSpareCount = soundSpareCount
	// The row of a member that is being overwritten is what admits the commit.
	return (s.AvailableMembers & s.Rows).HasSlot(slot) && !g.table.ledger.Transfers.HasPendingStore(g.table.GetMember(s, slot).Label.Object) &&
		g.admitsRemoval(s, newShardSet(0, 1<<slot), keepUpTo(limit))
}

// RemoveParity applies command.
func (g Guard) RemoveParity(command *protocol.RemoveParity) {
	for _, id := range command.Stripes {
		if s := g.table.FindStripe(id); s != nil && (command.IsParityOff || g.IsRemovable(s)) {
			g.table.removeStripe(s)
		}
	}
	for _, id := range command.Objects {
		if row := g.table.records.FindObject(id); row != nil && id.IsParity() && g.IsSurplusRow(g.table.FindStripe(id.GetStripe()), id.GetSlot()) {
			g.table.removeRow(row)
		}
	}
}

// ReleaseParity applies a command of holder. mayLackMembers means that a recovery may still add members to the stripes.
func (g Guard) ReleaseParity(holder protocol.PeerID, command *protocol.ReleaseParity, mayLackMembers bool) {
	for _, ref := range command.Copies {
		row := g.table.records.FindObject(ref.Object)
		if row != nil && ref.Object.IsParity() && row.Label.Transfer == ref.Transfer && g.table.records.GetHolder(row) == holder &&
			g.isReleasable(row, command.IsEvacuation, mayLackMembers) {
			g.table.removeRow(row)
		}
	}
}

// isReleasable keeps each member protected. A peer in danger must become safe, so its release only has to keep them readable.
func (g Guard) isReleasable(row *records.Object, isEvacuation, mayLackMembers bool) bool {
	s, removed := g.table.FindStripe(row.Label.Object.GetStripe()), getShardBit(row.Label.Object)
	switch {
	case g.usesFormat1():
		return s.isReleasableInFormat1(row.Label.Object.GetSlot())
	case row.Damage == protocol.CodeCorrupt || row.Damage == protocol.CodeMissing:
		return true
	case mayLackMembers:
		return false
	case g.table.policy.IsOff && !isEvacuation:
		return g.admitsRemoval(s, removed, keepUpTo(decodableMargin))
	case isEvacuation || g.table.policy.TargetTolerance == 0:
		return g.admitsRemoval(s, removed, keepUpTo(readableMargin))
	case !g.mayBeEstablished(s):
		return g.admitsRemoval(s, removed, keepUpTo(protectedMargin))
	default: // A member that is already unprotected would permit the release of every row, which no fill could undo.
		return g.IsLost(s) || g.admitsRemoval(s, removed, func(margin) margin { return protectedMargin })
	}
}

// selectReplaceable returns as many of slots as admitsReplacement accepts together.
func (g Guard) selectReplaceable(s *Stripe, slots protocol.SlotSet, encoder protocol.PeerID) protocol.SlotSet {
	selected := slots &^ s.Rows
	for slot := range (slots & s.Rows).IterateSlots() {
		if g.admitsReplacement(s, selected|1<<slot, encoder) {
			selected.AddSlot(slot)
		}
	}
	return selected
}

// admitsReplacement reports whether new rows on encoder may end the recorded ones in slots, which may be intact on absent holders.
func (g Guard) admitsReplacement(s *Stripe, slots protocol.SlotSet, encoder protocol.PeerID) bool {
	replaced := newShardSet(0, slots) & g.table.selectRemaining(s)
	return g.usesFormat1() || replaced == 0 || g.admitsChange(s, change{getFloor: keepUpTo(g.getTargetMargin(s)), apply: func(changed *Stripe, m *shardMap) protocol.SlotSet {
		if changed == s {
			m.moveShards(replaced, encoder)
		}
		return 0
	}})
}
