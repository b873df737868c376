package parity

import (
	"io"
	"slices"
	"sync"

	"custody/internal/protocol"

	"github.com/klauspost/reedsolomon"
)

const (
	// blockSize bounds the bytes of each shard that are in memory at once. The at most 24 blocks fit into a core's cache.
	blockSize = 32 << 10
	// vectorAlignment divides the lengths that the library multiplies without a slower tail.
	vectorAlignment = 64
)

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
	key         productKey
	product     reedsolomon.Encoder
	blocks      [][]byte // One for each source, and then one for each target. That of a cut member has all its pieces.
	operands    []operand
	vectors     [][]byte // The bytes of each operand.
	blockLength int64    // Of a parity row.
	buffers     [][]byte // The memory of blocks, and then that of the vectors of pieces.
	// Stripes with the same slots share their product. Those of one derivation mostly do, and are few.
	products map[productKey]reedsolomon.Encoder
}

// operand is an input or an output of the product: a whole shard, or one piece of a cut member.
type operand struct {
	blockIndex             int
	pieceIndex, pieceCount int
}

// productKey has the rows, in the code's matrix, of the inputs and then of the outputs.
type productKey struct {
	sourceCount int
	rows        string
}

// beginStripe needs distinct sources with a piece or a row for each column of the stripe, and at most one source for each column.
// length bounds the bytes that the transform will read from each parity row.
func (t *transform) beginStripe(stripe *Stripe, sources []Source, targets []Shard, length int64) error {
	key, err := t.chooseOperands(stripe, sources, targets)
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
	pieceCount, blockCount := int64(stripe.getPieceCount()), len(sources)+len(targets)
	t.sources, t.key, t.product, t.blockLength = sources, key, t.products[key], min(length, blockSize/pieceCount&^(vectorAlignment-1))
	bufferCount, bufferLength := blockCount, int(t.blockLength*pieceCount)
	if pieceCount > 1 {
		bufferCount += len(t.operands)
	}
	if len(t.buffers) < bufferCount || len(t.buffers[0]) < bufferLength {
		t.buffers = reedsolomon.AllocAligned(max(bufferCount, len(t.buffers)), bufferLength)
	}
	t.blocks = append(t.blocks[:0], t.buffers[:blockCount]...)
	return nil
}

// chooseOperands takes one row of the matrix from every source, so that the result checks them all, and further pieces only where sources are lacking.
func (t *transform) chooseOperands(stripe *Stripe, sources []Source, targets []Shard) (productKey, error) {
	columnCount := stripe.countColumns()
	rows, lackingCount := make([]byte, 0, protocol.MaxColumnCount+protocol.SlotCount), columnCount-len(sources)
	t.operands = t.operands[:0]
	addOperands := func(blockIndex int, shard Shard, count int) error {
		row, err := stripe.findRow(shard)
		if err == nil && blockIndex < len(sources) && slices.Contains(rows, byte(row)) {
			err = newInvalidError("%s is a source twice", shard)
		}
		for pieceIndex := range count {
			rows, t.operands = append(rows, byte(row+pieceIndex)), append(t.operands, operand{blockIndex, pieceIndex, stripe.countPieces(shard)})
		}
		return err
	}
	for index, source := range sources {
		furtherCount := min(stripe.countPieces(source.Shard)-1, max(lackingCount, 0))
		lackingCount -= furtherCount
		if err := addOperands(index, source.Shard, 1+furtherCount); err != nil {
			return productKey{}, err
		}
	}
	if lackingCount != 0 {
		return productKey{}, newInvalidError("there are %d sources, expected one for each of the stripe's %d columns", len(sources), columnCount)
	}
	for index, target := range targets {
		if err := addOperands(len(sources)+index, target, stripe.countPieces(target)); err != nil {
			return productKey{}, err
		}
	}
	return productKey{columnCount, string(rows)}, nil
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

// computeBlock fills blocks with the next bytes of every source and target: at most remainingCount of each row or piece.
func (t *transform) computeBlock(remainingCount int64) error {
	length := int(min(t.blockLength, remainingCount))
	t.vectors = t.vectors[:0]
	for index, used := range t.operands {
		vector := t.buffers[used.blockIndex]
		t.blocks[used.blockIndex] = vector[:length*used.pieceCount]
		if used.pieceCount > 1 {
			vector = t.buffers[len(t.blocks)+index]
		}
		t.vectors = append(t.vectors, vector[:length])
	}
	for index, source := range t.sources {
		if _, err := io.ReadFull(source.Reader, t.blocks[index]); err != nil {
			return &SourceError{source.Shard, rejectEOF(err)}
		}
	}
	for index, used := range t.operands {
		if used.pieceCount > 1 && used.blockIndex < len(t.sources) {
			gatherPiece(t.vectors[index], t.blocks[used.blockIndex][used.pieceIndex:], used.pieceCount)
		}
	}
	if err := t.product.Encode(t.vectors); err != nil {
		return err
	}
	for index, used := range t.operands {
		if used.pieceCount > 1 && used.blockIndex >= len(t.sources) {
			scatterPiece(t.blocks[used.blockIndex][used.pieceIndex:], t.vectors[index], used.pieceCount)
		}
	}
	return nil
}

func gatherPiece(piece, block []byte, stride int) {
	for index := range piece {
		piece[index] = block[index*stride]
	}
}

func scatterPiece(block, piece []byte, stride int) {
	for index, value := range piece {
		block[index*stride] = value
	}
}
