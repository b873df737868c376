package placement

import (
	"time"

	"custody/internal/protocol"
)

// journal/capacity-placement.md and journal/paced-streams.md have the measurements behind these values.
const (
	// Each declined offer costs a round trip and often a handshake, so after limitedOfferCount offers the least loaded peer will do.
	limitedOfferCount = 8
	// On full links each offer is slow, and a long search would leave the uplink idle. After limitedDuration, nearly any peer will do.
	limitedDuration = time.Second
	// toleratedLateness is the part of the grace period that a transfer may cost its receiver before a search looks for a faster one.
	toleratedLateness = 5 * time.Second
	// A backlog makes the loads uneven, so most peers would decline just when a handshake is dearest. A congested search,
	// and one with ToleratesUnevenLoads, raises its limit in bytes by congestedLimitFactor, to about 1.5 times the mean. The limit for uplinks stays.
	congestedLimitFactor = 4.0 / 3
)

// Progress is what the choice of the next offer needs to know about its search.
type Progress struct {
	Scale         Scale
	OfferCount    int
	IsLongRunning bool // The search has run for limitedDuration, or for half of its time limit.
	MayExtend     bool // It has time and offers left for candidates beyond its first ones.
	// IsCongested is set if replies are slow, and the search is not urgent.
	IsCongested bool
}

// needsFasterPeer reports whether the transfer is too large for the uplink of every peer in declined, and time remains to find another.
// In this file, declined has the least loaded peer first.
func (p Progress) needsFasterPeer(declined []Candidate) bool {
	if !p.MayExtend || len(declined) == 0 {
		return false
	}
	load := *declined[0].load
	if !p.Scale.IsParity { // A peer sends its documents first, so its parity delays none.
		load.ByteCount -= load.ParityLoad
	}
	return p.Scale.getAddedLateness(load) > toleratedLateness.Seconds()
}

// hasAskedEnough reports whether a further search for a peer below the ShareLimit costs more than it gains.
func (p Progress) hasAskedEnough(declined []Candidate) bool {
	switch {
	case p.IsLongRunning && len(declined) > 1 && p.Scale.getLateness(*declined[0].load) < toleratedLateness.Seconds()/2:
		return true
	case len(declined) > 0 && p.Scale.getOverloadPenalty(*declined[0].load) > 0:
		return p.OfferCount >= CandidateCount // Overfilling a peer is worth more offers to avoid.
	default:
		return p.OfferCount >= limitedOfferCount
	}
}

// chooseShareLimit returns the limit of the offer to ranked[0]. firstLimit is that of the search's first offer.
//
// Concurrent searches all choose the least loaded peer that has declined. Its limit is therefore
// slightly above its reported load, so that it declines again once the others have raised that load.
func (p Progress) chooseShareLimit(ranked []Candidate, firstLimit protocol.ShareLimit) protocol.ShareLimit {
	_, declined := splitCandidates(ranked, p.Scale)
	if !ranked[0].hasDeclined() {
		if len(declined) == 0 && p.hasAskedEnough(nil) {
			return protocol.ShareLimit{}
		}
		if p.IsCongested || p.Scale.ToleratesUnevenLoads {
			firstLimit.ByteCount = int64(min(congestedLimitFactor*float64(firstLimit.ByteCount), p.Scale.getByteCap()))
		}
		return firstLimit
	}
	load, budget := *ranked[0].load, p.Scale.GetUploadBudget()
	switch utilization := p.Scale.getUtilization(load); {
	case utilization < 1:
		return protocol.ShareLimit{UploadDuration: time.Duration(min(utilization+loadTolerance/2, 1) * float64(budget))}
	case load.Uplink > 0 && len(declined) > 1:
		// A peer that is behind declines any UploadDuration, so the limit is in bytes: one more second of its uplink.
		return protocol.ShareLimit{ByteCount: max(load.ByteCount+p.Scale.TransferSize+load.Uplink, int64(float64(load.Uplink)*budget.Seconds()))}
	default:
		return protocol.ShareLimit{}
	}
}
