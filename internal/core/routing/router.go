// Package routing delivers requests to witness groups. It is deterministic and
// is shared by holders and clients. Invariants:
//
//  1. Leaders, routes and delays are only hints. A wrong one costs time, and never changes an answer.
//  2. No answer is accepted from a generation below the highest one that this process knows.
//  3. A call may send its request several times, so each command must be idempotent, and an error does not prove that it had no effect.
package routing

import (
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// AwaitGroup gives up after about awaitTimeout, and waits awaitAttemptTimeout for a request that is not held.
const (
	awaitTimeout        = 2 * time.Minute
	awaitAttemptTimeout = 3 * time.Second
)

// Router finds the leader of each group, and retries requests until a timeout.
type Router struct {
	reactor *reactor.Reactor
	table   *directory.Table
	groups  map[protocol.GroupID]groupHint
	viewer  *viewer // Nil in a peer, whose table gossip keeps current.
	proxies []protocol.PeerID

	suspectDialledAt reactor.Instant // Zero once such a dial has succeeded.
	collectionCount  int             // The highest of any response.

	readQueues     map[protocol.GroupID]*quorumReadQueue
	delays         map[protocol.PeerID]*witnessDelay
	delaysPrunedAt reactor.Instant
}

type groupHint struct {
	leader                  protocol.PeerID
	applied                 protocol.Position
	isIsolated, lacksLeader bool // Of the last response.
}

// New returns a Router that reads routes from table and adds newer ones to it.
func New(r *reactor.Reactor, table *directory.Table) *Router {
	return &Router{
		reactor: r, table: table, groups: map[protocol.GroupID]groupHint{},
		readQueues: map[protocol.GroupID]*quorumReadQueue{}, delays: map[protocol.PeerID]*witnessDelay{},
	}
}

// GetLeader returns the last known leader of a group, or zero.
func (r *Router) GetLeader(group protocol.GroupID) protocol.PeerID { return r.groups[group].leader }

// SuggestLeader makes the next request to a group go to leader first, if that peer is a witness of the group.
func (r *Router) SuggestLeader(group protocol.GroupID, leader protocol.PeerID) {
	r.groups[group] = groupHint{leader: leader, applied: r.groups[group].applied}
	if r.table.Routes.GetGroupConfig(group).HasPeer(leader) {
		r.reactor.ClearSuspicion(leader)
	}
}

// SetProxies names the peers that pass on the requests of a revoked peer.
func (r *Router) SetProxies(proxies []protocol.PeerID) { r.proxies = proxies }

// GetApplied returns the highest position that a reply from the group has reported.
// It is updated before the callback of Call runs.
func (r *Router) GetApplied(group protocol.GroupID) protocol.Position { return r.groups[group].applied }

// GetCollectionCount returns the highest CollectionCount of any response. It is updated before the callback of Call runs.
func (r *Router) GetCollectionCount() int { return r.collectionCount }

// IsIsolated reports whether the last response of a group was marked as isolated. It is updated before the callback of Call runs.
func (r *Router) IsIsolated(group protocol.GroupID) bool { return r.groups[group].isIsolated }

// ScaleTimeout multiplies a base timeout by the slowdown of a group's last known leader.
func (r *Router) ScaleTimeout(group protocol.GroupID, base time.Duration) time.Duration {
	return r.reactor.ScalePeerTimeout(r.GetLeader(group), base)
}

// Call sends a command or query to a group, possibly several times, and later runs
// callback exactly once. If no witness produced an answer within timeout the
// error has CodeNoMajority, and a command may still take effect.
func Call[Reply protocol.Message](
	r *Router, group protocol.GroupID, body protocol.Message, timeout time.Duration, callback func(Reply, error),
) {
	request := protocol.GroupRequest{Group: group, Body: protocol.Operation{Message: body}, Timeout: timeout}
	r.SendRequest(request, func(message protocol.Message, err error) { callback(protocol.CastReply[Reply](message, err)) })
}

// SendRequest is Call for a request that may have an Origin.
func (r *Router) SendRequest(request protocol.GroupRequest, callback func(protocol.Message, error)) {
	r.newCall(request, callback).sendNext()
}

// AwaitGroup passes nil to done once an unavailable group answers. It costs a few messages a minute, and eventually fails with a timeout.
func (r *Router) AwaitGroup(group protocol.GroupID, done func(error)) {
	request := protocol.GroupRequest{Group: group, Body: protocol.Operation{Message: &protocol.CheckCopies{}}, Timeout: r.reactor.AddJitter(awaitTimeout)}
	call := r.newCall(request, func(_ protocol.Message, err error) { done(err) })
	call.isBackground, call.dialledAt = true, r.reactor.GetNow()
	call.sendNext()
}

func (r *Router) newCall(request protocol.GroupRequest, callback func(protocol.Message, error)) *groupCall {
	call := &groupCall{router: r, request: request, deadline: r.reactor.GetNow() + request.Timeout, callback: callback}
	call.timer = r.reactor.NewTimer(call.sendNext)
	return call
}

// isAnsweredLocally reports whether a follower usually answers request without its leader.
func isAnsweredLocally(request *protocol.GroupRequest) bool {
	switch body := request.Body.Message.(type) {
	case *protocol.Locate:
		return !body.NeedsLeader() && !request.MayProxy
	case *protocol.ReadReplica:
		return true
	default:
		return false
	}
}

// callWitness sends one request. A client gets the response only once a comparison of views can show its generation.
func (r *Router) callWitness(target protocol.PeerID, request protocol.GroupRequest, requestedAt reactor.Instant, done func(*protocol.GroupResponse, error)) {
	request.KnownRoute = r.table.Routes.GetGroupConfig(request.Group).Position
	// A sweep would add every group to each GetView. Only an isolated answer to it is compared with those routes, and that one waits for them.
	if _, isSweep := request.Body.Message.(*protocol.GetGroupStatus); r.viewer != nil && (!isSweep || !r.viewer.IsAdministrator) {
		r.viewer.recordUse(request.Group)
	}
	wasRevoked, finishMeasurement := r.table.Orders.IsRevoked(r.reactor.Self), func(bool) {}
	if isAnsweredLocally(&request) {
		finishMeasurement = r.beginMeasurement(target)
	}
	reactor.Call(r.reactor, target, &request, request.Timeout, func(response *protocol.GroupResponse, err error) {
		finishMeasurement(err != nil || response.IsUnanswered())
		// The witness may be revoked too. Only a proxy, which is not, reaches the generation that has replaced it.
		if err == nil && !wasRevoked && r.viewer == nil && r.table.Orders.IsRevoked(r.reactor.Self) {
			err = protocol.NewError(protocol.CodeNotWitness, "witness %s of group %d was asked before this peer learned of its own revocation", target, request.Group)
		}
		if r.viewer == nil || err != nil {
			done(response, err)
			return
		}
		isHint := func() bool { return r.viewer.isEarlyHint(target, &request, response) }
		r.viewer.awaitFirstComparison(isHint, func() {
			if isHint() {
				done(response, nil)
				return
			}
			// A witness without a leader gives no answer that could be outdated. A comparison for each such response would fill a slow uplink.
			isIsolatedAnswer := response.IsIsolated && !response.IsUnanswered()
			r.viewer.awaitFreshView(r.viewer.getRequiredStart(request.Group, isIsolatedAnswer, requestedAt), func(err error) {
				// A revoked witness may not know of its revocation, nor the client of the recovery that followed it.
				if err == nil && r.viewer.isRetired(target) {
					err = protocol.NewError(protocol.CodeNotWitness, "witness %s of group %d is revoked or has left", target, request.Group)
				}
				done(response, err)
			})
		})
	})
}

// listTargets returns the peers that take requests for a group. It returns none if the route is from a superseded generation.
func (r *Router) listTargets(group protocol.GroupID) (targets []protocol.Member) {
	if r.viewer == nil && r.table.Orders.IsRevoked(r.reactor.Self) {
		if receiver := r.table.Orders.GetSalvage(r.reactor.Self).Receiver; receiver != 0 && !slices.Contains(r.proxies, receiver) {
			targets = append(targets, protocol.Member{Peer: receiver})
		}
		for _, proxy := range r.proxies {
			targets = append(targets, protocol.Member{Peer: proxy})
		}
		return targets
	}
	if route := r.table.Routes.GetGroupConfig(group); r.viewer == nil || route.Position.GetGeneration() >= r.viewer.generations[group] {
		return route.Members
	}
	return nil
}

// recordResponse updates the hints, and returns the error that the response carries.
func (r *Router) recordResponse(request *protocol.GroupRequest, response *protocol.GroupResponse) error {
	group := request.Group
	r.MergeContacts(response.Contacts)
	r.collectionCount = max(r.collectionCount, response.CollectionCount)
	if response.Route.Group == group {
		r.table.Routes.MergeGroupConfig(response.Route)
	}
	hint := r.groups[group]
	if !isAnsweredLocally(request) || hint.leader == 0 || response.Leader != 0 && response.Applied >= hint.applied {
		hint.leader = response.Leader
	}
	r.groups[group] = groupHint{
		leader: hint.leader, applied: max(hint.applied, response.Applied), isIsolated: response.IsIsolated, lacksLeader: response.Leader == 0 && response.Applied != 0,
	}
	// A refusal such as "not found" is an answer too, so it must not come from a superseded generation either.
	if err := r.checkGeneration(group, response.Applied.GetGeneration()); err != nil {
		return err
	}
	// The response to a revoked peer has no route.
	if (response.IsIsolated || r.viewer != nil && r.viewer.lacksNewestRoute(group)) && response.Route.Position != 0 {
		if err := r.checkRoute(group, min(response.Route.Position, response.Applied), response.Applied.GetGeneration()); err != nil {
			return err
		}
	}
	if failure, isError := response.Body.Message.(*protocol.Error); isError {
		return failure
	}
	return nil
}
