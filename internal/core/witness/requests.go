package witness

import (
	"maps"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	forwardTimeout  = 5 * time.Second
	maxForwardCount = 4096
)

// replyFunc answers one group request.
type replyFunc func(protocol.Message)

func (s *Service) handleGroupRequest(request reactor.Request, message *protocol.GroupRequest) {
	membership := s.replicas[message.Group]
	reply := func(body protocol.Message) {
		response := &protocol.GroupResponse{Route: s.table.GetRoute(message.Group), Body: protocol.Operation{Message: body}}
		if membership != nil && membership.ledger != nil {
			response.Leader, response.Applied = membership.findPeer(membership.leader), membership.ledger.GetApplied()
		}
		request.Reply(response)
	}
	caller, isForwarded := request.Caller, message.Origin != protocol.Caller{}
	if membership == nil || membership.ledger == nil || !membership.isActive() {
		reply(protocol.NewError(protocol.CodeNotWitness, "peer %s has no active replica of group %d", s.reactor.Self, message.Group))
		return
	}
	if isForwarded {
		if !membership.getRoute().HasPeer(caller.ID) || caller.Role != protocol.RolePeer {
			reply(protocol.NewError(protocol.CodeNotWitness, "%s may not forward requests of group %d", caller.ID, message.Group))
			return
		}
		caller = message.Origin
	}
	if denial := protocol.Authorize(caller, message.Body.Message); denial != nil {
		reply(denial)
		return
	}
	switch leader := membership.findPeer(membership.leader); {
	case s.table.IsRevoked(caller.ID):
		reply(protocol.NewError(protocol.CodeDenied, "certificate %s is revoked", caller.ID))
	case membership.leadership != nil:
		membership.leadership.executeRequest(caller, message.Body.Message, reply)
	case leader == 0 || leader == s.reactor.Self || isForwarded:
		reply(protocol.NewError(protocol.CodeNoMajority, "witness %s knows no leader", s.reactor.Self))
	case s.forwardCount == maxForwardCount:
		reply(protocol.NewError(protocol.CodeOverloaded, "witness %s is forwarding %d requests", s.reactor.Self, s.forwardCount))
	default:
		membership.forwardRequest(leader, &protocol.GroupRequest{Group: message.Group, Origin: caller, Body: message.Body}, request, reply)
	}
}

// forwardRequest relays the leader's response to request, or else passes an error to fail.
func (r *replica) forwardRequest(leader protocol.PeerID, forwarded *protocol.GroupRequest, request reactor.Request, fail replyFunc) {
	s := r.service
	s.forwardCount++
	r.lastForwardID++
	id := r.lastForwardID
	r.forwards[id] = fail
	reactor.Call(s.reactor, leader, forwarded, s.reactor.ScaleTimeout(forwardTimeout), func(response *protocol.GroupResponse, err error) {
		s.forwardCount--
		_, isOpen := r.forwards[id]
		delete(r.forwards, id)
		switch {
		case !isOpen:
		case err != nil || response.Body.Message == nil:
			fail(protocol.NewError(protocol.CodeNoMajority, "witness %s cannot reach leader %s", s.reactor.Self, leader))
		default:
			request.Reply(response)
		}
	})
}

// failForwards releases the callers that wait for a former leader, which may never answer.
func (r *replica) failForwards() {
	for _, id := range slices.Sorted(maps.Keys(r.forwards)) {
		r.forwards[id](protocol.NewError(protocol.CodeNoMajority, "witness %s has lost its leader", r.service.reactor.Self))
	}
	clear(r.forwards)
}

// executeRequest runs an authorized request on the leader.
func (l *leadership) executeRequest(caller protocol.Caller, body protocol.Message, reply replyFunc) {
	if voterCount := l.getRoute().CountVoters(); voterCount < protocol.MinVoterCount {
		reply(protocol.NewError(protocol.CodeNoMajority, "group %d has %d voters, expected at least %d", l.group, voterCount, protocol.MinVoterCount))
		return
	}
	switch request := body.(type) {
	case protocol.Command:
		l.executeCommand(caller, request, reply)
	case *protocol.CheckCopies:
		l.checkCopies(request, reply)
	case *protocol.GetPlacementHints:
		reply(l.getHints())
	case *protocol.GetEvents:
		reply(l.getEvents(request.After))
	case *protocol.Locate:
		if request.DelayStores {
			l.delayStores(request.Object)
		}
		location, _ := l.locateObject(request.Object)
		reply(location)
	case *protocol.ConfirmRead:
		l.confirmLeadership(reply, func() protocol.Message {
			l.releaseStores(request.Object)
			return selectReply(l.locateObject(request.Object))
		})
	case *protocol.GetRecord:
		l.confirmLeadership(reply, func() protocol.Message {
			record, err := l.ledger.GetRecord(request.Object)
			return selectReply(&record, err)
		})
	case *protocol.ListRecords:
		l.confirmLeadership(reply, func() protocol.Message { return l.ledger.ListRecords(request) })
	case *protocol.GetGroupStatus:
		l.confirmLeadership(reply, func() protocol.Message { return l.getGroupStatus(request) })
	default:
		reply(protocol.NewError(protocol.CodeInvalid, "%s is not a group request", protocol.GetMessageName(body)))
	}
}

func selectReply(result protocol.Message, err *protocol.Error) protocol.Message {
	if err != nil {
		return err
	}
	return result
}

// locateObject returns an empty Location beside any error.
func (l *leadership) locateObject(id protocol.ObjectID) (*protocol.Location, *protocol.Error) {
	record, err := l.ledger.GetRecord(id)
	return &protocol.Location{Holder: record.GetHolder(), Copy: record.Label.GetRef()}, err
}

func (l *leadership) getGroupStatus(query *protocol.GetGroupStatus) *protocol.GroupStatus {
	status := l.ledger.GetStatus(query, l.reactor.Clock.GetWallTime(), l.service.table.GetSettings().Epoch+protocol.GracePeriod)
	status.Term = l.term
	for _, member := range l.getRoute().Members {
		if !member.IsLearner && l.isResponsive(member) {
			status.ReachableVoterCount++
		}
	}
	return status
}
