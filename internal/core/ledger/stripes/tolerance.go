package stripes

import (
	"math"
	"math/bits"
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// This file has the one measure of a stripe. The tolerance of a document is the largest number of holders whose loss,
// whichever they are, leaves it readable from a set of shards. It is -1 if that set does not yield the document at all.
// Two sets are measured: the available shards, which can be read now, and the remaining ones, which are not proven lost.

// shardSet has one bit for the member of each slot, and above those one for the row of each slot.
type shardSet uint32

func newShardSet(members, rows protocol.SlotSet) shardSet {
	return shardSet(members) | shardSet(rows)<<protocol.SlotCount
}

// getShardBit returns the set of the member or row id.
func getShardBit(id protocol.ObjectID) shardSet {
	if id.IsParity() {
		return newShardSet(0, 1<<id.GetSlot())
	}
	return newShardSet(1<<id.GetSlot(), 0)
}

func (s shardSet) countShards() int { return bits.OnesCount32(uint32(s)) }

// getFirstIndex returns an index of shardMap.holders. The set must not be empty.
func (s shardSet) getFirstIndex() int { return bits.TrailingZeros32(uint32(s)) }

// shardMap is the placement of one stripe. A rule edits a copy of it to measure the effect of an entry.
type shardMap struct {
	holders              [2 * protocol.SlotCount]protocol.PeerID // By bit of shardSet.
	available, remaining shardSet
	columnCount          int
}

// mapShards places each shard on its recorded holder.
func (t *Table) mapShards(s *Stripe) shardMap {
	m := shardMap{available: newShardSet(s.AvailableMembers, s.AvailableRows), remaining: t.selectRemaining(s), columnCount: s.ColumnSlots.CountSlots()}
	for shard := range t.IterateShards(s) {
		m.holders[getShardBit(shard.Label.Object).getFirstIndex()] = t.records.GetHolder(shard)
	}
	return m
}

// projectShards returns m after the commit of each pending handoff, except those from the holder retaining, which may be zero.
func (g Guard) projectShards(s *Stripe, m shardMap, retaining protocol.PeerID) shardMap {
	for shard := range g.table.IterateShards(s) {
		index := getShardBit(shard.Label.Object).getFirstIndex()
		if receiver := g.table.ledger.Transfers.FindHandoffReceiver(shard); receiver != 0 && m.holders[index] != retaining {
			m.holders[index] = receiver
		}
	}
	return m
}

// selectRemaining includes the shards of enrolled holders, however long those are missing, and those that a recovery has not found because it still awaits their holder.
func (t *Table) selectRemaining(s *Stripe) shardSet {
	remaining := newShardSet(s.AvailableMembers, s.AvailableRows)
	if remaining == newShardSet(s.Members, s.Rows) {
		return remaining
	}
	for shard := range t.IterateShards(s) {
		holder := t.records.GetHolder(shard)
		if mark := t.missingHolders[holder]; (!mark.IsLost || mark.MayReturn) && (shard.Damage == protocol.CodeOK || t.ledger.IsAwaited(holder)) {
			remaining |= getShardBit(shard.Label.Object)
		}
	}
	return remaining
}

// IsLost reports whether a stripe can never decode again.
func (g Guard) IsLost(s *Stripe) bool {
	return g.table.selectRemaining(s).countShards() < s.ColumnSlots.CountSlots()
}

func (m *shardMap) removeShards(removed shardSet) {
	m.available, m.remaining = m.available&^removed, m.remaining&^removed
}

func (m *shardMap) moveShards(moved shardSet, receiver protocol.PeerID) {
	for ; moved != 0; moved &= moved - 1 {
		m.holders[moved.getFirstIndex()] = receiver
	}
}

// excludeHolders makes the shards on excluded unavailable.
func (m *shardMap) excludeHolders(excluded Exclusion) {
	for rest := m.available; excluded != nil && rest != 0; rest &= rest - 1 {
		if excluded(m.holders[rest.getFirstIndex()]) {
			m.available &^= rest & -rest
		}
	}
}

// spread tells how a set of shards shares its holders.
type spread struct {
	shards      shardSet
	spareCount  int // The shards beyond the columns. It may be negative.
	holderCount int
	shares      [protocol.MaxColumnCount + protocol.SlotCount]holderShare // The largest first.
}

type holderShare struct {
	holder     protocol.PeerID
	shardCount int
}

func (m *shardMap) measureSpread(shards shardSet) (s spread) {
	s.shards, s.spareCount = shards, shards.countShards()-m.columnCount
	for ; shards != 0; shards &= shards - 1 {
		holder := m.holders[shards.getFirstIndex()]
		index := s.findShare(holder)
		if index < 0 {
			index, s.shares[s.holderCount].holder = s.holderCount, holder
			s.holderCount++
		}
		s.shares[index].shardCount++
	}
	slices.SortStableFunc(s.shares[:s.holderCount], func(left, right holderShare) int { return right.shardCount - left.shardCount })
	return s
}

func (s *spread) findShare(holder protocol.PeerID) int {
	return slices.IndexFunc(s.shares[:s.holderCount], func(share holderShare) bool { return share.holder == holder })
}

func (s *spread) countShardsOn(holder protocol.PeerID) int {
	if index := s.findShare(holder); index >= 0 {
		return s.shares[index].shardCount
	}
	return 0
}

// getTolerance returns the tolerance of a document whose own copy is on holder, or, if holder is zero, of one whose copy is not in the set.
// The worst case takes that holder, and then those with the most shards.
func (s *spread) getTolerance(holder protocol.PeerID) int {
	spareCount, tolerance := s.spareCount, -1
	if holder != 0 {
		spareCount, tolerance = spareCount-s.countShardsOn(holder), 0
	}
	for _, share := range s.shares[:s.holderCount] {
		if spareCount >= 0 && share.holder != holder {
			spareCount -= share.shardCount
			tolerance++
		}
	}
	return tolerance
}

// getMemberTolerance returns the tolerance of the member in slot. measured must be a spread of m.
func (m *shardMap) getMemberTolerance(measured *spread, slot protocol.Slot) int {
	if measured.shards&newShardSet(1<<slot, 0) == 0 {
		return measured.getTolerance(0)
	}
	return measured.getTolerance(m.holders[slot])
}

// margin is what one stripe gives one member. As a lower bound, noLimit leaves a field open.
type margin struct {
	remainingTolerance, availableTolerance   int
	remainingSpareCount, availableSpareCount int
}

const noLimit = math.MinInt

// measureMargins returns the margins of the members in slots, by slot.
func (m *shardMap) measureMargins(slots protocol.SlotSet) (margins [protocol.SlotCount]margin) {
	remaining := m.measureSpread(m.remaining)
	available := remaining
	if m.available != m.remaining {
		available = m.measureSpread(m.available)
	}
	for slot := range slots.IterateSlots() {
		margins[slot] = margin{m.getMemberTolerance(&remaining, slot), m.getMemberTolerance(&available, slot), remaining.spareCount, available.spareCount}
	}
	return margins
}

// limitTo returns the lower value of each field.
func (m margin) limitTo(limit margin) margin {
	return margin{
		min(m.remainingTolerance, limit.remainingTolerance), min(m.availableTolerance, limit.availableTolerance),
		min(m.remainingSpareCount, limit.remainingSpareCount), min(m.availableSpareCount, limit.availableSpareCount),
	}
}

func (m margin) isAtLeast(floor margin) bool { return m.limitTo(floor) == floor }

// change is the effect of an entry on the stripes, and the margin that it must leave to their members.
type change struct {
	// apply edits the map of a stripe, and returns the members that end.
	apply func(*Stripe, *shardMap) protocol.SlotSet
	// getFloor takes the margin that a member has before the entry.
	getFloor func(before margin) margin
}

// keepUpTo returns a change.getFloor that lets a margin fall to limit, and no further if it is already below.
func keepUpTo(limit margin) func(margin) margin { return limit.limitTo }

// admitsChange reports whether each member of s that stays keeps its floor, in s or in a newer established stripe.
// A pending handoff may commit or abort, and neither is refused, so that must hold for both placements.
func (g Guard) admitsChange(s *Stripe, c change) bool {
	recorded := g.table.mapShards(s)
	projected := g.projectShards(s, recorded, 0)
	return g.admitsChangeOf(s, recorded, c) && (projected == recorded || g.admitsChangeOf(s, projected, c))
}

// selectGuardedMembers returns the members that have a floor. With parity off, the available ones rely on their own copies.
func (g Guard) selectGuardedMembers(s *Stripe) protocol.SlotSet {
	if g.table.policy.IsOff {
		return s.Members &^ s.AvailableMembers
	}
	return s.Members
}

func (g Guard) admitsChangeOf(s *Stripe, before shardMap, c change) bool {
	after := before
	staying := g.selectGuardedMembers(s) &^ c.apply(s, &after)
	oldMargins, newMargins := before.measureMargins(staying), after.measureMargins(staying)
	for slot := range staying.IterateSlots() {
		if floor := c.getFloor(oldMargins[slot]); !newMargins[slot].isAtLeast(floor) && !g.hasSuccessor(s, g.table.GetMember(s, slot), c, floor) {
			return false
		}
	}
	return true
}

// hasSuccessor reports whether a newer stripe than s, whose parity is dispersed, gives member the floor after c.
//
// Two stripes that each have a tolerance of 0 can depend on different holders, and then tolerate one loss together.
// The successor must therefore protect an unavailable member. For an available one, both depend only on its own holder.
func (g Guard) hasSuccessor(s *Stripe, member *records.Object, c change, floor margin) bool {
	slot := member.Label.Object.GetSlot()
	if !s.AvailableMembers.HasSlot(slot) {
		floor.remainingTolerance, floor.availableTolerance = raiseZeroTolerance(floor.remainingTolerance), raiseZeroTolerance(floor.availableTolerance)
	}
	for newer := range g.table.IterateStripesOf(member) {
		if newer == s {
			break
		}
		if !newer.IsEstablished || newer.EncoderRows&newer.AvailableRows != 0 {
			continue
		}
		recorded := g.table.mapShards(newer)
		c.apply(newer, &recorded)
		projected := g.projectShards(newer, recorded, 0)
		if recorded.measureMargins(1 << slot)[slot].isAtLeast(floor) && projected.measureMargins(1 << slot)[slot].isAtLeast(floor) {
			return true
		}
	}
	return false
}

// raiseZeroTolerance returns 1 for 0, and any other tolerance unchanged.
func raiseZeroTolerance(tolerance int) int {
	if tolerance == 0 {
		return 1
	}
	return tolerance
}
