package protocol

import (
	"fmt"
	"iter"
	"math/bits"
)

const (
	// SlotCount is the number of slots of a stripe, and of placement classes.
	SlotCount = 16
	// MinColumnCount keeps a parity object from being a copy: decoding a member always needs this many shards.
	// A stripe with fewer members cuts each into several columns. Below FormatTolerance it has filler columns instead.
	MinColumnCount = 4
	// MaxColumnCount leaves half of the slots to parity.
	MaxColumnCount = 8
	// SpareShardCount is the number of shards that a complete stripe has beyond its columns. It survives the loss of any so many.
	SpareShardCount = SlotCount - MaxColumnCount
)

// CountPieces returns the number of columns that each member has, if a stripe cuts cutCount members. It is 1 for a stripe that cuts none.
// With the columns of all other members, each one then still lacks so many rows that decoding it takes MinColumnCount objects.
func CountPieces(cutCount int) int {
	if cutCount == 0 || cutCount >= MinColumnCount {
		return 1
	}
	return MinColumnCount - (cutCount - 1)
}

// GetRowRange returns the range of the parity rows that determines a range of a member with pieceCount columns.
func GetRowRange(offset, length int64, pieceCount int) (rowOffset, rowLength int64) {
	divisor := int64(pieceCount)
	if length == 0 {
		return offset / divisor, 0
	}
	return offset / divisor, (offset%divisor + length + divisor - 1) / divisor
}

// Slot is a position in a stripe, below SlotCount. It is also the placement class of the objects that fill that position.
type Slot uint8

// SlotSet is a bit set of slots.
type SlotSet uint16

// HasSlot reports whether slot is in the set.
func (s SlotSet) HasSlot(slot Slot) bool { return s>>slot&1 != 0 }

// AddSlot puts slot into the set.
func (s *SlotSet) AddSlot(slot Slot) { *s |= 1 << slot }

// CountSlots returns the size of the set.
func (s SlotSet) CountSlots() int { return bits.OnesCount16(uint16(s)) }

// IterateSlots yields the slots of the set in ascending order.
func (s SlotSet) IterateSlots() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for rest := uint16(s); rest != 0; rest &= rest - 1 {
			if !yield(Slot(bits.TrailingZeros16(rest))) {
				return
			}
		}
	}
}

// StripeID identifies a stripe within its group, from 1 to MaxStripeID. The leader draws it at random,
// so that neither a recovery nor a rollback of the log can give one ID to two encodings.
type StripeID uint64

// MaxStripeID is the highest value that fits in the ID of a parity object.
const MaxStripeID StripeID = 1<<52 - 1

func (id StripeID) String() string { return fmt.Sprintf("%013x", uint64(id)) }

// MemberKey encrypts one column. It must be random, and must encrypt no other contents, because the counter always starts at 0.
// The zero value stands for a key that is erased or withheld.
type MemberKey [32]byte

// IsOnEncoder reports whether the label belongs to a parity object that has not moved since it was computed.
// Each computation creates a new version, and the rows of one computation share a disk.
func (l Label) IsOnEncoder() bool { return l.Object.IsParity() && l.Version == Version(l.Transfer) }

// StripeLayout is what a party needs to read from a stripe, and to compute its shards.
type StripeLayout struct {
	ID          StripeID
	Length      int64   // Of each column and parity row, in bytes.
	ColumnSlots SlotSet // One for each column: the members, also the deleted ones, and slots that count the fillers or the further pieces.
	Shards      []ShardLocation
	Fillers     []ColumnPlan // Empty once the first parity has committed.
	// CutSlots has the members, also the deleted ones, if each is cut into CountPieces columns. It is empty otherwise.
	CutSlots SlotSet
}

// GetPieceCount returns the number of columns of each member.
func (l *StripeLayout) GetPieceCount() int { return CountPieces(l.CutSlots.CountSlots()) }

// GetShardScale returns the bytes that the holder of a shard sends for each byte of the stripe's length. A member is sent with all its pieces.
func (l *StripeLayout) GetShardScale(shard ObjectID) int64 {
	if shard.IsParity() {
		return 1
	}
	return int64(l.GetPieceCount())
}

// ShardLocation is the recorded copy of a live member or of a parity object. A slot can have both.
type ShardLocation struct {
	Label  Label
	Holder PeerID
	Key    MemberKey // Zero for parity, and for a member that the caller may not decode.
	// IsUnavailable is a hint: the copy is damaged, or its holder is revoked, absent or missing.
	IsUnavailable bool
}

// ColumnPlan defines one column of a new stripe.
type ColumnPlan struct {
	Slot    Slot
	Object  ObjectID // Zero for a filler.
	Version Version  // Zero for a filler.
	Key     MemberKey
}
