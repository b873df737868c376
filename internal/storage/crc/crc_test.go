package crc

import (
	"encoding/binary"
	"testing"
)

func TestEveryByteErrorIsLocated(t *testing.T) {
	const size = 92
	block := append([]byte("a label"), make([]byte, size)...)[:size]
	block = binary.LittleEndian.AppendUint32(block, ComputeChecksum(block))
	for expectedIndex := range block {
		for expectedMask := range 256 {
			block[expectedIndex] ^= byte(expectedMask)
			index, mask := FindByteError(block[:size], binary.LittleEndian.Uint32(block[size:]))
			if int(mask) != expectedMask || mask != 0 && index != expectedIndex {
				t.Fatalf("found mask %#x at index %d, expected %#x at %d", mask, index, expectedMask, expectedIndex)
			}
			block[expectedIndex] ^= byte(expectedMask)
		}
	}
}
