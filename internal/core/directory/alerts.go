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

func (e *orderEffects) getDomainAlerts(domain string) alertRegister {
	if len(e.domainAlerts) == 0 {
		return alertRegister{}
	}
	return e.domainAlerts[protocol.GetTextKey(domain)]
}

// isAlerted reports whether an alert names the peer or its domain, and no clear order for either of them ends it.
func (e *orderEffects) isAlerted(id protocol.PeerID, domain string) bool {
	byPeer, byDomain := e.peerAlerts[id], e.getDomainAlerts(domain)
	return byPeer.hasAlert(byDomain) || byDomain.hasAlert(byPeer)
}

// CountAlertClears returns a number that grows with each clear order that names a peer or its domain.
func (t *Table) CountAlertClears(id protocol.PeerID) uint64 {
	record, _ := t.GetPeer(id)
	byPeer, byDomain := t.effects.peerAlerts[id], t.effects.getDomainAlerts(record.Domain)
	return uint64(len(byPeer.clears)+len(byDomain.clears)) + byPeer.clearedBelow.serial + byDomain.clearedBelow.serial
}

// CreateClearOrder returns the order that ends the known alerts on peers and on domain, which may be empty. Its serial
// directly follows theirs, because a release that ignores ClearedAlerts ends every alert with a lower serial.
func (t *Table) CreateClearOrder(peers []protocol.PeerID, domain string) protocol.Order {
	order := protocol.Order{Kind: protocol.OrderClearAlert, Peers: slices.Clone(peers), Domain: domain}
	for _, register := range slices.AppendSeq(slices.Collect(maps.Values(t.effects.peerAlerts)), maps.Values(t.effects.domainAlerts)) {
		for _, alert := range register.alerts {
			order.Serial, order.ClearedAlerts = max(order.Serial, alert.serial+1), append(order.ClearedAlerts, alert.digest)
		}
	}
	domainAlerts := t.effects.getDomainAlerts(domain).alerts
	for index, alert := range t.decodeOrders {
		if slices.Contains(domainAlerts, orderRank{alert.Serial, t.orders[index].digest}) {
			order.Peers = append(order.Peers, alert.DomainPeers...)
		}
	}
	slices.Sort(order.Peers)
	slices.Sort(order.ClearedAlerts)
	order.Peers, order.ClearedAlerts = slices.Compact(order.Peers), slices.Compact(order.ClearedAlerts)
	return order
}
