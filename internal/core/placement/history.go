package placement

import (
	"time"

	"custody/internal/base/tokenbucket"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// The sweep of one peer draws sweepBurstCount candidates at once, and then one in each sweepInterval.
	sweepBurstCount = 256
	sweepInterval   = 50 * time.Millisecond
	// A sweep that no search has continued for sweepLifetime starts again.
	sweepLifetime = time.Minute
)

// History is the state that the searches of one peer share.
//
// The directory does not show which peers are full. Searches that find no receiver among their
// candidates therefore continue one sweep over all eligible peers, without regard to preferences.
type History struct {
	pendingCounts map[protocol.PeerID]int // Of the offers that await an answer.

	swept       map[protocol.PeerID]bool
	sweptAt     reactor.Instant
	sweepBudget tokenbucket.Bucket
	sweepResult protocol.PeerID // The last receiver that a sweep found.
}

// NewHistory returns the History of a peer that has sent no offer.
func NewHistory() *History {
	return &History{pendingCounts: map[protocol.PeerID]int{}, sweepBudget: tokenbucket.Bucket{Capacity: sweepBurstCount, RefillInterval: sweepInterval}}
}

// ForgetReceiver makes the sweep go on beyond a receiver whose stream has failed.
func (h *History) ForgetReceiver(peer protocol.PeerID) {
	if h.sweepResult == peer {
		h.sweepResult = 0
	}
}

// recordOffer counts an offer to peer as pending until the returned function is called.
func (h *History) recordOffer(peer protocol.PeerID) (recordAnswer func()) {
	h.pendingCounts[peer]++
	return func() {
		if h.pendingCounts[peer]--; h.pendingCounts[peer] == 0 {
			delete(h.pendingCounts, peer)
		}
	}
}

// continueSweep returns the next candidates that isNew accepts, or none if the budget is used up or the sweep has ended.
func (h *History) continueSweep(now reactor.Instant, drawCandidates DrawFunc, isNew func(protocol.PeerID) bool) []protocol.PeerID {
	if h.sweepResult != 0 && isNew(h.sweepResult) {
		if candidates := drawCandidates(1, func(id protocol.PeerID) bool { return id == h.sweepResult }); len(candidates) > 0 {
			return candidates
		}
	}
	if h.sweepBudget.GetDelay(now) > 0 {
		return nil
	}
	if h.swept == nil || now-h.sweptAt > sweepLifetime {
		h.swept = map[protocol.PeerID]bool{}
	}
	candidates := drawCandidates(sampleSize, func(id protocol.PeerID) bool { return isNew(id) && !h.swept[id] })
	for _, id := range candidates {
		h.swept[id] = true
	}
	if h.sweptAt = now; len(candidates) == 0 {
		h.swept = nil
	}
	h.sweepBudget.ChargeTokens(now, len(candidates))
	return candidates
}
