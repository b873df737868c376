package witness

import (
	"maps"
	"slices"

	"custody/internal/core/multiraft"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const maxForwardCount = 4096

// forwarder passes the requests that followers receive on to their leaders.
type forwarder struct {
	reactor   *reactor.Reactor
	waiting   map[*multiraft.Replica]map[uint64]replyFunc // The unanswered requests of each follower.
	lastID    uint64
	callCount int
}

func newForwarder(r *reactor.Reactor) *forwarder {
	return &forwarder{reactor: r, waiting: map[*multiraft.Replica]map[uint64]replyFunc{}}
}

// forwardRequest relays the leader's response to request, or else passes an error to fail.
func (f *forwarder) forwardRequest(
	follower *multiraft.Replica, leader protocol.PeerID, forwarded *protocol.GroupRequest, request reactor.Request, fail replyFunc,
) {
	if f.callCount == maxForwardCount {
		fail(protocol.NewError(protocol.CodeOverloaded, "witness %s is forwarding %d requests", f.reactor.Self, f.callCount))
		return
	}
	f.callCount++
	f.lastID++
	id := f.lastID
	if f.waiting[follower] == nil {
		f.waiting[follower] = map[uint64]replyFunc{}
	}
	f.waiting[follower][id] = fail
	reactor.Call(f.reactor, leader, forwarded, forwarded.Timeout, func(response *protocol.GroupResponse, err error) {
		f.callCount--
		_, isWaiting := f.waiting[follower][id]
		delete(f.waiting[follower], id)
		if len(f.waiting[follower]) == 0 {
			delete(f.waiting, follower)
		}
		switch {
		case !isWaiting:
		case err != nil || response.Body.Message == nil:
			fail(protocol.NewError(protocol.CodeNoMajority, "witness %s cannot reach leader %s", f.reactor.Self, leader))
		default:
			request.Reply(response)
		}
	})
}

// failRequests releases the callers that wait for the former leader of follower, which may never answer.
func (f *forwarder) failRequests(follower *multiraft.Replica) {
	waiting := f.waiting[follower]
	delete(f.waiting, follower)
	for _, id := range slices.Sorted(maps.Keys(waiting)) {
		waiting[id](protocol.NewError(protocol.CodeNoMajority, "witness %s has lost its leader", f.reactor.Self))
	}
}
