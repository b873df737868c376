package parity

import (
	"crypto/cipher"
	"crypto/sha256"
	"hash"
	"io"

	"custody/internal/protocol"
)

// NewMemberReader returns length sealed bytes of the member in slot, from offset on. It needs no other member's key.
// sources supply the protocol.GetRowRange of that range, of as many distinct shards as the stripe has columns.
//
// If the range is the whole member, its last block is returned only if the digest matches; otherwise the error has CodeCorrupt.
// Earlier blocks and partial ranges are unverified, so the caller must authenticate them, as opening a sealed object does.
func NewMemberReader(stripe *Stripe, slot protocol.Slot, sources []Source, offset, length int64) (io.Reader, error) {
	if err := stripe.validateLayout(); err != nil {
		return nil, err
	}
	column, err := stripe.findKeyedColumn(slot)
	if err != nil {
		return nil, err
	}
	if offset < 0 || length < 0 || length > column.Size-offset {
		return nil, newInvalidError("offset %d and length %d are outside the %d bytes of the member in slot %d", offset, length, column.Size, slot)
	}
	pieceCount := stripe.getPieceCount()
	_, rowLength := protocol.GetRowRange(offset, length, pieceCount)
	reader := &memberReader{column: column, keystream: newKeystream(column.Key, offset), pieceCount: pieceCount, skippedCount: offset % int64(pieceCount), remainingCount: length}
	if err := reader.transform.beginStripe(stripe, sources, []Shard{{Slot: slot}}, rowLength); err != nil {
		return nil, err
	}
	if length == column.Size {
		reader.hash = sha256.New()
	}
	return reader, nil
}

type memberReader struct {
	transform      transform
	column         Column
	keystream      cipher.Stream
	hash           hash.Hash // nil for a partial range.
	pieceCount     int
	skippedCount   int64  // The bytes of the next block that precede the range.
	remainingCount int64  // The bytes that have not been decoded.
	decoded        []byte // The bytes that have been decoded, but not returned.
	// err is permanent, because the sources are at different offsets after a failed block.
	err error
}

func (r *memberReader) Read(buffer []byte) (int, error) {
	if len(r.decoded) == 0 && r.err == nil {
		r.decoded, r.err = r.decodeBlock()
	}
	count := copy(buffer, r.decoded)
	r.decoded = r.decoded[count:]
	return count, r.err
}

func (r *memberReader) decodeBlock() ([]byte, error) {
	if r.remainingCount == 0 {
		return nil, io.EOF
	}
	_, rowLength := protocol.GetRowRange(r.skippedCount, r.remainingCount, r.pieceCount)
	if err := r.transform.computeBlock(rowLength); err != nil {
		return nil, err
	}
	block := r.transform.blocks[len(r.transform.sources)][r.skippedCount:]
	block, r.skippedCount = block[:min(int64(len(block)), r.remainingCount)], 0
	r.keystream.XORKeyStream(block, block)
	r.remainingCount -= int64(len(block))
	if r.hash == nil {
		return block, nil
	}
	r.hash.Write(block)
	if r.remainingCount == 0 && protocol.Digest(r.hash.Sum(nil)) != r.column.Digest {
		return nil, protocol.NewError(protocol.CodeCorrupt, "the member in slot %d decodes to digest %x, expected %x", r.column.Slot, r.hash.Sum(nil), r.column.Digest[:])
	}
	return block, nil
}
