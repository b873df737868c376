package logstore

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"custody/internal/base/fsutil"
	"custody/internal/storage/crc"
)

// Format version 2. Integers are little-endian and checksums are CRC-32C.
// The file header and each frame start at a multiple of sectorSize and are
// padded to one, so an append never rewrites a physical sector of an earlier record.
//
//	file header: magic [8], version u32, salt u64, base size u64, checksum u32
//	frame:       record length u32, record checksum u32, header checksum u32, record
//
// The checksum of a frame header also covers the salt and the frame's offset,
// so bytes within a record are not mistaken for a frame.
//
// Version 1 differs only in its sector size. It is read, but never written.
const (
	formatVersion      = 2
	magic              = "custodyW"
	sectorSize         = 4096
	version1SectorSize = 512
	logicalSectorSize  = 512
	fileHeaderSize     = 32
	frameHeaderSize    = 12
	// paddingByte follows a record, so that the written sectors can be told from the zeros that extend the file.
	paddingByte = 0xff

	// MaxRecordSize is the largest record, in bytes.
	MaxRecordSize = math.MaxInt32 - 2*sectorSize
)

var (
	padding = slices.Repeat([]byte{paddingByte}, sectorSize)

	errInvalidHeader = errors.New("invalid file header")
)

type fileHeader struct {
	sectorSize int
	isRepaired bool   // The encoding was damaged.
	salt       uint64 // Random for each file.
	// checksumMask replaces the effect of a lost salt on the checksum of each frame header.
	checksumMask uint32
	// baseSize is the size of the part that was written atomically, and therefore cannot be torn.
	baseSize uint64
}

func newFileHeader(records [][]byte) fileHeader {
	var salt [8]byte
	rand.Read(salt[:])
	header := fileHeader{sectorSize: sectorSize, salt: binary.LittleEndian.Uint64(salt[:]), baseSize: sectorSize}
	for _, record := range records {
		header.baseSize += uint64(getFrameSize(len(record)))
	}
	return header
}

func (h fileHeader) encodeHeader() []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte(magic), formatVersion)
	encoded = binary.LittleEndian.AppendUint64(encoded, h.salt)
	encoded = binary.LittleEndian.AppendUint64(encoded, h.baseSize)
	encoded = binary.LittleEndian.AppendUint32(encoded, crc.ComputeChecksum(encoded))
	return append(encoded, make([]byte, sectorSize-fileHeaderSize)...)
}

func decodeFileHeader(contents []byte) (fileHeader, error) {
	if len(contents) < fileHeaderSize {
		return fileHeader{}, errInvalidHeader
	}
	encoded := slices.Clone(contents[:fileHeaderSize])
	index, mask := crc.FindByteError(encoded[:28], binary.LittleEndian.Uint32(encoded[28:]))
	encoded[index] ^= mask
	if string(encoded[:len(magic)]) != magic || crc.ComputeChecksum(encoded[:28]) != binary.LittleEndian.Uint32(encoded[28:]) {
		return fileHeader{}, errInvalidHeader
	}
	header := fileHeader{isRepaired: mask != 0, salt: binary.LittleEndian.Uint64(encoded[12:]), baseSize: binary.LittleEndian.Uint64(encoded[20:])}
	switch version := binary.LittleEndian.Uint32(encoded[8:]); version {
	case 1:
		header.sectorSize = version1SectorSize
	case formatVersion:
		header.sectorSize = sectorSize
	default:
		return fileHeader{}, fmt.Errorf("format version is %d, expected at most %d: use a newer release", version, formatVersion)
	}
	return header, nil
}

// deriveFileHeader replaces a lost header, if the first record is intact. A CRC is linear, so the salt changes
// the checksum of every frame header by the same mask. The base size stays unknown.
func deriveFileHeader(contents []byte) (header fileHeader, isDerived bool) {
	if len(contents) < sectorSize+frameHeaderSize {
		return header, false
	}
	header, frame := fileHeader{sectorSize: sectorSize, isRepaired: true}, contents[sectorSize:]
	header.checksumMask = crc.ComputeChecksum(header.getChecksumInput(sectorSize, frame)) ^ binary.LittleEndian.Uint32(frame[8:])
	record, state := header.decodeFrame(contents, sectorSize)
	return header, state == frameValid && len(record) > 0
}

func getFrameSize(recordSize int) int { return fsutil.AlignUp(frameHeaderSize+recordSize, sectorSize) }

// encodeFrameHeader returns the header of the frame that stores record at offset.
func (h fileHeader) encodeFrameHeader(offset int64, record []byte) []byte {
	encoded := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeaderSize), uint32(len(record)))
	encoded = binary.LittleEndian.AppendUint32(encoded, crc.ComputeChecksum(record))
	return binary.LittleEndian.AppendUint32(encoded, crc.ComputeChecksum(h.getChecksumInput(offset, encoded)))
}

// getChecksumInput returns the bytes that the header checksum of a frame covers.
func (h fileHeader) getChecksumInput(offset int64, frame []byte) []byte {
	input := binary.LittleEndian.AppendUint64(make([]byte, 0, 24), h.salt)
	return append(binary.LittleEndian.AppendUint64(input, uint64(offset)), frame[:8]...)
}

// frameState is what the checksums show about the bytes at a sector boundary.
type frameState uint8

const (
	frameAbsent     frameState = iota // No frame header.
	frameIncomplete                   // A frame header without its record.
	frameBitFlipped                   // One bit is wrong, which no interrupted write causes.
	frameValid
)

func (h fileHeader) decodeFrame(contents []byte, offset int) ([]byte, frameState) {
	frame := contents[offset:]
	if len(frame) < frameHeaderSize {
		return nil, frameAbsent
	}
	checksum := binary.LittleEndian.Uint32(frame[8:]) ^ h.checksumMask
	if state := compareChecksum(h.getChecksumInput(int64(offset), frame), checksum, frameAbsent); state != frameValid {
		return nil, state
	}
	length, rest := binary.LittleEndian.Uint32(frame), frame[frameHeaderSize:]
	if uint64(length) > uint64(len(rest)) {
		return nil, frameIncomplete
	}
	record := rest[:length:length]
	return record, compareChecksum(record, binary.LittleEndian.Uint32(frame[4:]), frameIncomplete)
}

// isWrittenWhole reports whether an invalid frame shows that its write finished: it has a valid header or its padding,
// and none of its logical sectors has only the zeros that precede an append.
func (h fileHeader) isWrittenWhole(frame []byte, state frameState) bool {
	const minPaddingSize = 8
	size := h.sectorSize
	if state == frameIncomplete {
		size = fsutil.AlignUp(frameHeaderSize+int(binary.LittleEndian.Uint32(frame)), h.sectorSize)
	}
	if size > len(frame) {
		return false
	}
	// Erased flash memory reads as padding.
	if frame = frame[:size]; state == frameAbsent && (!bytes.HasSuffix(frame, padding[:minPaddingSize]) || bytes.HasPrefix(padding, frame)) {
		return false
	}
	for logicalSector := range slices.Chunk(frame, logicalSectorSize) {
		if bytes.Count(logicalSector, []byte{0}) == len(logicalSector) {
			return false
		}
	}
	return true
}

// compareChecksum returns frameValid, frameBitFlipped, or else mismatchState.
func compareChecksum(data []byte, checksum uint32, mismatchState frameState) frameState {
	if crc.ComputeChecksum(data) == checksum {
		return frameValid
	}
	if _, mask := crc.FindByteError(data, checksum); bits.OnesCount8(mask) == 1 {
		return frameBitFlipped
	}
	return mismatchState
}

// decodedFile is the result of one read of a log file.
type decodedFile struct {
	header     fileHeader
	records    [][]byte // They alias the contents. A nil element stands for one or more lost records.
	validCount int
	end        int // The offset after the last valid frame.
	tornSize   int // The sectors from end to the last byte that is not zero, in bytes.
}

func (f *decodedFile) isDamaged() bool { return f.validCount < len(f.records) }

// decodeFile fails only for an unknown version. unreadableOffsets lists the pages that contents lacks.
// Invalid bytes are a torn tail only if they were appended and no later append began.
func decodeFile(contents []byte, unreadableOffsets []int64) (decodedFile, error) {
	header, err := decodeFileHeader(contents)
	if errors.Is(err, errInvalidHeader) {
		var isDerived bool
		if header, isDerived = deriveFileHeader(contents); !isDerived {
			return decodedFile{records: [][]byte{nil}}, nil
		}
	} else if err != nil {
		return decodedFile{}, err
	}
	file, lacksTail := decodedFile{header: header, end: header.sectorSize}, false
	for offset := file.end; offset < len(contents); {
		record, state := header.decodeFrame(contents, offset)
		if state != frameValid {
			lacksTail = lacksTail || offset == file.end && (state == frameBitFlipped || header.isWrittenWhole(contents[offset:], state)) ||
				state == frameIncomplete && offset > file.end
			offset += header.sectorSize
			continue
		}
		if offset > file.end {
			file.records = append(file.records, nil)
		}
		offset += fsutil.AlignUp(frameHeaderSize+len(record), header.sectorSize)
		file.records, file.validCount, file.end, lacksTail = append(file.records, record), file.validCount+1, offset, false
	}
	file.tornSize = fsutil.AlignUp(len(bytes.TrimRight(contents[min(file.end, len(contents)):], "\x00")), sectorSize)
	// A power failure can leave the sector that it interrupts unreadable. Two such sectors may hide a complete append.
	end := int64(file.end)
	isTailHidden := slices.Contains(unreadableOffsets, end) && slices.Contains(unreadableOffsets, end+sectorSize)
	if lacksTail || isTailHidden || header.isRepaired || uint64(end) < header.baseSize {
		file.records = append(file.records, nil)
	}
	return file, nil
}
