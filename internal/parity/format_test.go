package parity

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// multiplyElements multiplies in GF(2^8) with the polynomial 0x11D, without the library.
func multiplyElements(left, right byte) (product byte) {
	for ; right != 0; right >>= 1 {
		product ^= left * (right & 1)
		left = left<<1 ^ 0x1d*(left>>7)
	}
	return product
}

func invertElement(value byte) (inverse byte) {
	for multiplyElements(value, inverse) != 1 {
		inverse++
	}
	return inverse
}

// Stored parity must decode in every later release, whatever a later version of the library takes for a Cauchy matrix.
// This test computes the format of the package comment independently.
func TestShardsHaveTheDocumentedFormat(t *testing.T) {
	for columnCount := protocol.MinColumnCount; columnCount <= protocol.MaxColumnCount; columnCount++ {
		f := newFixture(t, 11, []int{1100, 1, 17, 64, 1099, 300, 512, 1024}[:columnCount]...)
		var columns [][]byte
		for _, column := range f.Columns {
			expected := make([]byte, f.Length)
			copy(expected, f.sealed[column.Slot])
			cipher.NewCTR(testassert.RequireValue(aes.NewCipher(column.Key[:])), make([]byte, aes.BlockSize)).XORKeyStream(expected, expected)
			if !bytes.Equal(f.shards[Shard{Slot: column.Slot}], expected) {
				t.Fatalf("column %d of %d differs from the format", column.Slot, columnCount)
			}
			columns = append(columns, expected)
		}
		for _, row := range listParityRows() {
			expected := make([]byte, f.Length)
			for columnIndex, column := range columns {
				factor := invertElement(byte((columnCount + int(row.Slot)) ^ columnIndex))
				for index, value := range column {
					expected[index] ^= multiplyElements(factor, value)
				}
			}
			if !bytes.Equal(f.shards[row], expected) {
				t.Fatalf("%s of a stripe with %d columns differs from the format", row, columnCount)
			}
		}
	}
}
