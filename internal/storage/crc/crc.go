// Package crc computes the CRC-32C checksums of the disk formats, and locates small errors with them.
package crc

import "hash/crc32"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// FindByteError returns the change of one byte that makes checksum match data: XOR mask at index.
// An index from len(data) on refers to the little-endian checksum. mask is zero if checksum matches, or no such change exists.
// Random data yields a result with probability 255 * (len(data) + 4) / 2^32.
func FindByteError(data []byte, checksum uint32) (index int, mask byte) {
	syndrome := ComputeChecksum(data) ^ checksum
	for index := range 4 {
		if syndrome&^(0xff<<(8*index)) == 0 {
			return len(data) + index, byte(syndrome >> (8 * index))
		}
	}
	// The syndrome is the CRC of the error alone, so running the shift register backwards leads to the changed byte.
	for index := len(data) - 1; index >= 0; index-- {
		for range 8 {
			carry := syndrome >> 31
			syndrome = (syndrome^carry*crc32.Castagnoli)<<1 | carry
		}
		if syndrome <= 0xff {
			return index, byte(syndrome)
		}
	}
	return 0, 0
}
