// Package membership gives a peer only the work that it has shown it can do.
//
//	detector.go    reports the peers that do not answer as absent
//	report_log.go  puts reports into effect, and checks their budget
//	expiry.go      drops the addresses of those that stay absent
//	rejoin.go      finds the archive again when most known peers are gone
//	health.go      checks this peer's own disk and connections
//	draw.go        draws peers at random
//
// Invariants:
//   - All of this is soft state in the directory. It steers placement, and never decides custody or a quorum.
//   - A peer is reported absent only if two peers fail to reach the same revision of its record. A higher revision ends that.
//   - Only a peer itself announces its fault.
//
// The package is deterministic and performs no I/O of its own.
package membership

import (
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// pingTimeout includes a handshake.
const pingTimeout = 3 * time.Second

// peerContext is what the parts of the package share.
type peerContext struct {
	reactor *reactor.Reactor
	table   *directory.Table
	gossip  *directory.Gossip
}

// StartLiveness starts the detection and expiry of absent peers, and the search for the archive.
func StartLiveness(r *reactor.Reactor, table *directory.Table, gossip *directory.Gossip, listHolders HolderLister) {
	shared := peerContext{r, table, gossip}
	startDetector(shared)
	startRejoiner(shared)
	scheduleExpiry(shared, listHolders, nil)
}

func (c peerContext) pingPeer(peer protocol.PeerID, done func(isAlive bool)) {
	reactor.Call(c.reactor, peer, &protocol.Ping{}, c.reactor.ScalePeerTimeout(peer, pingTimeout), func(_ *protocol.Done, err error) { done(err == nil) })
}

// isRevoked reports whether this peer may no longer take part.
func (c peerContext) isRevoked() bool { return c.table.Orders.IsRevoked(c.reactor.Self) }

// collectResults runs start for all peers at once, and passes their results to done, in the order of peers.
func collectResults[Result any](peers []protocol.PeerID, start func(protocol.PeerID, func(Result)), done func([]Result)) {
	results, pendingCount := make([]Result, len(peers)), len(peers)
	if pendingCount == 0 {
		done(nil)
	}
	for index, peer := range peers {
		start(peer, func(result Result) {
			results[index] = result
			pendingCount--
			if pendingCount == 0 {
				done(results)
			}
		})
	}
}
