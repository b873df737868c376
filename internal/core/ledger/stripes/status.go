package stripes

import (
	"math"
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// census has the counts of the documents that are in a stripe. The other documents are neither protected nor decodable.
type census struct {
	excluded           Exclusion
	copies             []records.CopySummary
	establishedCount   int64
	protectedCount     int64 // Of those.
	rescuedCount       int64 // Of the unavailable documents that are decodable.
	toleratedLossCount int
	// decodableCounts has, by holder, the documents that would decode without any shard on that holder.
	decodableCounts map[protocol.PeerID]int64
	// decodableDamagedCounts has, by holder, the part of rescuedCount whose copy is damaged.
	decodableDamagedCounts map[protocol.PeerID]int64
}

// Exclusion is a set of holders that one query treats as missing, in addition to the marked ones.
type Exclusion map[protocol.PeerID]bool

// NewExclusion returns the set of holders.
func NewExclusion(holders []protocol.PeerID) Exclusion {
	excluded := Exclusion{}
	for _, holder := range holders {
		excluded[holder] = true
	}
	return excluded
}

// CompleteStatus adds what the stripes show to a summary of the records. With includesHolders, status.Holders must list each recorded holder.
// It reads every stripe, because each handoff changes which shards share a holder.
func (t *Table) CompleteStatus(status *protocol.GroupStatus, includesHolders bool, excluded Exclusion) {
	counted, parity := takeCensus(t, excluded), &status.Parity
	parity.StripeCount, parity.RebuiltCount, parity.DerivedByteCount = int64(t.byID.Len()), t.rebuiltCount, t.derivedByteCount
	parity.UnprotectedCount, parity.WeakCount = status.ObjectCount-counted.protectedCount, counted.establishedCount-counted.protectedCount
	parity.UndecodableCount = t.records.CountUnavailableDocuments(func(holder protocol.PeerID) bool {
		_, isMarked := t.missingHolders[holder]
		return isMarked || excluded[holder]
	}) - counted.rescuedCount
	if counted.establishedCount > 0 {
		parity.ToleratedLossCount = counted.toleratedLossCount
	}
	if !includesHolders {
		return
	}
	indexes := map[protocol.PeerID]int{}
	for index := range status.Holders {
		load := &status.Holders[index]
		indexes[load.Holder], load.UndecodableCount = index, load.ObjectCount-counted.decodableCounts[load.Holder]
		load.DecodableDamagedCount = counted.decodableDamagedCounts[load.Holder]
	}
	for _, former := range t.ListFormerHolders() {
		index, isListed := indexes[former.Holder]
		if !isListed {
			index, status.Holders = len(status.Holders), append(status.Holders, protocol.HolderLoad{Holder: former.Holder})
		}
		status.Holders[index].RebuiltCount = former.RebuiltCount
	}
}

// takeCensus counts each document at its newest stripe. Of several stripes, the best one counts, although a loss would have to defeat them all.
func takeCensus(t *Table, excluded Exclusion) *census {
	c := &census{excluded: excluded, toleratedLossCount: math.MaxInt, decodableCounts: map[protocol.PeerID]int64{}, decodableDamagedCounts: map[protocol.PeerID]int64{}}
	if t.GetStripeCount() > 0 {
		c.copies = t.records.SummarizeCopies()
	}
	var newest spread
	for s := range t.IterateStripes(0) {
		c.measureStripe(&newest, s)
		isProtecting := s.IsEstablished && (newest.survivesAnyHolder() || s.isProtecting(t)) // The available shards usually suffice, which saves a second measurement.
		for slot := range s.Members.IterateSlots() {
			if c.copies[s.getColumn(slot).member].Stripe == s.index {
				c.countMember(t, s, slot, &newest)
				if isProtecting || t.SurvivesAnyHolder(t.GetMember(s, slot)) {
					c.protectedCount++
				}
			}
		}
	}
	return c
}

// measureStripe is spread.measureShards for the result of selectShards.
func (c *census) measureStripe(shards *spread, s *Stripe) {
	holders := make([]protocol.PeerID, 0, len(shards.shares))
	for slot := range s.AvailableMembers.IterateSlots() {
		holders = append(holders, c.copies[s.getColumn(slot).member].Holder)
	}
	for slot := range s.AvailableRows.IterateSlots() {
		holders = append(holders, c.copies[s.rows[slot]].Holder)
	}
	shards.measureHolders(s, slices.DeleteFunc(holders, func(holder protocol.PeerID) bool { return c.excluded[holder] }))
}

// countMember reads the record of the member in slot only if it is unavailable.
func (c *census) countMember(t *Table, stripe *Stripe, slot protocol.Slot, newest *spread) {
	column := stripe.getColumn(slot)
	member := c.copies[column.member]
	holder, isAvailable := member.Holder, stripe.AvailableMembers.HasSlot(slot) && !c.excluded[member.Holder]
	mayDecode := member.Damage != protocol.CodeUnrecovered
	isEstablished, survivesHolder, toleratedCount := false, false, 0
	for index := stripe.index; index != 0; {
		s, shards := *t.byIndex.GetValue(index), newest
		if s != stripe {
			shards = &spread{}
			c.measureStripe(shards, s)
		}
		index = s.getColumn(slot).olderStripe
		survivesHolder = survivesHolder || mayDecode && shards.surplusCount >= shards.countShardsOn(holder)
		if s.IsEstablished {
			isEstablished, toleratedCount = true, max(toleratedCount, shards.countToleratedLosses(holder, isAvailable))
		}
	}
	if !isAvailable && mayDecode && t.isDecodableWithout(t.GetMember(stripe, slot), c.excluded) {
		c.rescuedCount++
		if member.Damage != protocol.CodeOK {
			c.decodableDamagedCounts[holder]++
		}
	}
	if survivesHolder {
		c.decodableCounts[holder]++
	}
	if isEstablished {
		c.establishedCount++
		c.toleratedLossCount = min(c.toleratedLossCount, toleratedCount)
	}
}

// spread tells how the available shards of a stripe share their holders.
type spread struct {
	surplusCount int // The available shards beyond the columns. It may be negative.
	holderCount  int
	shares       [protocol.MaxColumnCount + protocol.SlotCount]holderShare // The largest first.
}

type holderShare struct {
	holder     protocol.PeerID
	shardCount int
}

// selectShards returns the slots of the available members and rows of a stripe that are on no excluded holder.
func (t *Table) selectShards(s *Stripe, excluded Exclusion) (members, rows protocol.SlotSet) {
	if len(excluded) == 0 {
		return s.AvailableMembers, s.AvailableRows
	}
	for slot := range (s.AvailableMembers | s.AvailableRows).IterateSlots() {
		if s.AvailableMembers.HasSlot(slot) && !excluded[t.records.GetHolder(t.GetMember(s, slot))] {
			members.AddSlot(slot)
		}
		if s.AvailableRows.HasSlot(slot) && !excluded[t.records.GetHolder(t.GetRow(s, slot))] {
			rows.AddSlot(slot)
		}
	}
	return members, rows
}

// measureShards replaces the contents. It looks up all holders before it compares any, so that the cache misses of those lookups overlap.
func (s *spread) measureShards(t *Table, stripe *Stripe, members, rows protocol.SlotSet) {
	holders := make([]protocol.PeerID, 0, len(s.shares))
	for slot := range members.IterateSlots() {
		holders = append(holders, t.records.GetHolder(t.GetMember(stripe, slot)))
	}
	for slot := range rows.IterateSlots() {
		holders = append(holders, t.records.GetHolder(t.GetRow(stripe, slot)))
	}
	s.measureHolders(stripe, holders)
}

// measureHolders takes the holder of each shard.
func (s *spread) measureHolders(stripe *Stripe, holders []protocol.PeerID) {
	*s = spread{surplusCount: len(holders) - stripe.ColumnSlots.CountSlots()}
	for _, holder := range holders {
		s.addShard(holder)
	}
	slices.SortFunc(s.shares[:s.holderCount], func(left, right holderShare) int { return right.shardCount - left.shardCount })
}

func (s *spread) survivesAnyHolder() bool { return s.surplusCount >= s.shares[0].shardCount }

func (s *spread) findShare(holder protocol.PeerID) int {
	return slices.IndexFunc(s.shares[:s.holderCount], func(share holderShare) bool { return share.holder == holder })
}

func (s *spread) addShard(holder protocol.PeerID) {
	index := s.findShare(holder)
	if index < 0 {
		index, s.shares[s.holderCount].holder = s.holderCount, holder
		s.holderCount++
	}
	s.shares[index].shardCount++
}

func (s *spread) countShardsOn(holder protocol.PeerID) int {
	if index := s.findShare(holder); index >= 0 {
		return s.shares[index].shardCount
	}
	return 0
}

// countToleratedLosses returns the largest number of holders whose loss leaves a member on holder readable.
// The worst case takes that holder, if the member's own copy is available, and then the holders with the most shards.
func (s *spread) countToleratedLosses(holder protocol.PeerID, isAvailable bool) int {
	surplusCount, lossCount := s.surplusCount, 0
	if isAvailable {
		surplusCount, lossCount = surplusCount-s.countShardsOn(holder), 1
	}
	for _, share := range s.shares[:s.holderCount] {
		if surplusCount >= 0 && (!isAvailable || share.holder != holder) {
			surplusCount -= share.shardCount
			lossCount++
		}
	}
	return max(0, lossCount-1)
}
