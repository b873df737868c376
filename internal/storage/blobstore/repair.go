package blobstore

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"

	"custody/internal/protocol"
	"custody/internal/storage/crc"
)

// A repair changes only memory. It is repeated at each start, until the copy leaves or a wipe rewrites its page.

// repairSlot corrects any one byte before the key, or any damage within the digest.
// It accepts a result only if the checksum, the GCM tags and the digest all confirm it.
func repairSlot(encoded [slotSize]byte, slotOffset int64, objects io.ReaderAt) (repaired slot, isRepaired bool) {
	index, mask := crc.FindByteError(encoded[:checksumOffset], binary.LittleEndian.Uint32(encoded[checksumOffset:]))
	encoded[index] ^= mask
	candidate, isInRange := decodeSlotFields(&encoded, slotOffset)
	if !isInRange {
		return slot{}, false
	}
	digest, err := computeDigest(objectReaders{objects, objects}, &candidate.storedCopy)
	if err != nil {
		return slot{}, false
	}
	copy(encoded[digestOffset:], digest[:])
	return decodeSlot(&encoded, slotOffset)
}

// repairKey corrects one flipped bit of a key, which no checksum covers. It reports whether it changed the key.
func repairKey(objects io.ReaderAt, stored *storedCopy) bool {
	index := int64(stored.size-1) / chunkSize // The last chunk is the shortest.
	chunk := stored.getChunkExtent(index)
	sealed, scratch := make([]byte, chunk.getLength()), make([]byte, chunk.getLength())
	if length, _ := objects.ReadAt(sealed, chunk.start); length < len(sealed) {
		return false
	}
	isAuthentic := func(key copyKey) bool {
		var trial chunkCipher
		err := trial.setKey(&key)
		if err == nil {
			copy(scratch, sealed)
			_, err = trial.decryptChunk(index, scratch)
		}
		return err == nil
	}
	if isAuthentic(stored.key) {
		return false
	}
	for bit := range 8 * keySize {
		key := stored.key
		if key[bit/8] ^= 1 << (bit % 8); isAuthentic(key) {
			stored.key = key
			return true
		}
	}
	return false
}

// computeDigest authenticates and hashes every byte of a copy.
func computeDigest(objects objectReaders, stored *storedCopy) (protocol.Digest, error) {
	decoder, hash := copyDecoder{objects: objects}, sha256.New()
	defer decoder.releaseBuffer()
	err := decoder.cipher.setKey(&stored.key)
	for index := int64(0); err == nil && index*chunkSize < int64(stored.size); index++ {
		var chunk []byte
		chunk, err = decoder.readChunk(stored, index, stored.getExtent().end)
		hash.Write(chunk)
	}
	return protocol.Digest(hash.Sum(nil)), err
}

func verifyContents(objects objectReaders, stored *storedCopy) error {
	digest, err := computeDigest(objects, stored)
	if err == nil && digest != stored.digest {
		return errors.Join(ErrCorrupt, ErrDigestMismatch)
	}
	return err
}

// VerifyCopy reads a copy from the device instead of the page cache, and checks its GCM tags and its digest.
// The error is ErrWiped, ErrMissing or ErrCorrupt.
func (s *Store) VerifyCopy(group protocol.GroupID, ref protocol.CopyRef) error {
	handles := s.findCopies(group, []protocol.CopyRef{ref})
	defer clear(handles)
	device := deviceReader{s.objects.diskFile}
	err := verifyContents(objectReaders{device, device}, &handles[0].storedCopy)
	if !s.isReadable(&handles[0]) {
		return ErrWiped
	}
	return err
}
