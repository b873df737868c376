package recovery

import (
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// peerConcurrency bounds the peers that were first asked less than peerSlotTimeout ago and have not answered.
	// A peer that is asleep therefore delays the others for a fraction of the reply timeout.
	peerConcurrency = 256
	peerSlotTimeout = 500 * time.Millisecond
	// retryDelay is the pause after a refusal for overload, which lasts only while that peer waits for its disk.
	retryDelay = 100 * time.Millisecond
	// diskTimeoutFactor extends the reply timeout of a peer that has answered the poll, because the later requests wait for its disk.
	diskTimeoutFactor = 3
	// groupsPerReplyTimeout scales the timeout of a poll. All replies share the caller's downlink, and their total size is proportional to the groups.
	groupsPerReplyTimeout = 64
)

// listPeers returns the sorted IDs of the known peers whose record isSelected accepts.
func (r *Run) listPeers(isSelected func(protocol.PeerRecord) bool) []protocol.PeerID {
	peers := []protocol.PeerID{}
	for record := range r.config.Table.Peers.IterateAllRecords {
		if isSelected(record) {
			peers = append(peers, record.ID)
		}
	}
	return peers
}

// listUnretiredPeers returns every peer that may have a copy or a replica, however long it has been absent.
// Only a revocation or the peer's own departure removes it, so a split cannot pass for a loss. It omits skippedPeers.
func (r *Run) listUnretiredPeers() []protocol.PeerID {
	return excludePeers(r.listPeers(func(record protocol.PeerRecord) bool { return !r.config.Table.Peers.IsRetired(record.ID) }), r.skippedPeers)
}

// listRevokedPeers omits the peers that left with an empty disk.
func (r *Run) listRevokedPeers() []protocol.PeerID {
	peers := append(r.config.Table.Orders.ListRemovedPeers(), r.listPeers(func(record protocol.PeerRecord) bool {
		return r.config.Table.Orders.IsRevoked(record.ID) && record.State != protocol.PeerLeft
	})...)
	slices.Sort(peers)
	return slices.Compact(peers)
}

func (r *Run) listResponsivePeers() []protocol.PeerID {
	return slices.DeleteFunc(r.listUnretiredPeers(), func(peer protocol.PeerID) bool { return r.unresponsivePeers[peer] })
}

// visitPeers calls visit for each of peers, and then runs done. A peer for which visit fails becomes unresponsive.
func (r *Run) visitPeers(peers []protocol.PeerID, visit func(peer protocol.PeerID, done func(error)), done func()) {
	remainingCount := len(peers) + 1
	countDown := func() {
		remainingCount--
		if remainingCount == 0 {
			done()
		}
	}
	visitItems(peers, peerConcurrency, func(peer protocol.PeerID, releaseSlot func()) {
		slotTimer := r.config.Reactor.RunAfter(peerSlotTimeout, releaseSlot)
		visit(peer, func(err error) {
			if err != nil {
				r.unresponsivePeers[peer] = true
			}
			if slotTimer.IsRunning() {
				slotTimer.Reset(0)
			}
			countDown()
		})
	}, countDown)
}

// callPeer sends an idempotent request, and ends within its timeout. It repeats the request
// while the peer is overloaded, and once after a failed connection, because a pooled one may be stale.
func callPeer[Reply protocol.Message](r *Run, peer protocol.PeerID, request protocol.Message, done func(Reply, error)) {
	events := r.config.Reactor
	deadline, hasReconnected := events.GetNow()+r.config.ReplyTimeout, false
	if r.polledPeers[peer] {
		deadline += (diskTimeoutFactor - 1) * r.config.ReplyTimeout
	}
	if poll, isPoll := request.(*protocol.PollGroups); isPoll {
		deadline += time.Duration(len(poll.Groups)/groupsPerReplyTimeout) * r.config.ReplyTimeout
	}
	var sendRequest func()
	sendRequest = func() {
		reactor.Call(events, peer, request, deadline-events.GetNow(), func(reply Reply, err error) {
			switch code := protocol.GetCode(err); {
			case events.GetNow()+retryDelay >= deadline:
				done(reply, err)
			case code == protocol.CodeUnreachable && !hasReconnected:
				hasReconnected = true
				sendRequest()
			case code == protocol.CodeOverloaded:
				events.RunAfter(retryDelay, sendRequest)
			default:
				done(reply, err)
			}
		})
	}
	sendRequest()
}

// discoverPeers pulls the directory from every peer, including those that it learns of on the way.
// One peer's directory may lack a recent joiner, whose objects the finished recovery would report as absent.
func (r *Run) discoverPeers(done func()) {
	isAsked := map[protocol.PeerID]bool{}
	var askNewPeers func()
	askNewPeers = func() {
		peers := slices.DeleteFunc(r.listUnretiredPeers(), func(peer protocol.PeerID) bool { return isAsked[peer] })
		if len(peers) == 0 {
			done()
			return
		}
		r.visitPeers(peers, func(peer protocol.PeerID, done func(error)) {
			isAsked[peer] = true
			callPeer(r, peer, &protocol.Ping{}, func(_ *protocol.Done, err error) {
				if err != nil {
					done(err)
					return
				}
				r.pingedPeers[peer] = true
				directory.Synchronize(r.config.Reactor, r.config.Table, peer, done)
			})
		}, askNewPeers)
	}
	askNewPeers()
}
