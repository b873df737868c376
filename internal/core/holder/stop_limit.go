package holder

import (
	"cmp"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/placement"
	"custody/internal/protocol"
)

// A stopping peer caps the load of its receivers, so that the last peers of a general shutdown do not collect the archive.
// The cap rests on the groups' object counts, because the loads that peers report rise during a shutdown. One group estimates
// the archive poorly if it has few objects, so the cap uses the mean of all estimates, and each failed search adds a random group.

const (
	// shutdownPeriod is the time within which stops count as parts of one shutdown.
	shutdownPeriod = time.Hour
	// minStopLoadLimit covers an archive so small that no peer becomes a valuable target.
	minStopLoadLimit = 32
)

// fairLoadEstimates has the latest result of getShutdownFairLoad for each group that has answered since the stop began.
type fairLoadEstimates map[protocol.GroupID]int

// getMean rounds up. There must be an estimate.
func (e fairLoadEstimates) getMean() int {
	sum := 0
	for _, fairLoad := range e {
		sum += fairLoad
	}
	return (sum + len(e) - 1) / len(e)
}

// getStopLoadLimit returns the Offer.LoadLimit for a handoff of a stopping peer. hints are those of its group.
func (s *Sender) getStopLoadLimit(outgoing *handoff, hints *protocol.PlacementHints) int {
	s.recordFairLoad(outgoing.group.id, hints)
	fairLoad, meanObjectSize := s.stopFairLoads.getMean(), hints.FairByteCount/int64(max(hints.FairLoad, 1))
	fairLoad = s.otherLoads.ScaleFairLoad(fairLoad, meanObjectSize*int64(fairLoad))
	return max(placement.MaxShareFactor*fairLoad, fairLoad+2*len(outgoing.copies), minStopLoadLimit)
}

// sampleFairLoad adds the estimate of a random group, if it answers.
func (s *Sender) sampleFairLoad() {
	id := protocol.GroupID(s.reactor.Random.IntN(s.table.GetArchive().GroupCount))
	callGroup(s.localPeer, id, &protocol.GetPlacementHints{}, queryTimeout, func(hints *protocol.PlacementHints, err error) {
		if err == nil {
			s.recordFairLoad(id, hints)
		}
	})
}

func (s *Sender) recordFairLoad(id protocol.GroupID, hints *protocol.PlacementHints) {
	if s.stopFairLoads == nil {
		s.stopFairLoads = fairLoadEstimates{}
	}
	s.stopFairLoads[id] = getShutdownFairLoad(s.table, hints, s.reactor.Clock.GetWallTime())
}

// getShutdownFairLoad returns the fair load with the peers that have recently stopped counted in.
// The leader may know of more absences than table, so its own count converts its mean to a total.
func getShutdownFairLoad(table *directory.Table, hints *protocol.PlacementHints, now protocol.Timestamp) int {
	eligibleCount := table.Peers.GetEligibleCount()
	stoppedCount := table.Peers.CountRecentAbsences(protocol.NewTimestamp(now.GetTime().Add(-shutdownPeriod)))
	return hints.FairLoad * cmp.Or(hints.EligibleCount, eligibleCount) / max(1, eligibleCount+stoppedCount)
}
