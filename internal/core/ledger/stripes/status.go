package stripes

import (
	"math"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// census has the counts of the documents that are in a stripe. The other documents are neither protected nor decodable.
type census struct {
	excluded           Exclusion
	copies             []records.CopySummary
	establishedCount   int64
	protectedCount     int64 // Of those.
	undispersedCount   int64 // Of the documents that only a stripe which is not established protects.
	rescuedCount       int64 // Of the unavailable documents that are decodable.
	toleratedLossCount int
	// decodableCounts has, by holder, the documents that would decode without any shard on that holder.
	decodableCounts map[protocol.PeerID]int64
	// decodableDamagedCounts has, by holder, the part of rescuedCount whose copy is damaged.
	decodableDamagedCounts map[protocol.PeerID]int64
}

// Exclusion accepts the holders that one query treats as missing, in addition to the marked ones. nil accepts none.
type Exclusion func(holder protocol.PeerID) bool

// HasHolder reports whether holder is excluded.
func (e Exclusion) HasHolder(holder protocol.PeerID) bool { return e != nil && e(holder) }

// NewExclusion returns the set of holders.
func NewExclusion(holders []protocol.PeerID) Exclusion {
	if len(holders) == 0 {
		return nil
	}
	excluded := map[protocol.PeerID]bool{}
	for _, holder := range holders {
		excluded[holder] = true
	}
	return func(holder protocol.PeerID) bool { return excluded[holder] }
}

// CompleteStatus adds what the stripes show to a summary of the records. With includesHolders, status.Holders must list each recorded holder.
// It reads every stripe, because each handoff changes which shards share a holder.
func (t *Table) CompleteStatus(status *protocol.GroupStatus, includesHolders bool, excluded Exclusion) {
	counted, parity := takeCensus(t, excluded), &status.Parity
	parity.StripeCount, parity.RebuiltCount, parity.DerivedByteCount = int64(t.byID.Len()), t.rebuiltCount, t.derivedByteCount
	parity.UnprotectedCount, parity.WeakCount = status.ObjectCount-counted.protectedCount-counted.undispersedCount, counted.establishedCount-counted.protectedCount
	parity.UndispersedCount = counted.undispersedCount
	parity.UndecodableCount = t.records.CountUnavailableDocuments(func(holder protocol.PeerID) bool {
		_, isMarked := t.missingHolders[holder]
		return isMarked || excluded.HasHolder(holder)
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
		status.Holders[index].RebuiltCount, status.Holders[index].LastRebuild = former.RebuiltCount, former.LastRebuild
	}
}

// takeCensus counts each document at its newest stripe. Of several stripes, the best one counts, although a loss would have to defeat them all.
func takeCensus(t *Table, excluded Exclusion) *census {
	c := &census{excluded: excluded, toleratedLossCount: math.MaxInt, decodableCounts: map[protocol.PeerID]int64{}, decodableDamagedCounts: map[protocol.PeerID]int64{}}
	if t.GetStripeCount() > 0 {
		c.copies = t.records.SummarizeCopies()
	}
	var newest censusStripe
	for s := range t.IterateStripes(0) {
		c.measureStripe(&newest, s)
		for slot := range s.Members.IterateSlots() {
			if c.copies[s.getColumn(slot).member].Stripe == s.index {
				c.countMember(t, s, slot, &newest)
			}
		}
	}
	return c
}

// censusStripe has only the available shards of a stripe that are on no excluded holder.
type censusStripe struct {
	shardMap
	spread spread
}

// measureStripe takes the holders from copies, which avoids a cache miss for each shard.
func (c *census) measureStripe(measured *censusStripe, s *Stripe) {
	measured.available, measured.columnCount = newShardSet(s.AvailableMembers, s.AvailableRows), s.ColumnSlots.CountSlots()
	for slot := range s.AvailableMembers.IterateSlots() {
		measured.holders[slot] = c.copies[s.getColumn(slot).member].Holder
	}
	for slot := range s.AvailableRows.IterateSlots() {
		measured.holders[protocol.SlotCount+slot] = c.copies[s.rows[slot]].Holder
	}
	measured.excludeHolders(c.excluded)
	measured.spread = measured.measureSpread(measured.available)
}

// countMember reads the record of the member in slot only if it is unavailable, or relies on a stripe that is not established.
func (c *census) countMember(t *Table, stripe *Stripe, slot protocol.Slot, newest *censusStripe) {
	column := stripe.getColumn(slot)
	member := c.copies[column.member]
	holder, isAvailable := member.Holder, stripe.AvailableMembers.HasSlot(slot) && !c.excluded.HasHolder(member.Holder)
	mayDecode := member.Damage != protocol.CodeUnrecovered
	isEstablished, hasNewStripe, survivesHolder, tolerance := false, false, false, 0
	for index := stripe.index; index != 0; {
		s, measured := *t.byIndex.GetValue(index), newest
		if s != stripe {
			measured = &censusStripe{}
			c.measureStripe(measured, s)
		}
		index = s.getColumn(slot).olderStripe
		survivesHolder = survivesHolder || mayDecode && measured.spread.spareCount >= measured.spread.countShardsOn(holder)
		hasNewStripe = hasNewStripe || !s.IsEstablished
		if s.IsEstablished {
			isEstablished, tolerance = true, max(tolerance, measured.getMemberTolerance(&measured.spread, slot))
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
	if tolerance < 1 && hasNewStripe && t.SurvivesAnyHolder(t.GetMember(stripe, slot), c.excluded) {
		c.undispersedCount++
		return
	}
	if isEstablished {
		c.establishedCount++
		c.toleratedLossCount = min(c.toleratedLossCount, tolerance)
	}
	if tolerance >= 1 {
		c.protectedCount++
	}
}
