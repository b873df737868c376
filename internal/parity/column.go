package parity

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"

	"custody/internal/protocol"
)

// newKeystream returns the keystream of a column, positioned at offset.
func newKeystream(key *protocol.MemberKey, offset int64) cipher.Stream {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // Only a wrong key length fails, and the type fixes it.
	}
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	keystream := cipher.NewCTR(block, counter[:])
	keystream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	return keystream
}

// NewColumnReader returns length bytes of a member's column, from offset on. This is all that a holder sends as a source.
// The member has size sealed bytes, which sealed supplies from offset on. It is not read if the range has only padding.
func NewColumnReader(key *protocol.MemberKey, sealed io.Reader, size, offset, length int64) io.Reader {
	return &columnReader{keystream: newKeystream(key, offset), sealed: sealed, sealedCount: max(0, size-offset), remainingCount: length}
}

type columnReader struct {
	keystream      cipher.Stream
	sealed         io.Reader
	sealedCount    int64 // The bytes that precede the padding.
	remainingCount int64
}

func (r *columnReader) Read(buffer []byte) (count int, err error) {
	if r.remainingCount <= 0 {
		return 0, io.EOF
	}
	buffer = buffer[:min(int64(len(buffer)), r.remainingCount)]
	if r.sealedCount > 0 {
		count, err = io.ReadFull(r.sealed, buffer[:min(int64(len(buffer)), r.sealedCount)])
		r.sealedCount -= int64(count)
	} else {
		clear(buffer)
		count = len(buffer)
	}
	r.keystream.XORKeyStream(buffer[:count], buffer[:count])
	r.remainingCount -= int64(count)
	return count, rejectEOF(err)
}

// rejectEOF is for reads of a known length. A truncated copy must not pass for one that is followed by padding.
func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
