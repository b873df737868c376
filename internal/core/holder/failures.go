package holder

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// A cause is logged as a warning when it occurs for the recurringFailureCount-th time within failurePeriod.
const (
	recurringFailureCount = 5
	failurePeriod         = 5 * time.Minute
)

// recentFailures counts the failures of one cause until expiresAt.
type recentFailures struct {
	count     int
	expiresAt reactor.Instant
}

// recordFailure counts a failed handoff. err may be nil.
func (h *Holder) recordFailure(outgoing *handoff, cause protocol.HandoffFailure, err error) {
	index, now := slices.Index(protocol.HandoffFailures[:], cause), h.reactor.GetNow()
	h.counters.FailedHandoffCount++
	h.counters.FailureCounts[index]++
	recent := &h.scheduler.recentFailures[index]
	if now >= recent.expiresAt {
		*recent = recentFailures{expiresAt: now + failurePeriod}
	}
	if recent.count++; recent.count == recurringFailureCount {
		h.reactor.Logger.Warn("handoffs keep failing", "cause", cause, "count", recent.count, "period", failurePeriod, "last_error", err)
	}
	h.reactor.Logger.Debug("handoff failed", "cause", cause, "group", outgoing.group.id, "receiver", outgoing.receiver, "error", err)
}

func classifyStreamError(err error) protocol.HandoffFailure {
	switch protocol.GetCode(err) {
	case protocol.CodeUnreachable:
		return protocol.FailureConnection
	case protocol.CodeSuperseded:
		return protocol.FailureAborted
	case protocol.CodeNoMajority:
		return protocol.FailureCommit
	default:
		return protocol.FailureRefused
	}
}

// hasFailingBatch reports whether the handoffs of the most overdue movable batch keep failing.
func (h *Holder) hasFailingBatch() bool {
	for _, b := range h.inventory.batches {
		if b.deadline > h.reactor.GetNow() {
			break
		}
		if !b.group.isBlocked && slices.ContainsFunc(b.copies, func(held *heldCopy) bool { return held.state < stateDamaged }) {
			return b.failureCount >= recurringFailureCount
		}
	}
	return false
}
