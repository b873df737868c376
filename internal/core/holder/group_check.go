package holder

import (
	"time"

	"custody/internal/core/routing"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// A sender may reach both sides of a split. A receiver that cannot reach the group could neither commit its copy
// nor learn that it is obsolete, so it writes no key unless it has just heard from the group's leader.
// The leader also compares a client's labels with its PrepareStore, because a recovery would adopt any copy that it finds.
// The receiver repeats that check while the bytes arrive, which also keeps a leader that cannot dial it from aborting the transfer.

const (
	// repeatedCheckTimeout lets a long stream outlast an election.
	repeatedCheckTimeout = 30 * time.Second
	// For offerCheckPeriod after a failed stream, the sender's offers for that group ask for the check too.
	offerCheckPeriod = time.Minute
)

// groupCheck is the state of that check for one incoming transfer.
type groupCheck struct {
	storeLabels []protocol.Label   // Only the first check of a store sends them.
	history     protocol.HistoryID // Of the transfer, from the first reply that has one.
	isRunning   bool
	err         error
	onResult    func(error) // Set if the bytes arrive during a check.
}

// askGroupLeader passes nil to done if the leader of a group answers within timeout.
func (h *Holder) askGroupLeader(id protocol.GroupID, timeout time.Duration, done func(error)) {
	routing.Call(h.router, id, &protocol.GetPlacementHints{}, h.router.ScaleTimeout(id, timeout), func(_ *protocol.PlacementHints, err error) { done(err) })
}

// runGroupChecks runs beside the stream, which it ends on failure. It also opens the connection for the Commit.
func (h *Holder) runGroupChecks(incoming *incomingTransfer, timeout time.Duration) {
	check := &incoming.groupCheck
	check.isRunning = true
	query := &protocol.GetPlacementHints{ReceivedTransfer: incoming.transfer, StoreSender: incoming.sender, StoreLabels: check.storeLabels}
	check.storeLabels = nil
	routing.Call(h.router, incoming.group, query, h.router.ScaleTimeout(incoming.group, timeout), func(hints *protocol.PlacementHints, err error) {
		if err == nil && check.history == 0 {
			check.history = hints.TransferHistory
		}
		switch check.isRunning, check.err = false, err; {
		case check.onResult != nil:
			check.onResult(err)
		case !h.isReceiving(incoming):
		case err != nil:
			incoming.stream.Interrupt()
		default:
			h.scheduleGroupCheck(incoming)
		}
	})
}

func (h *Holder) scheduleGroupCheck(incoming *incomingTransfer) {
	h.reactor.RunAfter(timing.TransferReportInterval, func() {
		if h.isReceiving(incoming) {
			h.runGroupChecks(incoming, repeatedCheckTimeout)
		}
	})
}

// awaitResult passes the result of the last check to done.
func (c *groupCheck) awaitResult(done func(error)) {
	if c.isRunning {
		c.onResult = done
	} else {
		done(c.err)
	}
}
