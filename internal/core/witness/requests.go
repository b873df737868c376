package witness

import (
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// replyFunc answers one group request.
type replyFunc func(protocol.Message)

func (s *Service) handleGroupRequest(request reactor.Request, message *protocol.GroupRequest) {
	replica := s.host.GetReplica(message.Group)
	reply := func(body protocol.Message) {
		response := &protocol.GroupResponse{Route: s.table.GetRoute(message.Group), Body: protocol.Operation{Message: body}}
		if replica != nil {
			response.Leader, response.Applied = replica.GetLeaderPeer(), replica.GetLedger().GetApplied()
		}
		request.Reply(response)
	}
	caller, isForwarded := request.Caller, message.Origin != protocol.Caller{}
	if replica == nil || !replica.IsActive() {
		reply(protocol.NewError(protocol.CodeNotWitness, "peer %s has no active replica of group %d", s.reactor.Self, message.Group))
		return
	}
	if isForwarded {
		if !replica.GetLedger().GetRoute().HasPeer(caller.ID) || caller.Role != protocol.RolePeer {
			reply(protocol.NewError(protocol.CodeNotWitness, "%s may not forward requests of group %d", caller.ID, message.Group))
			return
		}
		caller = message.Origin
	}
	if denial := protocol.Authorize(caller, message.Body.Message); denial != nil {
		reply(denial)
		return
	}
	switch leader := replica.GetLeaderPeer(); {
	case s.table.IsRevoked(caller.ID):
		reply(protocol.NewError(protocol.CodeDenied, "certificate %s is revoked", caller.ID))
	case s.leaderships[message.Group] != nil:
		s.leaderships[message.Group].executeRequest(caller, message.Body.Message, reply)
	case leader == 0 || leader == s.reactor.Self || isForwarded:
		reply(protocol.NewError(protocol.CodeNoMajority, "witness %s knows no leader", s.reactor.Self))
	default:
		s.forwarder.forwardRequest(replica, leader, &protocol.GroupRequest{Group: message.Group, Origin: caller, Body: message.Body}, request, reply)
	}
}

func selectReply(result protocol.Message, err *protocol.Error) protocol.Message {
	if err != nil {
		return err
	}
	return result
}
