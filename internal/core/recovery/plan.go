package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"custody/internal/protocol"
)

// ErrGroupIsAlive is matched by the error for a group that needs no recovery.
var ErrGroupIsAlive = errors.New("the group needs no recovery")

// ErrWritesMayBeLost is matched by the error for a group whose recovery needs Options.AcceptsLostWrites.
var ErrWritesMayBeLost = errors.New("a recovery may undo acknowledged writes")

// sourceReplica is a replica of a lost group that a peer reported. A disqualified one, such as the valid prefix of a damaged log, cannot vote but still counts.
type sourceReplica struct {
	peer protocol.PeerID
	protocol.ReplicaState
}

// groupPoll is what the peers that are neither revoked nor retired reported about one group.
type groupPoll struct {
	route   protocol.GroupConfig // The newest known.
	sources []sourceReplica
	claims  []protocol.GenerationClaim // Distinct.
}

// generationPlan describes the generation that would succeed a lost one.
type generationPlan struct {
	claim            protocol.GenerationClaim
	bootstrapMember  protocol.PeerID
	awaitedWitnesses []protocol.Member
	format           protocol.FormatVersion // The highest of any source replica.
}

// listVoters returns the peers of the route's voters that isSelected accepts.
func (p *groupPoll) listVoters(isSelected func(protocol.Member) bool) (peers []protocol.PeerID) {
	for _, member := range p.route.Members {
		if !member.IsLearner && isSelected(member) {
			peers = append(peers, member.Peer)
		}
	}
	return peers
}

func (p *groupPoll) isMajority(voterCount int) bool { return voterCount > p.route.CountVoters()/2 }

// isAlive reports whether member has answered with a replica that may vote, and that has verified its disk.
func (p *groupPoll) isAlive(member protocol.Member) bool {
	return slices.ContainsFunc(p.sources, func(found sourceReplica) bool {
		return found.Replica == member.Replica && !found.IsRetired && !found.IsUntrusted
	})
}

// hasRouteEntry reports whether found may vote, and its log reaches the entry that created the route.
// Every majority of the voters includes such a log, unless it was restored from backups.
func (p *groupPoll) hasRouteEntry(found sourceReplica) bool {
	_, isMember := p.route.FindReplica(found.Replica)
	return isMember && !found.IsRetired && found.LastIndex >= p.route.Position.GetIndex()
}

// checkMajorityIsLost returns an error if a majority of the voters answered, and can elect a leader that knows the route. It matches ErrGroupIsAlive
// only in generation 0, because a poll does not show whether the recovery of a later generation has finished.
func (p *groupPoll) checkMajorityIsLost() error {
	liveCount := len(p.listVoters(p.isAlive))
	if !p.isMajority(liveCount) || !slices.ContainsFunc(p.sources, p.hasRouteEntry) {
		return nil
	}
	if generation := p.route.Position.GetGeneration(); generation > 0 {
		return protocol.NewError(protocol.CodeNoMajority,
			"%d of the %d voters of generation %d of group %d are alive, but no leader has reported whether its recovery is finished: "+
				"check that they reach each other, and repeat the command, if necessary with a longer --reply-timeout",
			liveCount, p.route.CountVoters(), generation, p.route.Group)
	}
	return fmt.Errorf("%w: %d of the %d voters of group %d are alive, so wait for their election, and check that they reach each other",
		ErrGroupIsAlive, liveCount, p.route.CountVoters(), p.route.Group)
}

// planGeneration sorts the source replicas, and chooses the number of the next generation and the replica that it starts from.
// substitute is used if no replica has survived.
func (p *groupPoll) planGeneration(substitute sourceReplica) *generationPlan {
	origin := substitute
	slices.SortFunc(p.sources, compareFreshness)
	if len(p.sources) > 0 {
		// Repeated and concurrent runs make the same claim.
		origin = p.sources[0]
	}
	replaced := p.route.Position.GetGeneration()
	claim := protocol.GenerationClaim{Group: p.route.Group, Generation: replaced + 1, Replaced: replaced, Claimant: origin.Replica}
	// The result is the lowest generation that every answering peer would grant.
	for _, granted := range p.claims {
		if granted.Claimant == claim.Claimant && granted.Replaced == claim.Replaced {
			claim.Generation = max(claim.Generation, granted.Generation)
		} else {
			claim.Generation = max(claim.Generation, granted.Generation+1)
		}
	}
	plan := &generationPlan{claim: claim, bootstrapMember: origin.peer}
	for _, other := range p.sources {
		plan.format = max(plan.format, other.Format)
		// The longest log need not have the highest commit index.
		if other.peer != origin.peer && other.Route.Position.GetGeneration() == origin.Route.Position.GetGeneration() {
			plan.awaitedWitnesses = append(plan.awaitedWitnesses, protocol.Member{Peer: other.peer, Replica: other.Replica})
		}
	}
	return plan
}

// compareFreshness is a total order of replicas, the freshest first.
func compareFreshness(left, right sourceReplica) int {
	return cmp.Or(
		cmp.Compare(right.Route.Position.GetGeneration(), left.Route.Position.GetGeneration()),
		cmp.Compare(right.LastTerm, left.LastTerm), cmp.Compare(right.LastIndex, left.LastIndex), cmp.Compare(left.Replica, right.Replica))
}
