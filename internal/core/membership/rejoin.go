package membership

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// rejoiner serves a peer that has no gossip neighbor, such as one that returns after nearly all the peers that it knew have gone.
// It pings every known address in turn, more of them in each round, and gossips with those that answer.
type rejoiner struct {
	peerContext
	timer      *reactor.Timer
	windowSize int
	cursor     protocol.PeerID
}

// minRejoinInterval paces the rounds of a peer whose dials fail at once.
const minRejoinInterval = time.Second

func startRejoiner(shared peerContext) {
	r := &rejoiner{peerContext: shared, windowSize: 1, cursor: shared.reactor.Self}
	r.timer = r.reactor.RunAfter(pingTimeout, r.runRound)
}

func (r *rejoiner) runRound() {
	if len(r.gossip.ListNeighbors()) > 0 || r.isRevoked() {
		r.windowSize = 1
		r.timer.Reset(r.reactor.AddJitter(minProbeInterval))
		return
	}
	r.windowSize = min(r.windowSize*windowGrowth, r.reactor.ScaleConcurrency(maxWindowSize))
	var candidates []protocol.PeerID
	for id := range r.table.Peers.IterateRing(r.cursor + 1) {
		if len(candidates) == r.windowSize {
			break
		}
		if id != r.reactor.Self && !r.table.Peers.IsOutboundOnly(id) && !r.table.Peers.IsRetired(id) {
			candidates, r.cursor = append(candidates, id), id
		}
	}
	// A peer that has lost its directory may know only addresses that are gone, while others still connect to it.
	for _, id := range r.reactor.ListRecentSenders() {
		if _, isKnown := r.table.Peers.GetPeer(id); !isKnown && r.reactor.IsConnected(id) && !r.table.Peers.IsRetired(id) {
			candidates = append(candidates, id)
		}
	}
	collectResults(candidates, r.pingCandidate, func([]bool) { r.timer.Reset(minRejoinInterval) })
}

func (r *rejoiner) pingCandidate(peer protocol.PeerID, done func(isAlive bool)) {
	r.pingPeer(peer, func(isAlive bool) {
		if isAlive && r.windowSize > 1 {
			r.windowSize = 1 // One exchange brings the whole directory.
			r.gossip.SynchronizePeer(peer)
		}
		done(isAlive)
	})
}
