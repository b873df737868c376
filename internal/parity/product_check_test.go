package parity

import (
	"fmt"
	"slices"
	"testing"

	"github.com/klauspost/reedsolomon"

	"custody/test/testassert"
)

// faultyProduct applies corrupt to the vectors of each block, after their product.
type faultyProduct struct {
	reedsolomon.Encoder
	corrupt func(vectors [][]byte)
}

func (p faultyProduct) Encode(vectors [][]byte) error {
	err := p.Encoder.Encode(vectors)
	p.corrupt(vectors)
	return err
}

func TestEncoderWithAFaultyProductReturnsNoDigests(t *testing.T) {
	for faultName, createFault := range map[string]func() func(vectors [][]byte){
		"one flipped bit": func() func([][]byte) {
			mask := byte(1)
			return func(vectors [][]byte) {
				vectors[len(vectors)-1][0] ^= mask
				mask = 0
			}
		},
		"one flipped bit in each 64 bytes": func() func([][]byte) {
			return func(vectors [][]byte) {
				for part := range slices.Chunk(vectors[len(vectors)-1], vectorAlignment) {
					part[0] ^= 1
				}
			}
		},
		"the factors of another row": func() func([][]byte) {
			return func(vectors [][]byte) { copy(vectors[len(vectors)-1], vectors[len(vectors)-2]) }
		},
	} {
		for _, sizes := range [][]int{{100}, {200_000}, {5000, 70_000}, {100, 200, 300}, {4096, 4000, 3000, 2000, 1000}} {
			t.Run(fmt.Sprint(faultName, sizes), func(t *testing.T) {
				f := encodeFixture(t, 1, len(sizes) < 4, sizes)
				clear(f.ParityDigests)
				for key, product := range f.deriver.transform.products {
					f.deriver.transform.products[key] = faultyProduct{product, createFault()}
				}
				var members []Shard
				for _, source := range f.deriver.transform.sources {
					members = append(members, source.Shard)
				}
				_, err := f.deriveShards(members, listParityRows())
				testassert.RequireErrorIs(t, err, ErrWrongComputation)
			})
		}
	}
}
