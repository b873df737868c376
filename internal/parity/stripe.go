// Package parity computes Reed-Solomon parity across several documents, and decodes a document whose copy is unavailable.
//
// A stripe has SlotCount slots. Each of its MinColumnCount to MaxColumnCount columns occupies one slot, and every slot
// also has a parity row. Columns and parity rows are the stripe's shards, and all have the stripe's length.
// With k columns, any k distinct shards determine all others. Byte i of a shard depends only on byte i of the other
// shards, so a byte range decodes from the same range of its sources.
//
// A column is a member's sealed bytes, padded with zeros and encrypted under that member's key. Parity over the sealed
// bytes themselves would expose the tail of the longest member, and would expose a deleted member for as long as the
// parity exists. Erasing the key turns a column into noise, which still counts as one unknown of the code.
//
// A stripe with few members cuts each into p columns, its pieces, so that a row has only 1/p of a member's length. The pieces
// interleave byte by byte: ranges and digests then still take one pass. A member is read and written with all its pieces, p bytes
// for each byte of a row, and counts as one shard among k sources. Only the members together are enough with fewer.
//
// The stored format is:
//
//	column      AES-256-CTR of the sealed bytes, padded to p times the stripe's length; the counter starts at 0
//	piece j     the bytes j, j + p, j + 2p and so on of that, for j from 0 to p - 1
//	parity row  the sum over the columns c of column c / ((k + slot) XOR c), in GF(2^8) with the polynomial 0x11D;
//	            c counts the columns from 0 in slot order, and the pieces of one member in the order of j
package parity

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"custody/internal/protocol"
)

// Shard names the column or the parity row of a slot.
type Shard struct {
	Slot     protocol.Slot
	IsParity bool
}

func (s Shard) String() string {
	if s.IsParity {
		return fmt.Sprintf("parity row %d", s.Slot)
	}
	return fmt.Sprintf("column %d", s.Slot)
}

// Column describes the contents of one column, or of all pieces of one member.
type Column struct {
	Slot protocol.Slot
	// Key is nil if it has been erased, or if the caller may not read this member. The other fields are then ignored.
	Key    *protocol.MemberKey
	Size   int64           // Of the sealed bytes. It is 0 for a filler.
	Digest protocol.Digest // Of the sealed bytes.
}

// NewFiller returns a column without a member. Its key must be erased once the stripe's first parity has committed.
// Until then the key makes each attempt produce the same parity, so that rows of two attempts never disagree.
func NewFiller(slot protocol.Slot, key *protocol.MemberKey) Column {
	return Column{Slot: slot, Key: key, Digest: sha256.Sum256(nil)}
}

func (c Column) isKnownFiller() bool { return c.Key != nil && c.Size == 0 }

// Stripe is what a caller knows about one stripe. Its Length, IsCut and the slots of its Columns never change.
type Stripe struct {
	Length  int64    // Of each parity row, in bytes.
	Columns []Column // In ascending slot order.
	IsCut   bool     // Each of Columns has protocol.CountPieces pieces.
	// ParityDigests has the digest of each parity row that has been computed before.
	ParityDigests map[protocol.Slot]protocol.Digest
}

// countPieces returns the number of rows of the code's matrix that shard has.
func (s *Stripe) countPieces(shard Shard) int {
	if shard.IsParity || !s.IsCut {
		return 1
	}
	return protocol.CountPieces(len(s.Columns))
}

// getPieceCount returns countPieces of a member.
func (s *Stripe) getPieceCount() int { return s.countPieces(Shard{}) }

func (s *Stripe) countColumns() int { return len(s.Columns) * s.getPieceCount() }

func (s *Stripe) validateLayout() error {
	if count := s.countColumns(); count < protocol.MinColumnCount || count > protocol.MaxColumnCount {
		return newInvalidError("the stripe has %d columns, expected %d to %d", count, protocol.MinColumnCount, protocol.MaxColumnCount)
	}
	if s.Length <= 0 || s.Length > protocol.MaxObjectSize {
		return newInvalidError("the stripe has length %d, expected 1 to %d", s.Length, protocol.MaxObjectSize)
	}
	for index, column := range s.Columns {
		if column.Slot >= protocol.SlotCount || index > 0 && column.Slot <= s.Columns[index-1].Slot {
			return newInvalidError("column index %d has slot %d, expected ascending slots below %d", index, column.Slot, protocol.SlotCount)
		}
		if maxSize := s.Length * int64(s.getPieceCount()); column.Key != nil && (column.Size < 0 || column.Size > maxSize) {
			return newInvalidError("column %d has size %d, expected 0 to %d", column.Slot, column.Size, maxSize)
		}
	}
	return nil
}

// findRow returns the index of shard, or of its first piece, in the code's matrix, whose columns precede its parity rows.
func (s *Stripe) findRow(shard Shard) (int, error) {
	if shard.IsParity && shard.Slot < protocol.SlotCount {
		return s.countColumns() + int(shard.Slot), nil
	}
	index := slices.IndexFunc(s.Columns, func(column Column) bool { return column.Slot == shard.Slot })
	if index < 0 {
		return 0, newInvalidError("the stripe has no %s", shard)
	}
	return index * s.getPieceCount(), nil
}

// findKeyedColumn returns the column of slot, which must have its key.
func (s *Stripe) findKeyedColumn(slot protocol.Slot) (Column, error) {
	row, err := s.findRow(Shard{Slot: slot})
	if err != nil {
		return Column{}, err
	}
	index := row / s.getPieceCount()
	if s.Columns[index].Key == nil {
		return Column{}, newInvalidError("column %d has no key", slot)
	}
	return s.Columns[index], nil
}

// SourceError reports a source that failed, ended early or has the wrong bytes. Another choice of sources may succeed.
type SourceError struct {
	Shard Shard
	Err   error
}

func (e *SourceError) Error() string { return fmt.Sprintf("source %s: %v", e.Shard, e.Err) }

func (e *SourceError) Unwrap() error { return e.Err }

func newInvalidError(format string, arguments ...any) error {
	return protocol.NewError(protocol.CodeInvalid, format, arguments...)
}
