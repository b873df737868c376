package logstore

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"

	"custody/internal/base/fsutil"
)

// Format version 1. Integers are little-endian and checksums are CRC-32C.
// The file header and each frame start at a multiple of sectorSize and are
// padded with zeros, so an append never rewrites a sector of an earlier record.
//
//	file header: magic [8], version u32, salt u64, base size u64, checksum u32
//	frame:       record length u32, record checksum u32, header checksum u32, record
//
// The checksum of a frame header also covers the salt and the frame's offset,
// so bytes within a record are not mistaken for a frame.
const (
	formatVersion   = 1
	magic           = "custodyW"
	sectorSize      = 512
	fileHeaderSize  = 32
	frameHeaderSize = 12

	// MaxRecordSize is the largest record, in bytes.
	MaxRecordSize = math.MaxInt32 - fsutil.PageSize
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type fileHeader struct {
	salt uint64 // Random for each file.
	// baseSize is the size of the part that was written atomically, and therefore cannot be torn.
	baseSize uint64
}

func newFileHeader(records [][]byte) fileHeader {
	var salt [8]byte
	rand.Read(salt[:])
	header := fileHeader{salt: binary.LittleEndian.Uint64(salt[:]), baseSize: sectorSize}
	for _, record := range records {
		header.baseSize += uint64(getFrameSize(len(record)))
	}
	return header
}

func (h fileHeader) encode() []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte(magic), formatVersion)
	encoded = binary.LittleEndian.AppendUint64(encoded, h.salt)
	encoded = binary.LittleEndian.AppendUint64(encoded, h.baseSize)
	encoded = binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli))
	return append(encoded, make([]byte, sectorSize-fileHeaderSize)...)
}

func decodeFileHeader(contents []byte) (fileHeader, error) {
	if len(contents) < sectorSize || string(contents[:len(magic)]) != magic ||
		crc32.Checksum(contents[:28], castagnoli) != binary.LittleEndian.Uint32(contents[28:]) {
		return fileHeader{}, fmt.Errorf("%w: invalid file header", ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(contents[8:]); version != formatVersion {
		return fileHeader{}, fmt.Errorf("format version is %d, expected %d: use a newer release", version, formatVersion)
	}
	return fileHeader{salt: binary.LittleEndian.Uint64(contents[12:]), baseSize: binary.LittleEndian.Uint64(contents[20:])}, nil
}

func getFrameSize(recordSize int) int { return fsutil.AlignUp(frameHeaderSize+recordSize, sectorSize) }

// encodeFrameHeader returns the header of the frame that stores record at offset.
func (h fileHeader) encodeFrameHeader(offset int64, record []byte) []byte {
	encoded := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeaderSize), uint32(len(record)))
	encoded = binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(record, castagnoli))
	return binary.LittleEndian.AppendUint32(encoded, h.computeHeaderChecksum(offset, encoded))
}

func (h fileHeader) computeHeaderChecksum(offset int64, frame []byte) uint32 {
	var input [24]byte
	binary.LittleEndian.PutUint64(input[0:], h.salt)
	binary.LittleEndian.PutUint64(input[8:], uint64(offset))
	copy(input[16:], frame[:8])
	return crc32.Checksum(input[:], castagnoli)
}

func (h fileHeader) hasFrameHeader(contents []byte, offset int) bool {
	return offset+frameHeaderSize <= len(contents) &&
		h.computeHeaderChecksum(int64(offset), contents[offset:]) == binary.LittleEndian.Uint32(contents[offset+8:])
}

func (h fileHeader) decodeFrame(contents []byte, offset int) (record []byte, isValid bool) {
	if !h.hasFrameHeader(contents, offset) {
		return nil, false
	}
	length, rest := binary.LittleEndian.Uint32(contents[offset:]), contents[offset+frameHeaderSize:]
	if uint64(length) > uint64(len(rest)) {
		return nil, false
	}
	record = rest[:length:length]
	return record, crc32.Checksum(record, castagnoli) == binary.LittleEndian.Uint32(contents[offset+4:])
}

// decodeRecords returns the records, which alias contents, and the offset after the last of them.
// An invalid frame is a torn tail only if it was appended and no later append began.
func (h fileHeader) decodeRecords(contents []byte) (records [][]byte, end int, err error) {
	for end = sectorSize; ; {
		record, isValid := h.decodeFrame(contents, end)
		if !isValid {
			break
		}
		records = append(records, record)
		end += getFrameSize(len(record))
	}
	isCorrupt := uint64(end) < h.baseSize
	for offset := end + sectorSize; offset < len(contents) && !isCorrupt; offset += sectorSize {
		isCorrupt = h.hasFrameHeader(contents, offset)
	}
	if isCorrupt {
		return nil, 0, fmt.Errorf("%w: invalid record %d at offset %d", ErrCorrupt, len(records), end)
	}
	return records, end, nil
}
