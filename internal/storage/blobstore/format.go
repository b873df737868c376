package blobstore

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"os"
	"strings"

	"custody/internal/protocol"
	"custody/internal/storage/crc"
)

// Format version 1. The version is part of the file names, so no header exists whose damage could hide every copy.
//
// The label file is an array of slots, which never cross a sector boundary. A free slot is zeros, except for the
// marker in its last byte, which distinguishes it from a label that reads as zeros. Earlier releases wrote no marker.
// Integers are little-endian.
//
//	object ID [16], transfer u64, version u64, size u64, digest [32],
//	group u32, stored at i64, offset u64, CRC-32C of the preceding bytes u32, key [32]
//
// The checksum excludes the key, so a copy with a damaged key is still listed.
// If the high bits of "stored at" are 10, which no clock yields, the next 20 are a protocol.TimelineID and only the low 42 are the time.
//
// A copy's bytes start at its offset in the object file: AES-256-GCM chunks of chunkSize bytes
// (the last may be shorter), each followed by its tag. The nonce is the chunk's index,
// which is safe because a key encrypts only one copy. An empty object has no chunks.
const (
	labelFilePrefix = "labels."
	labelFileName   = labelFilePrefix + "v1"
	objectFileName  = "objects.v1"

	slotSize       = 128
	digestOffset   = 40
	checksumOffset = 92
	keyOffset      = 96
	keySize        = 32
	markerOffset   = slotSize - 1

	historyPrefix      = 0b10
	historyPrefixShift = 62
	storedAtBitCount   = 42
	maxStoredAt        = 1<<storedAtBitCount - 1

	chunkSize       = 64 << 10
	tagSize         = 16
	sealedChunkSize = chunkSize + tagSize

	// maxFileSize bounds every offset, so that sums of offsets cannot overflow.
	maxFileSize = 1 << 60
)

type copyKey [keySize]byte

// storedCopy is what the store retains of one copy beside the attributes of its batch.
type storedCopy struct {
	object     protocol.ObjectID
	version    protocol.Version
	digest     protocol.Digest
	key        copyKey
	offset     int64 // In the object file.
	slotOffset int64 // In the label file.
	size       int32
	// isOverlapped is set if another label claims some of the same bytes, which a wipe must then not free.
	isOverlapped bool
	// isWiping is set before the key is first overwritten. The key is never written again.
	isWiping      bool
	hasFailedWipe bool
	// isLocked is set during a wipe, so that no byte is read after a scan of the files omits the copy.
	// After a failed wipe the key in memory serves again, because the copy may be the last intact one.
	isLocked bool
	// isKeyChecked is set once repairKey has run, so that the reads of a corrupt copy do not repeat its search.
	isKeyChecked bool
}

func (c *storedCopy) getLabel(transfer protocol.TransferID) protocol.Label {
	return protocol.Label{Object: c.object, Transfer: transfer, Version: c.version, Size: int64(c.size), Digest: c.digest}
}

// copyIdentity is what a slot shares with its backups.
type copyIdentity struct {
	batch  batchID
	object protocol.ObjectID
	key    copyKey
	offset int64
}

func (c *storedCopy) getIdentity(batch batchID) copyIdentity {
	return copyIdentity{batch, c.object, c.key, c.offset}
}

func (c *storedCopy) getExtent() extent {
	return extent{c.offset, c.offset + getEncryptedSize(int64(c.size))}
}

func (c *storedCopy) getChunkExtent(index int64) extent {
	start := c.offset + index*sealedChunkSize
	return extent{start, start + sealedChunkSize}.getIntersection(c.getExtent())
}

func (c *storedCopy) getSlotExtent() extent { return extent{c.slotOffset, c.slotOffset + slotSize} }

func getEncryptedSize(size int64) int64 { return size + (size+chunkSize-1)/chunkSize*tagSize }

// slot is the decoded form of one used slot.
type slot struct {
	batch    batchID
	storedAt protocol.Timestamp
	history  protocol.TimelineID
	storedCopy
}

func encodeStoredAt(storedAt protocol.Timestamp, history protocol.TimelineID) uint64 {
	if history == 0 {
		return uint64(storedAt)
	}
	return historyPrefix<<historyPrefixShift | uint64(history&protocol.MaxTimelineID)<<storedAtBitCount | uint64(min(max(storedAt, 0), maxStoredAt))
}

func decodeStoredAt(encoded uint64) (protocol.Timestamp, protocol.TimelineID) {
	if encoded>>historyPrefixShift != historyPrefix {
		return protocol.Timestamp(encoded), 0
	}
	return protocol.Timestamp(encoded & maxStoredAt), protocol.TimelineID(encoded>>storedAtBitCount) & protocol.MaxTimelineID
}

// encodeSlot overwrites the first slotSize bytes of destination.
func (s *slot) encodeSlot(destination []byte) {
	buffer := destination[:0:slotSize]
	buffer = append(buffer, s.object[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(s.batch.transfer))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(s.version))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(s.size))
	buffer = append(buffer, s.digest[:]...)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(s.batch.group))
	buffer = binary.LittleEndian.AppendUint64(buffer, encodeStoredAt(s.storedAt, s.history))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(s.offset))
	buffer = binary.LittleEndian.AppendUint32(buffer, crc.ComputeChecksum(buffer))
	copy(destination[len(buffer):slotSize], s.key[:])
}

func decodeSlot(encoded *[slotSize]byte, slotOffset int64) (decoded slot, isValid bool) {
	if crc.ComputeChecksum(encoded[:checksumOffset]) != binary.LittleEndian.Uint32(encoded[checksumOffset:]) {
		return slot{}, false
	}
	return decodeSlotFields(encoded, slotOffset)
}

// decodeSlotFields ignores the checksum.
func decodeSlotFields(encoded *[slotSize]byte, slotOffset int64) (decoded slot, isInRange bool) {
	size, offset := binary.LittleEndian.Uint64(encoded[32:]), binary.LittleEndian.Uint64(encoded[84:])
	if size > protocol.MaxObjectSize || offset > maxFileSize/2 {
		return slot{}, false
	}
	storedAt, history := decodeStoredAt(binary.LittleEndian.Uint64(encoded[76:]))
	return slot{
		batch: batchID{
			group:    protocol.GroupID(binary.LittleEndian.Uint32(encoded[72:])),
			transfer: protocol.TransferID(binary.LittleEndian.Uint64(encoded[16:])),
		},
		storedAt: storedAt, history: history,
		storedCopy: storedCopy{
			object:     protocol.ObjectID(encoded[:16]),
			version:    protocol.Version(binary.LittleEndian.Uint64(encoded[24:])),
			digest:     protocol.Digest(encoded[digestOffset:]),
			key:        copyKey(encoded[keyOffset:]),
			offset:     int64(offset),
			slotOffset: slotOffset,
			size:       int32(size),
		},
	}, true
}

// checkFormatVersion fails if directory is missing or has a label file of another version.
func checkFormatVersion(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, labelFilePrefix) && !strings.HasPrefix(name, labelFileName) {
			return fmt.Errorf("%s has an unknown format version, expected %s: use a newer release", name, labelFileName)
		}
	}
	return nil
}

// chunkCipher encrypts and decrypts the chunks of one copy at a time, in place.
type chunkCipher struct {
	aead  cipher.AEAD
	nonce [12]byte
}

func (c *chunkCipher) setKey(key *copyKey) error {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return err
	}
	c.aead, err = cipher.NewGCM(block)
	return err
}

// encryptChunk appends the tag within the capacity of chunk.
func (c *chunkCipher) encryptChunk(index int64, chunk []byte) {
	binary.LittleEndian.PutUint64(c.nonce[:], uint64(index))
	c.aead.Seal(chunk[:0], c.nonce[:], chunk, nil)
}

func (c *chunkCipher) decryptChunk(index int64, sealed []byte) ([]byte, error) {
	if isTagAbsent(sealed[len(sealed)-tagSize:]) {
		return nil, ErrMissing
	}
	binary.LittleEndian.PutUint64(c.nonce[:], uint64(index))
	chunk, err := c.aead.Open(sealed[:0], c.nonce[:], sealed, nil)
	if err != nil {
		return nil, fmt.Errorf("chunk %d: %w", index, errNotAuthentic)
	}
	return chunk, nil
}

// isTagAbsent detects a hole, which remains if the file is truncated and later extended.
func isTagAbsent(tag []byte) bool { return [tagSize]byte(tag) == [tagSize]byte{} }
