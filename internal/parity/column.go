package parity

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"custody/internal/protocol"
)

// newKeystream returns the keystream of a column, positioned at offset.
func newKeystream(key *protocol.MemberKey, offset int64) cipher.Stream {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // Only a wrong key length fails, and the type fixes it.
	}
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	keystream := cipher.NewCTR(block, counter[:])
	skipped := make([]byte, offset%aes.BlockSize)
	keystream.XORKeyStream(skipped, skipped)
	return keystream
}

// WriteColumn writes length bytes of a member's column to destination, from offset on. This is all that a holder sends as a source.
// writeSealed writes the sealed bytes of that range, and the rest is padding. It must fail if the copy is truncated.
func WriteColumn(destination io.Writer, key *protocol.MemberKey, offset, length int64, writeSealed func(io.Writer) error) error {
	writer := &columnWriter{destination: destination, keystream: newKeystream(key, offset), buffer: make([]byte, min(max(length, 1), blockSize)), remainingCount: length}
	err := writeSealed(writer)
	for err == nil && writer.remainingCount > 0 {
		_, err = writer.Write(zeroBlock[:min(writer.remainingCount, blockSize)])
	}
	return err
}

type columnWriter struct {
	destination    io.Writer
	keystream      cipher.Stream
	buffer         []byte
	remainingCount int64
}

func (w *columnWriter) Write(sealed []byte) (writtenCount int, err error) {
	for block := range slices.Chunk(sealed, len(w.buffer)) {
		w.keystream.XORKeyStream(w.buffer, block)
		count, err := w.destination.Write(w.buffer[:len(block)])
		writtenCount += count
		w.remainingCount -= int64(count)
		if err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// fillerReader yields a column that has only padding.
type fillerReader struct{ keystream cipher.Stream }

func (r fillerReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	r.keystream.XORKeyStream(buffer, buffer)
	return len(buffer), nil
}

// rejectEOF is for reads of a known length.
func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
