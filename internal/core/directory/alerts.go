package directory

import (
	"maps"
	"slices"

	"custody/internal/protocol"
)

// Alerts form an observed-remove set: a clear order names the alerts that its signer has seen, and ends no other.
// No clock therefore decides whether an alert is in force.

// alertRegister has the alert and clear orders that name one peer or one domain.
type alertRegister struct {
	alerts []orderRank // Without those that this register clears.
	clears [][]digest  // The ClearedAlerts of each clear order.
	// clearedBelow is the highest rank of a clear order without ClearedAlerts.
	clearedBelow orderRank
}

func (r alertRegister) isCleared(alert orderRank) bool {
	return alert.isLess(r.clearedBelow) || slices.ContainsFunc(r.clears, func(cleared []digest) bool { return slices.Contains(cleared, alert.digest) })
}

// hasAlert reports whether r has an alert that other does not clear.
func (r alertRegister) hasAlert(other alertRegister) bool {
	return slices.ContainsFunc(r.alerts, func(alert orderRank) bool { return !other.isCleared(alert) })
}

func recordAlert[Key comparable](registers map[Key]alertRegister, key Key, order *protocol.Order, rank orderRank) {
	register := registers[key]
	switch {
	case order.Kind == protocol.OrderAlert:
		register.alerts = append(register.alerts, rank)
	case order.Kind != protocol.OrderClearAlert:
		return
	case len(order.ClearedAlerts) > 0:
		register.clears = append(register.clears, order.ClearedAlerts)
	case register.clearedBelow.isLess(rank):
		register.clearedBelow = rank
	}
	register.alerts = slices.DeleteFunc(register.alerts, register.isCleared)
	registers[key] = register
}

// getAlerts returns the registers of a peer and of a domain.
func (o *Orders) getAlerts(id protocol.PeerID, domain string) (byPeer, byDomain alertRegister) {
	if len(o.effects.domainAlerts) > 0 { // Most archives have none, and then need not normalize the domain.
		byDomain = o.effects.domainAlerts[protocol.GetTextKey(domain)]
	}
	return o.effects.peerAlerts[id], byDomain
}

func (o *Orders) listDomainAlerts(domain string) []orderRank {
	_, byDomain := o.getAlerts(0, domain)
	return slices.Clone(byDomain.alerts)
}

// isAlerted reports whether an alert names the peer or its domain, and no clear order for either of them ends it.
func (o *Orders) isAlerted(id protocol.PeerID, domain string) bool {
	byPeer, byDomain := o.getAlerts(id, domain)
	return byPeer.hasAlert(byDomain) || byDomain.hasAlert(byPeer)
}

// CountAlertClears returns a number that grows with each clear order that names a peer or its domain.
func (t *Table) CountAlertClears(id protocol.PeerID) uint64 {
	record, _ := t.Peers.GetPeer(id)
	byPeer, byDomain := t.Orders.getAlerts(id, record.Domain)
	return uint64(len(byPeer.clears)+len(byDomain.clears)) + byPeer.clearedBelow.serial + byDomain.clearedBelow.serial
}

// createClearOrder returns the order that ends the known alerts on peers and on domain, which may be empty.
func (t *Table) createClearOrder(peers []protocol.PeerID, domain string) protocol.Order {
	alerts := t.Orders.listDomainAlerts(domain)
	for _, id := range peers {
		record, _ := t.Peers.GetPeer(id)
		byPeer, byDomain := t.Orders.getAlerts(id, record.Domain)
		alerts = append(append(alerts, byPeer.alerts...), byDomain.alerts...)
	}
	return newClearOrder(peers, domain, alerts)
}

// CreateClearOrders splits the result of createClearOrder, so that the order with domain lists only the alerts on domain.
// It would otherwise end another alert also for each peer that moves into domain later.
func (t *Table) CreateClearOrders(peers []protocol.PeerID, domain string) []protocol.Order {
	order, domainOrder := t.createClearOrder(peers, domain), newClearOrder(peers, domain, t.Orders.listDomainAlerts(domain))
	if domain == "" || len(order.ClearedAlerts) == len(domainOrder.ClearedAlerts) {
		return []protocol.Order{order}
	}
	order.Domain = ""
	return []protocol.Order{order, domainOrder}
}

// CreateMovedPeersClearOrder returns the order that ends the alerts on domain for the peers that they name by ID, except
// for currentPeers. It ends no other alert on those peers. Its Peers is empty if no such order is needed.
func (o *Orders) CreateMovedPeersClearOrder(domain string, currentPeers []protocol.PeerID) protocol.Order {
	alerts, isMoved := o.listDomainAlerts(domain), map[protocol.PeerID]bool{}
	for index, alert := range o.decodeOrders {
		if slices.Contains(alerts, orderRank{alert.Serial, o.stored[index].digest}) {
			for _, id := range alert.DomainPeers {
				isMoved[id] = true
			}
		}
	}
	for _, id := range currentPeers {
		delete(isMoved, id)
	}
	return newClearOrder(slices.Sorted(maps.Keys(isMoved)), "", alerts)
}

// newClearOrder gives the order the serial that directly follows those of alerts, because a
// release that ignores ClearedAlerts ends every alert with a lower serial.
func newClearOrder(peers []protocol.PeerID, domain string, alerts []orderRank) protocol.Order {
	order := protocol.Order{Kind: protocol.OrderClearAlert, Peers: slices.Compact(slices.Sorted(slices.Values(peers))), Domain: domain}
	for _, alert := range alerts {
		order.Serial, order.ClearedAlerts = max(order.Serial, alert.serial+1), append(order.ClearedAlerts, alert.digest)
	}
	slices.Sort(order.ClearedAlerts)
	order.ClearedAlerts = slices.Compact(order.ClearedAlerts)
	return order
}
