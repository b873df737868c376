package parity

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"iter"
	"math/bits"
	"slices"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// cutSizes has members of one to three, which end before, at and after the boundaries of a piece and of a streamed block.
var cutSizes = [][]int{{1}, {3}, {4}, {5}, {2*blockSize + 17}, {blockSize, blockSize - 1}, {2*blockSize + 1, 1}, {7, blockSize + 2, 2 * blockSize}, {1, 1, 1}}

// iterateSubsets yields each choice of count shards.
func iterateSubsets(shards []Shard, count int) iter.Seq[[]Shard] {
	return func(yield func([]Shard) bool) {
		for mask := range uint(1) << len(shards) {
			if bits.OnesCount(mask) != count {
				continue
			}
			var subset []Shard
			for rest := mask; rest != 0; rest &= rest - 1 {
				subset = append(subset, shards[bits.TrailingZeros(rest)])
			}
			if !yield(subset) {
				return
			}
		}
	}
}

func TestCutShardsHaveTheDocumentedFormat(t *testing.T) {
	for memberCount, pieceCount := range map[int]int{1: 4, 2: 3, 3: 2} {
		f := newCutFixture(t, 12, []int{1101, 17, 1099}[:memberCount]...)
		var pieces [][]byte
		for _, column := range f.Columns {
			expected := make([]byte, (1101+pieceCount-1)/pieceCount*pieceCount)
			copy(expected, f.sealed[column.Slot])
			cipher.NewCTR(testassert.RequireValue(aes.NewCipher(column.Key[:])), make([]byte, aes.BlockSize)).XORKeyStream(expected, expected)
			memberPieces := make([][]byte, pieceCount)
			for index, value := range expected {
				memberPieces[index%pieceCount] = append(memberPieces[index%pieceCount], value)
			}
			pieces = append(pieces, memberPieces...)
		}
		for _, row := range listParityRows() {
			expected := make([]byte, len(pieces[0]))
			for pieceIndex, piece := range pieces {
				factor := invertElement(byte((len(pieces) + int(row.Slot)) ^ pieceIndex))
				for index, value := range piece {
					expected[index] ^= multiplyElements(factor, value)
				}
			}
			if !bytes.Equal(f.shards[row], expected) {
				t.Fatalf("%s of a stripe with %d cut members differs from the format", row, memberCount)
			}
		}
	}
}

// The ledger counts a cut member as one shard, and calls a stripe decodable if it has as many shards as columns.
func TestEverySetThatTheLedgerCountsDecodes(t *testing.T) {
	for memberCount := 1; memberCount < protocol.MinColumnCount; memberCount++ {
		f := newCutFixture(t, 13, []int{23, 22, 9}[:memberCount]...)
		for sources := range iterateSubsets(f.listShards(), f.countColumns()) {
			f.deriver = &Deriver{} // It would otherwise keep every matrix.
			f.expectDerivation(t, sources, slices.DeleteFunc(f.listShards(), func(shard Shard) bool { return slices.Contains(sources, shard) })[:memberCount+1])
		}
	}
}

// span is a basis in echelon form: the vector at index i has its first factor other than zero at i, and that is 1.
type span [protocol.MaxColumnCount][]byte

// reduceVector returns the part of vector outside the span, which is all zeros if the span determines it.
func (s *span) reduceVector(vector []byte) []byte {
	vector = slices.Clone(vector)
	for pivot := range vector {
		for factor, index := vector[pivot], pivot; s[pivot] != nil && index < len(vector); index++ {
			vector[index] ^= multiplyElements(factor, s[pivot][index])
		}
	}
	return vector
}

// addVector reports whether vector was outside the span.
func (s *span) addVector(vector []byte) bool {
	reduced := s.reduceVector(vector)
	pivot := slices.IndexFunc(reduced, func(factor byte) bool { return factor != 0 })
	if pivot < 0 {
		return false
	}
	inverse := invertElement(reduced[pivot])
	for index := range reduced {
		reduced[index] = multiplyElements(inverse, reduced[index])
	}
	s[pivot] = reduced
	return true
}

// listMatrixRows returns the factor of each column in each row or piece of shard, as the product of an encoding has them.
func (f *fixture) listMatrixRows(t *testing.T, shard Shard) (rows [][]byte) {
	columnCount, firstRow := f.countColumns(), testassert.RequireValue(f.findRow(shard))
	vectors := make([][]byte, columnCount+protocol.SlotCount)
	for index := range vectors {
		vectors[index] = make([]byte, columnCount)
		if index < columnCount {
			vectors[index][index] = 1
		}
	}
	testassert.RequireNoError(t, getCodes()[columnCount].Encode(vectors))
	return vectors[firstRow : firstRow+f.countPieces(shard)]
}

// With every key, no three other objects determine any piece of a member, nor does any set that lacks a row for one of its columns.
// In particular no row is a multiple of a piece. The sets of four objects show that the check can fail.
func TestNoPieceFollowsFromFewerThanFourObjects(t *testing.T) {
	for memberCount := 1; memberCount < protocol.MinColumnCount; memberCount++ {
		f := newCutFixture(t, 14, []int{8, 8, 8}[:memberCount]...)
		matrix := map[Shard][][]byte{}
		for _, shard := range f.listShards() {
			matrix[shard] = f.listMatrixRows(t, shard)
		}
		for _, member := range f.listShards()[:memberCount] {
			others := slices.DeleteFunc(f.listShards(), func(shard Shard) bool { return shard == member })
			minCount := len(others)
			for count := 1; count < max(f.countColumns(), protocol.MinColumnCount+1); count++ {
				for seized := range iterateSubsets(others, count) {
					var known span
					vectorCount := 0
					for _, shard := range seized {
						for _, row := range matrix[shard] {
							known.addVector(row)
							vectorCount++
						}
					}
					for pieceIndex, piece := range matrix[member] {
						if slices.Max(known.reduceVector(piece)) != 0 {
							continue
						}
						if minCount = min(minCount, count); vectorCount < f.countColumns() {
							t.Fatalf("%v determine piece %d of %s, in a stripe of %d members", seized, pieceIndex, member, memberCount)
						}
					}
				}
			}
			if minCount != protocol.MinColumnCount {
				t.Errorf("a piece of one of %d members follows from %d objects, expected %d", memberCount, minCount, protocol.MinColumnCount)
			}
		}
	}
}

func TestCutMembersDecodeInAnyRange(t *testing.T) {
	for seed, sizes := range cutSizes {
		f := newCutFixture(t, byte(seed), sizes...)
		for slot, sealed := range f.sealed {
			edges := slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5, blockSize - 1, blockSize + 1, len(sealed) - 2, len(sealed) - 1, len(sealed)}, func(edge int) bool {
				return edge < 0 || edge > len(sealed)
			})
			for _, start := range edges {
				for _, end := range edges {
					if end < start {
						continue
					}
					sources, _ := f.chooseSources()
					actual, err := f.readMember(slot, sources, int64(start), int64(end-start))
					if err != nil || !bytes.Equal(actual, sealed[start:end]) {
						t.Fatalf("bytes %d to %d of slot %d of members %v from %v differ from the original; error %v", start, end, slot, sizes, sources, err)
					}
				}
			}
		}
	}
}

func TestOneDeriverFillsAndRebuildsCutAndWholeMembers(t *testing.T) {
	var deriver Deriver
	for seed, sizes := range cutSizes {
		for _, f := range []*fixture{newCutFixture(t, byte(seed), sizes...), newFixture(t, byte(seed), sizes...)} {
			f.deriver = &deriver
			for attempt := range 20 {
				if attempt == 10 && f.IsCut && len(sizes) > 1 {
					f.Columns[0].Key = nil // The member is deleted.
				}
				sources, others := f.chooseSources()
				f.expectDerivation(t, sources, others)
			}
		}
	}
}

func TestWrongByteInAnyPieceOfASourceIsFound(t *testing.T) {
	f := newCutFixture(t, 15, 10)
	member := f.listShards()[0]
	for index := range f.shards[member] { // The last two are padding.
		f.shards[member][index] ^= 1
		for _, sources := range [][]Shard{{member}, f.listShards()[:protocol.MinColumnCount]} {
			_, err := f.deriveShards(sources, listParityRows()[8:])
			expectSourceError(t, err, member)
		}
		f.shards[member][index] ^= 1
	}
}

func TestTooFewSourcesOfACutStripeAreRefused(t *testing.T) {
	f := newCutFixture(t, 16, 10, 10)
	for _, sources := range [][]Shard{f.listShards()[:1], f.listShards()[1:4], listParityRows()[:5], listParityRows()[:7]} {
		_, err := f.deriveShards(sources, listParityRows()[8:])
		testassert.RequireErrorText(t, err, "expected one for each of the stripe's 6 columns")
	}
}
