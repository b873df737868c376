package witness

import (
	"slices"
	"time"

	"custody/internal/protocol"
)

const (
	// balanceInterval is the mean time between two moves in one group. Each costs a snapshot.
	balanceInterval = 20 * time.Second
	// slowMoveInterval separates two attempts to replace a slow follower. The first is at once, because its documents may be unreadable meanwhile.
	slowMoveInterval = 5 * time.Second
	// minReplicaGain is the smallest difference in replicas that a move evens out. One less would only swap the two peers' counts.
	minReplicaGain = 2
	// In one balanceInterval, surplusGain times a peer's surplus of groups try to move a replica from it. A leader's own never moves.
	surplusGain = 2
)

// balanceReplicas begins to move the replica of one healthy follower, if a better peer exists for it.
func (r *repairer) balanceReplicas(voters voterSet) {
	r.moved, r.recruiting.failureCount = 0, 0
	if slices.ContainsFunc(voters, voterFacts.isSilent) {
		return
	}
	followers := voters.filterVoters(func(voter voterFacts) bool { return !voter.isLeader })
	// The failure of a domain with half of the voters would stop the group.
	concentrated := followers.filterVoters(func(voter voterFacts) bool {
		record, _ := r.table.Peers.GetPeer(voter.Peer)
		return record.Domain != "" && 2*r.countDomainMembers(record.Domain, protocol.Member{}) >= len(voters)
	})
	share := r.population.getReplicaShare(r.leader.GetGroupConfig())
	overloaded := followers.filterVoters(func(voter voterFacts) bool { return r.drawSurplusReplica(voter.Peer, share) })
	intermittent := followers.filterVoters(func(voter voterFacts) bool { return !r.getCandidateFacts(voter.Peer, voter.Member).hasLongUptime })
	if r.moveFullestReplica(concentrated, sharedDomainPenalty/2, candidateLimits{}) || r.reactor.IsCongested() {
		return // The other moves are not worth a snapshot in an overload.
	}
	if !r.moveFullestReplica(overloaded, minReplicaGain, candidateLimits{}) {
		r.moveFullestReplica(intermittent, minReplicaGain, candidateLimits{needsLongUptime: true})
	}
}

// drawSurplusReplica reports whether this group should count its replica on peer as one beyond share. All groups of peer decide
// from counts that lag their own moves. If each moved its replica, they would overshoot, and each wave would cause the next.
func (r *repairer) drawSurplusReplica(peer protocol.PeerID, share int) bool {
	count := r.table.Routes.GetReplicaCount(peer)
	drawnCount := surplusGain * (count - share)
	return drawnCount >= count || drawnCount > 0 && r.reactor.Random.IntN(count) < drawnCount
}

// moveSlowReplica reports whether it began to replace a follower with a slow uplink. Any faster peer may succeed it, if
// minNonWitnessCount faster ones stay outside the group. Otherwise slow peers would have to hold the group's documents.
func (r *repairer) moveSlowReplica(voters voterSet) bool {
	slow, hasSlow := voters.findFirst(func(voter voterFacts) bool { return voter.hasSlowUplink && !voter.isLeader })
	if !hasSlow || r.reactor.GetNow() < r.nextSlowMoveTime {
		return false
	}
	r.nextSlowMoveTime, r.recruiting.failureCount = r.reactor.GetNow()+r.reactor.AddJitter(slowMoveInterval), 0
	isFast := func(id protocol.PeerID) bool { return !r.table.Peers.HasSlowUplink(id) }
	return len(drawNonWitnesses(r.reactor, r.table, r.leader.GetGroupConfig(), minNonWitnessCount+1, isFast)) > minNonWitnessCount &&
		r.startMove(slow.Member, candidateLimits{maxPenalty: slowUplinkPenalty - 1})
}

// moveFullestReplica reports whether it began to replace the follower with the highest load, by a peer within limits whose penalty is lower by minGain.
func (r *repairer) moveFullestReplica(followers voterSet, minGain int, limits candidateLimits) bool {
	if len(followers) == 0 {
		return false
	}
	fullest := slices.MaxFunc(followers, func(left, right voterFacts) int {
		return r.getCandidateFacts(left.Peer, left.Member).getLoad() - r.getCandidateFacts(right.Peer, right.Member).getLoad()
	}).Member
	facts := r.getCandidateFacts(fullest.Peer, fullest)
	facts.hasSlowUplink = false // Only moveSlowReplica may trade a fast holder for a slow one.
	penalty, _ := rankCandidate(facts, candidateLimits{})
	limits.replicaLimit, limits.maxPenalty = r.population.getReplicaLimit(r.leader.GetGroupConfig()), penalty-minGain
	return r.startMove(fullest, limits)
}

// startMove reports whether it began a recruitment. It probes nobody unless the directory shows a candidate within limits.
func (r *repairer) startMove(moved protocol.Member, limits candidateLimits) bool {
	limits.minFormat = r.getRequiredFormat()
	// The moved voter becomes a non-witness, and so replaces its successor among them.
	plan := recruitment{replaced: moved, isMove: true, requiredCount: minNonWitnessCount, limits: limits}
	hasSuccessor := slices.ContainsFunc(r.chooseCandidates(plan), func(peer protocol.PeerID) bool {
		_, isAllowed := rankCandidate(r.getCandidateFacts(peer, moved), limits)
		return isAllowed
	})
	if hasSuccessor {
		r.recruitWitness(plan)
	}
	return hasSuccessor
}
