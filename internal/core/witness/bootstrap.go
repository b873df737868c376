package witness

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/ledger"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// bootstrapIndex is the Raft index of a generation's first snapshot. It is above
// zero so that a new replica always starts from a snapshot, which has the configuration.
const bootstrapIndex = 1

// newReplicaID returns a random ID that is neither zero nor one of Raft's reserved IDs.
func newReplicaID(random *rand.Rand) protocol.ReplicaID {
	return protocol.ReplicaID(random.Uint64()>>1 | 1)
}

// PlanBootstrapRoutes assigns replicas evenly to peers, in distinct failure domains where that keeps them even.
// It requires at least witnessCount peers.
func PlanBootstrapRoutes(peers []protocol.PeerRecord, groupCount, witnessCount int, random *rand.Rand) []protocol.Route {
	// Replicas are assigned from a shuffled queue, so replica counts differ by at most one.
	var queue []protocol.PeerRecord
	routes := make([]protocol.Route, groupCount)
	for group := range routes {
		route := protocol.Route{Group: protocol.GroupID(group), Position: protocol.NewPosition(0, bootstrapIndex)}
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
			route.Members = append(route.Members, protocol.Member{Peer: queue[index].ID, Replica: newReplicaID(random)})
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
			records = append(records, encodeRecord(newBootstrapState(member.Replica, ledger.New(route)).newCompleteWrite()))
		}
	}
	return records
}

// handleRecoverGroup founds a new generation of a group with this peer as its only witness.
func (s *Service) handleRecoverGroup(request reactor.Request, message *protocol.RecoverGroup) {
	survivor := s.replicas[message.Group]
	if err := s.checkBootstrap(message, survivor); err != nil {
		request.Reply(err)
		return
	}
	var deletes []*protocol.Delete
	recovered := ledger.New(protocol.Route{Group: message.Group})
	if survivor != nil {
		s.deleteReplica(survivor)
		if survivor.ledger != nil {
			// Later entries may differ from those that the lost majority committed, and would make current copies obsolete.
			assertNoError(survivor.applyThrough(survivor.commit))
			recovered, deletes = survivor.ledger, survivor.listUnappliedDeletes()
		}
	}
	member := protocol.Member{Peer: s.reactor.Self, Replica: newReplicaID(s.reactor.Random)}
	route := protocol.Route{
		Group: message.Group, Position: protocol.NewPosition(message.Generation, bootstrapIndex), Members: []protocol.Member{member},
	}
	s.reactor.Logger.Warn("bootstrap a generation", "group", message.Group, "generation", message.Generation)
	recovered.BeginGeneration(route, deletes)
	membership := s.addReplica(newBootstrapState(member.Replica, recovered))
	s.writer.enqueueWrite(membership.newCompleteWrite(), func() {
		if !membership.isDeleted {
			s.table.MergeRoute(route)
			membership.beginRestartCheck()
		}
		request.Reply(&route)
	})
	s.writer.startWrite()
}

// checkBootstrap returns the reason why this peer cannot found a generation, or nil. survivor may be nil.
func (s *Service) checkBootstrap(message *protocol.RecoverGroup, survivor *replica) *protocol.Error {
	claim := s.table.GetClaim(message.Group)
	switch {
	case message.Generation == 0 || message.Generation > claim.Generation:
		return protocol.NewError(protocol.CodeInvalid,
			"peer %s has granted no claim for generation %d of group %d", s.reactor.Self, message.Generation, message.Group)
	// The directory has the route of a new replica only once that is durable.
	case message.Generation < claim.Generation || survivor != nil && survivor.getRoute().Position.GetGeneration() > claim.Replaced:
		return protocol.NewError(protocol.CodeSuperseded, "another recovery has claimed generation %d of group %d", claim.Generation, message.Group)
	default:
		return s.table.CheckGeneration(message.Group, claim.Replaced)
	}
}

func (s *replicaState) listUnappliedDeletes() (deletes []*protocol.Delete) {
	for _, entry := range s.getEntries(s.getAppliedIndex()+1, s.getTail().index) {
		var decoded protocol.LogEntry
		if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			assertNoError(protocol.Decode(entry.GetData(), &decoded))
		}
		if command, isDelete := decoded.Command.Message.(*protocol.Delete); isDelete {
			deletes = append(deletes, command)
		}
	}
	return deletes
}
