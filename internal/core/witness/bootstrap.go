package witness

import (
	"math/rand/v2"
	"slices"

	"custody/internal/core/multiraft"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// PlanBootstrapRoutes assigns replicas evenly to peers, in distinct failure domains where that keeps them even.
// It requires at least witnessCount peers.
func PlanBootstrapRoutes(peers []protocol.PeerRecord, groupCount, witnessCount int, random *rand.Rand) []protocol.Route {
	// Replicas are assigned from a shuffled queue, so replica counts differ by at most one.
	var queue []protocol.PeerRecord
	routes := make([]protocol.Route, groupCount)
	for group := range routes {
		route := protocol.Route{Group: protocol.GroupID(group), Position: protocol.NewPosition(0, multiraft.BootstrapIndex)}
		var domains []string
		for range witnessCount {
			if len(queue) == 0 {
				queue = slices.Clone(peers)
				random.Shuffle(len(queue), func(left, right int) { queue[left], queue[right] = queue[right], queue[left] })
			}
			isNew := func(peer protocol.PeerRecord) bool { return !route.HasPeer(peer.ID) }
			index := slices.IndexFunc(queue, func(peer protocol.PeerRecord) bool { return isNew(peer) && !slices.Contains(domains, peer.Domain) })
			if index < 0 {
				index = slices.IndexFunc(queue, isNew)
			}
			route.Members = append(route.Members, protocol.Member{Peer: queue[index].ID, Replica: multiraft.NewReplicaID(random)})
			domains = append(domains, queue[index].Domain)
			queue[index] = queue[0]
			queue = queue[1:]
		}
		routes[group] = route
	}
	return routes
}

// CreateBootstrapRecords returns the first witness log of a bootstrap peer.
func CreateBootstrapRecords(self protocol.PeerID, routes []protocol.Route) [][]byte {
	var records [][]byte
	for _, route := range routes {
		if member, isMember := route.FindPeer(self); isMember {
			records = append(records, multiraft.EncodeBootstrapRecord(member.Replica, route))
		}
	}
	return records
}

// handleRecoverGroup starts a new generation of a group with this peer as its only witness.
func (s *Service) handleRecoverGroup(request reactor.Request, message *protocol.RecoverGroup) {
	if err := s.checkBootstrap(message); err != nil {
		request.Reply(err)
		return
	}
	s.reactor.Logger.Warn("starting a new generation", "group", message.Group, "generation", message.Generation)
	s.host.BootstrapGeneration(message.Group, message.Generation, func(route protocol.Route) { request.Reply(&route) })
}

// checkBootstrap returns the reason why this peer cannot start a generation, or nil.
func (s *Service) checkBootstrap(message *protocol.RecoverGroup) *protocol.Error {
	claim, survivor := s.table.GetClaim(message.Group), s.GetLedger(message.Group)
	switch {
	case message.Generation == 0 || message.Generation > claim.Generation:
		return protocol.NewError(protocol.CodeInvalid,
			"peer %s has granted no claim for generation %d of group %d", s.reactor.Self, message.Generation, message.Group)
	// The directory has the route of a new replica only once that is durable.
	case message.Generation < claim.Generation || survivor != nil && survivor.GetRoute().Position.GetGeneration() > claim.Replaced:
		return protocol.NewError(protocol.CodeSuperseded, "another recovery has claimed generation %d of group %d", claim.Generation, message.Group)
	default:
		return s.table.CheckGeneration(message.Group, claim.Replaced)
	}
}
