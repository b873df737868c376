package directory

import (
	"bytes"
	"slices"

	"custody/internal/protocol"
)

const (
	// MaxOrderSize is the largest encoded order, in bytes. It fits 100,000 peer IDs.
	MaxOrderSize = 1 << 20
	// MaxOrderCount is the largest number of orders in a table, apart from revocations, which have no limit.
	MaxOrderCount = 1 << 18
)

type storedOrder struct {
	signed protocol.SignedOrder
	digest digest
	isVoid bool // The order keeps its index, but is in no bucket and has no effect.
}

// GetNextOrderSerial returns a serial above every known one. Deriving it from the
// wall clock also puts it above earlier orders that this table has not received.
func (t *Table) GetNextOrderSerial(now protocol.Timestamp) uint64 {
	return max(t.effects.lastSerial+1, uint64(max(now, 0)))
}

// MergeOrder verifies and applies an order, and reports whether it was new.
// The error has CodeDenied for a wrong signature or a revoked signer, and otherwise CodeInvalid.
func (t *Table) MergeOrder(signed protocol.SignedOrder) (bool, error) {
	orderDigest := hashBytes(signed.Body)
	b := t.getOrderBucket(orderDigest)
	if slices.ContainsFunc(b.indexes, func(index int32) bool { return t.orders[index].digest == orderDigest }) {
		return false, nil
	}
	order, err := t.archive.verifyOrder(signed)
	switch {
	case err != nil:
		return false, err
	case t.effects.isVoid(&order, signed):
		return false, errVoidOrder
	case len(t.orders)-len(t.effects.revoked.lists) >= MaxOrderCount && order.Kind != protocol.OrderRevoke && order.Signer != protocol.SignerAuthority:
		return false, protocol.NewError(protocol.CodeInvalid, "the directory has reached its limit of %d orders", MaxOrderCount)
	}
	index := int32(len(t.orders))
	signed.Certificate = t.internCertificate(signed.Certificate)
	t.orders = append(t.orders, storedOrder{signed: signed, digest: orderDigest})
	b.indexes = append(b.indexes, index)
	t.replaceDigest(b, 0, orderDigest)
	t.applyOrder(&order, index)
	if order.Signer == protocol.SignerAuthority {
		t.discardVoidOrders()
	}
	t.publishChange(Change{Kind: ChangeOrder}, entryKey{ChangeOrder, uint64(index)}, pushAlways)
	return true, nil
}

// internCertificate lets the orders of one administrator share its certificate, which is larger than most of them.
func (t *Table) internCertificate(certificate []byte) []byte {
	const searchedOrderCount = 64
	for _, stored := range t.orders[max(len(t.orders)-searchedOrderCount, 0):] {
		if bytes.Equal(stored.signed.Certificate, certificate) {
			return stored.signed.Certificate
		}
	}
	return certificate
}

// GetRevocation returns an order that revokes id. MergeOrder can verify it without any other entry.
func (t *Table) GetRevocation(id protocol.PeerID) (protocol.SignedOrder, bool) {
	if index, found := t.effects.revoked.findOrderIndex(id); found {
		return t.orders[index].signed, true
	}
	return protocol.SignedOrder{}, false
}

// ListOrders returns the orders of one kind that are in force.
func (t *Table) ListOrders(kind protocol.OrderKind) (orders []protocol.Order) {
	for _, order := range t.decodeOrders {
		if order.Kind == kind {
			orders = append(orders, *order)
		}
	}
	return orders
}

// decodeOrders yields each order that is not void, with its index in t.orders.
func (t *Table) decodeOrders(yield func(int32, *protocol.Order) bool) {
	for index, stored := range t.orders {
		order, _ := decodeOrder(stored.signed) // MergeOrder has decoded it.
		if !stored.isVoid && !yield(int32(index), &order) {
			return
		}
	}
}

// applyOrder updates the effects and the eligible count. Only an order for a domain or a format visits every peer.
func (t *Table) applyOrder(order *protocol.Order, index int32) {
	rank := orderRank{serial: order.Serial, digest: t.orders[index].digest}
	t.effects.lastSerial = max(t.effects.lastSerial, order.Serial)
	if order.ChangesSetting(protocol.SettingEpoch) && t.effects.epochRank.isLess(rank) {
		t.effects.settings.Epoch, t.effects.epochRank = order.Epoch, rank
	}
	if order.ChangesSetting(protocol.SettingRotation) && t.effects.rotationRank.isLess(rank) {
		t.effects.settings.RotationPaused, t.effects.rotationRank = order.RotationPaused, rank
	}
	for _, id := range order.Peers {
		t.effects.applyToPeer(order, rank, id)
	}
	if order.Kind == protocol.OrderFormat && order.Format > t.effects.targetFormat {
		t.effects.targetFormat = order.Format
		t.updateDomainEligibility(func(string) bool { return true })
	}
	t.effects.applySalvage(order, t.orders[index].signed, rank)
	if order.Kind == protocol.OrderRevoke {
		t.applyRevocation(order, index)
	}
	for _, id := range order.Peers {
		t.updateEligibility(id)
	}
	if order.Domain != "" {
		key := protocol.GetTextKey(order.Domain)
		recordAlert(t.effects.domainAlerts, key, order, rank)
		t.updateDomainEligibility(func(domain string) bool { return protocol.GetTextKey(domain) == key })
	}
}

func (t *Table) updateDomainEligibility(isAffected func(domain string) bool) {
	for record := range t.peers.iterateUnexpired {
		if isAffected(record.Domain) {
			t.updateEligibility(record.ID)
		}
	}
}

func (t *Table) applyRevocation(order *protocol.Order, index int32) {
	ids, body := packIDs(order.Peers), t.orders[index].signed.Body
	if offset := bytes.Index(body, ids); offset >= 0 {
		ids = body[offset:][:len(ids)] // Shares the memory of PackedPeers in the body.
	}
	t.effects.revoked.addList(revokedList{ids: ids, orderIndex: index, removesRecords: order.RemovesRecords})
	if order.RemovesRecords {
		for _, id := range order.Peers {
			t.removePeer(id)
		}
	}
	if order.Signer == protocol.SignerAuthority {
		t.effects.applyAuthorityRevocation(order)
	}
}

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
	lastSerial   uint64
	settings     Settings
	epochRank    orderRank
	rotationRank orderRank
	targetFormat protocol.FormatVersion
	peerAlerts   map[protocol.PeerID]alertRegister
	domainAlerts map[string]alertRegister // By protocol.GetTextKey.
	salvages     map[protocol.PeerID]Salvage
	draining     map[protocol.PeerID]bool
	revoked      revokedSet

	suspended          map[protocol.PeerID]bool
	revokedByAuthority map[protocol.PeerID]bool
	upheldOrders       map[orderHash]bool
}

func newOrderEffects(settings Settings) orderEffects {
	return orderEffects{
		settings:     settings,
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
