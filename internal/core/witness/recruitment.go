package witness

import (
	"math"
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/placement"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// probedCandidateCount is twice the answers that a recruitment needs, so half of the candidates may be down.
	probedCandidateCount = 2 * (minNonWitnessCount + 1)
	// recruitmentTimeout allows for a handshake on a slow link.
	recruitmentTimeout = 4 * time.Second
	// recruitmentBackoff keeps a group without a successor from probing at every tick.
	recruitmentBackoff = time.Second
	// minNonWitnessCount reachable peers must stay outside a group, or its objects could not rotate.
	minNonWitnessCount = 2
	// After maxFailedRecruitmentCount failures in a row, lost messages are an unlikely cause, and the group lacks a successor.
	maxFailedRecruitmentCount = 3
	// maxStalledPeerCount bounds the memory of a long term. A forgotten peer only gets another turn.
	maxStalledPeerCount = 256
)

// recruitmentState is what a leader remembers of its recruitments.
type recruitmentState struct {
	isRunning               bool
	failureCount            int // Since the last configuration change.
	firstFailureAt          reactor.Instant
	hasUnreachableCandidate bool // A peer that is not absent did not answer the last recruitment.
	// stalledPeers are the most recent candidates that were chosen and did not become voters. A promotion clears it.
	stalledPeers []protocol.PeerID
	// blockedLearnerCount of them have not handed off their copies of the group.
	blockedLearnerCount int
	// decodingPeers is the result of collectDecodingPeers at the last choice of candidates.
	decodingPeers map[protocol.PeerID]bool
}

// recruitment describes one search for a learner.
type recruitment struct {
	replaced protocol.Member // Zero if the group is short of voters.
	isMove   bool            // The replaced voter is healthy.
	// requiredCount non-witnesses must answer before one of them takes a replica.
	requiredCount int
	limits        candidateLimits
}

// planReplacement accepts any penalty, because a poor witness is better than none.
func (r *repairer) planReplacement(voters voterSet, replaced voterFacts) recruitment {
	plan := recruitment{replaced: replaced.Member, limits: candidateLimits{minFormat: r.getRequiredFormat(), maxPenalty: math.MaxInt}}
	if replaced.isStopping() {
		plan.limits.replicaLimit = r.population.getReplicaLimit(r.leader.GetGroupConfig())
	}
	switch {
	case len(voters) < protocol.MinVoterCount:
		plan.requiredCount = 1
	case replaced.reason >= removalReasonGone:
		// The voter never returns, so waiting for more peers gains nothing.
		plan.requiredCount = minNonWitnessCount
	case len(voters) == protocol.MinVoterCount && slices.ContainsFunc(voters, voterFacts.isEvacuating):
		// The group cannot shrink, and an evacuation matters more than rotation.
		plan.requiredCount = minNonWitnessCount
	default:
		plan.requiredCount = minNonWitnessCount + 1
	}
	return plan
}

func (r *repairer) getCandidateFacts(peer protocol.PeerID, replaced protocol.Member) candidateFacts {
	record, _ := r.table.Peers.GetPeer(peer)
	return candidateFacts{
		isDialable: !record.Reachability.IsOutboundOnly, supportedFormat: record.GetSupportedFormat(),
		hasStalled: slices.Contains(r.recruiting.stalledPeers, peer), hasSlowUplink: record.HasSlowUplink(), canDecode: r.recruiting.decodingPeers[peer],
		sharedDomainCount: r.countDomainMembers(record.Domain, replaced), replicaCount: r.table.Routes.GetReplicaCount(peer),
		hasLongUptime: record.HasLongUptime(), replicaShare: r.population.getReplicaShare(r.leader.GetGroupConfig()),
	}
}

func (r *repairer) countDomainMembers(domain string, excluded protocol.Member) (count int) {
	for _, member := range r.leader.GetGroupConfig().Members {
		if record, _ := r.table.Peers.GetPeer(member.Peer); member != excluded && record.Domain == domain {
			count++
		}
	}
	return count
}

// isCandidate reports whether an eligible peer may become a witness. Many peers stop together, so a stopping one is no successor.
func isCandidate(table *directory.Table, id protocol.PeerID) bool {
	return !table.Peers.IsOutboundOnly(id) && !table.Peers.IsStopping(id)
}

// countRequiredCandidates returns how many of nonWitnessCount peers outside a group must be candidates, if candidateCount are.
// One of them may be outbound-only. Two such peers may have no path to each other.
func countRequiredCandidates(r *reactor.Reactor, table *directory.Table, route protocol.GroupConfig, candidateCount, nonWitnessCount int) int {
	if candidateCount > 0 && candidateCount < nonWitnessCount && len(drawNonWitnesses(r, table, route, 1, table.Peers.IsOutboundOnly)) > 0 {
		return nonWitnessCount - 1
	}
	return nonWitnessCount
}

// chooseCandidates returns the non-witnesses to probe, the best first. Those that the limits of plan exclude still count as holders.
func (r *repairer) chooseCandidates(plan recruitment) []protocol.PeerID {
	r.recruiting.decodingPeers = r.collectDecodingPeers()
	isIncluded := func(id protocol.PeerID) bool { return isCandidate(r.table, id) }
	return placement.ChoosePeers(r.reactor, r.table, r.leader.GetGroupConfig(), probedCandidateCount, isIncluded, func(record protocol.PeerRecord) int {
		if penalty, isAllowed := rankCandidate(r.getCandidateFacts(record.ID, plan.replaced), plan.limits); isAllowed {
			return penalty
		}
		return excludedPenalty
	})
}

// drawNonWitnesses returns up to count random eligible peers outside the group that are not stopping, and that isAllowed accepts.
func drawNonWitnesses(r *reactor.Reactor, table *directory.Table, route protocol.GroupConfig, count int, isAllowed func(protocol.PeerID) bool) []protocol.PeerID {
	isIncluded := func(id protocol.PeerID) bool {
		return table.Peers.IsEligible(id) && !table.Peers.IsStopping(id) && isAllowed(id)
	}
	return placement.ChoosePeers(r, table, route, count, isIncluded, func(protocol.PeerRecord) int { return 0 })
}

// recruitWitness probes some candidates, and adds the best of the first plan.requiredCount that answer as a learner.
// It waits for further answers while that one has a slow uplink or can decode, or the limits exclude all of them.
func (r *repairer) recruitWitness(plan recruitment) {
	if r.slot.isWaiting {
		return
	}
	r.recruiting.hasUnreachableCandidate = false
	candidates := r.chooseCandidates(plan)
	plan.requiredCount = countRequiredCandidates(r.reactor, r.table, r.leader.GetGroupConfig(), len(candidates), plan.requiredCount)
	if len(candidates) < plan.requiredCount {
		r.failRecruitment()
		return
	}
	priority := reactor.PriorityLow
	if voters := r.listVoters(); voters.isAtRisk() || slices.ContainsFunc(voters, voterFacts.isFollowerInDanger) {
		priority = reactor.PriorityHigh
	}
	if !r.takeChangeSlot(priority) {
		return
	}
	r.recruiting.isRunning = true
	var best protocol.PeerID
	bestPenalty, answerCount, pendingCount, isDecided := 0, 0, len(candidates), false
	probe := &protocol.ProbeMembership{Group: r.group, RoutePosition: r.leader.GetGroupConfig().Position}
	for _, candidate := range candidates {
		reactor.Call(r.reactor, candidate, probe, r.reactor.ScaleTimeout(recruitmentTimeout), func(answer *protocol.ReplicaCount, err error) {
			if isDecided || !r.leader.IsCurrent() {
				return
			}
			pendingCount--
			if err == nil {
				answerCount++
				if penalty, isAllowed := r.rankAnswer(candidate, answer, plan); isAllowed && (best == 0 || penalty < bestPenalty) {
					best, bestPenalty = candidate, penalty
				}
			} else if r.reactor.IsSuspect(candidate) && !r.table.Peers.IsAbsent(candidate) {
				r.recruiting.hasUnreachableCandidate = true
			}
			switch {
			case answerCount >= plan.requiredCount && best != 0 && (pendingCount == 0 || !r.table.Peers.HasSlowUplink(best) && !r.recruiting.decodingPeers[best]):
				isDecided = true
				r.addLearner(best, plan)
			case pendingCount == 0:
				r.failRecruitment()
			}
		})
	}
}

// rankAnswer is rankCandidate with the candidate's own facts, which are newer than those of the directory.
func (r *repairer) rankAnswer(candidate protocol.PeerID, answer *protocol.ReplicaCount, plan recruitment) (penalty int, isAllowed bool) {
	facts := r.getCandidateFacts(candidate, plan.replaced)
	facts.replicaCount, facts.supportedFormat = answer.Count, answer.SupportedFormat
	if facts.supportedFormat < plan.limits.minFormat {
		r.markStalled(candidate)
	}
	return rankCandidate(facts, plan.limits)
}

// markStalled makes the next recruitments try every other candidate before peer.
func (r *repairer) markStalled(peer protocol.PeerID) {
	r.recruiting.stalledPeers = append(r.recruiting.stalledPeers, peer)
	if len(r.recruiting.stalledPeers) > maxStalledPeerCount {
		r.recruiting.stalledPeers = r.recruiting.stalledPeers[1:]
	}
}

func (r *repairer) addLearner(peer protocol.PeerID, plan recruitment) {
	// The candidate checks the limit again, because other leaders may have probed it at the same time.
	request := &protocol.CreateReplica{Group: r.group, RoutePosition: r.leader.GetGroupConfig().Position, MaxReplicaCount: plan.limits.replicaLimit}
	reactor.Call(r.reactor, peer, request, r.reactor.ScaleTimeout(recruitmentTimeout), func(created *protocol.Member, err error) {
		if !r.leader.IsCurrent() {
			return
		}
		if err != nil || r.leader.GetGroupConfig().HasPeer(peer) || created.Replica == 0 {
			r.markStalled(peer)
			r.failRecruitment()
			return
		}
		r.recruiting.isRunning = false
		if !r.recruiting.decodingPeers[peer] && r.collectDecodingPeers()[peer] {
			return // It has become an encoder since the choice, so the next tick chooses again.
		}
		if plan.isMove {
			r.moved = plan.replaced.Replica
		}
		r.proposeMember(protocol.Member{Peer: peer, Replica: created.Replica, IsLearner: true})
	})
}

func (r *repairer) failRecruitment() {
	if r.recruiting.failureCount == 0 {
		r.recruiting.firstFailureAt = r.reactor.GetNow()
	}
	r.releaseChangeSlot()
	r.recruiting.failureCount++
	r.recruiting.isRunning = false
	r.nextStepTime = r.reactor.GetNow() + r.reactor.AddJitter(recruitmentBackoff)
}
