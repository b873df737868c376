package stripes

import (
	"maps"
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// unnoticedLossCount is the number of a stripe's holders that may have died although no mark shows it.
const unnoticedLossCount = 2

// writtenSlots has, by stripe, the members that one request deletes or overwrites.
type writtenSlots map[*Stripe]protocol.SlotSet

// ListBlockedWrites takes the objects that one entry deletes or overwrites, and returns the indexes of those that
// must wait for a repair, because their end would endanger other members. The entry may write all the others.
func (t *Table) ListBlockedWrites(objects ...protocol.ObjectID) []int {
	return t.GetGuard().listBlocked(objects, false)
}

// ListBlockedStores is ListBlockedWrites for the prepare of a store. It assumes that the pending stores commit first,
// so that a commit is rarely refused after its bytes were sent.
func (g Guard) ListBlockedStores(objects ...protocol.ObjectID) []int {
	return g.listBlocked(objects, true)
}

func (g Guard) listBlocked(objects []protocol.ObjectID, includesPending bool) (indexes []int) {
	if g.table.byID.Len() == 0 {
		return nil
	}
	written, documents := writtenSlots{}, make([]*records.Object, len(objects))
	for index, id := range objects {
		if document := g.table.records.FindObject(id); document != nil {
			documents[index] = document
			for s := range g.table.IterateStripesOf(document) {
				written[s] |= 1 << id.GetSlot()
				if includesPending && !g.usesFormat1() {
					written[s] |= g.selectOverwritten(s)
				}
			}
		}
	}
	// A blocked member stays, and so relies on its other stripes too. Their writes need another pass.
	for previousCount := -1; len(indexes) > previousCount; {
		previousCount = len(indexes)
		for index, document := range documents {
			if document != nil && g.blockWrite(document, written) {
				indexes, documents[index] = append(indexes, index), nil
			}
		}
	}
	return indexes
}

// selectOverwritten returns the members with a pending store.
func (g Guard) selectOverwritten(s *Stripe) (overwritten protocol.SlotSet) {
	for slot := range s.Members.IterateSlots() {
		if g.table.ledger.Transfers.HasPendingStore(g.table.GetMember(s, slot).Label.Object) {
			overwritten.AddSlot(slot)
		}
	}
	return overwritten
}

// blockWrite reports whether the write of document must wait, and then removes it from written.
func (g Guard) blockWrite(document *records.Object, written writtenSlots) (isBlocked bool) {
	slot := document.Label.Object.GetSlot()
	for s := range g.table.IterateStripesOf(document) {
		if !g.admitsWrite(s, slot, written) {
			if g.table.blockedSlots == nil {
				g.table.blockedSlots = map[protocol.StripeID]protocol.SlotSet{}
			}
			g.table.blockedSlots[s.ID] |= 1 << slot
			isBlocked = true
		}
	}
	for s := range g.table.IterateStripesOf(document) {
		if isBlocked {
			written[s] &^= 1 << slot
		}
	}
	return isBlocked
}

// admitsWrite reports whether the member in slot may end together with the others in written.
func (g Guard) admitsWrite(s *Stripe, slot protocol.Slot, written writtenSlots) bool {
	if g.usesFormat1() {
		return !g.isEndangeredInFormat1(s, slot, written[s])
	}
	if !s.IsEncoded || g.table.selectRemaining(s)&newShardSet(1<<slot, 0) == 0 || g.IsLost(s) {
		return true
	}
	return g.admitsChange(s, change{
		getFloor: func(before margin) margin { return g.getWriteFloor(s, slot, before) },
		apply: func(changed *Stripe, m *shardMap) protocol.SlotSet {
			m.removeShards(newShardSet(written[changed], 0))
			return written[changed]
		},
	})
}

// getWriteFloor returns what the end of the member in slot must leave to another member, whose margin is before.
func (g Guard) getWriteFloor(s *Stripe, slot protocol.Slot, before margin) margin {
	// A row that stands in for the member is all that a fill can provide, so the write then passes although the target may be out of reach.
	isFilled := (s.AvailableRows &^ s.EncoderRows).HasSlot(slot)
	switch {
	case g.table.policy.IsOff:
		return before.limitTo(decodableMargin)
	case !g.mayBeEstablished(s), g.table.policy.IsFull, isFilled && g.table.policy.TargetTolerance == 0:
		return before.limitTo(protectedMargin)
	case isFilled:
		return protectedMargin
	default:
		return margin{min(g.table.policy.TargetTolerance, before.remainingTolerance), unnoticedLossCount, soundSpareCount, noLimit}
	}
}

// NewBlockedDeleteError names the holders of the shards in the stripes of a document that are neither available nor proven lost.
func (g Guard) NewBlockedDeleteError(document *records.Object) *protocol.Error {
	const cause = "the delete would leave other documents with too few spare shards, so it waits for the repair of their parity"
	holders := map[protocol.PeerID]bool{}
	for s := range g.table.IterateStripesOf(document) {
		m := g.table.mapShards(s)
		for absent := m.remaining &^ m.available; absent != 0; absent &= absent - 1 {
			holders[m.holders[absent.getFirstIndex()]] = true
		}
	}
	if len(holders) == 0 {
		return protocol.NewError(protocol.CodeOverloaded, cause+": if that lasts, see 'custody status'")
	}
	return protocol.NewError(protocol.CodeOverloaded, cause+": if that lasts, have the holders %s switched on, or revoke those that will not return", slices.Sorted(maps.Keys(holders)))
}

// TakeBlockedSlots returns the members, by stripe, whose writes this replica has blocked since the last call.
func (t *Table) TakeBlockedSlots() map[protocol.StripeID]protocol.SlotSet {
	blocked := t.blockedSlots
	t.blockedSlots = nil
	return blocked
}
