package parity

import (
	"cmp"

	"custody/internal/protocol"
)

// NewStripe converts what a group has reported. A column without a reported key is one unknown of the code.
func NewStripe(layout *protocol.StripeLayout) *Stripe {
	stripe := &Stripe{Length: layout.Length, IsCut: layout.CutSlots != 0, ParityDigests: map[protocol.Slot]protocol.Digest{}}
	var columns [protocol.SlotCount]Column
	for _, filler := range layout.Fillers {
		columns[filler.Slot%protocol.SlotCount] = NewFiller(filler.Slot, &filler.Key)
	}
	for _, shard := range layout.Shards {
		if slot := shard.Label.Object.GetSlot(); shard.Label.Object.IsParity() {
			stripe.ParityDigests[slot] = shard.Label.Digest
		} else if shard.Key != (protocol.MemberKey{}) {
			columns[slot] = Column{Key: &shard.Key, Size: shard.Label.Size, Digest: shard.Label.Digest}
		}
	}
	for slot := range cmp.Or(layout.CutSlots, layout.ColumnSlots).IterateSlots() {
		columns[slot].Slot = slot
		stripe.Columns = append(stripe.Columns, columns[slot])
	}
	return stripe
}

// NewJobStripe is NewStripe with the recorded digests of the job's outputs.
func NewJobStripe(job *protocol.DerivationJob) *Stripe {
	stripe := NewStripe(&job.Stripe)
	for _, output := range job.Outputs {
		if output.Object.IsParity() && output.Digest != (protocol.Digest{}) {
			stripe.ParityDigests[output.Object.GetSlot()] = output.Digest
		}
	}
	return stripe
}

// GetShard returns the shard that an object supplies to its stripe.
func GetShard(id protocol.ObjectID) Shard { return Shard{Slot: id.GetSlot(), IsParity: id.IsParity()} }
