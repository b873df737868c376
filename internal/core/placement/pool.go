package placement

import (
	"slices"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// CandidateCount is the number of candidates with which a search starts. It omits the worst quarter of a sample.
const CandidateCount = sampleSize * 3 / 4

// Pool is the set of peers that may receive one transfer: the eligible ones that are no witnesses of Route, and that Describe allows.
type Pool struct {
	Reactor *reactor.Reactor
	Table   *directory.Table
	Route   protocol.GroupConfig
	// Describe returns the current facts about a peer, apart from ID, IsCollector, IsSuspect and IsOutsideClass.
	Describe func(protocol.PeerRecord) (facts Candidate, isAllowed bool)
	// Collector is zero, or the peer that the leader has chosen for small batches.
	Collector protocol.PeerID

	classRanges []ringRange // See PreferClasses.
}

func (p Pool) describePeer(id protocol.PeerID) (candidate Candidate, isAllowed bool) {
	record, _ := p.Table.Peers.GetPeer(id)
	record.ID = id
	candidate, isAllowed = p.Describe(record)
	candidate.ID, candidate.IsSuspect = id, p.Reactor.IsSuspect(id) || p.Table.Peers.IsReportedAbsent(id)
	candidate.IsOutsideClass = p.IsOutsideClass(id)
	candidate.IsCollector = id == p.Collector && !candidate.isLastResort() && !candidate.IsOutsideClass
	return candidate, isAllowed
}

// DrawCandidates returns the first candidates of a search, the best first. The collector is among them unless it is a last resort.
func (p Pool) DrawCandidates() []Candidate {
	collector, isAllowed := p.describePeer(p.Collector)
	if p.Collector == 0 || !isAllowed || !collector.IsCollector {
		return p.drawPeers(CandidateCount, func(protocol.PeerID) bool { return true })
	}
	return slices.Insert(p.drawPeers(CandidateCount, func(id protocol.PeerID) bool { return id != p.Collector }), 0, collector)
}

// drawPeers returns the best count peers of a uniform sample of those that isIncluded accepts.
// The sample has a peer without isSampledFirst only if there are too few others.
func (p Pool) drawPeers(count int, isIncluded func(protocol.PeerID) bool) (drawn []Candidate) {
	for _, isFirstPass := range []bool{true, false} {
		hasSkipped := false
		// drawSample keeps each peer that this function accepts.
		drawSample(p.Reactor, p.Table, func(id protocol.PeerID) bool {
			if p.Route.HasPeer(id) || !isIncluded(id) {
				return false
			}
			if isFirstPass && p.IsOutsideClass(id) { // That is most peers, and unpacking their records would dominate the draw.
				hasSkipped = true
				return false
			}
			candidate, isAllowed := p.describePeer(id)
			if !isAllowed || candidate.isSampledFirst() != isFirstPass {
				hasSkipped = hasSkipped || isAllowed
				return false
			}
			drawn = append(drawn, candidate)
			return true
		})
		if len(drawn) >= count || !hasSkipped {
			break
		}
	}
	slices.SortStableFunc(drawn, comparePreferences)
	return drawn[:min(count, len(drawn))]
}

// CountEqualCandidates returns how many of the first candidates are so alike that their loads should decide. The best must be first.
// A suspect peer that answers is as good as any, and the few dialable peers of an archive must not collect a whole import.
func CountEqualCandidates(candidates []Candidate) (count int) {
	for _, candidate := range candidates {
		candidate.IsSuspect, candidate.NeedsRelay = candidates[0].IsSuspect, candidates[0].NeedsRelay
		if comparePreferences(candidates[0], candidate) != 0 {
			break
		}
		count++
	}
	return count
}
