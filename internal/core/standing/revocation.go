package standing

import (
	"slices"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// A revoked peer keeps checking its standing. The peers that answer with its revocation are its proxies: they pass
// its requests on to the groups, and tell it which groups have removed it. A peer that answers with a view instead
// either lacks the revocation or knows that it is void, and an exchange of orders settles which.

// Replicas are the suspended replicas of a revoked peer.
type Replicas interface {
	ListRoutePositions() []protocol.GroupPosition
	DeleteSuspendedReplicas([]protocol.GroupID)
}

// withdrawal is the state of a peer between BeginRevocation and EndRevocation.
type withdrawal struct {
	replicas           Replicas
	restoreHandlers    func()
	isExchangingOrders bool
}

func (m *Monitor) isRevoked() bool { return m.table.Orders.IsRevoked(m.reactor.Self) }

func (m *Monitor) newRevokedError() *protocol.Error {
	return protocol.NewError(protocol.CodeUnreachable, "peer %s is revoked", m.reactor.Self)
}

// BeginRevocation makes a revoked peer refuse every request, except that it tells others of their own revocations.
func (m *Monitor) BeginRevocation(replicas Replicas) {
	m.withdrawal = &withdrawal{replicas: replicas, restoreHandlers: m.reactor.RefuseRequests(m.newRevokedError(), &protocol.GetView{})}
	m.retryCount = 0
	m.startCheck()
}

// EndRevocation undoes BeginRevocation. As after a start, the peer answers no group request until a check has ended.
func (m *Monitor) EndRevocation() {
	m.withdrawal.restoreHandlers()
	m.withdrawal, m.current.proxies = nil, nil
	m.isAdmitted, m.lease, m.lastConnected, m.retryCount = false, nil, nil, 0
	m.startCheck()
}

// createViewRequest returns the request of a check, in which a revoked peer asks about the groups of its replicas.
func (m *Monitor) createViewRequest() *protocol.GetView {
	if m.withdrawal == nil {
		return &protocol.GetView{}
	}
	return &protocol.GetView{KnownRoutes: m.withdrawal.replicas.ListRoutePositions()}
}

// exchangeOrders runs with one peer at a time, because a long absence can leave megabytes of orders to pull.
func (m *Monitor) exchangeOrders(peer protocol.PeerID) {
	if current := m.withdrawal; current != nil && !current.isExchangingOrders {
		current.isExchangingOrders = true
		directory.SynchronizeOrders(m.reactor, m.table, peer, func(error) { current.isExchangingOrders = false })
	}
}

// mergeRevocation applies the reply of a peer that knows this one as revoked.
func (m *Monitor) mergeRevocation(peer protocol.PeerID, revocation *protocol.Revocation) {
	if revocation.IsProxy {
		m.table.PreferContact(peer) // The revocation makes this peer erase most addresses.
	}
	// The contact of a retired peer outranks every record of that peer, and this table may gossip again.
	m.table.Peers.MergeContacts(slices.DeleteFunc(revocation.Contacts, func(contact protocol.PeerRecord) bool { return contact.State == protocol.PeerLeft }))
	for _, order := range revocation.Orders {
		if _, err := m.table.MergeOrder(order); err != nil {
			m.reactor.Logger.Warn("a peer sent an invalid order", "remote_id", peer, "error", err)
		}
	}
	if m.withdrawal != nil {
		m.withdrawal.replicas.DeleteSuspendedReplicas(revocation.FormerGroups)
	}
}

// getRevocation returns the reply to the GetView of a caller that is revoked or has expired.
func (m *Monitor) getRevocation(caller protocol.Caller, query *protocol.GetView) protocol.Message {
	order, isRevoked := m.table.Orders.GetRevocation(caller.ID)
	if caller.Role != protocol.RolePeer || !isRevoked {
		return protocol.NewCredentialDenial(caller)
	}
	revocation := &protocol.Revocation{Orders: []protocol.SignedOrder{order}, IsProxy: !m.isRevoked()}
	if salvage := m.table.Orders.GetSalvage(caller.ID); salvage.Serial != 0 {
		revocation.Orders, revocation.Contacts = append(revocation.Orders, salvage.Order), m.table.Peers.AppendContacts(nil, salvage.Receiver)
	}
	for _, known := range query.KnownRoutes {
		// An older route may precede the caller's recruitment.
		if route := m.table.Routes.GetGroupConfig(known.Group); route.Position >= known.Position && !route.HasPeer(caller.ID) {
			revocation.FormerGroups = append(revocation.FormerGroups, known.Group)
		}
	}
	return revocation
}
