package witness

import (
	"math/rand/v2"
	"slices"

	"custody/internal/core/ledger"
	"custody/internal/core/multiraft"
	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

// A generation begins without a leader to join. Its first replicas therefore start from a ledger that they construct:
// an empty one in a new archive, and that of a survivor in a recovery.

// PlanBootstrapRoutes assigns replicas evenly to peers, in distinct failure domains where that keeps them even.
// It requires at least witnessCount peers.
func PlanBootstrapRoutes(peers []protocol.PeerRecord, groupCount, witnessCount int, random *rand.Rand) []protocol.GroupConfig {
	// Replicas are assigned from a shuffled queue, so replica counts differ by at most one.
	var queue []protocol.PeerRecord
	routes := make([]protocol.GroupConfig, groupCount)
	for group := range routes {
		route := protocol.GroupConfig{Group: protocol.GroupID(group), Position: protocol.NewPosition(0, multiraft.BootstrapIndex)}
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

// EncodeBootstrapRecords returns the first witness log of a bootstrap peer. All of them must pass the same format.
func EncodeBootstrapRecords(self protocol.PeerID, routes []protocol.GroupConfig, format protocol.FormatVersion) [][]byte {
	var records [][]byte
	for _, route := range routes {
		if member, isMember := route.FindPeer(self); isMember {
			initial := ledger.New(route)
			initial.RaiseFormat(format)
			records = append(records, multiraft.EncodeBootstrapRecord(member.Replica, initial))
		}
	}
	return records
}

// BootstrapGeneration starts the generation of a granted claim, with this peer as its only witness. It replies with the Route, or an Error.
func (s *Service) BootstrapGeneration(claim protocol.GenerationClaim, request *protocol.RecoverGroup, reply func(protocol.Message)) {
	// The directory has the route of a new replica only once that is durable.
	if survivor := s.GetLedger(claim.Group); survivor != nil && survivor.GetGroupConfig().Position.GetGeneration() > claim.Replaced {
		reply(protocol.NewError(protocol.CodeSuperseded, "another recovery has started generation %d of group %d", claim.Generation, claim.Group))
		return
	}
	s.reactor.Logger.Warn("starting a new generation", "group", claim.Group, "generation", claim.Generation)
	source := s.host.GetReplica(claim.Group)
	s.host.BootstrapGeneration(request.Group, request.Generation, func(route protocol.GroupConfig) statemachine.StateMachine {
		rebuilt, unconfirmed := ledger.New(protocol.GroupConfig{Group: route.Group}), ledger.UnconfirmedLog{}
		if source != nil {
			rebuilt, unconfirmed = getLedger(source), applyProvenEntries(source)
		}
		rebuilt.BeginGeneration(route, claim.Replaced, unconfirmed)
		if request.MayBeForked {
			rebuilt.GetRecovery().AssumeFork()
		}
		// A witness that returns later may have reached the archive's target, and its ledger merges only into a group of that version.
		rebuilt.RaiseFormat(max(request.Format, min(s.table.Orders.GetTargetFormat(), s.table.Peers.GetSupportedFormat(s.reactor.Self))))
		rebuilt.GetCollections().SetCollections(slices.Concat(request.Collections, s.table.Orders.GetCollections())...)
		rebuilt.GetRecovery().AwaitWitnesses(request.AwaitedWitnesses)
		return rebuilt
	}, func(route protocol.GroupConfig) { reply(&route) })
}

// CreateMergePages returns what a superseded replica contributes to the next generation.
func (s *Service) CreateMergePages(source *multiraft.Replica) []*protocol.MergeSurvivor {
	return getLedger(source).CreateMergePages(protocol.Member{Peer: s.reactor.Self, Replica: source.GetID()}, applyProvenEntries(source))
}

// applyProvenEntries makes a stopped replica apply the entries that are known to be committed, and returns the rest.
func applyProvenEntries(source *multiraft.Replica) ledger.UnconfirmedLog {
	source.ApplyCommittedEntries(getLedger(source).GetProvenCommit(decodeUnappliedEntries(source)))
	return decodeUnappliedEntries(source)
}

func decodeUnappliedEntries(source *multiraft.Replica) ledger.UnconfirmedLog {
	lastTerm, commands := source.ListUnappliedCommands()
	log := ledger.UnconfirmedLog{LastTerm: lastTerm}
	for _, command := range commands {
		log.Entries = append(log.Entries, *mustDecodeCommand(command))
	}
	return log
}
