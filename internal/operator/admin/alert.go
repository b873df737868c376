package admin

import (
	"context"
	"slices"

	"custody/internal/base/concurrency"
	"custody/internal/operator/roster"
	"custody/internal/protocol"
)

// AlertScope selects the peers of an alert: those listed, and every present or future peer of Domain.
type AlertScope struct {
	Peers  []protocol.PeerID
	Domain string // As roster.ParseDomain returns it. Empty means none.
}

// AlertResult reports the delivery of an alert, or of its clearing.
type AlertResult struct {
	Peers []protocol.PeerID `json:"peers"` // Those in scope that are not retired.
	// UnreachablePeers did not confirm that the order is on their disk. They get it by gossip once they reach any other peer.
	UnreachablePeers []protocol.PeerID `json:"unreachable_peers"`
}

// ResolvePeers returns the IDs of the referenced peers. An address denotes every peer that is not retired and last had it.
func (a *Admin) ResolvePeers(references []roster.PeerReference) ([]protocol.PeerID, error) {
	if err := a.checkAdministrator(); err != nil {
		return nil, err
	}
	matches := map[roster.PeerReference][]protocol.PeerID{}
	for _, peer := range a.ListKnownPeers() {
		matches[roster.PeerReference{ID: peer.ID}] = []protocol.PeerID{peer.ID}
		if address, _, err := roster.ParseAddress(peer.Address); err == nil && !peer.State.IsRetired() {
			byAddress := roster.PeerReference{Address: address}
			matches[byAddress] = append(matches[byAddress], peer.ID)
		}
	}
	var ids []protocol.PeerID
	for _, reference := range references {
		if len(matches[reference]) == 0 {
			return nil, protocol.NewError(protocol.CodeInvalid, "%s is not a peer of the archive: 'custody peers' lists them", reference)
		}
		ids = append(ids, matches[reference]...)
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// RaiseAlert puts peers in danger. It publishes the order, and also sends it to each of them directly.
func (a *Admin) RaiseAlert(ctx context.Context, scope AlertScope) (AlertResult, error) {
	return a.deliverAlertOrder(ctx, protocol.OrderAlert, scope)
}

// ClearAlert cancels the earlier alerts on peers. It does not clear a danger that a volunteer reported.
func (a *Admin) ClearAlert(ctx context.Context, scope AlertScope) (AlertResult, error) {
	return a.deliverAlertOrder(ctx, protocol.OrderClearAlert, scope)
}

func (a *Admin) deliverAlertOrder(ctx context.Context, kind protocol.OrderKind, scope AlertScope) (AlertResult, error) {
	result := AlertResult{Peers: a.listPeersInScope(scope)}
	switch {
	case len(result.Peers) > 0:
	case scope.Domain == "":
		return result, protocol.NewError(protocol.CodeInvalid, "each listed peer has left or is revoked: 'custody peers' shows their states")
	case kind == protocol.OrderAlert:
		return result, protocol.NewError(protocol.CodeInvalid, "no current peer has the domain %q: 'custody peers' lists the domains", scope.Domain)
	}
	order := protocol.Order{Kind: kind, Peers: scope.Peers, Domain: scope.Domain}
	signed, err := a.signOrder(order)
	if err != nil {
		return result, err
	}
	var unreachable concurrentSet[protocol.PeerID]
	err = concurrency.RunTasks(ctx,
		func(context.Context) error { return a.spreadOrder(ctx, order, signed) },
		func(context.Context) error {
			// A failure to reach other peers must not cancel these pushes, so they use the outer context.
			return concurrency.VisitItems(ctx, result.Peers, peerConcurrency, func(ctx context.Context, _ int, peer protocol.PeerID) error {
				if a.pushOrder(ctx, peer, signed) != nil {
					unreachable.addElement(peer)
				}
				return nil
			})
		})
	result.UnreachablePeers = unreachable.listSorted()
	return result, err
}

func (a *Admin) listPeersInScope(scope AlertScope) (ids []protocol.PeerID) {
	listed := slices.Sorted(slices.Values(scope.Peers))
	for _, peer := range a.ListKnownPeers() {
		_, isListed := slices.BinarySearch(listed, peer.ID)
		if (isListed || scope.Domain != "" && peer.Domain == scope.Domain) && !peer.State.IsRetired() {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// Evacuation is the progress of some evacuating peers, by their own reports.
type Evacuation struct {
	RemainingPeers       []protocol.PeerID `json:"remaining_peers"` // Those that have not reported an empty disk.
	UnreachablePeerCount int               `json:"unreachable_peer_count"`
	CopyCount            int               `json:"copy_count"` // On the remaining peers that replied, as is ReplicaCount.
	ReplicaCount         int               `json:"seat_count"`
}

// WaitUntilEmpty polls evacuating peers until each has reported a disk without copies and custody logs.
// It calls observe after each round, and returns the last complete round's progress even if ctx ends.
func (a *Admin) WaitUntilEmpty(ctx context.Context, peers []protocol.PeerID, observe func(Evacuation)) (Evacuation, error) {
	progress := Evacuation{RemainingPeers: peers}
	err := pollUntil(ctx, func() (bool, error) {
		polled := progress.RemainingPeers
		statuses := make([]*protocol.PeerStatus, len(polled))
		err := concurrency.VisitItems(ctx, polled, peerConcurrency, func(ctx context.Context, index int, peer protocol.PeerID) error {
			statuses[index], _ = a.GetPeerStatus(ctx, peer, protocol.GetPeerStatus{})
			return nil
		})
		if err != nil {
			return false, err
		}
		progress = summarizeEvacuation(polled, statuses)
		observe(progress)
		return len(progress.RemainingPeers) == 0, nil
	})
	return progress, err
}

// summarizeEvacuation takes one status per peer, which is nil if the peer did not reply.
func summarizeEvacuation(peers []protocol.PeerID, statuses []*protocol.PeerStatus) Evacuation {
	progress := Evacuation{RemainingPeers: []protocol.PeerID{}}
	for index, status := range statuses {
		switch {
		case status == nil:
			progress.UnreachablePeerCount++
		case status.IsEvacuated():
			continue
		default:
			progress.CopyCount += status.Holder.CopyCount
			progress.ReplicaCount += status.Witness.ReplicaCount
		}
		progress.RemainingPeers = append(progress.RemainingPeers, peers[index])
	}
	return progress
}
