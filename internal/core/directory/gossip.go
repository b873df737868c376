package directory

import (
	"slices"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// Gossip keeps a peer's Table consistent with those of the other peers, and answers administrators' pulls.
// Changes are pushed over a sparse random overlay; anti-entropy exchanges deliver those that are lost or exceed the budget.
type Gossip struct {
	table   *Table
	self    protocol.PeerRecord
	overlay *overlay
	pusher  *pusher
}

// NewGossip publishes self, which must pass ValidatePeer, and starts gossiping. A Table has at most one Gossip.
// Whenever the table gets a different record for self.ID, self is published again with a higher revision.
func NewGossip(r *reactor.Reactor, t *Table, self protocol.PeerRecord) *Gossip {
	g := &Gossip{table: t, self: self}
	t.Peers.owner = self.ID
	g.overlay = newOverlay(r, t, func(peer protocol.PeerID, done func(error)) {
		merge := func(entries *protocol.DirectoryEntries) error { return g.pusher.mergeFrom(peer, entries) }
		(&exchange{reactor: r, table: t, peer: peer, isGossip: true, merge: merge, done: done}).compareDigests()
	})
	g.pusher = newPusher(r, t, g.overlay)
	t.Observe(func(change Change) {
		if change.Kind == ChangePeer && change.Peer == self.ID {
			g.publishSelf()
		}
	})
	reactor.Handle(r, g.handleCompare)
	reactor.Handle(r, func(request reactor.Request, query *protocol.CompareParts) {
		request.Reply(t.answerCompareParts(query))
	})
	reactor.Handle(r, func(request reactor.Request, pull *protocol.PullDirectory) { request.Reply(t.answerPull(pull)) })
	reactor.Handle(r, func(request reactor.Request, entries *protocol.DirectoryEntries) {
		request.Reply(g.AnswerPush(request.Caller, entries))
	})
	g.publishSelf()
	return g
}

// ObserveDenials sets a callback that runs when a peer denies an exchange.
func (g *Gossip) ObserveDenials(observer func(peer protocol.PeerID)) {
	g.overlay.reportDenial = observer
}

// HasNeighbor reports whether the last exchange with some peer was complete.
func (g *Gossip) HasNeighbor() bool { return len(g.overlay.neighbors) > 0 }

// ListNeighbors returns the peers whose last exchange was complete, the most recent one last.
func (g *Gossip) ListNeighbors() []protocol.PeerID { return slices.Clone(g.overlay.neighbors) }

// SynchronizePeer runs an exchange with a peer, which then becomes a neighbor.
func (g *Gossip) SynchronizePeer(peer protocol.PeerID) { g.overlay.synchronizePeer(peer) }

// GetSelf returns the record that this peer publishes.
func (g *Gossip) GetSelf() protocol.PeerRecord { return g.self }

// UpdateSelf changes this peer's record, raises its revision and spreads it at once.
// update must not change the ID, and the result must pass ValidatePeer.
func (g *Gossip) UpdateSelf(update func(*protocol.PeerRecord)) {
	update(&g.self)
	g.self.Revision++
	g.publishSelf()
}

// publishSelf makes g.self the table's record of this peer.
func (g *Gossip) publishSelf() {
	known, found := g.table.Peers.GetPeer(g.self.ID)
	if found && known != g.self && known.Revision >= g.self.Revision {
		unreported := known
		unreported.AbsentSince = 0
		isRefutation := unreported == g.self
		g.self.Revision = known.Revision + 1
		if !isRefutation {
			g.self.Revision++ // The record is from an earlier process, so mayHaveRestarted must hold.
		}
	}
	g.table.Peers.MergePeer(g.self)
}

func (g *Gossip) handleCompare(request reactor.Request, compare *protocol.CompareDirectory) {
	if compare.Subscribe && request.Caller.Role == protocol.RolePeer {
		g.overlay.addSubscriber(request.Caller.ID)
	}
	request.Reply(g.table.answerCompare(compare))
}

// AnswerPush merges the entries that caller pushed, and returns the reply.
func (g *Gossip) AnswerPush(caller protocol.Caller, entries *protocol.DirectoryEntries) protocol.Message {
	if caller.Role != protocol.RolePeer && len(entries.Peers)+len(entries.Routes) > 0 {
		return protocol.NewError(protocol.CodeDenied, "role %s of %s does not permit pushing peer records or routes", caller.Role, caller.ID)
	}
	if err := g.pusher.mergeFrom(caller.ID, entries); err != nil {
		return protocol.NewError(protocol.CodeInvalid, "rejected order: %v", err)
	}
	if len(entries.OfferedDigests) > 0 && caller.Role == protocol.RolePeer {
		return g.pusher.answerOffer(entries.OfferedDigests)
	}
	return &protocol.Done{}
}
