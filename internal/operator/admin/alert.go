package admin

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/network/fanout"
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
	// UnreachedPeers are those of UnreachablePeers whose silence may be due to this machine's link or processor.
	UnreachedPeers []protocol.PeerID `json:"unreached_peers,omitempty"`
	// MayLackExpiredHolders means that some peers have expired, and that a group could not tell which of them hold objects in the domain.
	MayLackExpiredHolders bool `json:"-"`
}

// RaiseAlert puts peers in danger. It publishes the order, and also sends it to each of them directly.
// The order names the present peers of the domain by ID too, because a default domain changes with the peer's address.
// Only the groups know the domain of an expired holder. A second order names those, so that a silent group delays no other peer.
func (a *Admin) RaiseAlert(ctx context.Context, scope AlertScope) (result AlertResult, err error) {
	peers := a.listPeersInScope(scope)
	deliverOrder := func(ids []protocol.PeerID) (AlertResult, error) {
		domainPeers := subtractIDs(ids, scope.Peers)
		return a.deliverAlertOrder(ctx, protocol.Order{Kind: protocol.OrderAlert, Peers: slices.Concat(scope.Peers, domainPeers), Domain: scope.Domain, DomainPeers: domainPeers})
	}
	if len(peers.active) > 0 || scope.Domain == "" {
		if result, err = deliverOrder(peers.active); err != nil || len(peers.expired) == 0 {
			return result, err
		}
	}
	sweep, err := a.sweepGroups(ctx, protocol.GetGroupStatus{IncludeHolders: true})
	if err != nil {
		return result, err
	}
	mayLackHolders := len(peers.expired) > 0 && sweep.totals.GroupsWithoutMajority+sweep.totals.RecoveringGroupCount > 0
	if holders := subtractIDs(sweep.listDomainHolders(scope.Domain), peers.active); len(holders) > 0 || mayLackHolders && len(peers.active) == 0 {
		result, err = deliverOrder(append(slices.DeleteFunc(holders, a.isRetiredPeer), peers.active...))
	} else if len(peers.active) == 0 {
		err = protocol.NewError(protocol.CodeInvalid, "no current peer has the domain %q: 'custody peers' lists the domains", scope.Domain)
	}
	result.MayLackExpiredHolders = mayLackHolders
	return result, err
}

// ClearAlert cancels the alerts on peers that it can see. It does not clear a danger that a volunteer reported.
func (a *Admin) ClearAlert(ctx context.Context, scope AlertScope) (AlertResult, error) {
	peers := a.listPeersInScope(scope).active
	// An alerted peer has its alerts, even if the peers from which the local directory comes lack them.
	a.synchronizeWithPeers(ctx, peers[:min(len(peers), orderFanout)])
	peers = slices.Concat(scope.Peers, a.listPeersInScope(scope).active)
	// This order comes first, because a repeated command finds the moved peers only while the domain has its alerts.
	movedOrder := readTable(a, func(table *directory.Table) protocol.Order {
		return table.Orders.CreateMovedPeersClearOrder(scope.Domain, peers)
	})
	var result AlertResult
	if len(a.listPeersInScope(AlertScope{Peers: movedOrder.Peers}).active) > 0 {
		var err error
		if result, err = a.deliverAlertOrder(ctx, movedOrder); err != nil {
			return result, err
		}
	}
	for _, order := range readTable(a, func(table *directory.Table) []protocol.Order { return table.CreateClearOrders(peers, scope.Domain) }) {
		delivered, err := a.deliverAlertOrder(ctx, order)
		result.Peers = sortIDs(append(result.Peers, delivered.Peers...))
		result.UnreachablePeers = sortIDs(append(result.UnreachablePeers, delivered.UnreachablePeers...))
		result.UnreachedPeers = sortIDs(append(result.UnreachedPeers, delivered.UnreachedPeers...))
		if err != nil {
			return result, err
		}
	}
	return result, nil
}

func (a *Admin) deliverAlertOrder(ctx context.Context, order protocol.Order) (AlertResult, error) {
	result := AlertResult{Peers: a.listPeersInScope(AlertScope{Peers: order.Peers, Domain: order.Domain}).active}
	if len(result.Peers) == 0 && order.Domain == "" {
		return result, protocol.NewError(protocol.CodeInvalid, "each listed peer has left or is revoked: 'custody peers' shows their states")
	}
	signed, err := a.signOrder(order)
	if err != nil {
		return result, err
	}
	var unreachable, unreached concurrentSet[protocol.PeerID]
	err = concurrency.RunTasks(ctx,
		func(context.Context) error { return a.spreadOrder(ctx, order, signed) },
		func(context.Context) error {
			// A failure to reach other peers must not cancel these pushes, so they use the outer context.
			return concurrency.VisitItems(ctx, result.Peers, peerConcurrency, func(ctx context.Context, _ int, peer protocol.PeerID) error {
				_, err := callPeer[*protocol.Done](ctx, a, peer, newOrderPush(signed))
				if err != nil {
					unreachable.addElement(peer)
				}
				if errors.Is(err, fanout.ErrNotReached) {
					unreached.addElement(peer)
				}
				return nil
			})
		})
	result.UnreachablePeers, result.UnreachedPeers = unreachable.listSorted(), unreached.listSorted()
	return result, err
}

// scopePeers classifies the peers of an AlertScope. Each list is sorted. Those that have left are in none.
type scopePeers struct {
	active, revoked []protocol.PeerID
	expired         []protocol.PeerID // If the scope has a domain: the other peers, whose domain is unknown.
}

func (a *Admin) listPeersInScope(scope AlertScope) (peers scopePeers) {
	ids := slices.Clone(scope.Peers)
	if scope.Domain != "" {
		peers.expired = subtractIDs(a.listExpiredPeers(), ids)
		for _, peer := range a.ListKnownPeers() {
			if isSameDomain(peer.Domain, scope.Domain) {
				ids = append(ids, peer.ID)
			}
		}
	}
	a.session.AccessTable(func(table *directory.Table) {
		for _, id := range sortIDs(ids) {
			switch record, isKnown := table.Peers.GetPeer(id); {
			case !isKnown || record.State == protocol.PeerLeft:
			case table.Orders.IsRevoked(id):
				peers.revoked = append(peers.revoked, id)
			default:
				peers.active = append(peers.active, id)
			}
		}
	})
	return peers
}

func isSameDomain(left, right string) bool {
	return protocol.GetTextKey(left) == protocol.GetTextKey(right)
}

// sharedAddressSpace is the inside of carrier-grade NATs.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// A router's or a carrier's pool of addresses is usually one block with a prefix of at least these lengths.
const (
	ipv4PoolBitCount = 24
	ipv6PoolBitCount = 56
)

// mayShareAddress reports whether domain is a public IP address behind which peer may be. Its own domain
// is then another address of the same pool, or it is outbound-only and that domain is still its address behind a NAT.
func mayShareAddress(peer protocol.PeerRecord, domain string) bool {
	isInternal := func(address netip.Addr) bool { return address.IsPrivate() || sharedAddressSpace.Contains(address) }
	// Any other name gives the zero address, which is in no range.
	alerted, _ := netip.ParseAddr(domain)
	own, _ := netip.ParseAddr(peer.Domain)
	pool := netip.PrefixFrom(alerted, ipv6PoolBitCount)
	if alerted.Is4() {
		pool = netip.PrefixFrom(alerted, ipv4PoolBitCount)
	}
	return alerted.IsGlobalUnicast() && !isInternal(alerted) && (pool.Contains(own) || isInternal(own) && peer.Reachability.IsOutboundOnly)
}

// selectExpiredHolders returns those of the expired peers that hold objects, kept versions or copies of rebuilt documents, and that no group knows to be outside domain.
func (s *groupSweep) selectExpiredHolders(expired []protocol.PeerID, domain string) (ids []protocol.PeerID) {
	for _, id := range expired {
		if load := s.loads[id]; load.getDiskCopyCount() > 0 && (load.domain == "" || isSameDomain(load.domain, domain)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// listDomainHolders returns the sorted IDs of the absent holders that a group knows to be in domain.
func (s *groupSweep) listDomainHolders(domain string) (ids []protocol.PeerID) {
	for id, load := range s.loads {
		if domain != "" && isSameDomain(load.domain, domain) {
			ids = append(ids, id)
		}
	}
	return sortIDs(ids)
}
