package witness

import (
	"slices"
	"time"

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
	// sharedDomainPenalty applies for each member in a candidate's failure domain, and outweighs any difference in replica counts.
	sharedDomainPenalty = 1 << 18
	// stalledPenalty outweighs a domain that is shared with every member.
	stalledPenalty = 32 * sharedDomainPenalty
	// maxShareFactor times its share of replicas excludes a peer from balanceReplicas, so that a small domain does not get every group.
	maxShareFactor = 2
)

// getReplicaPenalty ranks a peer as the successor of replaced: no stalled learner first, then few members in its failure domain, then few replicas.
func (r *repairer) getReplicaPenalty(peer protocol.PeerID, replicaCount int, replaced protocol.Member) int {
	if slices.Contains(r.stalledPeers, peer) {
		return stalledPenalty + replicaCount
	}
	candidate, _ := r.table.GetPeer(peer)
	return r.countDomainMembers(candidate.Domain, replaced)*sharedDomainPenalty + replicaCount
}

func (r *repairer) countDomainMembers(domain string, excluded protocol.Member) (count int) {
	for _, member := range r.leader.GetRoute().Members {
		if record, _ := r.table.GetPeer(member.Peer); member != excluded && record.Domain == domain {
			count++
		}
	}
	return count
}

func (r *repairer) chooseCandidates(replaced protocol.Member) []protocol.PeerID {
	table := r.table
	return placement.ChoosePeers(r.reactor, table, r.leader.GetRoute(), probedCandidateCount, func(id protocol.PeerID) bool { return !table.IsOutboundOnly(id) },
		func(record protocol.PeerRecord) int {
			return r.getReplicaPenalty(record.ID, table.GetReplicaCount(record.ID), replaced)
		})
}

// getRequiredCandidateCount returns how many non-witnesses must answer before one of them may take a replica.
func (r *repairer) getRequiredCandidateCount(reason removalReason) int {
	switch voterCount := r.leader.GetRoute().CountVoters(); {
	case voterCount < protocol.MinVoterCount:
		return 1
	case reason == removalReasonGone || reason == removalReasonOverloaded:
		// The replaced peer becomes a non-witness.
		return minNonWitnessCount
	case voterCount == protocol.MinVoterCount && r.hasEvacuatingVoter():
		// The group cannot shrink, and an evacuation matters more than rotation.
		return minNonWitnessCount
	default:
		return minNonWitnessCount + 1
	}
}

func (r *repairer) hasOutboundOnlyHolder() bool {
	return len(placement.ChoosePeers(r.reactor, r.table, r.leader.GetRoute(), 1,
		func(id protocol.PeerID) bool { return r.table.IsOutboundOnly(id) && r.table.IsEligible(id) }, func(protocol.PeerRecord) int { return 0 })) > 0
}

// recruitWitness probes some candidates and adds the best as a learner. replaced is zero if the group is short of voters.
func (r *repairer) recruitWitness(replaced protocol.Member, reason removalReason) {
	r.hasUnreachableCandidate = false
	candidates, requiredCount := r.chooseCandidates(replaced), r.getRequiredCandidateCount(reason)
	// One of the non-witnesses may be outbound-only. Two of them may have no path to each other.
	if len(candidates) > 0 && len(candidates) < requiredCount && r.hasOutboundOnlyHolder() {
		requiredCount--
	}
	if len(candidates) < requiredCount {
		r.failRecruitment()
		return
	}
	r.isRecruiting = true
	var best protocol.PeerID
	bestPenalty, acceptedCount, pendingCount := 0, 0, len(candidates)
	probe := &protocol.ProbeMembership{Group: r.group, RoutePosition: r.leader.GetRoute().Position}
	for _, candidate := range candidates {
		reactor.Call(r.reactor, candidate, probe, r.reactor.ScaleTimeout(recruitmentTimeout), func(replicas *protocol.ReplicaCount, err error) {
			pendingCount--
			if acceptedCount >= requiredCount || !r.leader.IsCurrent() {
				return
			}
			if err != nil && r.reactor.IsSuspect(candidate) && !r.table.IsAbsent(candidate) {
				r.hasUnreachableCandidate = true
			}
			if err == nil {
				acceptedCount++
				penalty := r.getReplicaPenalty(candidate, replicas.Count, replaced)
				isFull := reason == removalReasonOverloaded && replicas.Count >= maxShareFactor*r.getReplicaShare()
				if replicas.SupportedFormat < r.getRequiredFormat() {
					r.markStalled(candidate)
				} else if !isFull && (best == 0 || penalty < bestPenalty) {
					best, bestPenalty = candidate, penalty
				}
			}
			switch {
			case acceptedCount == requiredCount && best != 0 && (reason != removalReasonOverloaded || r.isBetterCandidate(bestPenalty, replaced)):
				r.addLearner(best, replaced, reason)
			case acceptedCount == requiredCount && pendingCount > 0:
				acceptedCount-- // A better candidate may still answer.
			case pendingCount == 0:
				r.failRecruitment()
			}
		})
	}
}

// markStalled makes the next recruitments try every other candidate before peer.
func (r *repairer) markStalled(peer protocol.PeerID) {
	r.stalledPeers = append(r.stalledPeers[max(0, len(r.stalledPeers)+1-maxStalledPeerCount):], peer)
}

func (r *repairer) addLearner(peer protocol.PeerID, replaced protocol.Member, reason removalReason) {
	request := &protocol.CreateReplica{Group: r.group, RoutePosition: r.leader.GetRoute().Position}
	if reason == removalReasonOverloaded {
		request.MaxReplicaCount = maxShareFactor * r.getReplicaShare() // Other leaders may have probed the same peer.
	}
	reactor.Call(r.reactor, peer, request, r.reactor.ScaleTimeout(recruitmentTimeout), func(created *protocol.Member, err error) {
		if !r.leader.IsCurrent() {
			return
		}
		if err != nil || r.leader.GetRoute().HasPeer(peer) || created.Replica == 0 {
			r.markStalled(peer)
			r.failRecruitment()
			return
		}
		r.isRecruiting = false
		if reason == removalReasonOverloaded {
			r.overloaded = replaced.Replica
		}
		r.proposeMember(protocol.Member{Peer: peer, Replica: created.Replica, IsLearner: true})
	})
}

func (r *repairer) failRecruitment() {
	r.isRecruiting = false
	if r.failedRecruitmentCount++; r.failedRecruitmentCount == 1 {
		r.firstFailureAt = r.reactor.GetNow()
	}
	r.nextStepTime = r.reactor.GetNow() + r.reactor.AddJitter(recruitmentBackoff)
}

// isBetterCandidate reports whether moving a member's replica to a candidate with the given penalty gains minPenaltyGain.
func (r *repairer) isBetterCandidate(penalty int, member protocol.Member) bool {
	return penalty+r.minPenaltyGain <= r.getReplicaPenalty(member.Peer, r.table.GetReplicaCount(member.Peer), member)
}

// getReplicaShare returns the mean number of replicas of an eligible peer, rounded up.
func (r *repairer) getReplicaShare() int {
	archive, peerCount := r.table.GetArchive(), max(1, r.table.GetEligibleCount())
	return (archive.GroupCount*archive.WitnessCount + peerCount - 1) / peerCount
}

// balanceReplicas moves one replica out of a failure domain that has the group's majority, or else away from a follower that has more than its share.
func (r *repairer) balanceReplicas() {
	r.overloaded, r.failedRecruitmentCount = 0, 0
	table, members := r.table, r.leader.GetRoute().Members
	if slices.ContainsFunc(members, func(member protocol.Member) bool { return !r.leader.IsResponsive(member) }) {
		return
	}
	var fullest protocol.Member
	replicaCount := r.getReplicaShare()
	if r.spreadDomains(maxShareFactor * replicaCount) {
		return
	}
	for _, member := range members {
		if count := table.GetReplicaCount(member.Peer); count > replicaCount && member.Replica != r.leader.GetReplicaID() {
			fullest, replicaCount = member, count
		}
	}
	if fullest.Replica == 0 {
		return
	}
	r.minPenaltyGain = 2
	if candidates := r.chooseCandidates(fullest); len(candidates) > 0 &&
		r.isBetterCandidate(r.getReplicaPenalty(candidates[0], table.GetReplicaCount(candidates[0]), fullest), fullest) {
		r.recruitWitness(fullest, removalReasonOverloaded)
	}
}

// spreadDomains reports whether it began to replace a follower in a failure domain without which the group has no majority.
// That requires a candidate with fewer than maxReplicaCount replicas, in a domain with fewer of the other members.
func (r *repairer) spreadDomains(maxReplicaCount int) bool {
	table, members := r.table, r.leader.GetRoute().Members
	var fullest protocol.Member
	for _, member := range members {
		record, _ := table.GetPeer(member.Peer)
		isInMajorityDomain := record.Domain != "" && 2*r.countDomainMembers(record.Domain, protocol.Member{}) >= len(members)
		if isInMajorityDomain && member.Replica != r.leader.GetReplicaID() && table.GetReplicaCount(member.Peer) >= table.GetReplicaCount(fullest.Peer) {
			fullest = member
		}
	}
	r.minPenaltyGain = sharedDomainPenalty / 2
	hasSuccessor := fullest.Replica != 0 && slices.ContainsFunc(r.chooseCandidates(fullest), func(peer protocol.PeerID) bool {
		count := table.GetReplicaCount(peer)
		return count < maxReplicaCount && r.isBetterCandidate(r.getReplicaPenalty(peer, count, fullest), fullest)
	})
	if hasSuccessor {
		r.recruitWitness(fullest, removalReasonOverloaded)
	}
	return hasSuccessor
}

// checkReplicaEligibility returns the reason why this peer cannot take a replica in a group from caller, or nil.
// routePosition identifies the caller's configuration, which gossip may not yet have delivered.
func (s *Service) checkReplicaEligibility(caller protocol.PeerID, group protocol.GroupID, routePosition protocol.Position) *protocol.Error {
	known := s.table.GetRoute(group)
	isWitness := known.HasPeer(caller)
	switch {
	case int(group) >= s.table.GetArchive().GroupCount:
		return protocol.NewError(protocol.CodeInvalid, "group %d does not exist", group)
	case !isWitness && routePosition <= known.Position:
		// This also keeps the bootstrap member of an abandoned recovery from forming a second group in one generation.
		return protocol.NewError(protocol.CodeDenied, "peer %s is not a known witness of group %d", caller, group)
	case s.host.IsStopping() || s.table.IsEvacuating(s.reactor.Self) || s.table.GetFault(s.reactor.Self) != protocol.RefusalNone || s.host.IsLogStalled():
		return protocol.NewError(protocol.CodeIneligible, "peer %s is not taking replicas", s.reactor.Self)
	case s.host.GetReplica(group) != nil:
		return protocol.NewError(protocol.CodeIneligible, "peer %s already has a replica of group %d", s.reactor.Self, group)
	default:
		return nil
	}
}

func (s *Service) handleProbeMembership(request reactor.Request, probe *protocol.ProbeMembership) {
	replicas := &protocol.ReplicaCount{Count: s.host.GetStatus().ReplicaCount, SupportedFormat: s.table.GetSupportedFormat(s.reactor.Self)}
	request.Reply(selectReply(replicas, s.checkReplicaEligibility(request.Caller.ID, probe.Group, probe.RoutePosition)))
}

func (s *Service) handleCreateReplica(request reactor.Request, message *protocol.CreateReplica) {
	if err := s.checkReplicaEligibility(request.Caller.ID, message.Group, message.RoutePosition); err != nil {
		request.Reply(err)
		return
	}
	if count := s.host.GetStatus().ReplicaCount; message.MaxReplicaCount > 0 && count >= message.MaxReplicaCount {
		request.Reply(protocol.NewError(protocol.CodeIneligible, "peer %s has %d replicas, expected fewer than %d", s.reactor.Self, count, message.MaxReplicaCount))
		return
	}
	request.Reply(&protocol.Member{Peer: s.reactor.Self, Replica: s.host.CreateReplica(message.Group, request.Caller.ID), IsLearner: true})
}
