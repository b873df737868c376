package witness

import "custody/internal/core/timing"

// Each conversion fails to compile if its operand is negative, which asserts the relation above it.
const (
	// Raft has abandoned a transfer of leadership before the next repair step.
	_ = uint64(changeTimeout - timing.ElectionTimeout)
	// A store leaves a tenth of its timeout for its entry.
	_ = uint64(100 * (0.9 - searchTimeShare - assignmentTimeShare))
	// A receiver's report arrives before a probe is due, even if its first witness does not answer.
	_ = uint64(transferProbeInterval - 2*timing.TransferReportInterval)
	// A transfer has at most one probe in flight.
	_ = uint64(transferProbeInterval - transferProbeTimeout)
)
