package holder

import (
	"slices"
	"time"

	"custody/internal/protocol"
)

// retainedCheckInterval is the pause between checks of a copy that can be neither sent nor wiped.
const retainedCheckInterval = 10 * time.Second

// retainCopy leaves an orphaned copy to a rescue when it is due, or lists a damaged one that the group does not recognize but still needs.
func (h *Holder) retainCopy(held *heldCopy) {
	held.isRetained = true
	if held.state == stateDamaged {
		held.isReported = true
	} else {
		held.setState(stateUnconfirmed)
	}
}

// checkRetainedCopies starts the evacuation of orphaned copies.
func (h *Holder) checkRetainedCopies() {
	for _, b := range h.inventory.batches {
		if b.currentCount < len(b.copies) && slices.ContainsFunc(b.copies, func(held *heldCopy) bool { return held.isRetained }) {
			h.requestCheck(b, 0)
		}
	}
}

func (h *Holder) isHandoffDue(b *batch) bool {
	return h.isEvacuating() || h.isWitness(b.group.id) || !h.table.GetSettings().RotationPaused && b.deadline <= h.reactor.GetNow()
}

// rescueCopies hands off spare copies, also while rotation is paused. The next check retries those that do not start or fail.
func (h *Holder) rescueCopies(g *group, spares []*heldCopy) {
	now := h.reactor.GetNow()
	spares = orderForSizeLimit(slices.DeleteFunc(spares, func(held *heldCopy) bool { return held.batch.retryAt > now }))
	// Rotation can keep the link full, so one rescue does not wait for it.
	for len(spares) > 0 && (h.hasFreeSlot() || h.maySend() && h.scheduler.rescueCount == 0) {
		outgoing := &handoff{group: g, purpose: protocol.PurposeEvacuation, deadline: now, isRescue: true}
		for _, held := range spares[:min(len(spares), protocol.MaxBatchCount)] {
			if len(outgoing.copies) > 0 && outgoing.size+held.label.Size > h.getSizeLimit(spares[0].batch) {
				break
			}
			outgoing.copies, outgoing.size = append(outgoing.copies, held), outgoing.size+held.label.Size
		}
		spares = spares[len(outgoing.copies):]
		// This peer's own load estimates the fair one, which saves a request to the group.
		h.runHandoff(outgoing, &protocol.PlacementHints{FairLoad: h.inventory.copyCount})
	}
}

// offerSpares offers a rescue that no other peer accepts to a random witness, which then hands the copies off.
// In an archive of the minimum size, the only other peer outside the group is the one whose disk damaged them.
func (h *Holder) offerSpares(outgoing *handoff, done func(receiver protocol.PeerID)) {
	members := h.table.GetRoute(outgoing.group.id).Members
	if len(members) == 0 || h.isWitness(outgoing.group.id) {
		done(0)
		return
	}
	h.offerAsSalvage(outgoing, members[h.reactor.Random.IntN(len(members))].Peer, done)
}
