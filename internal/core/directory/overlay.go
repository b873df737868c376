package directory

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// neighborCount is the number of outgoing links that a peer maintains. With its subscribers that is about six, which keeps a random graph connected.
	neighborCount = 3
	// maxSubscriberCount bounds the incoming links. A dropped subscriber still pulls.
	maxSubscriberCount = 16
	// subscriptionPeriod exceeds the longest time between two exchanges with one neighbor.
	subscriptionPeriod = time.Minute
	// backlogInterval is the maximum delay of the round that follows a change that was not pushed. Changes of one entry within it travel as one.
	backlogInterval = 3 * time.Second

	// A round also probes a random peer with probability minProbeProbability, or more often if the archive
	// would otherwise make fewer than minProbesPerRound probes. Probes are what reconnects a split overlay.
	minProbeProbability = 1.0 / 6
	minProbesPerRound   = 32
	// candidateScanLength bounds the records that one choice of a neighbor examines.
	candidateScanLength = 256
)

var (
	// roundBackoff is the interval between anti-entropy rounds.
	roundBackoff = reactor.Backoff{Min: time.Second, Max: 10 * time.Second}
	// refillBackoff is the pause between attempts to find a neighbor.
	refillBackoff = reactor.Backoff{Min: 50 * time.Millisecond, Max: 2 * time.Second}
)

// overlay maintains a peer's gossip links: the neighbors that it chose, and the subscribers that chose it.
type overlay struct {
	reactor     *reactor.Reactor
	table       *Table
	runExchange func(peer protocol.PeerID, done func(error))
	// reportDenial gets each peer that denies an exchange.
	reportDenial func(peer protocol.PeerID)

	neighbors   []protocol.PeerID // Each completed its last exchange. Least recently synchronized first.
	exchanging  []protocol.PeerID // Peers with an exchange in progress.
	subscribers []subscriber      // Oldest first.

	roundTimer         *reactor.Timer
	roundCount         int
	lastRoundAt        reactor.Instant
	refillTimer        *reactor.Timer
	refillFailureCount int
}

type subscriber struct {
	peer      protocol.PeerID
	expiresAt reactor.Instant
}

func newOverlay(r *reactor.Reactor, t *Table, runExchange func(protocol.PeerID, func(error))) *overlay {
	o := &overlay{reactor: r, table: t, runExchange: runExchange, reportDenial: func(protocol.PeerID) {}}
	o.roundTimer = r.RunAfter(r.AddJitter(roundBackoff.Min), o.runRound)
	o.refillTimer = r.RunAfter(0, o.refillNeighbors)
	r.ObserveDisconnects(o.dropLinks)
	return o
}

func (o *overlay) runRound() {
	o.roundCount++
	o.roundTimer.Reset(o.reactor.AddJitter(o.reactor.ScaleTimeout(roundBackoff.GetDelay(o.roundCount))))
	// A probe costs a handshake, so expedited rounds make no more of them.
	probability := minProbeProbability * min(float64(o.reactor.GetNow()-o.lastRoundAt)/float64(roundBackoff.Max), 1)
	o.lastRoundAt = o.reactor.GetNow()
	o.synchronizeNextNeighbor()
	if o.reactor.Random.Float64() < max(probability, minProbesPerRound/float64(o.table.Peers.GetEligibleCount())) {
		if peer, found := o.chooseCandidate(true); found {
			o.synchronizePeer(peer)
		}
	}
	o.refillNeighbors()
}

// refillNeighbors starts one exchange for each missing neighbor.
func (o *overlay) refillNeighbors() {
	for range neighborCount - len(o.neighbors) - len(o.exchanging) {
		peer, found := o.chooseCandidate(false)
		if !found {
			peer, found = o.chooseCandidate(true)
		}
		if found {
			o.synchronizePeer(peer)
		}
	}
}

// chooseCandidate returns a random dialable peer that is not yet a neighbor and may still run.
func (o *overlay) chooseCandidate(allowsUnresponsive bool) (protocol.PeerID, bool) {
	peerCount := o.table.Peers.GetUnexpiredCount()
	if peerCount == 0 {
		return 0, false
	}
	start := o.reactor.Random.IntN(peerCount)
	for step := range min(peerCount, candidateScanLength) {
		id := o.table.Peers.GetPeerIDAt((start + step) % peerCount)
		isUnresponsive := o.reactor.IsSuspect(id) || o.table.Peers.IsReportedAbsent(id)
		isLinked := id == o.reactor.Self || slices.Contains(o.neighbors, id) || slices.Contains(o.exchanging, id)
		if !isLinked && !o.table.Peers.IsOutboundOnly(id) && !o.table.Peers.IsRetired(id) && (allowsUnresponsive || !isUnresponsive) {
			return id, true
		}
	}
	return 0, false
}

func (o *overlay) synchronizeNextNeighbor() {
	if len(o.neighbors) > 0 {
		o.synchronizePeer(o.neighbors[0])
	}
}

// expediteExchange shortens the interval of rounds for as long as changes exceed the budget of pushes.
func (o *overlay) expediteExchange() {
	o.roundTimer.RunWithin(o.reactor.ScaleInterval(backlogInterval))
}

// synchronizePeer runs an exchange. A peer that completes it is a neighbor, and one that fails is not.
func (o *overlay) synchronizePeer(peer protocol.PeerID) {
	if slices.Contains(o.exchanging, peer) || o.table.Orders.IsRevoked(o.reactor.Self) {
		return
	}
	o.exchanging = append(o.exchanging, peer)
	o.runExchange(peer, func(err error) {
		if protocol.GetCode(err) == protocol.CodeDenied {
			o.reportDenial(peer)
		}
		o.exchanging, o.neighbors = removePeer(o.exchanging, peer), removePeer(o.neighbors, peer)
		if err == nil {
			o.neighbors = append(o.neighbors, peer)
			o.neighbors = slices.Delete(o.neighbors, 0, max(0, len(o.neighbors)-neighborCount))
			o.refillFailureCount = 0
		}
		o.scheduleRefill()
	})
}

func (o *overlay) scheduleRefill() {
	if len(o.neighbors) < neighborCount && !o.refillTimer.IsRunning() {
		o.refillTimer.Reset(o.reactor.AddJitter(o.reactor.ScaleInterval(refillBackoff.GetDelay(o.refillFailureCount))))
		o.refillFailureCount++
	}
}

func (o *overlay) dropLinks(peer protocol.PeerID) {
	o.removeSubscriber(peer)
	o.neighbors = removePeer(o.neighbors, peer)
	o.scheduleRefill()
}

func (o *overlay) addSubscriber(peer protocol.PeerID) {
	o.removeSubscriber(peer)
	o.subscribers = append(o.subscribers, subscriber{peer: peer, expiresAt: o.reactor.GetNow() + subscriptionPeriod})
	o.subscribers = slices.Delete(o.subscribers, 0, max(0, len(o.subscribers)-maxSubscriberCount))
}

func (o *overlay) removeSubscriber(peer protocol.PeerID) {
	o.subscribers = slices.DeleteFunc(o.subscribers, func(s subscriber) bool { return s.peer == peer })
}

// listLinks returns the distinct peers that receive pushes.
func (o *overlay) listLinks() []protocol.PeerID {
	if o.table.Orders.IsRevoked(o.reactor.Self) {
		return nil
	}
	links := slices.Clone(o.neighbors)
	for _, s := range o.subscribers {
		if s.expiresAt > o.reactor.GetNow() && !slices.Contains(links, s.peer) {
			links = append(links, s.peer)
		}
	}
	return slices.DeleteFunc(links, o.table.Orders.IsRevoked)
}

func removePeer(peers []protocol.PeerID, peer protocol.PeerID) []protocol.PeerID {
	return slices.DeleteFunc(peers, func(other protocol.PeerID) bool { return other == peer })
}
