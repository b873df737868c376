package repairplan

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"custody/internal/protocol"
)

const (
	// budgetShare of a group's document bytes is what its repair may read in one epoch. That bounds the cost of a split or a night.
	budgetShare = 0.2
	// minPeerRate, in bytes per second for each peer of the archive, is repair that any volunteer's link carries.
	// An archive whose budgetShare is less than that repairs at this rate, and so finishes within a few epochs.
	minPeerRate = 32 << 10
	// One derivation reads at most 1/burstCount of the budget. The derivations that start within an epoch before the last one read the rest.
	burstCount = 5
)

// Budget is the pace of a group's repair.
type Budget struct {
	Epoch     time.Duration
	EpochSize int64 // The bytes that repair may read in one epoch.
}

// NewBudget returns the budget of a group whose documents have documentSize bytes.
func NewBudget(epoch time.Duration, documentSize int64, peerCount, groupCount int) Budget {
	minSize := minPeerRate * epoch.Seconds() * float64(peerCount) / float64(groupCount)
	return Budget{Epoch: epoch, EpochSize: int64(max(budgetShare*float64(documentSize), minSize, burstCount))}
}

// GetBurstSize returns the bytes that one derivation may read.
func (b Budget) GetBurstSize() int64 { return min(b.EpochSize/burstCount, protocol.MaxBatchSize) }

// GetPause returns the time from the start of a derivation that reads readSize bytes to that of the next.
// It is at most one epoch, so that a stripe which alone exceeds the budget does not stop all other repair.
func (b Budget) GetPause(readSize int64) time.Duration {
	return time.Duration(min(float64(readSize)/float64(b.EpochSize-b.GetBurstSize()), 1) * float64(b.Epoch))
}

// Allowance is a token bucket for the parity of documents that do not wait for others to fill their stripes. A stripe of one
// document has 2.75 times its bytes as parity until it is replaced. The bucket has the size and the rate of a Budget, and its zero value is full.
type Allowance struct {
	spentSize int64
	spentAt   time.Duration
}

// TakeDocuments returns the smallest of documents, as many as have stripes that fit the allowance at now. It reorders documents.
func (a *Allowance) TakeDocuments(documents []Document, budget Budget, now time.Duration) []Document {
	refilledShare := min(float64(now-a.spentAt)/float64(budget.Epoch), 1)
	a.spentSize, a.spentAt = max(a.spentSize-int64(refilledShare*float64(budget.EpochSize)), 0), now
	slices.SortStableFunc(documents, func(left, right Document) int { return cmp.Compare(left.Size, right.Size) })
	getParitySize := func(count int) int64 {
		return sumOutputSizes(packDocuments(slices.Clone(documents[:count]), JobProtect))
	}
	takenCount := sort.Search(len(documents), func(index int) bool { return a.spentSize+getParitySize(index+1) > budget.EpochSize })
	a.spentSize += getParitySize(takenCount)
	return documents[:takenCount]
}
