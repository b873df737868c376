package placement

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// Candidate is what a search knows about a possible receiver. Its facts only order the candidates, and exclude none.
type Candidate struct {
	ID protocol.PeerID

	IsCollector      bool // It gathers the small batches of the group, which then leave it as one.
	IsSuspect        bool // It has failed to answer recently, or is reported absent.
	FailureRank      int  // Zero unless a recent stream to it has failed. A later failure has a higher rank.
	IsOnlyHolder     bool // It holds every object of a store. An overwrite cancels a handoff, so overwrites could keep an object there.
	IsOutsideClass   bool // The placement class of the objects prefers other peers.
	WasSlow          bool // A recent stream to it has failed only because it was busy.
	IsPreviousHolder bool
	IsInSameDomain   bool // As the sender.
	NeedsRelay       bool // An import to it would fill the uplink of its relay.

	busyCount int                  // Of its refusals in this search for lack of a slot.
	load      *protocol.LoadReport // Nil unless it has declined an offer of this search for its ShareLimit.
}

// preferences orders the candidates that have not declined, the strongest preference first. A lower penalty is better.
var preferences = []struct {
	getPenalty func(Candidate) int
	// narrowsSample is for a preference that few peers may satisfy, so that a uniform sample could lack them.
	narrowsSample bool
}{
	{getPenalty: func(c Candidate) int { return c.busyCount }},
	{getPenalty: func(c Candidate) int { return getPenalty(!c.IsCollector) }},
	{getPenalty: func(c Candidate) int { return getPenalty(c.isDemoted()) }, narrowsSample: true},
	{getPenalty: func(c Candidate) int { return getPenalty(c.IsSuspect) }},
	{getPenalty: func(c Candidate) int { return c.FailureRank }},
	{getPenalty: func(c Candidate) int { return getPenalty(c.IsOutsideClass) }, narrowsSample: true},
	{getPenalty: func(c Candidate) int { return getPenalty(c.WasSlow) }},
	{getPenalty: func(c Candidate) int { return getPenalty(c.IsPreviousHolder) }},
	{getPenalty: func(c Candidate) int { return getPenalty(c.IsInSameDomain) }},
	{getPenalty: func(c Candidate) int { return getPenalty(c.NeedsRelay) }},
}

func getPenalty(isWorse bool) int {
	if isWorse {
		return 1
	}
	return 0
}

func (c Candidate) isDemoted() bool { return c.FailureRank > 0 || c.IsOnlyHolder }

// isLastResort reports whether even a peer that has declined is a better choice.
func (c Candidate) isLastResort() bool { return c.isDemoted() || c.IsSuspect }

func (c Candidate) hasDeclined() bool { return c.load != nil }

// isSampledFirst reports whether c satisfies every preference with narrowsSample.
func (c Candidate) isSampledFirst() bool {
	for _, preference := range preferences {
		if preference.narrowsSample && preference.getPenalty(c) > 0 {
			return false
		}
	}
	return true
}

func comparePreferences(left, right Candidate) (order int) {
	for _, preference := range preferences {
		order = cmp.Or(order, cmp.Compare(preference.getPenalty(left), preference.getPenalty(right)))
	}
	return order
}

// RankCandidates returns the candidates in the order in which they should get the next offer. Equal ones keep their order, which is random.
//
// Candidates that have not declined follow preferences, and those that have declined follow their loads. The former go first, because
// one of them may be below the ShareLimit, until the search has asked enough or only last resorts remain.
// A peer outside the class is such a last resort for as long as one that has declined can send the transfer on in time.
func RankCandidates(candidates []Candidate, progress Progress) []Candidate {
	unasked, declined := splitCandidates(candidates, progress.Scale)
	keepsClass := len(declined) > 0 && progress.Scale.getUtilization(*declined[0].load) < 1
	leadingCount := slices.IndexFunc(unasked, func(c Candidate) bool { return c.isLastResort() || keepsClass && c.IsOutsideClass })
	switch {
	case progress.needsFasterPeer(declined):
		leadingCount = len(unasked)
	case progress.hasAskedEnough(declined):
		leadingCount = 0
	case leadingCount < 0:
		leadingCount = len(unasked)
	}
	return slices.Concat(unasked[:leadingCount], declined, unasked[leadingCount:])
}

// splitCandidates returns the candidates that have not declined, and those that have, each with the best first.
func splitCandidates(candidates []Candidate, scale Scale) (unasked, declined []Candidate) {
	for _, candidate := range candidates {
		if candidate.hasDeclined() {
			declined = append(declined, candidate)
		} else {
			unasked = append(unasked, candidate)
		}
	}
	slices.SortStableFunc(unasked, comparePreferences)
	slices.SortStableFunc(declined, func(left, right Candidate) int { return scale.compareLoads(*left.load, *right.load) })
	return unasked, declined
}
