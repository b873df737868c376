package repairplan

import (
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
