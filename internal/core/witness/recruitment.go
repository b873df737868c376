package witness

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/placement"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	probedCandidateCount = 6
	recruitmentTimeout   = 4 * time.Second
	recruitmentBackoff   = time.Second
	// minNonWitnessCount reachable peers must stay outside a group, or its objects could not rotate.
	minNonWitnessCount = 2
	// sharedDomainPenalty outweighs any difference in replica counts.
	sharedDomainPenalty = 1 << 20
)

// getReplicaPenalty ranks a peer as the successor of replaced: a distinct failure domain first, then few replicas.
func (l *leadership) getReplicaPenalty(peer protocol.PeerID, replicaCount int, replaced protocol.Member) int {
	candidate, _ := l.service.table.GetPeer(peer)
	for _, member := range l.getRoute().Members {
		if record, _ := l.service.table.GetPeer(member.Peer); member != replaced && record.Domain == candidate.Domain {
			return sharedDomainPenalty + replicaCount
		}
	}
	return replicaCount
}

func (l *leadership) chooseCandidates(replaced protocol.Member) []protocol.PeerID {
	table := l.service.table
	return placement.ChoosePeers(l.reactor, table, l.getRoute(), probedCandidateCount, func(protocol.PeerID) bool { return true },
		func(record protocol.PeerRecord) int {
			return l.getReplicaPenalty(record.ID, table.GetReplicaCount(record.ID), replaced)
		})
}

// getRequiredCandidateCount returns how many non-witnesses must answer before one of them may take a replica.
func (l *leadership) getRequiredCandidateCount(reason removalReason) int {
	switch voterCount := l.getRoute().CountVoters(); {
	case voterCount < protocol.MinVoterCount:
		return 1
	case reason == removalReasonGone || reason == removalReasonOverloaded:
		// The replaced peer becomes a non-witness.
		return minNonWitnessCount
	case reason == removalReasonEvacuating && voterCount == protocol.MinVoterCount:
		// The group cannot shrink, and an evacuation matters more than rotation.
		return minNonWitnessCount
	default:
		return minNonWitnessCount + 1
	}
}

// recruitWitness probes some candidates and adds the best as a learner. replaced is zero if the group is short of voters.
func (l *leadership) recruitWitness(replaced protocol.Member, reason removalReason) {
	candidates, requiredCount := l.chooseCandidates(replaced), l.getRequiredCandidateCount(reason)
	if len(candidates) < requiredCount {
		l.failRecruitment()
		return
	}
	l.repair.isRecruiting = true
	var best protocol.PeerID
	bestPenalty, acceptedCount, pendingCount := 0, 0, len(candidates)
	probe := &protocol.ProbeMembership{Group: l.group, RoutePosition: l.getRoute().Position}
	for _, candidate := range candidates {
		reactor.Call(l.reactor, candidate, probe, l.reactor.ScaleTimeout(recruitmentTimeout), func(memberships *protocol.ReplicaCount, err error) {
			pendingCount--
			if acceptedCount >= requiredCount || !l.isCurrent() {
				return
			}
			if err == nil && (memberships.SupportsClosedGroups || !l.ledger.IsRecovering()) {
				acceptedCount++
				if penalty := l.getReplicaPenalty(candidate, memberships.Count, replaced); best == 0 || penalty < bestPenalty {
					best, bestPenalty = candidate, penalty
				}
			}
			switch {
			case acceptedCount == requiredCount && (reason != removalReasonOverloaded || l.isBetterCandidate(bestPenalty, replaced)):
				l.addLearner(best, replaced, reason)
			case acceptedCount == requiredCount && pendingCount > 0:
				acceptedCount-- // A better candidate may still answer.
			case pendingCount == 0:
				l.failRecruitment()
			}
		})
	}
}

func (l *leadership) addLearner(peer protocol.PeerID, replaced protocol.Member, reason removalReason) {
	request := &protocol.CreateReplica{Group: l.group, RoutePosition: l.getRoute().Position}
	reactor.Call(l.reactor, peer, request, l.reactor.ScaleTimeout(recruitmentTimeout), func(created *protocol.Member, err error) {
		if !l.isCurrent() {
			return
		}
		if err != nil || l.getRoute().HasPeer(peer) || created.Replica == 0 {
			l.failRecruitment()
			return
		}
		l.repair.isRecruiting = false
		if reason == removalReasonOverloaded {
			l.repair.overloaded = replaced.Replica
		}
		l.proposeChange(raftpb.ConfChangeAddLearnerNode, protocol.Member{Peer: peer, Replica: created.Replica, IsLearner: true})
	})
}

func (l *leadership) failRecruitment() {
	l.repair.isRecruiting = false
	l.repair.failedRecruitmentCount++
	l.repair.nextStepTime = l.reactor.GetNow() + l.reactor.AddJitter(recruitmentBackoff)
}

// isBetterCandidate reports whether moving a member's replica to a candidate with the given penalty evens out the load.
func (l *leadership) isBetterCandidate(penalty int, member protocol.Member) bool {
	return penalty+2 <= l.getReplicaPenalty(member.Peer, l.service.table.GetReplicaCount(member.Peer), member)
}

// balanceReplicas moves one replica away from a follower that has more than its share, rounded up.
func (l *leadership) balanceReplicas() {
	l.repair.overloaded = 0
	table, members := l.service.table, l.getRoute().Members
	if slices.ContainsFunc(members, func(member protocol.Member) bool { return !l.isResponsive(member) }) {
		return
	}
	archive, peerCount := table.GetArchive(), max(1, table.GetEligibleCount())
	var fullest protocol.Member
	replicaCount := (archive.GroupCount*archive.WitnessCount + peerCount - 1) / peerCount
	for _, member := range members {
		if count := table.GetReplicaCount(member.Peer); count > replicaCount && member.Replica != l.id {
			fullest, replicaCount = member, count
		}
	}
	if fullest.Replica == 0 {
		return
	}
	if candidates := l.chooseCandidates(fullest); len(candidates) > 0 &&
		l.isBetterCandidate(l.getReplicaPenalty(candidates[0], table.GetReplicaCount(candidates[0]), fullest), fullest) {
		l.recruitWitness(fullest, removalReasonOverloaded)
	}
}

// checkReplicaEligibility returns the reason why this peer cannot take a replica in a group from caller, or nil.
// routePosition identifies the caller's configuration, which gossip may not yet have delivered.
func (s *Service) checkReplicaEligibility(caller protocol.PeerID, group protocol.GroupID, routePosition protocol.Position) *protocol.Error {
	known := s.table.GetRoute(group)
	isWitness := known.HasPeer(caller)
	switch membership := s.replicas[group]; {
	case !s.isValidGroup(group):
		return protocol.NewError(protocol.CodeInvalid, "group %d does not exist", group)
	case !isWitness && routePosition <= known.Position:
		// This also keeps the bootstrap member of an abandoned recovery from forming a second group in one generation.
		return newNonWitnessError(caller, group)
	case s.isStopping || s.table.IsEvacuating(s.reactor.Self) || s.writer.isStalled():
		return protocol.NewError(protocol.CodeIneligible, "peer %s is not taking replicas", s.reactor.Self)
	case membership != nil && membership.ledger != nil:
		return protocol.NewError(protocol.CodeIneligible, "peer %s already has a replica of group %d", s.reactor.Self, group)
	default:
		return nil
	}
}

func (s *Service) handleProbeMembership(request reactor.Request, probe *protocol.ProbeMembership) {
	memberships := &protocol.ReplicaCount{Count: len(s.ordered), SupportsClosedGroups: true}
	request.Reply(selectReply(memberships, s.checkReplicaEligibility(request.Caller.ID, probe.Group, probe.RoutePosition)))
}

func (s *Service) handleCreateReplica(request reactor.Request, message *protocol.CreateReplica) {
	if err := s.checkReplicaEligibility(request.Caller.ID, message.Group, message.RoutePosition); err != nil {
		request.Reply(err)
		return
	}
	if empty := s.replicas[message.Group]; empty != nil {
		// An earlier leader may have added and removed this replica, so its ID must not return.
		s.deleteReplica(empty)
	}
	membership := s.addReplica(newReplicaState(message.Group, newReplicaID(s.reactor.Random)))
	membership.startRaft()
	request.Reply(&protocol.Member{Peer: s.reactor.Self, Replica: membership.id, IsLearner: true})
}
