package bench

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"

	"custody/internal/protocol"
)

// SizeProfile selects the distribution of document sizes.
type SizeProfile string

// The size profiles.
const (
	SizesSmall     SizeProfile = "4k"        // Every document has 4 KiB.
	SizesLognormal SizeProfile = "lognormal" // The mean is 200 KB; one document in 25,000 exceeds 24 MB.
)

const (
	smallDocumentSize = 4096
	lognormalMean     = 200_000
	lognormalSigma    = 1.5
	// stampSize is the length of the seed, index and write number that begin every document.
	stampSize = 24
	// patternSize is prime, so that bytes delivered at a wrong offset differ from the expected ones.
	patternSize = 1_048_573
)

// getPattern returns the random bytes that documents repeat, each from its own offset.
var getPattern = sync.OnceValue(func() []byte {
	pattern := make([]byte, patternSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pattern)
	return pattern
})

// Dataset defines the names and contents of generated documents, so that any machine can verify them.
type Dataset struct {
	Seed        uint64      `json:"seed"`
	ObjectCount int         `json:"object_count"` // Over all shards.
	Sizes       SizeProfile `json:"sizes"`
}

// Validate reports the first field that is out of range.
func (d Dataset) Validate() error {
	if d.ObjectCount < 1 || d.ObjectCount > math.MaxInt32 {
		return fmt.Errorf("invalid object count %d: expected 1 to %d", d.ObjectCount, math.MaxInt32)
	}
	if d.Sizes != SizesSmall && d.Sizes != SizesLognormal {
		return fmt.Errorf("invalid size profile %q: expected %s or %s", d.Sizes, SizesSmall, SizesLognormal)
	}
	return nil
}

// GetName returns the name of the object with an index.
func (d Dataset) GetName(index int) string {
	return "bench-" + strconv.FormatUint(d.Seed, 10) + "/" + strconv.Itoa(index)
}

// GetSize returns the size of every version of the object with an index.
func (d Dataset) GetSize(index int) int64 {
	if d.Sizes == SizesSmall {
		return smallDocumentSize
	}
	deviation := rand.New(rand.NewPCG(d.Seed, uint64(index))).NormFloat64()
	size := lognormalMean * math.Exp(lognormalSigma*deviation-lognormalSigma*lognormalSigma/2)
	return int64(min(max(size, stampSize), protocol.MaxDocumentSize))
}

// drawPurpose makes the draws for one object independent of each other.
type drawPurpose uint64

const (
	drawFragmentation drawPurpose = 1 << (32 + iota)
	drawReadBack
)

// drawFraction returns a reproducible number that is uniformly distributed in [0, 1).
func (d Dataset) drawFraction(index int, purpose drawPurpose) float64 {
	return rand.New(rand.NewPCG(d.Seed, uint64(purpose)|uint64(index))).Float64()
}

// OpenDocument returns the contents that a write stores. The initial load is write number 0.
func (d Dataset) OpenDocument(index, writeNumber int) *io.SectionReader {
	return io.NewSectionReader(d.newDocument(index, writeNumber), 0, d.GetSize(index))
}

// IdentifyWrite consumes contents and returns the number of the write that produced them.
// It returns errUnknownContents if no write of that object did, or the error of contents.
func (d Dataset) IdentifyWrite(index int, contents io.Reader) (int, error) {
	comparer := &documentComparer{dataset: d, index: index}
	buffer := copyBuffers.Get().(*[copyBufferSize]byte)
	defer copyBuffers.Put(buffer)
	if _, err := io.CopyBuffer(comparer, contents, buffer[:]); err != nil {
		return 0, err
	}
	if size := d.GetSize(index); comparer.offset != size {
		return 0, fmt.Errorf("%w: length is %d, expected %d", errUnknownContents, comparer.offset, size)
	}
	return comparer.writeNumber, nil
}

var errUnknownContents = errors.New("contents match no write")

const copyBufferSize = 32 << 10

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}

// document is the endless contents of one write: a stamp, then the pattern.
type document struct {
	stamp         [stampSize]byte
	patternOffset int64
}

func (d Dataset) newDocument(index, writeNumber int) *document {
	result := &document{patternOffset: int64(rand.NewPCG(d.Seed+uint64(writeNumber), uint64(index)).Uint64() % patternSize)}
	binary.BigEndian.PutUint64(result.stamp[0:], d.Seed)
	binary.BigEndian.PutUint64(result.stamp[8:], uint64(index))
	binary.BigEndian.PutUint64(result.stamp[16:], uint64(writeNumber))
	return result
}

// getRun returns the contiguous bytes that start at offset, without copying.
func (d *document) getRun(offset int64) []byte {
	if offset < stampSize {
		return d.stamp[offset:]
	}
	return getPattern()[(d.patternOffset+offset)%patternSize:]
}

// ReadAt implements io.ReaderAt.
func (d *document) ReadAt(buffer []byte, offset int64) (int, error) {
	for length := 0; length < len(buffer); {
		length += copy(buffer[length:], d.getRun(offset+int64(length)))
	}
	return len(buffer), nil
}

// documentComparer is a writer that compares its input with the document that the input's stamp names.
type documentComparer struct {
	dataset     Dataset
	index       int
	offset      int64
	stamp       [stampSize]byte
	writeNumber int
	expected    *document // Nil until the stamp is complete.
}

func (c *documentComparer) Write(data []byte) (int, error) {
	rest := data
	if c.expected == nil {
		length := copy(c.stamp[c.offset:], rest)
		rest, c.offset = rest[length:], c.offset+int64(length)
		if c.offset < stampSize {
			return len(data), nil
		}
		c.writeNumber = int(binary.BigEndian.Uint32(c.stamp[stampSize-4:]))
		c.expected = c.dataset.newDocument(c.index, c.writeNumber)
		if c.stamp != c.expected.stamp {
			return 0, fmt.Errorf("%w: stamp is %x, expected %x", errUnknownContents, c.stamp, c.expected.stamp)
		}
	}
	for len(rest) > 0 {
		run := c.expected.getRun(c.offset)
		length := min(len(run), len(rest))
		if !bytes.Equal(rest[:length], run[:length]) {
			return 0, fmt.Errorf("%w: the %d bytes at offset %d differ", errUnknownContents, length, c.offset)
		}
		rest, c.offset = rest[length:], c.offset+int64(length)
	}
	return len(data), nil
}
