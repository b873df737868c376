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
// It keeps its memory from one stripe to the next. For a stripe of 4 KiB, allocating that costs more than the product.
type transform struct {
	sources     []Source
	product     reedsolomon.Encoder
	blocks      [][]byte // One for each source, and then one for each target.
	blockLength int64
	buffers     [][]byte // The memory of blocks.
	// Stripes with the same slots share their product. Those of one derivation mostly do, and are few.
	products map[productKey]reedsolomon.Encoder
}

// productKey has the rows, in the code's matrix, of the sources and then of the targets.
type productKey struct {
	sourceCount int
	rows        string
}

// beginStripe needs one distinct source for each column of the stripe. length bounds the bytes that the transform will read from each.
func (t *transform) beginStripe(stripe *Stripe, sources []Source, targets []Shard, length int64) error {
	key, err := getProductKey(stripe, sources, targets)
	if err != nil {
		return err
	}
	if t.products == nil {
		t.products = map[productKey]reedsolomon.Encoder{}
	}
	if t.products[key] == nil {
		if t.products[key], err = createProduct(key); err != nil {
			return err
		}
	}
	t.sources, t.product, t.blockLength = sources, t.products[key], min(length, blockSize)
	if len(t.buffers) < len(key.rows) || int64(len(t.buffers[0])) < t.blockLength {
		t.buffers = reedsolomon.AllocAligned(max(len(key.rows), len(t.buffers)), int(t.blockLength))
	}
	t.blocks = append(t.blocks[:0], t.buffers[:len(key.rows)]...)
	return nil
}

func getProductKey(stripe *Stripe, sources []Source, targets []Shard) (productKey, error) {
	if len(sources) != len(stripe.Columns) {
		return productKey{}, newInvalidError("there are %d sources, expected one for each of the stripe's %d columns", len(sources), len(stripe.Columns))
	}
	rows := make([]byte, 0, protocol.MaxColumnCount+protocol.SlotCount)
	for _, source := range sources {
		row, err := stripe.findRow(source.Shard)
		if err != nil {
			return productKey{}, err
		}
		if slices.Contains(rows, byte(row)) {
			return productKey{}, newInvalidError("%s is a source twice", source.Shard)
		}
		rows = append(rows, byte(row))
	}
	for _, target := range targets {
		row, err := stripe.findRow(target)
		if err != nil {
			return productKey{}, err
		}
		rows = append(rows, byte(row))
	}
	return productKey{len(sources), string(rows)}, nil
}

// createProduct finds, for each target, the factor of each source.
// The code is linear, so reconstructing it from unit vectors yields those factors, and the matrix is inverted only once for all blocks.
func createProduct(key productKey) (reedsolomon.Encoder, error) {
	factors := make([][]byte, key.sourceCount+protocol.SlotCount)
	for index, row := range []byte(key.rows[:key.sourceCount]) {
		factors[row] = make([]byte, key.sourceCount)
		factors[row][index] = 1
	}
	if err := getCodes()[key.sourceCount].Reconstruct(factors); err != nil {
		return nil, err
	}
	var coefficients [][]byte
	for _, row := range []byte(key.rows[key.sourceCount:]) {
		coefficients = append(coefficients, factors[row])
	}
	return reedsolomon.New(key.sourceCount, len(coefficients), append(slices.Clip(libraryOptions), reedsolomon.WithCustomMatrix(coefficients))...)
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
