package witness

import (
	"maps"
	"slices"
	"time"

	"custody/internal/core/multiraft"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// maxForwardCount bounds the memory of small requests, which maxForwardSize would not.
	maxForwardCount = 4096
	// maxForwardSize is the number of waiting bytes from which a request is refused. Forwarded requests
	// share a send queue with Raft's messages, and must not fill it.
	maxForwardSize = protocol.MaxMessageSize
)

// forwarder passes the requests that followers receive on to their leaders.
type forwarder struct {
	reactor   *reactor.Reactor
	waiting   map[*multiraft.Replica]map[uint64]replyFunc // The unanswered requests of each follower.
	lastID    uint64
	callCount int
	byteCount int
}

func newForwarder(r *reactor.Reactor) *forwarder {
	return &forwarder{reactor: r, waiting: map[*multiraft.Replica]map[uint64]replyFunc{}}
}

// addRequest makes failRequests call fail. The returned function ends that, and reports whether fail has not been called.
// It is nil if the request was refused.
func (f *forwarder) addRequest(follower *multiraft.Replica, size int, fail replyFunc) (removeRequest func() (isWaiting bool)) {
	if f.callCount == maxForwardCount || f.byteCount >= maxForwardSize {
		fail(protocol.NewError(protocol.CodeOverloaded, "witness %s is forwarding %d requests of %d bytes", f.reactor.Self, f.callCount, f.byteCount))
		return nil
	}
	f.callCount++
	f.byteCount += size
	f.lastID++
	id := f.lastID
	if f.waiting[follower] == nil {
		f.waiting[follower] = map[uint64]replyFunc{}
	}
	f.waiting[follower][id] = fail
	return func() bool {
		f.callCount--
		f.byteCount -= size
		_, isWaiting := f.waiting[follower][id]
		delete(f.waiting[follower], id)
		if len(f.waiting[follower]) == 0 {
			delete(f.waiting, follower)
		}
		return isWaiting
	}
}

// forwardRequest relays the leader's response to request, or else passes an error to fail.
func (f *forwarder) forwardRequest(
	follower *multiraft.Replica, leader protocol.PeerID, forwarded *protocol.GroupRequest, request reactor.Request, fail replyFunc,
) {
	removeRequest := f.addRequest(follower, forwarded.Msgsize(), fail)
	if removeRequest == nil {
		return
	}
	reactor.Call(f.reactor, leader, forwarded, forwarded.Timeout, func(response *protocol.GroupResponse, err error) {
		switch {
		case !removeRequest():
		case err != nil || response.Body.Message == nil:
			fail(protocol.NewError(protocol.CodeNoMajority, "witness %s cannot reach leader %s", f.reactor.Self, leader))
		default:
			request.Reply(response)
		}
	})
}

// delayRefusal passes an error to fail when follower learns of a leader, or else refusal after maxDelay. size is that of the request.
func (f *forwarder) delayRefusal(follower *multiraft.Replica, size int, maxDelay time.Duration, refusal *protocol.Error, fail replyFunc) {
	// The groups without a leader leave half of the capacity to those that can answer.
	if f.callCount >= maxForwardCount/2 || f.byteCount+size >= maxForwardSize/2 {
		fail(refusal)
		return
	}
	removeRequest := f.addRequest(follower, size, fail)
	f.reactor.RunAfter(maxDelay, func() {
		if removeRequest() {
			fail(refusal)
		}
	})
}

// failRequests releases the callers that wait for a leader of follower, or for its former one, which may never answer.
func (f *forwarder) failRequests(follower *multiraft.Replica) {
	waiting := f.waiting[follower]
	delete(f.waiting, follower)
	for _, id := range slices.Sorted(maps.Keys(waiting)) {
		waiting[id](protocol.NewError(protocol.CodeNoMajority, "the leader of witness %s has changed", f.reactor.Self))
	}
}
