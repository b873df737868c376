package placement

import (
	"time"

	"custody/internal/base/tokenbucket"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// At most dialSlotCount offers, divided by the reactor's slowdown, wait for a new connection at a time, so that hedged
	// offers cannot multiply the handshakes of an overload. An unanswered offer releases its slot after dialSlotTimeout, multiplied
	// by the slowdown, so that absent peers do not stop the searches of a split. journal/overload-loop.md has the measurements.
	dialSlotCount   = 4
	dialSlotTimeout = 2 * offerHedgeDelay
	// The sweep of one peer draws sweepBurstCount candidates at once, which covers a small archive, and then one
	// in each sweepInterval, whose handshakes cost a few percent of a core.
	sweepBurstCount = 256
	sweepInterval   = 50 * time.Millisecond
	// A sweep that no search has continued for sweepLifetime starts again, because loads have changed since.
	sweepLifetime = time.Minute
)

// History is the state that the searches of one peer share.
//
// The directory does not show which peers are full. Searches that find no receiver among their
// candidates therefore continue one sweep over all eligible peers, without regard to preferences.
type History struct {
	pendingCounts map[protocol.PeerID]int // Of the offers that await an answer.
	dials         *reactor.CallQueue      // Nil before the first dial.

	swept       map[protocol.PeerID]bool
	sweptAt     reactor.Instant
	sweepBudget tokenbucket.Bucket
	sweepResult protocol.PeerID // The last receiver that a sweep found.
}

// NewHistory returns the History of a peer that has sent no offer.
func NewHistory() *History {
	return &History{pendingCounts: map[protocol.PeerID]int{}, sweepBudget: tokenbucket.Bucket{Capacity: sweepBurstCount, RefillInterval: sweepInterval}}
}

// enqueueDial runs send once a dial slot is free. send must call releaseSlot when its offer has ended.
func (h *History) enqueueDial(r *reactor.Reactor, send func(releaseSlot func())) {
	if h.dials == nil {
		h.dials = r.NewCallQueue(dialSlotCount, dialSlotTimeout)
	}
	h.dials.EnqueueCall(reactor.PriorityHigh, send)
}

// ForgetReceiver makes the sweep go on beyond a receiver whose stream has failed.
func (h *History) ForgetReceiver(peer protocol.PeerID) {
	if h.sweepResult == peer {
		h.sweepResult = 0
	}
}

// recordOffer counts an offer to peer as pending until the returned function is called.
func (h *History) recordOffer(peer protocol.PeerID) (endOffer func()) {
	h.pendingCounts[peer]++
	return func() {
		h.pendingCounts[peer]--
		if h.pendingCounts[peer] == 0 {
			delete(h.pendingCounts, peer)
		}
	}
}

// continueSweep returns the next candidates that isNew accepts, or none if the budget is used up or the sweep has ended.
func (h *History) continueSweep(pool Pool, isNew func(protocol.PeerID) bool) []Candidate {
	now := pool.Reactor.GetNow()
	if h.sweepResult != 0 && isNew(h.sweepResult) {
		if candidates := pool.drawPeers(1, func(id protocol.PeerID) bool { return id == h.sweepResult }); len(candidates) > 0 {
			return candidates
		}
	}
	if h.sweepBudget.GetDelay(now) > 0 {
		return nil
	}
	if h.swept == nil || now-h.sweptAt > sweepLifetime {
		h.swept = map[protocol.PeerID]bool{}
	}
	candidates := pool.drawPeers(sampleSize, func(id protocol.PeerID) bool { return isNew(id) && !h.swept[id] })
	for _, candidate := range candidates {
		h.swept[candidate.ID] = true
	}
	h.sweptAt = now
	if len(candidates) == 0 {
		h.swept = nil
	}
	h.sweepBudget.ChargeTokens(now, len(candidates))
	return candidates
}
