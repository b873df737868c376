package holder

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
)

const (
	linkSweepInterval = 5 * time.Second
	// maxLinkedGroupCount keeps the connections for reads well below the limit of a peer without a replica.
	maxLinkedGroupCount = 32
	// maxCalledGroupCount bounds the groups that one sweep calls, so that an evacuation causes no burst of handshakes.
	maxCalledGroupCount = 6
	// minLinkedDuration is the remaining hold duration below which a batch gets too few reads to be worth a handshake.
	minLinkedDuration = 30 * time.Second
)

// keepWitnessesConnected saves a read the two round trips of the holder's handshakes with a majority of its group.
func (h *Holder) keepWitnessesConnected() {
	var timer *reactor.Timer
	timer = h.reactor.RunAfter(linkSweepInterval, func() {
		timer.Reset(h.reactor.AddJitter(linkSweepInterval))
		if !h.isEvacuating() {
			h.sweepWitnessLinks()
		}
	})
}

func (h *Holder) sweepWitnessLinks() {
	var linked []*group
	callBudget, isPaused := h.reactor.ScaleConcurrency(maxCalledGroupCount), h.table.GetSettings().RotationPaused
	for _, b := range slices.Backward(h.inventory.batches) {
		if callBudget == 0 || len(linked) == maxLinkedGroupCount || !isPaused && b.deadline-h.reactor.GetNow() < minLinkedDuration {
			return
		}
		if !slices.Contains(linked, b.group) {
			if linked = append(linked, b.group); h.router.KeepConnected(b.group.id) {
				callBudget--
			}
		}
	}
}
