package parity

import (
	"io"
	"slices"
	"sync"

	"custody/internal/protocol"

	"github.com/klauspost/reedsolomon"
)

// blockSize is the number of bytes of each shard that are in memory at once. The at most 24 blocks fit into a core's cache.
const blockSize = 32 << 10

// Source supplies the bytes of one shard.
type Source struct {
	Shard  Shard
	Reader io.Reader
}

// libraryOptions keep the work on the caller's goroutine. They also disable the cache of inverted matrices,
// which has no bound and would grow to 735,471 entries, one for each choice of 8 sources.
var libraryOptions = []reedsolomon.Option{reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false)}

// getCodes returns the code for each number of columns.
var getCodes = sync.OnceValue(func() (codes [protocol.MaxColumnCount + 1]reedsolomon.Encoder) {
	for count := protocol.MinColumnCount; count <= protocol.MaxColumnCount; count++ {
		code, err := reedsolomon.New(count, protocol.SlotCount, append(slices.Clip(libraryOptions), reedsolomon.WithCauchyMatrix())...)
		if err != nil {
			panic(err) // The arguments are constants.
		}
		codes[count] = code
	}
	return codes
})

// transform reads its sources block by block, and computes the same block of its targets with one matrix product.
type transform struct {
	sources     []Source
	product     reedsolomon.Encoder
	blocks      [][]byte // One for each source, and then one for each target.
	blockLength int64
}

// newTransform needs one distinct source for each column of the stripe. length bounds the bytes that it will read from each.
func newTransform(stripe *Stripe, sources []Source, targets []Shard, length int64) (*transform, error) {
	coefficients, err := computeCoefficients(stripe, sources, targets)
	if err != nil {
		return nil, err
	}
	product, err := reedsolomon.New(len(sources), len(targets), append(slices.Clip(libraryOptions), reedsolomon.WithCustomMatrix(coefficients))...)
	if err != nil {
		return nil, err
	}
	blockLength := min(length, blockSize)
	return &transform{sources, product, reedsolomon.AllocAligned(len(sources)+len(targets), int(blockLength)), blockLength}, nil
}

// computeCoefficients returns, for each target, the factor of each source.
// The code is linear, so reconstructing it from unit vectors yields those factors, and the matrix is inverted only once for all blocks.
func computeCoefficients(stripe *Stripe, sources []Source, targets []Shard) ([][]byte, error) {
	columnCount := len(stripe.Columns)
	if len(sources) != columnCount {
		return nil, newInvalidError("there are %d sources, expected one for each of the stripe's %d columns", len(sources), columnCount)
	}
	rows := make([][]byte, columnCount+protocol.SlotCount)
	for index, source := range sources {
		row, err := stripe.findRow(source.Shard)
		if err != nil {
			return nil, err
		}
		if rows[row] != nil {
			return nil, newInvalidError("%s is a source twice", source.Shard)
		}
		rows[row] = make([]byte, columnCount)
		rows[row][index] = 1
	}
	if err := getCodes()[columnCount].Reconstruct(rows); err != nil {
		return nil, err
	}
	coefficients := make([][]byte, len(targets))
	for index, target := range targets {
		row, err := stripe.findRow(target)
		if err != nil {
			return nil, err
		}
		coefficients[index] = rows[row]
	}
	return coefficients, nil
}

// computeBlock fills blocks with the next bytes of every source and target: at most remainingCount.
func (t *transform) computeBlock(remainingCount int64) error {
	for index, block := range t.blocks {
		t.blocks[index] = block[:min(t.blockLength, remainingCount)]
	}
	for index, source := range t.sources {
		if _, err := io.ReadFull(source.Reader, t.blocks[index]); err != nil {
			return &SourceError{source.Shard, rejectEOF(err)}
		}
	}
	return t.product.Encode(t.blocks)
}
