package routing

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// hedgeDelay is the wait for one witness before the request also goes to the next. It covers a handshake and a commit between continents.
const hedgeDelay = 1500 * time.Millisecond

// A process dials the suspect witnesses of unavailable groups at most once in suspectDialInterval, until one answers. In a split
// unlimited dials would all complete at the moment of the heal. While a witness holds the request of AwaitGroup, a dial only
// covers the case that this witness is the isolated one, and each call makes one in heldDialInterval.
const (
	suspectDialInterval = 2 * time.Second
	heldDialInterval    = 15 * time.Second
)

// roundBackoff is the pause after every witness has failed once, or the leader is overloaded.
var roundBackoff = reactor.Backoff{Min: 100 * time.Millisecond, Max: time.Second}

// groupCall is one request to a group. It asks the witnesses in rounds, until one answers or its deadline passes.
type groupCall struct {
	router       *Router
	request      protocol.GroupRequest
	deadline     reactor.Instant
	roundCount   int
	timer        *reactor.Timer
	callback     func(protocol.Message, error) // Nil once the call has finished.
	tried        []protocol.PeerID             // Witnesses asked in this round.
	inFlight     []protocol.PeerID
	denied       []protocol.PeerID // Witnesses with which the TLS handshake failed.
	leaderless   []protocol.PeerID // Witnesses whose last response named no leader.
	lastError    error
	overloadedAt reactor.Instant // Of the latest refusal with CodeOverloaded.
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
		c.finishCall(nil, c.describeTimeout())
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
		c.timer.Reset(min(c.router.getReadHedgeDelay(c.request.Group, target, c.chooseTarget()), remaining))
		c.measureAnotherWitness()
		return
	}
	// However slow earlier replies were, one unresponsive witness must not use up the caller's deadline.
	inFlightCount := len(c.inFlight) + 1
	c.timer.Reset(min(r.ScalePeerTimeout(target, hedgeDelay)*time.Duration(inFlightCount), max(hedgeDelay*time.Duration(inFlightCount), remaining/2), remaining))
	c.askPeer(target, false)
}

// describeTimeout gives a client the refusal of a group that was still answering at the deadline, because that names the cause.
func (c *groupCall) describeTimeout() error {
	r := c.router.reactor
	if c.router.viewer != nil && protocol.GetCode(c.lastError) == protocol.CodeOverloaded && r.GetNow()-c.overloadedAt < r.ScaleTimeout(roundBackoff.Max+hedgeDelay) {
		return c.lastError
	}
	err := protocol.NewError(protocol.CodeNoMajority, "group %d has no reachable witness majority", c.request.Group)
	if c.lastError != nil {
		err.Message += ": " + c.lastError.Error()
	}
	return err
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
	known := table.Routes.GetGroupConfig(group)
	c.isAwaitingRoute = true
	c.router.viewer.requestRoute(group, func() {
		c.isAwaitingRoute = false
		if c.callback != nil && !slices.Equal(known.Members, table.Routes.GetGroupConfig(group).Members) {
			c.timer.Reset(0)
		}
	})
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
			c.isLeaderless = true
			switch {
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
		voterCount := c.router.table.Routes.GetGroupConfig(c.request.Group).CountVoters()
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
		c.lastError, c.overloadedAt, c.tried = err, r.GetNow(), c.tried[:0]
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

func (c *groupCall) finishCall(message protocol.Message, err error) {
	callback := c.callback
	c.callback = nil
	c.timer.Stop()
	callback(message, err)
}
