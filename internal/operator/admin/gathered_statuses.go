package admin

import (
	"context"
	"slices"
	"sync"

	"custody/internal/core/directory"
	"custody/internal/core/gather"
	"custody/internal/network/session"
	"custody/internal/protocol"
)

// peersPerGatherer peers cost a gatherer one round of handshakes, and 12,000 peers cost this machine fewer than 100.
const peersPerGatherer = 128

// statusLookup waits for the gatherer of a peer, and returns nil if that has supplied no status.
type statusLookup func(protocol.PeerID) *protocol.PeerStatus

// gatherPeerStatuses lets some of the peers in ids ask the others, in the background until ctx ends.
func (a *Admin) gatherPeerStatuses(ctx context.Context, ids []protocol.PeerID) statusLookup {
	var gatherers, targets []protocol.PeerID
	a.session.AccessTable(func(table *directory.Table) {
		for _, id := range ids {
			if len(gatherers)*peersPerGatherer < len(ids) && gather.IsGatherer(table, id) {
				gatherers = append(gatherers, id)
			} else if !table.Peers.IsAbsent(id) {
				targets = append(targets, id)
			}
		}
	})
	if len(targets) < protocol.MinGatherTargetCount {
		gatherers = nil
	}
	results := map[protocol.PeerID]func() []protocol.PeerStatus{}
	for _, gatherer := range gatherers {
		share := targets[:min(len(targets), peersPerGatherer)]
		targets = targets[len(share):]
		awaitStatuses := sync.OnceValue(func() []protocol.PeerStatus { return a.askGatherer(ctx, gatherer, share) })
		go awaitStatuses()
		for _, id := range share {
			results[id] = awaitStatuses
		}
	}
	return func(id protocol.PeerID) *protocol.PeerStatus {
		if awaitStatuses := results[id]; awaitStatuses != nil {
			statuses := awaitStatuses()
			if index := slices.IndexFunc(statuses, func(status protocol.PeerStatus) bool { return status.Record.ID == id }); index >= 0 {
				return &statuses[index]
			}
		}
		return nil
	}
}

// askGatherer makes one attempt, because the caller asks each omitted peer itself.
func (a *Admin) askGatherer(ctx context.Context, gatherer protocol.PeerID, ids []protocol.PeerID) []protocol.PeerStatus {
	call := a.newAbsentPeerCall(gatherer, a.replyTimeout)
	reply, err := session.RunPacedCall(ctx, a.session, call, func(ctx context.Context) (*protocol.GatheredPeerStatuses, error) {
		delegation := a.session.SignDelegation(protocol.Delegation{Gatherer: gatherer, IsForPeerStatus: true})
		return session.Call[*protocol.GatheredPeerStatuses](ctx, a.session, gatherer, &protocol.GatherPeerStatuses{Delegation: delegation, Peers: ids})
	})
	if err != nil {
		return nil
	}
	return reply.Statuses
}
