package witness

import (
	"maps"
	"slices"
	"time"

	"custody/internal/core/placement"
	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// A stopping peer marks its directory record, and the leaders replace it by the ordinary repair. This file is that peer's side:
// it keeps voting for as long as a leader may still replace it. Otherwise it exits with its seats, and their groups keep their size.

const (
	// stopCheckInterval is the most that the checks prolong a stop. Each one draws peers for every remaining seat.
	stopCheckInterval = 200 * time.Millisecond
	// seatStallTimeout ends the wait if no group of the peer changes. It outlasts a failed transfer of leadership and an election.
	seatStallTimeout = 4 * timing.ElectionTimeout
)

// plannedStop is the wait of a stopping peer for its successors.
type plannedStop struct {
	// routePositions has the last applied configuration of each group in which the peer still has a replica.
	routePositions  map[protocol.GroupID]protocol.Position
	notifiedLeaders map[protocol.PeerID]bool
	progressAt      reactor.Instant
	awaitsSuccessor bool
}

// BeginStop makes the peer transfer its leaderships, refuse new replicas, and ask for successors. Its record must already say that it stops.
func (s *Service) BeginStop() {
	s.host.BeginStop()
	for _, group := range slices.Sorted(maps.Keys(s.leaderships)) {
		s.leaderships[group].repairer.transferLeadership()
	}
	s.stop = plannedStop{routePositions: map[protocol.GroupID]protocol.Position{}, notifiedLeaders: map[protocol.PeerID]bool{}}
	for _, group := range s.table.GetArchive().ListGroupIDs() {
		s.stop.routePositions[group] = 0
	}
	s.checkSeats()
}

// AwaitsSuccessor reports whether a stopping peer has a seat that a successor may still take.
func (s *Service) AwaitsSuccessor() bool { return s.stop.awaitsSuccessor }

func (s *Service) checkSeats() {
	stop, now := &s.stop, s.reactor.GetNow()
	mayBeReplaced := s.changes.GetWaitingCount(reactor.PriorityHigh) > 0 // Leaderships wait for their transfer.
	for _, group := range slices.Sorted(maps.Keys(stop.routePositions)) {
		replica := s.host.GetReplica(group)
		if replica == nil {
			delete(stop.routePositions, group)
			continue
		}
		route, leader := getLedger(replica).GetGroupConfig(), replica.GetLeaderPeer()
		// A snapshot may take any time, and the leader removes a learner that makes no progress.
		hasActiveLearner := leader != 0 && route.CountVoters() < len(route.Members)
		if route.Position != stop.routePositions[group] || hasActiveLearner {
			stop.routePositions[group], stop.progressAt = route.Position, now
		}
		s.notifyLeader(leader)
		// A leader of the base format ignores the mark.
		isIgnored := leader != 0 && s.table.Peers.GetSupportedFormat(leader) == protocol.FormatBase
		mayBeReplaced = mayBeReplaced || !isIgnored && (hasActiveLearner || s.mayFindSuccessor(route))
	}
	stop.awaitsSuccessor = mayBeReplaced && now-stop.progressAt < s.reactor.ScaleTimeout(seatStallTimeout)
	s.reactor.RunAfter(stopCheckInterval, s.checkSeats)
}

// notifyLeader sends the marked record directly, because a mass stop exhausts the budget of the gossip.
func (s *Service) notifyLeader(leader protocol.PeerID) {
	if leader == 0 || leader == s.reactor.Self || s.stop.notifiedLeaders[leader] {
		return
	}
	s.stop.notifiedLeaders[leader] = true
	self, _ := s.table.Peers.GetPeer(s.reactor.Self)
	s.reactor.Notify(leader, &protocol.DirectoryEntries{Peers: []protocol.PeerRecord{self}})
}

// mayFindSuccessor reports whether the group has a voter to spare, or the directory shows a peer that its leader would recruit.
func (s *Service) mayFindSuccessor(route protocol.GroupConfig) bool {
	if route.CountVoters() > s.population.getTargetCount(route) {
		return true
	}
	isPresentCandidate := func(id protocol.PeerID) bool { return s.table.Peers.IsEligible(id) && isCandidate(s.table, id) }
	countReplicas := func(record protocol.PeerRecord) int { return s.table.Routes.GetReplicaCount(record.ID) }
	candidates := placement.ChoosePeers(s.reactor, s.table, route, minNonWitnessCount+1, isPresentCandidate, countReplicas)
	return len(candidates) >= countRequiredCandidates(s.reactor, s.table, route, len(candidates), minNonWitnessCount+1) &&
		s.table.Routes.GetReplicaCount(candidates[0]) < s.population.getReplicaLimit(route)
}
