package witness

import (
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// largeVoterCount voters survive three failures. journal/seats.md has their gain and their cost.
	largeVoterCount = 7
	// From growthPeerCount dialable peers on, seven voters leave over four fifths of them as holders of the group.
	growthPeerCount = 40
	// Below shrinkPeerCount the groups return to the archive's number. The gap exceeds the daily variation of a small archive.
	shrinkPeerCount = 30
	// peakPeriod outlasts a general shutdown, in which peers stop one after another. It is short against the night of a sleeping peer.
	peakPeriod = time.Hour
	// maxShareFactor times its share of replicas excludes a peer from any move of a voter that is still running.
	// A small domain therefore does not get every group, and neither do the last peers of a general shutdown.
	maxShareFactor = 2
)

// ChooseVoterCount returns the number of voters that a group should have, if it has voterCount now.
// Between the two thresholds a group keeps its size. A sixth voter does not count, because a replacement adds one briefly.
func ChooseVoterCount(table *directory.Table, dialableCount, voterCount int) int {
	isLarge := dialableCount >= growthPeerCount || dialableCount >= shrinkPeerCount && voterCount >= largeVoterCount
	if isLarge && table.Orders.AllowsGroupGrowth() {
		return largeVoterCount
	}
	return table.GetArchive().WitnessCount
}

// population derives the size of groups, and each peer's share of their replicas, from the number of dialable peers.
type population struct {
	reactor *reactor.Reactor
	table   *directory.Table

	peakCount int
	peakAt    reactor.Instant
}

// updatePeakCount returns the highest recent number of eligible dialable peers. A lower number replaces it after peakPeriod.
func (p *population) updatePeakCount() int {
	if count, now := p.table.Peers.GetDialableCount(), p.reactor.GetNow(); count >= p.peakCount || now-p.peakAt > peakPeriod {
		p.peakCount, p.peakAt = count, now
	}
	return p.peakCount
}

// getTargetCount uses the peak, so that neither a mass stop nor a split shrinks a group.
func (p *population) getTargetCount(route protocol.GroupConfig) int {
	return ChooseVoterCount(p.table, p.updatePeakCount(), route.CountVoters())
}

// getReplicaShare returns the mean number of replicas of an eligible dialable peer, if every group is as large as that of route.
func (p *population) getReplicaShare(route protocol.GroupConfig) int {
	return p.divideReplicas(route, p.table.Peers.GetDialableCount())
}

// getReplicaLimit returns the number of replicas from which a peer succeeds no healthy or stopping voter.
// It uses the peak, because the share of the present peers rises with each one that stops.
func (p *population) getReplicaLimit(route protocol.GroupConfig) int {
	return maxShareFactor * p.divideReplicas(route, p.updatePeakCount())
}

// divideReplicas rounds up.
func (p *population) divideReplicas(route protocol.GroupConfig, peerCount int) int {
	peerCount = max(1, peerCount)
	return (p.table.GetArchive().GroupCount*p.getTargetCount(route) + peerCount - 1) / peerCount
}
