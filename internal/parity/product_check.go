package parity

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"custody/internal/protocol"

	"github.com/klauspost/reedsolomon"
)

// checksumSize is odd, so that errors in one lane of the processor's vectors, or at one offset of each block, do not cancel.
const checksumSize = 8*vectorAlignment + 1

// ErrWrongComputation matches the error for outputs that are not the code of the sources, although this process has just computed them.
var ErrWrongComputation = errors.New("this machine's memory or processor may be faulty")

// productCheck verifies new parity rows, which have no recorded digest. The checksum of a row or piece is the XOR of its
// parts of checksumSize bytes. That commutes with the code, so the checksums of the sources determine those of the targets.
type productCheck struct {
	checksums []blockChecksum // One for each block of the transform.
	expected  [][]byte        // The memory of verifyTargets: one vector for each row of the code.
}

// blockChecksum is that of a row, or has those of a cut member's pieces interleaved.
type blockChecksum struct {
	bytes []byte
	// offset continues from block to block, so that the errors of one memory cell do not cancel.
	offset int
}

func (c *productCheck) beginStripe(t *transform) {
	for len(c.checksums) < len(t.blocks) {
		c.checksums = append(c.checksums, blockChecksum{})
	}
	for _, used := range t.operands {
		checksum, size := &c.checksums[used.blockIndex], checksumSize*used.pieceCount
		*checksum = blockChecksum{bytes: slices.Grow(checksum.bytes[:0], size)[:size]}
		clear(checksum.bytes)
	}
}

func (c *productCheck) addBlock(blockIndex int, block []byte) {
	for checksum := &c.checksums[blockIndex]; len(block) > 0; {
		part := checksum.bytes[checksum.offset:]
		count := subtle.XORBytes(part, part, block)
		block, checksum.offset = block[count:], (checksum.offset+count)%len(checksum.bytes)
	}
}

func (c *productCheck) copyChecksum(destination []byte, used operand) {
	if source := c.checksums[used.blockIndex].bytes; used.pieceCount == 1 {
		copy(destination, source)
	} else {
		gatherPiece(destination, source[used.pieceIndex:], used.pieceCount)
	}
}

// verifyTargets uses the code itself, and not the transform's product, whose factors may be the fault.
func (c *productCheck) verifyTargets(t *transform) error {
	if c.expected == nil {
		c.expected = reedsolomon.AllocAligned(protocol.MaxColumnCount+protocol.SlotCount, checksumSize)
	}
	sourceCount, rows := t.key.sourceCount, []byte(t.key.rows)
	code, expected := getCodes()[sourceCount], c.expected[:sourceCount+protocol.SlotCount]
	// A first encoding has every column, and so needs no inversion.
	hasEveryColumn := int(slices.Max(rows[:sourceCount])) < sourceCount
	for row := range expected {
		expected[row] = expected[row][:checksumSize]
		if index := slices.Index(rows[:sourceCount], byte(row)); index >= 0 {
			c.copyChecksum(expected[row], t.operands[index])
		} else if !hasEveryColumn {
			expected[row] = expected[row][:0]
		}
	}
	computeRows := code.Reconstruct
	if hasEveryColumn {
		computeRows = code.Encode
	}
	if err := computeRows(expected); err != nil {
		return err
	}
	var actual [checksumSize]byte
	for index := sourceCount; index < len(rows); index++ {
		if c.copyChecksum(actual[:], t.operands[index]); !bytes.Equal(actual[:], expected[rows[index]]) {
			return fmt.Errorf("row %d of the code does not match its sources: %w", rows[index], ErrWrongComputation)
		}
	}
	return nil
}
