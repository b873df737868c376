package directory

import (
	"bytes"

	"custody/internal/protocol"
)

// orderRank totally orders orders, including two with one serial.
type orderRank struct {
	serial uint64
	digest digest
}

func (r orderRank) isLess(other orderRank) bool {
	return r.serial < other.serial || r.serial == other.serial && r.digest < other.digest
}

// orderEffects is the fold of all orders in rank order. It consists of last-writer-wins
// registers and grow-only sets, so a late order needs no replay of the others.
type orderEffects struct {
	lastSerial        uint64
	settings          Settings
	settingRanks      [len(settingAssignments)]orderRank
	targetFormat      protocol.FormatVersion
	allowsGroupGrowth bool
	peerAlerts        map[protocol.PeerID]alertRegister
	domainAlerts      map[string]alertRegister // By protocol.GetTextKey.
	salvages          map[protocol.PeerID]Salvage
	draining          map[protocol.PeerID]bool
	revoked           revokedSet
	collections       collectionEffects

	suspended          map[protocol.PeerID]bool
	revokedByAuthority map[protocol.PeerID]bool
	upheldOrders       map[orderHash]bool
}

func newOrderEffects(archive Archive) orderEffects {
	return orderEffects{
		settings:     Settings{Epoch: archive.Epoch},
		peerAlerts:   map[protocol.PeerID]alertRegister{},
		domainAlerts: map[string]alertRegister{},
		salvages:     map[protocol.PeerID]Salvage{},
		draining:     map[protocol.PeerID]bool{},
		revoked:      revokedSet{buckets: map[uint16][]revokedEntry{}},

		suspended:          map[protocol.PeerID]bool{},
		revokedByAuthority: map[protocol.PeerID]bool{},
		upheldOrders:       map[orderHash]bool{},
	}
}

// applyOrder takes the decoded form of stored, which has the given index in Orders.stored.
func (e *orderEffects) applyOrder(order *protocol.Order, stored storedOrder, index int32) {
	rank := orderRank{serial: order.Serial, digest: stored.digest}
	e.lastSerial = max(e.lastSerial, order.Serial)
	for settingIndex, assignment := range settingAssignments {
		if order.ChangesSetting(assignment.setting) && e.settingRanks[settingIndex].isLess(rank) {
			assignment.assignValue(&e.settings, order)
			e.settingRanks[settingIndex] = rank
		}
	}
	for _, id := range order.Peers {
		e.applyToPeer(order, rank, id)
	}
	if order.Domain != "" {
		recordAlert(e.domainAlerts, protocol.GetTextKey(order.Domain), order, rank)
	}
	switch order.Kind {
	case protocol.OrderFormat:
		e.targetFormat = max(e.targetFormat, order.Format)
		e.allowsGroupGrowth = e.allowsGroupGrowth || order.AllowsGroupGrowth
		e.settings.HasParityFormat = e.targetFormat >= protocol.FormatVersioned
	case protocol.OrderSalvage:
		e.applySalvage(order, stored.signed, rank)
	case protocol.OrderRevoke:
		e.applyRevocation(order, stored.signed.Body, index)
	}
}

func (e *orderEffects) applyRevocation(order *protocol.Order, body []byte, index int32) {
	ids := packIDs(order.Peers)
	if offset := bytes.Index(body, ids); offset >= 0 {
		ids = body[offset:][:len(ids)] // Shares the memory of PackedPeers in the body.
	}
	e.revoked.addList(revokedList{ids: ids, orderIndex: index, removesRecords: order.RemovesRecords})
	if order.Signer == protocol.SignerAuthority {
		e.applyAuthorityRevocation(order)
	}
}

func (e *orderEffects) applyToPeer(order *protocol.Order, rank orderRank, id protocol.PeerID) {
	switch {
	case order.Kind == protocol.OrderDrain && order.Format == protocol.FormatBase && !e.revoked.isRemoved(id):
		e.draining[id] = true
	case order.RemovesRecords && order.Kind == protocol.OrderRevoke:
		delete(e.draining, id) // There may be millions.
	case order.Kind == protocol.OrderSuspend && order.Signer == protocol.SignerAuthority:
		e.suspended[id] = true
	default:
		recordAlert(e.peerAlerts, id, order, rank)
	}
}
