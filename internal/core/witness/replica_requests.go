package witness

import (
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// This file is the candidate's side of a recruitment.

// checkReplicaEligibility returns the reason why this peer cannot take a replica in a group from caller, or nil.
// routePosition identifies the caller's configuration, which gossip may not yet have delivered.
func (s *Service) checkReplicaEligibility(caller protocol.PeerID, group protocol.GroupID, routePosition protocol.Position) *protocol.Error {
	known := s.table.Routes.GetGroupConfig(group)
	isWitness := known.HasPeer(caller)
	switch {
	case int(group) >= s.table.GetArchive().GroupCount:
		return protocol.NewError(protocol.CodeInvalid, "group %d does not exist", group)
	case !isWitness && routePosition <= known.Position:
		// This also keeps the bootstrap member of an abandoned recovery from forming a second group in one generation.
		return protocol.NewError(protocol.CodeDenied, "peer %s is not a known witness of group %d", caller, group)
	case s.host.IsStopping() || s.table.Peers.IsEvacuating(s.reactor.Self) || s.table.Peers.GetFault(s.reactor.Self) != protocol.RefusalNone || s.host.IsLogStalled():
		return protocol.NewError(protocol.CodeIneligible, "peer %s is not taking replicas", s.reactor.Self)
	case s.host.GetReplica(group) != nil:
		return protocol.NewError(protocol.CodeIneligible, "peer %s already has a replica of group %d", s.reactor.Self, group)
	default:
		return nil
	}
}

func (s *Service) handleProbeMembership(request reactor.Request, probe *protocol.ProbeMembership) {
	replicas := &protocol.ReplicaCount{Count: s.host.GetStatus().ReplicaCount, SupportedFormat: s.table.Peers.GetSupportedFormat(s.reactor.Self)}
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
