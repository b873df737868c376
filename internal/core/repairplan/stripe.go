package repairplan

import (
	"slices"

	"custody/internal/protocol"
)

const (
	// LazyMissingCount is the number of missing slots from which a stripe is filled although their holders may return.
	// A fill reads the whole stripe, and most holders do return. journal/parity-models.md has the losses that this costs.
	LazyMissingCount = 3
	// criticalSpareCount is the number of spare shards at or below which a fill also goes to a loaded encoder.
	criticalSpareCount = 3
)

// ShardState tells whether a recorded member or parity object can be read.
type ShardState uint8

// The states.
const (
	ShardNone      ShardState = iota // The ledger records no such shard.
	ShardAvailable                   // It is undamaged, and its holder is not missing.
	ShardAbsent                      // Its holder is missing, and may return.
	ShardLost                        // It is damaged, or its holder is revoked, has left, or has been missing for rebuild_after.
)

// Document is the recorded copy of a document.
type Document struct {
	Copy   protocol.CopyRef // The documents of one batch have the same transfer.
	Size   int64
	Holder protocol.PeerID
	// MayBeCut is set for all documents of a group whose format version lets a stripe cut its members. Any other adds fillers.
	MayBeCut bool
}

func (d Document) getSlot() protocol.Slot { return d.Copy.Object.GetSlot() }

// Member is a live document of a stripe.
type Member struct {
	Document
	State ShardState
	// HasSuccessor means that the member is also in a newer stripe.
	HasSuccessor bool
	// IsPinned keeps the copy from being rebuilt: a handoff of it is pending, or a recovery cannot confirm its version.
	IsPinned bool
	// IsDeferred keeps the member out of new stripes for now: one is being prepared for it, or has just failed.
	IsDeferred bool
}

// Stripe is the state of one stripe.
type Stripe struct {
	ID          protocol.StripeID
	Length      int64 // Of each column and parity row, in bytes.
	ColumnCount int
	UsedSlots   protocol.SlotSet
	Members     []Member
	Rows        [protocol.SlotCount]ShardState
	// BlockedSlots has the members whose delete or overwrite the ledger has just refused. It admits them once their slots have parity.
	BlockedSlots protocol.SlotSet

	IsEstablished    bool
	IsRemovable      bool // No member relies on it: each is in a newer, established stripe, or it was never established and cannot decode.
	HasDeletedMember bool
	// IsCompacted means that the running compaction has created the stripe, and so does not replace it again to save space.
	// Otherwise each plan could start with the same leftover stripe, and the others would never get the budget.
	IsCompacted bool
	IsWeak      bool // The loss of one holder would make a member unreadable.
	IsWrong     bool // Intact shards have decoded to a wrong digest.
	IsSampled   bool // It is due for a check of its parity.
	IsDeferred  bool // A derivation for it is being prepared, is pending, or has just failed.
}

// health has the slots of a stripe by what they need.
type health struct {
	missing protocol.SlotSet // They have no available shard.
	lost    protocol.SlotSet // Of missing, those whose shards will not return.
	rebuilt protocol.SlotSet // They have a member that is due for a rebuild.
	surplus protocol.SlotSet // They have a parity object beside an available member.
	doubled protocol.SlotSet // Both their member and their parity object are available, which are two shards.
	blocked protocol.SlotSet // They have a member whose write awaits a fill, or probably will.
	exposed protocol.SlotSet // Of blocked, those without an available parity object.
}

func (s *Stripe) getHealth() (h health) {
	var members [protocol.SlotCount]ShardState
	for _, member := range s.Members {
		members[member.getSlot()] = member.State
		if member.State == ShardLost && !member.IsPinned {
			h.rebuilt.AddSlot(member.getSlot())
		}
	}
	// A second write to one stripe suggests a bulk delete, for which one fill of all members' slots is cheaper than one for each.
	isBulkWrite := s.BlockedSlots.CountSlots() > 1
	for slot := range s.UsedSlots.IterateSlots() {
		member, row := members[slot], s.Rows[slot]
		if member == ShardAvailable && row == ShardAvailable {
			h.doubled.AddSlot(slot)
		}
		// An absent member is still a shard, so its write can be blocked too.
		if member == ShardAvailable && isBulkWrite || (member == ShardAvailable || member == ShardAbsent) && s.BlockedSlots.HasSlot(slot) {
			h.blocked.AddSlot(slot)
			if row != ShardAvailable {
				h.exposed.AddSlot(slot)
			}
		}
		switch {
		case member == ShardAvailable && h.blocked.HasSlot(slot):
		case member == ShardAvailable && row != ShardNone:
			h.surplus.AddSlot(slot)
		case member == ShardAvailable, row == ShardAvailable:
		case member == ShardAbsent, row == ShardAbsent:
			h.missing.AddSlot(slot)
		case member == ShardNone && row == ShardNone && s.HasDeletedMember:
			h.missing.AddSlot(slot) // The stripe will be replaced, which makes a fill unnecessary.
		default:
			h.missing.AddSlot(slot)
			h.lost.AddSlot(slot)
		}
	}
	return h
}

// countSpareShards returns a negative number if the stripe cannot decode.
func (s *Stripe) countSpareShards(h health) int {
	return s.UsedSlots.CountSlots() - h.missing.CountSlots() + h.doubled.CountSlots() - s.ColumnCount
}

// needsFill reports whether the missing slots may not wait for their holders. The slot of a rebuilt member is refilled by that rebuild.
func (s *Stripe) needsFill(h health) bool {
	return h.exposed != 0 || h.missing != 0 && (h.missing.CountSlots() >= LazyMissingCount || h.lost&^h.rebuilt != 0 || h.blocked != 0 || !s.IsEstablished || s.IsWeak)
}

func (s *Stripe) isPartlyReplaced() bool {
	return slices.ContainsFunc(s.Members, func(member Member) bool { return member.HasSuccessor })
}

// getParitySize returns the bytes of the stripe's parity when all its members are available.
func (s *Stripe) getParitySize() int64 {
	return int64(s.UsedSlots.CountSlots()-len(s.Members)) * s.Length
}

// isWasteful reports whether stripes of equal members would save minSavedShare of the parity.
func (s *Stripe) isWasteful() bool {
	var memberSize int64
	for _, member := range s.Members {
		memberSize += member.Size
	}
	return savesEnough(s.getParitySize(), memberSize)
}

// IsDegraded reports whether the stripe is due for repair, whether or not enough shards remain for one.
func (s *Stripe) IsDegraded() bool {
	h := s.getHealth()
	return !s.IsRemovable && (s.needsFill(h) || h.rebuilt != 0 || s.IsWrong)
}

// PlanRepair returns the job that the stripe itself needs, if any. A repair reads the whole stripe, so it also fills the slots that could wait.
func (s *Stripe) PlanRepair() (job Job, isNeeded bool) {
	h := s.getHealth()
	spareCount := s.countSpareShards(h)
	job = Job{Stripe: s.ID, ParitySlots: h.missing&^h.rebuilt | h.exposed, length: s.Length, columnCount: s.ColumnCount, spareCount: spareCount}
	switch {
	case spareCount < 0 || s.IsRemovable:
		return Job{}, false
	case s.needsFill(h):
		job.Kind, job.IsUnbudgeted, job.IsUrgent = JobFill, h.blocked != 0 || !s.IsEstablished, h.blocked != 0 || s.IsWeak || spareCount <= criticalSpareCount
		job.IsAwaited = h.blocked != 0
	case h.rebuilt != 0:
		job.Kind = JobRebuild
	case s.IsSampled && !s.IsWrong && h.missing == 0 && h.surplus == 0:
		// The encoder prefers parity objects as its sources, so computing one of them again checks the others.
		job.Kind = JobSample
		job.ParitySlots.AddSlot(protocol.Slot(slices.Index(s.Rows[:], ShardAvailable)))
	default:
		return Job{}, false
	}
	for _, member := range s.Members {
		if h.rebuilt.HasSlot(member.getSlot()) {
			job.Documents = append(job.Documents, member.Document)
		}
	}
	return job, true
}
