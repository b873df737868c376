// Package routing delivers requests to witness groups. It is deterministic and
// is shared by holders and clients.
package routing

import (
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// hedgeDelay is the wait for one witness before the request also goes to the next.
const hedgeDelay = 1500 * time.Millisecond

// A process dials the suspect witnesses of unavailable groups at most once in suspectDialInterval, until one answers. In a split
// unlimited dials would all complete at the moment of the heal. While a witness holds the request of AwaitGroup, a dial only
// covers the case that this witness is the isolated one, and each call makes one in heldDialInterval.
const (
	suspectDialInterval = 2 * time.Second
	heldDialInterval    = 15 * time.Second
)

// AwaitGroup gives up after about awaitTimeout, and waits awaitAttemptTimeout for a request that is not held.
const (
	awaitTimeout        = 2 * time.Minute
	awaitAttemptTimeout = 3 * time.Second
)

// roundBackoff is the pause after every witness has failed once, or the leader is overloaded.
var roundBackoff = reactor.Backoff{Min: 100 * time.Millisecond, Max: time.Second}

// Router finds the leader of each group, and retries requests until a timeout.
type Router struct {
	reactor *reactor.Reactor
	table   *directory.Table
	groups  map[protocol.GroupID]groupHint
	viewer  *viewer // Nil in a peer, whose table gossip keeps current.
	proxies []protocol.PeerID

	suspectDialledAt reactor.Instant // Zero once such a dial has succeeded.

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
	if r.table.GetRoute(group).HasPeer(leader) {
		r.reactor.ClearSuspicion(leader)
	}
}

// SetProxies names the peers that pass on the requests of a revoked peer.
func (r *Router) SetProxies(proxies []protocol.PeerID) { r.proxies = proxies }

// GetApplied returns the highest position that a reply from the group has reported.
// It is updated before the callback of Call runs.
func (r *Router) GetApplied(group protocol.GroupID) protocol.Position { return r.groups[group].applied }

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

type groupCall struct {
	router     *Router
	request    protocol.GroupRequest
	deadline   reactor.Instant
	roundCount int
	timer      *reactor.Timer
	callback   func(protocol.Message, error) // Nil once the call has finished.
	tried      []protocol.PeerID             // Witnesses asked in this round.
	inFlight   []protocol.PeerID
	denied     []protocol.PeerID // Witnesses with which the TLS handshake failed.
	leaderless []protocol.PeerID // Witnesses whose last response named no leader.
	lastError  error
	// isLeaderless is set once a witness has answered that it has no leader.
	isLeaderless bool
	heldBy       protocol.PeerID // The witness that may hold the request until it knows a leader.
	dialledAt    reactor.Instant // See getDialLimit.
	isBackground bool            // The call is that of AwaitGroup.
	// hasUsedProxy and isAwaitingRoute are only for a client.
	hasUsedProxy, isAwaitingRoute bool
}

// sendNext asks one more witness, pauses between rounds, or ends the call at its deadline.
func (c *groupCall) sendNext() {
	r := c.router.reactor
	remaining := c.deadline - r.GetNow()
	if remaining <= 0 {
		err := protocol.NewError(protocol.CodeNoMajority, "group %d has no reachable witness majority", c.request.Group)
		if c.lastError != nil {
			err.Message += ": " + c.lastError.Error()
		}
		c.finishCall(nil, err)
		return
	}
	target := c.chooseTarget()
	if target == 0 && c.askProxies() {
		c.timer.Reset(min(r.ScaleTimeout(hedgeDelay), max(hedgeDelay, remaining/2), remaining))
		return
	}
	if c.router.viewer != nil && (target == 0 || len(c.inFlight) > 0 && c.request.Timeout-remaining >= hedgeDelay) {
		c.requestRoute()
	}
	if target == 0 {
		c.tried = c.tried[:0]
		c.timer.Reset(min(r.AddJitter(c.getRoundDelay()), remaining))
		c.roundCount++
		return
	}
	if isAnsweredLocally(&c.request) {
		c.askPeer(target, false)
		c.timer.Reset(min(c.router.getReadHedgeDelay(target, c.chooseTarget()), remaining))
		c.measureAnotherWitness()
		return
	}
	// However slow earlier replies were, one unresponsive witness must not use up the caller's deadline.
	inFlightCount := len(c.inFlight) + 1
	c.timer.Reset(min(r.ScalePeerTimeout(target, hedgeDelay)*time.Duration(inFlightCount), max(hedgeDelay*time.Duration(inFlightCount), remaining/2), remaining))
	c.askPeer(target, false)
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

// measureAnotherWitness lets a client find the nearest witness within its first few lookups in a group.
func (c *groupCall) measureAnotherWitness() {
	for _, member := range c.router.listTargets(c.request.Group) {
		if len(c.inFlight) == 1 && !member.IsLearner && c.router.needsMeasurement(member.Peer, c.inFlight[0]) {
			c.askPeer(member.Peer, false)
		}
	}
}

// getRoundDelay returns the pause after every witness has been asked.
func (c *groupCall) getRoundDelay() time.Duration {
	if _, interval := c.getDialLimit(); c.heldBy != 0 {
		return max(interval/4, suspectDialInterval)
	}
	return c.router.reactor.ScaleTimeout(roundBackoff.GetDelay(c.roundCount))
}

// getDialLimit returns the time of the last limited dial, and the least interval to the next.
func (c *groupCall) getDialLimit() (dialledAt *reactor.Instant, interval time.Duration) {
	if c.isBackground && c.isLeaderless && (c.heldBy != 0 || c.roundCount == 0) {
		return &c.dialledAt, heldDialInterval
	}
	return &c.router.suspectDialledAt, suspectDialInterval
}

// isDialLimited reports whether getDialLimit applies to a request to peer.
func (c *groupCall) isDialLimited(peer protocol.PeerID) bool {
	r := c.router.reactor
	return (c.isLeaderless && c.isBackground || (c.isLeaderless || c.isBackground) && r.IsSuspect(peer)) && !r.IsConnected(peer)
}

func (c *groupCall) askPeer(target protocol.PeerID, isProxy bool) {
	r, isLimited := c.router.reactor, c.isDialLimited(target)
	if isLimited {
		dialledAt, _ := c.getDialLimit()
		*dialledAt = r.GetNow()
	}
	c.tried, c.inFlight = append(c.tried, target), append(c.inFlight, target)
	request := c.request
	request.MayProxy, request.Timeout = isProxy, max(c.deadline-r.GetNow(), hedgeDelay)
	if slices.Contains(c.leaderless, target) && c.heldBy == 0 {
		c.heldBy, request.AwaitsLeader, request.Timeout = target, true, min(request.Timeout, timing.LeaderWaitTimeout)
	} else if c.isBackground {
		request.Timeout = r.ScalePeerTimeout(target, awaitAttemptTimeout)
	}
	c.router.callWitness(target, request, c.deadline-c.request.Timeout, func(response *protocol.GroupResponse, err error) {
		if isLimited && err == nil {
			c.router.suspectDialledAt = 0
		}
		c.handleResponse(target, response, err)
	})
}

// callWitness sends one request. A client gets the response only once a comparison of views can show its generation.
func (r *Router) callWitness(target protocol.PeerID, request protocol.GroupRequest, requestedAt reactor.Instant, done func(*protocol.GroupResponse, error)) {
	request.KnownRoute = r.table.GetRoute(request.Group).Position
	// A sweep would add every group to each GetView. Only an isolated answer to it is compared with those routes, and that one waits for them.
	if _, isSweep := request.Body.Message.(*protocol.GetGroupStatus); r.viewer != nil && (!isSweep || !r.viewer.IsAdministrator) {
		r.viewer.recordUse(request.Group)
	}
	wasRevoked, finishMeasurement := r.table.IsRevoked(r.reactor.Self), func(bool) {}
	if isAnsweredLocally(&request) {
		finishMeasurement = r.beginMeasurement(target)
	}
	reactor.Call(r.reactor, target, &request, request.Timeout, func(response *protocol.GroupResponse, err error) {
		finishMeasurement(err != nil || response.IsUnanswered())
		// The witness may be revoked too. Only a proxy, which is not, reaches the generation that has replaced it.
		if err == nil && !wasRevoked && r.viewer == nil && r.table.IsRevoked(r.reactor.Self) {
			err = protocol.NewError(protocol.CodeNotWitness, "witness %s of group %d was asked before this peer learned of its own revocation", target, request.Group)
		}
		if r.viewer == nil || err != nil {
			done(response, err)
		} else {
			// A witness without a leader gives no answer that could be outdated. A comparison for each such response would fill a slow uplink.
			isIsolatedAnswer := response.IsIsolated && !response.IsUnanswered()
			r.viewer.awaitFreshView(r.viewer.getRequiredStart(request.Group, isIsolatedAnswer, requestedAt), func(err error) {
				// A revoked witness may not know of its revocation, nor the client of the recovery that followed it.
				if err == nil && r.viewer.isRetired(target) {
					err = protocol.NewError(protocol.CodeNotWitness, "witness %s of group %d is revoked or has left", target, request.Group)
				}
				done(response, err)
			})
		}
	})
}

// askProxies sends the first attempt of a client's Locate without a route to some contacts, and reports whether it did.
func (c *groupCall) askProxies() bool {
	_, isLocate := c.request.Body.Message.(*protocol.Locate)
	if !isLocate || c.router.viewer == nil || c.hasUsedProxy || len(c.router.listTargets(c.request.Group)) > 0 {
		return false
	}
	c.hasUsedProxy = true
	proxies := c.router.viewer.listProxies()
	for _, proxy := range proxies {
		c.askPeer(proxy, true)
	}
	return len(proxies) > 0
}

// requestRoute asks for a newer route, and continues the call at once if there is one.
func (c *groupCall) requestRoute() {
	if c.isAwaitingRoute {
		return
	}
	table, group := c.router.table, c.request.Group
	known := table.GetRoute(group)
	c.isAwaitingRoute = true
	c.router.viewer.requestRoute(group, func() {
		c.isAwaitingRoute = false
		if c.callback != nil && !slices.Equal(known.Members, table.GetRoute(group).Members) {
			c.timer.Reset(0)
		}
	})
}

// listTargets returns the peers that take requests for a group. It returns none if the route is from a superseded generation.
func (r *Router) listTargets(group protocol.GroupID) (targets []protocol.Member) {
	if r.viewer == nil && r.table.IsRevoked(r.reactor.Self) {
		if receiver := r.table.GetSalvage(r.reactor.Self).Receiver; receiver != 0 && !slices.Contains(r.proxies, receiver) {
			targets = append(targets, protocol.Member{Peer: receiver})
		}
		for _, proxy := range r.proxies {
			targets = append(targets, protocol.Member{Peer: proxy})
		}
		return targets
	}
	if route := r.table.GetRoute(group); r.viewer == nil || route.Position.GetGeneration() >= r.viewer.generations[group] {
		return route.Members
	}
	return nil
}

// chooseTarget prefers the known leader, then any witness that is not suspect. If any witness can answer, it prefers the quickest.
func (c *groupCall) chooseTarget() protocol.PeerID {
	r, group := c.router, c.request.Group
	if isAnsweredLocally(&c.request) {
		for _, peer := range r.rankVoters(group) {
			if !slices.Contains(c.tried, peer) && !slices.Contains(c.inFlight, peer) {
				return peer
			}
		}
	}
	members := r.listTargets(group)
	if len(members) == 0 {
		return 0
	}
	var best protocol.PeerID
	_, isRead := c.request.Body.Message.(*protocol.ConfirmRead)
	bestRank, start := 0, r.reactor.Random.IntN(len(members))
	for offset := range members {
		peer := members[(start+offset)%len(members)].Peer
		if slices.Contains(c.tried, peer) || slices.Contains(c.inFlight, peer) {
			continue
		}
		rank := 2
		switch dialledAt, interval := c.getDialLimit(); {
		case c.isDialLimited(peer) && *dialledAt != 0 && r.reactor.GetNow()-*dialledAt < interval:
			continue
		case r.reactor.IsSuspect(peer):
			rank = 1
		case peer == r.groups[group].leader && isRead && !r.reactor.IsConnected(peer):
			rank = 3 // A follower forwards a read sooner than a handshake ends.
		case peer == r.groups[group].leader:
			rank = 5
		case r.reactor.IsConnected(peer):
			rank = 4
		}
		if rank > bestRank {
			best, bestRank = peer, rank
		}
	}
	return best
}

func (c *groupCall) handleResponse(target protocol.PeerID, response *protocol.GroupResponse, err error) {
	c.inFlight = slices.DeleteFunc(c.inFlight, func(peer protocol.PeerID) bool { return peer == target })
	if c.callback == nil {
		return
	}
	wasHeld := target == c.heldBy
	if wasHeld {
		c.heldBy = 0
	}
	c.leaderless = slices.DeleteFunc(c.leaderless, func(peer protocol.PeerID) bool { return peer == target })
	if err == nil {
		err = c.router.recordResponse(&c.request, response)
		if protocol.GetCode(err) == protocol.CodeNoMajority {
			switch c.isLeaderless = true; {
			case response.Leader == 0:
				c.leaderless = append(c.leaderless, target)
			case wasHeld && c.isBackground:
				err = nil // Asking the new leader could cost a handshake.
			case wasHeld:
				c.tried = c.tried[:0]
			}
		}
	} else if protocol.GetCode(err) == protocol.CodeDenied {
		// A refused connection may be the fault of that witness's certificate, so only a majority of refusals is final.
		if !slices.Contains(c.denied, target) {
			c.denied = append(c.denied, target)
		}
		voterCount := c.router.table.GetRoute(c.request.Group).CountVoters()
		if voterCount == 0 && c.router.viewer != nil {
			c.denied = nil // The target was a proxy.
			c.failIfContactsDeny()
		}
		if len(c.denied) <= voterCount/2 {
			err = protocol.NewError(protocol.CodeUnreachable, "%v", err)
		}
	}
	switch r := c.router.reactor; protocol.GetCode(err) {
	case protocol.CodeOK:
		c.finishCall(response.Body.Message, nil)
	case protocol.CodeOverloaded:
		// Every witness would forward to the same leader, so wait instead of asking the next.
		c.lastError, c.tried = err, c.tried[:0]
		c.roundCount++
		c.timer.Reset(min(r.AddJitter(r.ScaleTimeout(roundBackoff.GetDelay(c.roundCount))), c.deadline-r.GetNow()))
	case protocol.CodeUnreachable, protocol.CodeNoMajority, protocol.CodeNotWitness:
		// Each further witness may cost a handshake, so a slow archive gets a pause first.
		c.lastError = err
		c.timer.Reset(min(r.ScaleTimeout(roundBackoff.Max)-roundBackoff.Max, (c.deadline-r.GetNow())/2))
	default:
		c.finishCall(nil, err)
	}
}

// failIfContactsDeny ends a client's call if no contact sends it a view, and one denies it.
func (c *groupCall) failIfContactsDeny() {
	c.router.viewer.awaitFreshView(c.deadline-c.request.Timeout, func(err error) {
		if c.callback != nil && protocol.GetCode(err) == protocol.CodeDenied {
			c.finishCall(nil, err)
		}
	})
}

// recordResponse updates the hints, and returns the error that the response carries.
func (r *Router) recordResponse(request *protocol.GroupRequest, response *protocol.GroupResponse) error {
	group := request.Group
	r.mergeContacts(response.Contacts)
	if response.Route.Group == group {
		r.table.MergeRoute(response.Route)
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

func (c *groupCall) finishCall(message protocol.Message, err error) {
	callback := c.callback
	c.callback = nil
	c.timer.Stop()
	callback(message, err)
}
