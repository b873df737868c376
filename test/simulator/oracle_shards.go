package simulator

import (
	"cmp"
	"fmt"
	"slices"

	"custody/internal/protocol"
)

// This file computes whose loss would destroy which document. It takes from a ledger only facts: the records,
// the membership of the stripes, and the marks of the holders. It uses none of the ledger's measures.

// shardFacts is a recorded member or parity object.
type shardFacts struct {
	label  protocol.Label
	damage protocol.Code
	holder *host
}

// stripeFacts is an encoded stripe. Any columnCount of its shards determine all others.
type stripeFacts struct {
	id          protocol.StripeID
	columnCount int
	shards      []shardFacts
}

// documentFacts is a recorded document with its encoded stripes.
type documentFacts struct {
	shardFacts
	stripes []*stripeFacts
}

// groupFacts is one state of a group.
type groupFacts struct {
	generation protocol.Generation
	stripes    []*stripeFacts
	documents  []*documentFacts // Those in a stripe.
	byID       map[protocol.ObjectID]*documentFacts
}

// shardFilter selects the shards that count.
type shardFilter func(shardFacts) bool

func (o *oracle) readGroupFacts(state *groupState) *groupFacts {
	table := state.ledger.GetStripes()
	facts := &groupFacts{generation: state.position.GetGeneration(), byID: map[protocol.ObjectID]*documentFacts{}}
	for recorded := range table.IterateStripes(0) {
		if !recorded.IsEncoded {
			continue
		}
		stripe := &stripeFacts{id: recorded.ID, columnCount: recorded.ColumnSlots.CountSlots(), shards: make([]shardFacts, 0, protocol.SlotCount)}
		facts.stripes = append(facts.stripes, stripe)
		for source := range table.IterateShards(recorded) {
			shard := shardFacts{source.Label, source.Damage, o.cluster.hostsByID[state.ledger.GetRecords().GetHolder(source)]}
			stripe.shards = append(stripe.shards, shard)
			if id := shard.label.Object; !id.IsParity() {
				if facts.byID[id] == nil {
					facts.byID[id] = &documentFacts{shardFacts: shard}
					facts.documents = append(facts.documents, facts.byID[id])
				}
				facts.byID[id].stripes = append(facts.byID[id].stripes, stripe)
			}
		}
	}
	return facts
}

// getDocument also describes an existing document that is in no stripe.
func (o *oracle) getDocument(facts *groupFacts, id protocol.ObjectID) *documentFacts {
	if document := facts.byID[id]; document != nil {
		return document
	}
	record := &o.objects[id].record
	return &documentFacts{shardFacts: shardFacts{record.Label, record.Damage, o.cluster.hostsByID[record.GetHolder()]}}
}

func (s shardFacts) isOnDisk() bool {
	return s.holder.disk.checkCopy(s.label.GetRef()) == protocol.CodeOK
}

func (s shardFacts) isReadable() bool { return s.holder.isRunning() && s.isOnDisk() }

// holderShare is the number of shards of one stripe on one host.
type holderShare struct {
	holder     *host
	shardCount int
}

// listShares returns the holders of the counted shards, the fullest first.
func (s *stripeFacts) listShares(isCounted shardFilter) []holderShare {
	shares := make([]holderShare, 0, len(s.shards))
	for _, shard := range s.shards {
		if !isCounted(shard) {
			continue
		}
		if index := slices.IndexFunc(shares, func(share holderShare) bool { return share.holder == shard.holder }); index >= 0 {
			shares[index].shardCount++
		} else {
			shares = append(shares, holderShare{shard.holder, 1})
		}
	}
	slices.SortStableFunc(shares, func(left, right holderShare) int { return cmp.Compare(right.shardCount, left.shardCount) })
	return shares
}

// countSpares returns the counted shards beyond the columns, without those on lost. The stripe decodes unless that is negative.
func (s *stripeFacts) countSpares(isCounted shardFilter, lost ...*host) int {
	spareCount := -s.columnCount
	for _, shard := range s.shards {
		if !slices.Contains(lost, shard.holder) && isCounted(shard) {
			spareCount++
		}
	}
	return spareCount
}

// measureTolerance returns the largest k such that the counted shards decode without any k of their holders, or -1 if they do not decode.
func (s *stripeFacts) measureTolerance(isCounted shardFilter) int {
	shares, spareCount := s.listShares(isCounted), -s.columnCount
	for _, share := range shares {
		spareCount += share.shardCount
	}
	tolerance := -1
	for ; spareCount >= 0; spareCount -= shares[tolerance].shardCount {
		tolerance++
	}
	return tolerance
}

// measureBestStripe returns the highest result of measure among the stripes of the document, or -1.
func (d *documentFacts) measureBestStripe(measure func(*stripeFacts) int) int {
	best := -1
	for _, stripe := range d.stripes {
		best = max(best, measure(stripe))
	}
	return best
}

// survivesLoss reports whether the document's own copy or one of its stripes remains without the hosts in lost.
func (d *documentFacts) survivesLoss(isCounted shardFilter, lost ...*host) bool {
	return isCounted(d.shardFacts) && !slices.Contains(lost, d.holder) ||
		slices.ContainsFunc(d.stripes, func(stripe *stripeFacts) bool { return stripe.countSpares(isCounted, lost...) >= 0 })
}

// findFatalLoss returns at most maxCount hosts whose loss would destroy the document, if there are such. It tries every combination.
func (d *documentFacts) findFatalLoss(isCounted shardFilter, maxCount int) (lost []*host, isFound bool) {
	if d.measureBestStripe(func(stripe *stripeFacts) int { return stripe.measureTolerance(isCounted) }) >= maxCount {
		return nil, false
	}
	holders := []*host{d.holder}
	for _, stripe := range d.stripes {
		for _, share := range stripe.listShares(isCounted) {
			if !slices.Contains(holders, share.holder) {
				holders = append(holders, share.holder)
			}
		}
	}
	var extendLoss func(firstIndex int) bool
	extendLoss = func(firstIndex int) bool {
		if !d.survivesLoss(isCounted, lost...) {
			return true
		}
		for index := firstIndex; index < len(holders) && len(lost) < maxCount; index++ {
			if lost = append(lost, holders[index]); extendLoss(index + 1) {
				return true
			}
			lost = lost[:len(lost)-1]
		}
		return false
	}
	isFound = extendLoss(0)
	return lost, isFound
}

// describeStripes lists the counted shards of each stripe by holder, for a failure's message.
func (d *documentFacts) describeStripes(isCounted shardFilter) (text string) {
	for _, stripe := range d.stripes {
		text += fmt.Sprintf("[stripe %s, %d columns:", stripe.id, stripe.columnCount)
		for _, share := range stripe.listShares(isCounted) {
			text += fmt.Sprintf(" %d on %s", share.shardCount, share.holder)
		}
		text += "]"
	}
	return cmp.Or(text, "no stripe")
}
