package witness

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// replyFunc answers one group request.
type replyFunc func(protocol.Message)

func (s *Service) handleGroupRequest(request reactor.Request, message *protocol.GroupRequest) {
	replica := s.host.GetReplica(message.Group)
	caller, isForwarded := request.Caller, message.Origin != protocol.Caller{}
	isFromBaseClient := message.IsFromBaseClient(request.Caller)
	reply := func(body protocol.Message) {
		if isFromBaseClient && listsManifest(body) {
			body = protocol.ErrBaseClient
		}
		protocol.RestrictReply(caller, body, s.table.GetArchive().GroupCount)
		response := &protocol.GroupResponse{Route: s.table.Routes.GetGroupConfig(message.Group), Body: protocol.Operation{Message: body}}
		if replica != nil {
			response.Leader, response.Applied = replica.GetLeaderPeer(), getLedger(replica).GetApplied()
			response.CollectionCount = getLedger(replica).GetCollections().GetReservedCount()
		}
		request.Reply(response)
	}
	if replica == nil || !replica.IsActive() || replica.IsOutdated() || replica.ContradictsRoute(message.KnownRoute) {
		reply(protocol.NewError(protocol.CodeNotWitness, "peer %s has no active replica of group %d", s.reactor.Self, message.Group))
		return
	}
	if isForwarded {
		isForRevokedPeer := s.table.Orders.MayProxyRevoked(caller.ID, message.Origin, message.Body.Message)
		// The proxy of a revoked peer is no member, so a follower forwards its request once more.
		isForwarded = getLedger(replica).GetGroupConfig().HasPeer(caller.ID)
		if !isForwarded && !isForRevokedPeer || caller.Role != protocol.RolePeer {
			reply(protocol.NewError(protocol.CodeNotWitness, "%s may not forward requests of group %d", caller.ID, message.Group))
			return
		}
		caller = message.Origin
	}
	if denial := s.table.Orders.AuthorizeGroupRequest(caller, message.Body.Message); denial != nil {
		reply(denial)
		return
	}
	if isFromBaseClient && isBeyondBaseClient(getLedger(replica), message.Body.Message) {
		reply(protocol.ErrBaseClient)
		return
	}
	if answer := s.answerLocally(replica, caller, message.Body.Message); answer != nil {
		reply(answer)
		return
	}
	switch leader := replica.GetLeaderPeer(); {
	case s.leaderships[message.Group] != nil:
		s.leaderships[message.Group].executeRequest(caller, message.Body.Message, limitTimeout(message, timing.GroupRequestTimeout), s.limitReplyDelay(message, reply))
	case leader == 0 && message.AwaitsLeader && !isForwarded:
		// The last quarter of the caller's timeout is left for the refusal to arrive.
		s.forwarder.delayRefusal(replica, message.Msgsize(), limitTimeout(message, timing.LeaderWaitTimeout)*3/4, s.newLeaderlessError(), reply)
	case leader == 0 || leader == s.reactor.Self || isForwarded:
		reply(s.newLeaderlessError())
	default:
		forwarded := *message
		forwarded.Origin, forwarded.Timeout = caller, limitTimeout(message, s.reactor.ScalePeerTimeout(leader, timing.GroupRequestTimeout))
		forwarded.IsForBaseClient = isFromBaseClient
		s.forwarder.forwardRequest(replica, leader, &forwarded, request, reply)
	}
}

// limitReplyDelay refuses a request that is still unanswered shortly before timing.MaxReplyDelay, if its caller would wait for longer.
// That caller then repeats the request, instead of waiting for a reply that the transport may drop.
func (s *Service) limitReplyDelay(request *protocol.GroupRequest, reply replyFunc) replyFunc {
	if request.Timeout <= timing.MaxReplyDelay {
		return reply
	}
	refusal := s.reactor.RunAfter(timing.MaxReplyDelay-timing.TickInterval, func() {
		reply(protocol.NewError(protocol.CodeNoMajority, "leader %s has had no majority for the request within %s", s.reactor.Self, timing.MaxReplyDelay))
	})
	return func(body protocol.Message) {
		if refusal.IsRunning() {
			refusal.Stop()
			reply(body)
		}
	}
}

func (s *Service) newLeaderlessError() *protocol.Error {
	return protocol.NewError(protocol.CodeNoMajority, "witness %s knows no leader", s.reactor.Self)
}

// limitTimeout returns the time for which the caller of request still waits, but at most limit.
func limitTimeout(request *protocol.GroupRequest, limit time.Duration) time.Duration {
	if request.Timeout <= 0 {
		return limit
	}
	return min(request.Timeout, limit)
}

func selectReply(result protocol.Message, err *protocol.Error) protocol.Message {
	if err != nil {
		return err
	}
	return result
}
