package stripes

import (
	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

const (
	// MinSpareCount is the number of a stripe's holders that may have died unnoticed. A write must leave at least as many spare shards.
	MinSpareCount = 2
	// soundSpareCount is the lowest SpareCount of a stripe that lazy repair leaves alone.
	soundSpareCount = protocol.SpareShardCount - 2
)

// hasSuccessor reports whether a member of s is also in a newer established stripe that has at least minSpareCount.
func (t *Table) hasSuccessor(s *Stripe, member *records.Object, minSpareCount int8) bool {
	for newer := range t.IterateStripesOf(member) {
		if newer == s {
			break
		}
		if newer.IsEstablished && newer.SpareCount >= minSpareCount {
			return true
		}
	}
	return false
}

// IsRemovable reports whether RemoveParity may end a stripe: it has never protected a member, or each
// live member is in a newer established stripe that is sound, or at least no weaker.
func (t *Table) IsRemovable(s *Stripe) bool {
	for slot := range s.Members.IterateSlots() {
		if s.IsEstablished && !t.hasSuccessor(s, t.GetMember(s, slot), min(s.SpareCount, soundSpareCount)) {
			return false
		}
	}
	return true
}

// IsSurplusRow reports whether RemoveParity may end the parity object of slot, because an available member fills that slot and stays.
func (t *Table) IsSurplusRow(s *Stripe, slot protocol.Slot) bool {
	staying := s.getStayingMembers(t)
	return (staying & s.Rows).HasSlot(slot) && (!s.AvailableRows.HasSlot(slot) || s.countSpares(staying) > MinSpareCount)
}

// RemoveParity applies command.
func (t *Table) RemoveParity(command *protocol.RemoveParity) {
	for _, id := range command.Stripes {
		if s := t.FindStripe(id); s != nil && (command.IsParityOff || t.IsRemovable(s)) {
			t.removeStripe(s)
		}
	}
	for _, id := range command.Objects {
		if row := t.records.FindObject(id); row != nil && id.IsParity() && t.IsSurplusRow(t.FindStripe(id.GetStripe()), id.GetSlot()) {
			t.removeRow(row)
		}
	}
}

// ReleaseParity applies a command of holder. While a member is unavailable, its stripe keeps one shard more than decoding needs.
func (t *Table) ReleaseParity(holder protocol.PeerID, command *protocol.ReleaseParity) {
	for _, ref := range command.Copies {
		row := t.records.FindObject(ref.Object)
		if row == nil || !ref.Object.IsParity() || row.Label.Transfer != ref.Transfer || t.records.GetHolder(row) != holder {
			continue
		}
		s := t.FindStripe(ref.Object.GetStripe())
		remainingCount := s.AvailableMembers.CountSlots() + (s.AvailableRows &^ (1 << ref.Object.GetSlot())).CountSlots()
		if s.Members == s.AvailableMembers || remainingCount > s.ColumnSlots.CountSlots() {
			t.removeRow(row)
		}
	}
}

// getStayingMembers returns the available members without a pending overwrite, whose commit nothing refuses.
func (s *Stripe) getStayingMembers(t *Table) (staying protocol.SlotSet) {
	for slot := range s.AvailableMembers.IterateSlots() {
		if !t.ledger.Transfers.HasPendingStore(t.GetMember(s, slot).Label.Object) {
			staying.AddSlot(slot)
		}
	}
	return staying
}

// countSpares returns the SpareCount that the stripe has if only staying remain of its available members.
func (s *Stripe) countSpares(staying protocol.SlotSet) int {
	return int(s.SpareCount) - (s.AvailableMembers &^ staying).CountSlots()
}

// ListBlockedWrites takes the objects that one request deletes or overwrites, and returns the indexes of those that
// must wait for a fill, because their end would endanger other members. The request may write all the others.
func (t *Table) ListBlockedWrites(objects ...protocol.ObjectID) (indexes []int) {
	if t.byID.Len() == 0 {
		return nil
	}
	written, documents := map[*Stripe]protocol.SlotSet{}, make([]*records.Object, len(objects))
	for index, id := range objects {
		if document := t.records.FindObject(id); document != nil {
			documents[index] = document
			for s := range t.IterateStripesOf(document) {
				written[s] |= 1 << id.GetSlot()
			}
		}
	}
	// A blocked member stays, and so relies on its other stripes too. Their writes need another pass.
	for previousCount := -1; len(indexes) > previousCount; {
		previousCount = len(indexes)
		for index, document := range documents {
			if document != nil && t.blockWrite(document, written) {
				indexes, documents[index] = append(indexes, index), nil
			}
		}
	}
	return indexes
}

// blockWrite reports whether the write of document must wait, and then removes it from written.
func (t *Table) blockWrite(document *records.Object, written map[*Stripe]protocol.SlotSet) (isBlocked bool) {
	slot := document.Label.Object.GetSlot()
	for s := range t.IterateStripesOf(document) {
		if s.isEndangered(t, slot, written[s]) {
			if t.blockedSlots == nil {
				t.blockedSlots = map[protocol.StripeID]protocol.SlotSet{}
			}
			t.blockedSlots[s.ID] |= 1 << slot
			isBlocked = true
		}
	}
	for s := range t.IterateStripesOf(document) {
		if isBlocked {
			written[s] &^= 1 << slot
		}
	}
	return isBlocked
}

// isEndangered reports whether the member in slot is a spare, and the end of all members in written would leave too little margin to one that relies on the stripe.
func (s *Stripe) isEndangered(t *Table, slot protocol.Slot, written protocol.SlotSet) bool {
	staying := s.getStayingMembers(t)
	if !s.IsEstablished || s.IsLost() || !staying.HasSlot(slot) {
		return false
	}
	// A member whose slot also has a parity object takes no margin along. Only that lets a write pass where few holders share a stripe.
	if s.countSpares(staying&^written) >= MinSpareCount && (s.AvailableRows.HasSlot(slot) || s.survivesHolderLosses(t, staying&^written)) {
		return false
	}
	for remaining := range (s.Members &^ written).IterateSlots() {
		if !t.hasSuccessor(s, t.GetMember(s, remaining), soundSpareCount) {
			return true
		}
	}
	return false
}

// survivesHolderLosses reports whether the stripe decodes without any MinSpareCount holders, if only staying remain of its members.
// It omits a member beside a parity object, because that member's own write may pass at any time.
func (s *Stripe) survivesHolderLosses(t *Table, staying protocol.SlotSet) bool {
	var shards spread
	shards.measureShards(t, s, staying&^s.AvailableRows, s.AvailableRows)
	for _, share := range shards.shares[:MinSpareCount] {
		shards.surplusCount -= share.shardCount
	}
	return shards.surplusCount >= 0
}

// TakeBlockedSlots returns the members, by stripe, whose writes ListBlockedWrites has blocked on this replica since the last call.
func (t *Table) TakeBlockedSlots() map[protocol.StripeID]protocol.SlotSet {
	blocked := t.blockedSlots
	t.blockedSlots = nil
	return blocked
}

// HasEstablishedStripe reports whether a document is in one. Classes are only a preference, and a full archive releases parity, so it may still be unprotected.
func (t *Table) HasEstablishedStripe(document *records.Object) bool {
	for s := range t.IterateStripesOf(document) {
		if s.IsEstablished {
			return true
		}
	}
	return false
}

// SurvivesAnyHolder reports whether a document is protected. Every report of that follows this one rule.
func (t *Table) SurvivesAnyHolder(document *records.Object) bool {
	for s := range t.IterateStripesOf(document) {
		if s.isProtecting(t) {
			return true
		}
	}
	return false
}

// isProtecting reports whether a stripe is established, can still decode, and has enough recorded shards without any one holder.
// Shards that await a repair still count, so that a waiting client does not take that repair for a lasting obstacle.
func (s *Stripe) isProtecting(t *Table) bool {
	if !s.IsEstablished || s.IsLost() {
		return false
	}
	var shards spread
	shards.measureShards(t, s, s.Members, s.Rows)
	return shards.survivesAnyHolder()
}

// IsDecodable reports whether a stripe of a document has enough available shards beside that document.
func (t *Table) IsDecodable(document *records.Object) bool {
	return t.isDecodableWithout(document, nil)
}

// IsDecodableFrom reports whether a stripe of a document has enough other shards that isUsable accepts, whatever the marks of their holders.
func (t *Table) IsDecodableFrom(document *records.Object, isUsable func(shard *records.Object) bool) bool {
	for s := range t.IterateStripesOf(document) {
		usableCount := 0
		for shard := range t.IterateShards(s) {
			if shard != document && isUsable(shard) {
				usableCount++
			}
		}
		if usableCount >= s.ColumnSlots.CountSlots() {
			return true
		}
	}
	return false
}

func (t *Table) isDecodableWithout(document *records.Object, excluded Exclusion) bool {
	for s := range t.IterateStripesOf(document) {
		if members, rows := t.selectShards(s, excluded); s.hasEnoughShards(members&^(1<<document.Label.Object.GetSlot()), rows) {
			return true
		}
	}
	return false
}

// DescribeProtection sets IsProtected and IsDecodable in the record of source. No client may decode a record that it may not read.
func (t *Table) DescribeProtection(source *records.Object, record *protocol.Record, excluded Exclusion) {
	if !source.Label.Object.IsParity() {
		record.IsProtected, record.IsDecodable = t.SurvivesAnyHolder(source), record.Damage != protocol.CodeUnrecovered && t.isDecodableWithout(source, excluded)
	}
}

// GetProtection returns the state of one version of a document.
func (t *Table) GetProtection(ref protocol.CopyRef) protocol.ProtectionState {
	switch document := t.records.FindObject(ref.Object); {
	case document == nil || document.Label.Version != ref.Version:
		return protocol.ProtectionReplaced
	case t.SurvivesAnyHolder(document):
		return protocol.ProtectionComplete
	case t.GetAvailability(document) != Available:
		return protocol.ProtectionStranded
	default:
		return protocol.ProtectionPending
	}
}
