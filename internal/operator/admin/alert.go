package admin

import (
	"context"
	"slices"

	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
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
		if address, _, err := roster.ParseAddress(peer.Address); err == nil && !peer.State.IsRetired() {
			byAddress := roster.PeerReference{Address: address}
			matches[byAddress] = append(matches[byAddress], peer.ID)
		}
	}
	var ids []protocol.PeerID
	for _, reference := range references {
		if a.isKnownPeer(reference.ID) {
			ids = append(ids, reference.ID)
		} else if len(matches[reference]) == 0 {
			return nil, protocol.NewError(protocol.CodeInvalid, "%s is not a peer of the archive: 'custody peers' lists them", reference)
		}
		ids = append(ids, matches[reference]...)
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

func (a *Admin) isKnownPeer(id protocol.PeerID) bool {
	return readTable(a, func(table *directory.Table) bool {
		_, isKnown := table.GetPeer(id)
		return isKnown
	})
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
	var result AlertResult
	result.Peers, _ = a.listPeersInScope(scope)
	switch {
	case len(result.Peers) > 0:
	case scope.Domain == "":
		return result, protocol.NewError(protocol.CodeInvalid, "each listed peer has left or is revoked: 'custody peers' shows their states")
	case kind == protocol.OrderAlert:
		if err := a.checkHolderDomain(ctx, scope.Domain); err != nil {
			return result, err
		}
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

// listPeersInScope returns sorted IDs of peers that are not retired. expired has the others whose domain is unknown, if scope has a domain.
func (a *Admin) listPeersInScope(scope AlertScope) (ids, expired []protocol.PeerID) {
	ids = slices.DeleteFunc(slices.Clone(scope.Peers), func(id protocol.PeerID) bool { return !a.isKnownPeer(id) || a.isRetiredPeer(id) })
	if scope.Domain != "" {
		expired = slices.DeleteFunc(a.listExpiredPeers(), func(id protocol.PeerID) bool { return slices.Contains(ids, id) })
		for _, peer := range a.ListKnownPeers() {
			if peer.Domain == scope.Domain && !peer.State.IsRetired() {
				ids = append(ids, peer.ID)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), expired
}

func (a *Admin) isRetiredPeer(id protocol.PeerID) bool {
	return readTable(a, func(table *directory.Table) bool { return table.IsRetired(id) })
}

// selectExpiredHolders returns those of the expired peers that hold objects or kept versions, and that no group knows to be outside domain.
func (s *groupSweep) selectExpiredHolders(expired []protocol.PeerID, domain string) (ids []protocol.PeerID) {
	for _, id := range expired {
		if load := s.loads[id]; load.getCopyCount() > 0 && (load.domain == "" || load.domain == domain) {
			ids = append(ids, id)
		}
	}
	return ids
}

// checkHolderDomain returns an error unless a group records an absent holder in domain.
func (a *Admin) checkHolderDomain(ctx context.Context, domain string) error {
	sweep, err := a.sweepGroups(ctx, protocol.GetGroupStatus{IncludeHolders: true})
	if err != nil {
		return err
	}
	for _, load := range sweep.loads {
		if load.domain == domain {
			return nil
		}
	}
	return protocol.NewError(protocol.CodeInvalid, "no current peer has the domain %q: 'custody peers' lists the domains", domain)
}
