// Package emulation makes the peers of a small local archive pay for each transfer as those of a large one do.
// It is off by default, because it makes an archive slower. The benchmark's scenario sparse turns it on to measure that cost
// on one machine. See journal/sparse-transfers.md.
package emulation

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

// batchSizeVariable has Sparse.MaxBatchSize.
const batchSizeVariable = "CUSTODY_EMULATED_BATCH_SIZE"

// Sparse describes the emulation. The zero value turns it off.
type Sparse struct {
	// MaxBatchSize, in bytes, gives a batch of small objects as many as a batch of large ones has.
	MaxBatchSize int64
}

// GetReusePeriod returns the value of transport.Options.ReusePeriod. It covers the pauses within one transfer.
func (s Sparse) GetReusePeriod() time.Duration {
	if s == (Sparse{}) {
		return 0
	}
	return 2 * time.Second
}

// FormatVariable returns the KEY=VALUE pair that ReadSparse reads.
func (s Sparse) FormatVariable() string {
	return fmt.Sprintf("%s=%d", batchSizeVariable, s.MaxBatchSize)
}

// ReadSparse returns the emulation of this process, which is off unless its environment has a positive size.
func ReadSparse() Sparse {
	size, _ := strconv.ParseInt(os.Getenv(batchSizeVariable), 10, 64)
	return Sparse{MaxBatchSize: max(size, 0)}
}
