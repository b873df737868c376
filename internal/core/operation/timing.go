package operation

import "custody/internal/core/timing"

// Each conversion fails to compile if its operand is negative, which asserts the relation above it.
const (
	// A receiver whose Commit waits for one group request does not count as hung, and is pinged before it does.
	_ = uint64(hungReceiverTimeout - timing.GroupRequestTimeout - probeInterval)
	// A hung receiver is still avoided when the next one has been found hung too.
	_ = uint64(suspicionPeriod - 2*hungReceiverTimeout)
	// A holder has been pinged before it counts as the cause of a timeout.
	_ = uint64(minConclusiveWait - 2*probeInterval)
	// Waiting for a fuller batch costs a small part of the time after which an exchange counts as slow.
	_ = uint64(probeInterval - 10*maxQueueDelay)
)
