package stripes

import (
	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// Stripe has no pointers, and fits Go's size class of 448 bytes. Its exported fields are those of protocol.StoredStripe.
type Stripe struct {
	ID            protocol.StripeID
	Length        int64
	Created       protocol.TransferID
	FirstDeleteAt protocol.Timestamp

	columns [protocol.MaxColumnCount]column // In the order of ColumnSlots.
	rows    [protocol.SlotCount]records.Index
	index   records.StripeIndex

	ColumnSlots, UsedSlots, FilledSlots, CutSlots protocol.SlotSet
	StagedSlots                                   protocol.SlotSet // The columns of staged versions, which are no members yet.
	Health
	IsEncoded, IsEstablished bool
}

// column is zero once its key is erased. A filler and a staged version have only a key, and the column that counts a further piece of a member is always zero.
type column struct {
	member      records.Index
	olderStripe records.StripeIndex // The next in the list of the member's stripes.
	key         protocol.MemberKey
}

// Health follows from the records of a stripe's shards and the marks of their holders. An ordinary handoff does not change it.
type Health struct {
	Members, Rows                   protocol.SlotSet // The slots with a live member, and those with a parity object. A slot can have both.
	AvailableMembers, AvailableRows protocol.SlotSet // Those that have Available.
	LostMembers, LostRows           protocol.SlotSet // Those that have Lost.
	UnrecoveredMembers              protocol.SlotSet
	EncoderRows                     protocol.SlotSet // Those that have never moved.
}

// getColumn requires a slot in ColumnSlots.
func (s *Stripe) getColumn(slot protocol.Slot) *column {
	return &s.columns[(s.ColumnSlots & (1<<slot - 1)).CountSlots()]
}

// GetPieceCount returns the number of columns of each member. Every measure still counts a member as one shard, which errs on the safe side.
func (s *Stripe) GetPieceCount() int { return protocol.CountPieces(s.CutSlots.CountSlots()) }

// GetMissingSlots returns the used slots without an available shard.
func (s *Stripe) GetMissingSlots() protocol.SlotSet {
	return s.UsedSlots &^ s.AvailableMembers &^ s.AvailableRows
}

// IsDecodable reports whether the available shards determine all others.
func (s *Stripe) IsDecodable() bool { return s.hasEnoughShards(s.AvailableMembers, s.AvailableRows) }

func (s *Stripe) hasEnoughShards(members, rows protocol.SlotSet) bool {
	return members.CountSlots()+rows.CountSlots() >= s.ColumnSlots.CountSlots()
}

// Availability is what the ledger knows about reading a recorded copy.
type Availability uint8

// The degrees of availability.
const (
	Available Availability = iota
	Missing                // Its holder is marked, or a recovery has not found the copy of a document.
	Lost                   // The copy is damaged, or its holder is marked as lost.
)

// GetAvailability never returns Lost for an unrecovered document. Its version may have been deleted, so it must not be rebuilt.
func (t *Table) GetAvailability(source *records.Object) Availability {
	switch mark, isMarked := t.missingHolders[t.records.GetHolder(source)]; {
	case source.Damage == protocol.CodeUnrecovered && !source.Label.Object.IsParity():
		return Missing
	case source.Damage != protocol.CodeOK || mark.IsLost:
		return Lost
	case isMarked:
		return Missing
	default:
		return Available
	}
}

// updateHealth must follow each change to the shards of a stripe.
func (t *Table) updateHealth(s *Stripe) {
	var health Health
	for shard := range t.IterateShards(s) {
		slot, availability := shard.Label.Object.GetSlot(), t.GetAvailability(shard)
		recorded, available, lost := &health.Members, &health.AvailableMembers, &health.LostMembers
		if shard.Label.Object.IsParity() {
			recorded, available, lost = &health.Rows, &health.AvailableRows, &health.LostRows
		}
		recorded.AddSlot(slot)
		switch availability {
		case Available:
			available.AddSlot(slot)
		case Lost:
			lost.AddSlot(slot)
		case Missing:
			if shard.Damage == protocol.CodeUnrecovered {
				health.UnrecoveredMembers.AddSlot(slot)
			}
		}
		if shard.Label.IsOnEncoder() {
			health.EncoderRows.AddSlot(slot)
		}
	}
	s.Health = health
	t.revision++
}

// establishStripe must follow each change that gives a stripe a shard, or moves one off its encoder.
func (s *Stripe) establishStripe() {
	s.FilledSlots |= s.AvailableRows &^ s.EncoderRows
	s.IsEstablished = s.IsEstablished || s.FilledSlots == s.UsedSlots && s.EncoderRows == 0
}
