package placement

import (
	"cmp"
	"time"

	"custody/internal/protocol"
)

// journal/capacity-placement.md and journal/paced-streams.md have the measurements behind these values.
const (
	// MaxUploadShare is the share of an uplink's goodput that rotation can use. Acknowledgements, reads and control messages need 5 to 7%.
	MaxUploadShare = 0.92
	// MaxStoredShare is the share of a peer's storage that stores may fill. The rest is for rotation, and for the evacuation of a fifth of the peers.
	MaxStoredShare = 2.0 / 3
	// Parity enters a peer only up to MaxParityShare of its storage, and a derivation that can wait only up to that share of its uplink's capacity.
	MaxParityShare = 0.85
	// MaxShareFactor caps what one peer holds, relative to the mean, so that no peer becomes a valuable target.
	MaxShareFactor = 3
	// minByteCap is two full batches. It covers small archives, whose groups estimate the mean poorly.
	minByteCap = 4 << 20
	// A first choice may exceed the mean utilization by loadTolerance of it, so that most first offers are accepted.
	// As links fill, the excess shrinks to headroomTolerance of the unused capacity, so that it makes no peer late.
	loadTolerance     = 0.15
	headroomTolerance = 0.25
	// MaxBalancedLatency is the reply time above which a declined offer delays an evacuation more than an uneven load would.
	MaxBalancedLatency = 300 * time.Millisecond
)

// Scale compares peers with different uplinks as receivers of one transfer.
// A peer's capacity is what it can upload in an epoch, up to the cap. Its utilization is its bytes over its capacity.
type Scale struct {
	Epoch         time.Duration
	FairByteCount int64 // The mean over the peers.
	TransferSize  int64
	IsParity      bool // The transfer has no document.
	// ToleratesUnevenLoads means that a declined offer, which between strangers costs a handshake, is dearer than a moderately uneven load.
	ToleratesUnevenLoads bool
}

// GetUploadBudget returns the upload time that rotation can use in one epoch.
func (s Scale) GetUploadBudget() time.Duration {
	return time.Duration(MaxUploadShare * float64(s.Epoch))
}

// GetCapacityLimit returns the limit that admits every peer that the transfer does not overfill.
func (s Scale) GetCapacityLimit() protocol.ShareLimit {
	return protocol.ShareLimit{ByteCount: int64(s.getByteCap()), UploadDuration: s.GetUploadBudget()}
}

func (s Scale) getByteCap() float64 {
	return float64(max(MaxShareFactor*s.FairByteCount, s.FairByteCount+2*s.TransferSize, minByteCap))
}

func (s Scale) getCapacity(report protocol.LoadReport) float64 {
	if report.Uplink <= 0 {
		return s.getByteCap()
	}
	return min(s.getByteCap(), float64(report.Uplink)*s.GetUploadBudget().Seconds())
}

// getUtilization counts a peer that is behind as full.
func (s Scale) getUtilization(report protocol.LoadReport) float64 {
	utilization := float64(report.ByteCount+s.TransferSize) / s.getCapacity(report)
	if report.IsBehind {
		return max(utilization, 1)
	}
	return utilization
}

// getLateness returns the seconds by which the peer would exceed its upload budget.
func (s Scale) getLateness(report protocol.LoadReport) float64 {
	if report.Uplink <= 0 {
		return 0
	}
	return max(float64(report.ByteCount+s.TransferSize)/float64(report.Uplink)-s.GetUploadBudget().Seconds(), 0)
}

// getAddedLateness returns the part of getLateness that the transfer causes.
func (s Scale) getAddedLateness(report protocol.LoadReport) float64 {
	return min(s.getLateness(report), float64(s.TransferSize)/float64(max(report.Uplink, 1)))
}

// GetReserveUsage returns the share of the peer's storage by which a transfer of transferSize bytes would leave it above MaxStoredShare.
func GetReserveUsage(report protocol.LoadReport, transferSize int64) float64 {
	return max(min(float64(report.ByteCount+transferSize)/float64(max(report.Storage, 1)), 1)-MaxStoredShare, 0)
}

// getOverloadPenalty returns 1 for a full peer, and otherwise its GetReserveUsage, which is lower.
func (s Scale) getOverloadPenalty(report protocol.LoadReport) float64 {
	if s.getUtilization(report) >= 1 {
		return 1
	}
	return GetReserveUsage(report, s.TransferSize)
}

// compareLoads orders the better receiver first. Using the storage reserve is better than exceeding the cap, which is better than being late.
func (s Scale) compareLoads(left, right protocol.LoadReport) int {
	return cmp.Or(
		cmp.Compare(s.getOverloadPenalty(left), s.getOverloadPenalty(right)),
		cmp.Compare(min(s.getUtilization(left), 1), min(s.getUtilization(right), 1)),
		cmp.Compare(s.getLateness(left), s.getLateness(right)),
		cmp.Compare(left.ByteCount, right.ByteCount))
}
