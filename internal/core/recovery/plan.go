// Package recovery rebuilds witness groups whose majority is gone for good.
package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"custody/internal/protocol"
)

// ErrGroupIsAlive is matched by the error for a group that needs no recovery.
var ErrGroupIsAlive = errors.New("the group is not rebuilt")

// PolledReplica is one peer's answer to PollReplica.
type PolledReplica struct {
	Peer protocol.PeerID
	*protocol.ReplicaState
}

// GroupPoll is the result of asking every peer that is neither revoked nor retired about a group.
type GroupPoll struct {
	Route             protocol.Route  // The newest known.
	Answers           []PolledReplica // In the order of preference for a bootstrap member, if no replica has survived.
	UnresponsivePeers []protocol.PeerID
}

// GenerationPlan describes the generation that would succeed a lost one.
type GenerationPlan struct {
	Claim           protocol.GenerationClaim
	BootstrapMember protocol.PeerID
	Survivors       []protocol.PeerID // The freshest first.
	// UnresponsiveWitnesses may have a fresher replica than the bootstrap member, or may form a majority elsewhere.
	UnresponsiveWitnesses []protocol.PeerID
	// RequiredGrantCount is more than half of all peers, so that no two claimants get one generation.
	RequiredGrantCount int
}

// PlanGeneration chooses the bootstrap member and the number of the next generation, or returns the reason why none may start.
func PlanGeneration(poll GroupPoll, random *rand.Rand) (*GenerationPlan, error) {
	route, peerCount := poll.Route, len(poll.Answers)+len(poll.UnresponsivePeers)
	plan := &GenerationPlan{RequiredGrantCount: peerCount/2 + 1}
	if liveCount := countLiveVoters(route, poll.Answers); liveCount > route.CountVoters()/2 {
		return nil, fmt.Errorf("%w: %d of the %d voters of group %d are alive, so wait for their election, and check that they reach each other",
			ErrGroupIsAlive, liveCount, route.CountVoters(), route.Group)
	}
	if len(poll.Answers) < plan.RequiredGrantCount {
		return nil, protocol.NewError(protocol.CodeUnreachable,
			"%d of %d peers answered a poll about group %d, expected more than half, so reconnect the others or revoke those that are gone",
			len(poll.Answers), peerCount, route.Group)
	}
	for _, member := range route.Members {
		if slices.Contains(poll.UnresponsivePeers, member.Peer) {
			plan.UnresponsiveWitnesses = append(plan.UnresponsiveWitnesses, member.Peer)
		}
	}
	replaced := route.Position.GetGeneration()
	plan.BootstrapMember = poll.Answers[0].Peer
	plan.Claim = protocol.GenerationClaim{Group: route.Group, Generation: replaced + 1, Replaced: replaced, Claimant: protocol.ReplicaID(random.Uint64() | 1)}
	survivors := slices.DeleteFunc(slices.Clone(poll.Answers), func(answer PolledReplica) bool { return answer.Replica == 0 })
	slices.SortFunc(survivors, compareFreshness)
	for _, survivor := range survivors {
		plan.Survivors = append(plan.Survivors, survivor.Peer)
	}
	if len(survivors) > 0 {
		// Repeated and concurrent runs make the same claim, so they skip no number, which would discard what the survivor knows.
		plan.BootstrapMember, plan.Claim.Claimant = survivors[0].Peer, survivors[0].Replica
	}
	plan.Claim.Generation = findClaimableGeneration(plan.Claim, poll.Answers)
	return plan, nil
}

// findClaimableGeneration returns the lowest generation, from that of claim on, that every answering peer would grant.
func findClaimableGeneration(claim protocol.GenerationClaim, answers []PolledReplica) protocol.Generation {
	generation := claim.Generation
	for _, answer := range answers {
		if granted := answer.Claim; granted.Claimant == claim.Claimant && granted.Replaced == claim.Replaced {
			generation = max(generation, granted.Generation)
		} else {
			generation = max(generation, granted.Generation+1)
		}
	}
	return generation
}

func countLiveVoters(route protocol.Route, answers []PolledReplica) (count int) {
	for _, answer := range answers {
		if member, isMember := route.FindReplica(answer.Replica); isMember && !member.IsLearner && !answer.IsRetired {
			count++
		}
	}
	return count
}

// compareFreshness is a total order of replicas, the freshest first.
func compareFreshness(left, right PolledReplica) int {
	return cmp.Or(
		cmp.Compare(right.Route.Position.GetGeneration(), left.Route.Position.GetGeneration()),
		cmp.Compare(right.LastTerm, left.LastTerm), cmp.Compare(right.LastIndex, left.LastIndex), cmp.Compare(left.Replica, right.Replica))
}
