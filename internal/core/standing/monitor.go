// Package standing lets a peer find out whether it still belongs to the archive, and
// decides what clients and revoked peers learn from it.
//
// Peers that were given up for lost can return together, and can then form majorities of groups that
// have since been recovered. Their disks do not show that, so a peer asks others before it answers anybody.
// Every peer that is not revoked knows a new generation before that generation opens, so one such answer suffices. Invariants:
//
//  1. After a start or a pause, a peer answers no group request until a check has ended.
//  2. A peer marks its answers as isolated, unless most of its sample has answered a check that began within timing.StandingLease.
//  3. A confirmation for a client comes only from a check that began after the client's request.
package standing

import (
	"slices"
	"time"

	"custody/internal/base/tokenbucket"
	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

const (
	// checkPeriod is how long a check waits for the peers that neither answer nor fail. It delays a starting witness, and so is below an election timeout.
	checkPeriod = 2 * time.Second
	// hedgeDelay is how long a check waits for a majority of its sample before it asks substitutes, and then again before it asks the rest.
	hedgeDelay = time.Second
	// substituteCount further peers are asked for each late answer. Each costs a handshake, and on busy machines most checks have a late answer.
	substituteCount = 2
	// callTimeout allows for a first packet that takes seconds. An answer after checkPeriod still counts.
	callTimeout = 10 * time.Second
	// A peer renews its lease between minRenewalAge and maxRenewalAge, by its ID, so that peers that start together drift apart.
	minRenewalAge = timing.StandingLease - callTimeout
	maxRenewalAge = timing.StandingLease - 3*checkPeriod
	// After fullCheckCount checks that leave it unconnected, a peer asks only probedPeerCount of the unresponsive peers at a time, because it is probably in a split.
	fullCheckCount  = 3
	probedPeerCount = 2

	// A peer that has run no tick for minPauseDuration was paused or suspended. A tick may be one whole interval late before that.
	tickInterval     = 2 * time.Second
	minPauseDuration = 4 * time.Second
)

// checkBackoff is the pause between the checks of a peer that is not connected.
var checkBackoff = reactor.Backoff{Min: 250 * time.Millisecond, Max: 5 * time.Second}

// Monitor checks a peer's standing with a sample of the other peers: at its start, after a pause, before its lease
// expires, and for as long as most of the sample does not answer.
type Monitor struct {
	reactor *reactor.Reactor
	table   *directory.Table
	gossip  *directory.Gossip
	router  *routing.Router

	current    *check // The running or last one.
	retryCount int
	checkTimer *reactor.Timer
	// isAdmitted is false from a start or a pause until a check has ended. Until then the peer answers no group request.
	isAdmitted bool
	// lease is the last check that most of the sample answered, or nil.
	lease *check
	// lastConnected is check.connected of the last check that has ended, or nil after a pause that outlasted a lease.
	lastConnected []protocol.PeerID
	// lastDuration is that of the call that last completed a majority. It delays the hedge, so that a slow sample gets no more calls.
	lastDuration time.Duration

	tickedAt reactor.Stamp

	// confirmations wait for a check that has not started.
	confirmations      []func(isConnected bool)
	confirmationBudget tokenbucket.Bucket

	// heldRequests are the group requests that wait for the first check after a pause, during which isResuming is set.
	heldRequests []func()
	isResuming   bool

	proxiedCount int
	withdrawal   *withdrawal // Nil unless this peer is revoked.

	// Until unverifiedUntil, the peer does not count as connected for a client.
	unverifiedUntil reactor.Instant
}

// check is one round of GetView calls.
type check struct {
	startedAt         reactor.Stamp
	timer             *reactor.Timer
	hedgeDelay        time.Duration
	isHedged          bool // It has asked substitutes, so its timer asks all of unasked.
	hasEnded          bool
	awaitsLateReplies bool // It has ended without a majority, which its pending calls can still complete.
	sample            []protocol.PeerID
	unasked           []protocol.PeerID
	pendingCount      int
	answeredCount     int
	connected         []protocol.PeerID // Those that answered as connected.
	unresponsive      []protocol.PeerID
	confirmations     []func(isConnected bool)
	proxies           []protocol.PeerID // Those that would pass on the requests of this peer, which is revoked.
}

func (c *check) isMajority(peerCount int) bool { return 2*peerCount > len(c.sample) }

// NewMonitor starts the first check. The handler of GroupRequest must already be registered.
func NewMonitor(r *reactor.Reactor, table *directory.Table, gossip *directory.Gossip, router *routing.Router) *Monitor {
	m := &Monitor{reactor: r, table: table, gossip: gossip, router: router, tickedAt: reactor.NewStamp(r)}
	m.checkTimer, m.confirmationBudget = r.NewTimer(m.repeatCheck), confirmationBudget
	var ticker *reactor.Timer
	ticker = r.RunAfter(tickInterval, func() {
		ticker.Reset(tickInterval)
		m.detectPause()
	})
	// A peer that denies an exchange may be the only reachable one that knows why.
	gossip.ObserveDenials(func(peer protocol.PeerID) { m.askPeer(peer, func(protocol.Message) {}) })
	table.Observe(func(change directory.Change) {
		if change.Kind == directory.ChangeRoute && m.isIdle() && m.needsLease() {
			m.checkTimer.Reset(0)
		}
	})
	reactor.Handle(r, m.handleGetView)
	reactor.Intercept(r, m.interceptGroupRequest)
	m.startCheck()
	return m
}

// RecordReboot declares that the peer has started with replicas that may come from a backup. If their whole configuration
// was restored with them, only other peers know that their group has left it. So for as long as a client may rely
// on a comparison of views from before the start, the peer answers as isolated, and confirms no comparison.
func (m *Monitor) RecordReboot() { m.unverifiedUntil = m.reactor.GetNow() + timing.StandingLease }

func (m *Monitor) isUnverified() bool { return m.reactor.GetNow() < m.unverifiedUntil }

// detectPause must precede each answer, because a request can be the first event after a pause.
func (m *Monitor) detectPause() {
	pause := m.tickedAt.GetAge(m.reactor)
	m.tickedAt = reactor.NewStamp(m.reactor)
	if pause >= timing.StandingLease {
		m.lastConnected = nil
	}
	if pause >= minPauseDuration {
		m.isAdmitted, m.isResuming, m.lease, m.retryCount = false, true, nil, 0
		if !m.isIdle() {
			m.startCheck()
		}
	}
}

func (m *Monitor) isConnected() bool {
	return m.lease != nil && m.lease.startedAt.GetAge(m.reactor) < timing.StandingLease
}

// needsLease reports whether this peer is a witness, or the checks of others depend on it for lack of witnesses.
func (m *Monitor) needsLease() bool {
	self := m.reactor.Self
	return m.table.Routes.GetReplicaCount(self) > 0 || m.table.Routes.GetWitnessCount() < directory.SampleSize && !m.table.Peers.IsOutboundOnly(self)
}

// isIdle reports whether no check is running or scheduled. Only a client, a pause or a new replica then starts one.
func (m *Monitor) isIdle() bool {
	return m.current.hasEnded && !m.current.awaitsLateReplies && !m.checkTimer.IsRunning()
}

// repeatCheck spares the smaller side of a lasting split most of its calls. The first answer from the other side starts a full check.
func (m *Monitor) repeatCheck() {
	round := m.current
	if m.retryCount == 0 && !m.needsLease() && len(m.confirmations) == 0 {
		return
	}
	if m.retryCount < fullCheckCount || !m.isAdmitted || m.isRevoked() || len(round.unresponsive) == 0 ||
		!slices.Equal(round.sample, m.table.SamplePeers(m.reactor.Self)) {
		m.startCheck()
		return
	}
	m.checkTimer.Reset(m.reactor.AddJitter(checkBackoff.GetDelay(m.retryCount)))
	m.retryCount++
	for range probedPeerCount {
		m.askPeer(round.unresponsive[m.reactor.Random.IntN(len(round.unresponsive))], func(reply protocol.Message) {
			if _, isView := reply.(*protocol.View); isView && m.current == round {
				m.startCheck()
			}
		})
	}
}

func (m *Monitor) startCheck() {
	// The sample is constant, because a minority would otherwise draw until it seemed to be connected.
	origin := m.reactor.Self
	if m.isRevoked() && m.current != nil && len(m.current.proxies) == 0 {
		origin = protocol.PeerID(m.reactor.Random.Uint64())
	}
	sample := m.table.SamplePeers(origin)
	if m.current != nil {
		m.current.timer.Stop()
		if len(m.current.proxies) > 0 {
			sample = m.current.proxies[:min(len(m.current.proxies), proxyCount)]
		}
	}
	round := &check{startedAt: reactor.NewStamp(m.reactor), sample: sample, pendingCount: len(sample), unresponsive: slices.Clone(sample)}
	round.confirmations = m.takeConfirmations()
	first := m.selectMajority(sample)
	round.unasked = slices.DeleteFunc(slices.Clone(sample), func(peer protocol.PeerID) bool { return slices.Contains(first, peer) })
	m.current, round.timer = round, m.reactor.RunAfter(checkPeriod, m.continueCheck)
	round.hedgeDelay = min(m.reactor.ScaleTimeout(hedgeDelay), 2*checkPeriod)
	if len(round.confirmations) > 0 {
		round.hedgeDelay = min(m.reactor.ScaleTimeout(hedgeDelay/4), checkPeriod)
	}
	if len(round.unasked) > 0 {
		round.timer.Reset(m.lastDuration + round.hedgeDelay)
	}
	m.checkTimer.Stop()
	m.askSample(first)
}

// selectMajority returns the peers that a check asks first. A majority that answers as connected ends a check, so it
// returns the one that did so last time, with substitutes for those that have left the sample. Without one it returns the sample.
func (m *Monitor) selectMajority(sample []protocol.PeerID) []protocol.PeerID {
	if m.isRevoked() || 2*len(m.lastConnected) <= len(sample) {
		return sample
	}
	kept := slices.DeleteFunc(slices.Clone(m.lastConnected), func(peer protocol.PeerID) bool { return !slices.Contains(sample, peer) })
	substitutes := slices.DeleteFunc(slices.Clone(sample), func(peer protocol.PeerID) bool { return slices.Contains(kept, peer) })
	return append(kept, substitutes...)[:min(len(sample)/2+1, len(sample))]
}

func (m *Monitor) askSample(peers []protocol.PeerID) {
	round, askedAt := m.current, m.reactor.GetNow()
	for _, peer := range peers {
		m.askPeer(peer, func(reply protocol.Message) {
			if m.current == round {
				m.recordReply(peer, reply, askedAt)
			}
		})
	}
}

// continueCheck asks substitutes for the late peers, then the rest of the sample, and then ends the check.
func (m *Monitor) continueCheck() {
	switch round := m.current; {
	case len(round.unasked) == 0:
		m.finishCheck()
	case round.isHedged:
		m.askSubstitutes(len(round.unasked))
	default:
		m.askSubstitutes(substituteCount * (round.pendingCount - len(round.unasked)))
	}
}

// askSubstitutes asks up to count more peers. The rest follow within hedgeDelay, and the last get a whole checkPeriod.
func (m *Monitor) askSubstitutes(count int) {
	round := m.current
	count = min(count, len(round.unasked))
	substitutes := round.unasked[:count]
	round.unasked, round.isHedged = round.unasked[count:], true
	if len(round.unasked) == 0 {
		round.timer.Reset(checkPeriod)
	} else {
		round.timer.RunWithin(min(round.hedgeDelay, hedgeDelay))
	}
	m.askSample(substitutes)
}

// askPeer merges what the peer knows about this one and its groups. It passes the reply to done, or nil.
func (m *Monitor) askPeer(peer protocol.PeerID, done func(protocol.Message)) {
	reactor.CallInBackground(m.reactor, peer, m.createViewRequest(), callTimeout, func(reply protocol.Message, _ error) {
		switch reply := reply.(type) {
		case *protocol.View:
			m.exchangeOrders(peer)
			m.fetchNewerRoutes(peer, reply, done)
			return
		case *protocol.Revocation:
			m.mergeRevocation(peer, reply)
		}
		done(reply)
	})
}

// fetchNewerRoutes passes a view to done once the table has every generation that it names.
func (m *Monitor) fetchNewerRoutes(peer protocol.PeerID, view *protocol.View, done func(protocol.Message)) {
	request := &protocol.GetView{}
	for _, known := range view.Generations {
		if known.Generation > m.table.Routes.GetGroupConfig(known.Group).Position.GetGeneration() && len(request.Groups) < protocol.MaxViewGroupCount {
			request.Groups = append(request.Groups, known.Group)
		}
	}
	if len(request.Groups) == 0 {
		done(view)
		return
	}
	reactor.CallInBackground(m.reactor, peer, request, callTimeout, func(next *protocol.View, err error) {
		if err == nil && len(slices.DeleteFunc(next.Routes, func(route protocol.GroupConfig) bool { return !m.table.Routes.MergeGroupConfig(route) })) > 0 {
			m.fetchNewerRoutes(peer, next, done)
		} else {
			done(nil)
		}
	})
}

func (m *Monitor) recordReply(peer protocol.PeerID, reply protocol.Message, askedAt reactor.Instant) {
	round := m.current
	round.pendingCount--
	switch reply := reply.(type) {
	case *protocol.View:
		round.unresponsive = slices.DeleteFunc(round.unresponsive, func(other protocol.PeerID) bool { return other == peer })
		round.answeredCount++
		if reply.IsConnected {
			round.connected = append(round.connected, peer)
		}
		if round.answeredCount == len(round.sample)/2+1 {
			m.lastDuration = m.reactor.GetNow() - askedAt
		}
	case *protocol.Revocation:
		// A peer that has not yet heard that the revocation is void still answers with it.
		if reply.IsProxy && m.isRevoked() {
			round.proxies = append(round.proxies, peer)
			m.router.SetProxies(round.proxies)
		}
	}
	// Peers that have only just returned may answer first, so their answers alone do not end a check early.
	if round.pendingCount == 0 || round.hasEnded || round.isMajority(len(round.connected)) {
		m.finishCheck()
	} else if len(round.unasked) > 0 && !slices.Contains(round.connected, peer) {
		m.askSubstitutes(1)
	}
	m.resolveConfirmations()
}

// finishCheck runs again after each late reply.
func (m *Monitor) finishCheck() {
	round := m.current
	isFirstEnd := !round.hasEnded
	round.hasEnded, m.lastConnected = true, round.connected
	round.timer.Stop()
	m.isAdmitted = m.isAdmitted || round.answeredCount > 0 || m.gossip.HasNeighbor()
	if round.isMajority(round.answeredCount) && !m.isRevoked() {
		m.lease, m.retryCount, round.awaitsLateReplies = round, 0, false
		renewalAge := minRenewalAge + time.Duration(uint64(m.reactor.Self)%uint64(maxRenewalAge-minRenewalAge))
		m.checkTimer.Reset(max(0, round.startedAt.Monotonic+renewalAge-m.reactor.GetNow()))
	} else if isFirstEnd || round.awaitsLateReplies {
		if isFirstEnd {
			round.awaitsLateReplies = m.retryCount == 0 && m.isAdmitted && (m.isConnected() || !m.needsLease()) && !m.isRevoked()
			m.retryCount++
		}
		// Another check would only add to the load of a slow sample.
		round.awaitsLateReplies = round.awaitsLateReplies && round.isMajority(round.answeredCount+round.pendingCount)
		if !round.awaitsLateReplies {
			m.checkTimer.RunWithin(m.reactor.AddJitter(checkBackoff.GetDelay(m.retryCount - 1)))
		}
	}
	m.releaseRequests()
	m.resolveConfirmations()
}
