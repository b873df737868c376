package directory

import (
	"crypto/ed25519"
	"slices"

	"custody/internal/protocol"
)

const (
	// MaxOrderSize is the largest encoded order, in bytes. It fits 100,000 peer IDs.
	MaxOrderSize = 1 << 20
	// MaxOrderCount is the largest number of orders in a table.
	MaxOrderCount = 1 << 18

	// signaturePrefix keeps a signature made for another purpose from passing as an order.
	signaturePrefix = "custody order v1\x00"
)

type storedOrder struct {
	signed protocol.SignedOrder
	digest digest
}

// SignOrder encodes and signs an order.
func SignOrder(key ed25519.PrivateKey, order protocol.Order) protocol.SignedOrder {
	body := slices.Clone(protocol.Encode(&order))
	return protocol.SignedOrder{Body: body, Signature: ed25519.Sign(key, append([]byte(signaturePrefix), body...))}
}

// GetNextOrderSerial returns a serial above every known one. Deriving it from the
// wall clock also puts it above earlier orders that this table has not received.
func (t *Table) GetNextOrderSerial(now protocol.Timestamp) uint64 {
	return max(t.effects.lastSerial+1, uint64(max(now, 0)))
}

// MergeOrder verifies and applies an order, and reports whether it was new.
// The error has CodeDenied for a wrong signature, and otherwise CodeInvalid.
func (t *Table) MergeOrder(signed protocol.SignedOrder) (bool, error) {
	orderDigest := hashBytes(signed.Body)
	b := t.getOrderBucket(orderDigest)
	if slices.ContainsFunc(b.indexes, func(index int32) bool { return t.orders[index].digest == orderDigest }) {
		return false, nil
	}
	if len(t.orders) == MaxOrderCount {
		return false, protocol.NewError(protocol.CodeInvalid, "the directory has reached its limit of %d orders", MaxOrderCount)
	}
	order, err := verifyOrder(t.archive.OrderKey, signed)
	if err != nil {
		return false, err
	}
	index := int32(len(t.orders))
	t.orders = append(t.orders, storedOrder{signed: signed, digest: orderDigest})
	b.indexes = append(b.indexes, index)
	t.replaceDigest(b, 0, orderDigest)
	t.applyOrder(order, orderRank{serial: order.Serial, digest: orderDigest})
	t.publishChange(Change{Kind: ChangeOrder}, entryKey{ChangeOrder, index}, true)
	return true, nil
}

func verifyOrder(key ed25519.PublicKey, signed protocol.SignedOrder) (order protocol.Order, err error) {
	if len(signed.Body) > MaxOrderSize {
		return order, protocol.NewError(protocol.CodeInvalid, "order has %d bytes, the limit is %d: split it", len(signed.Body), MaxOrderSize)
	}
	if len(key) != ed25519.PublicKeySize || !ed25519.Verify(key, append([]byte(signaturePrefix), signed.Body...), signed.Signature) {
		return order, protocol.NewError(protocol.CodeDenied, "order is not signed with this archive's order key")
	}
	if err := protocol.Decode(signed.Body, &order); err != nil {
		return order, err
	}
	if order.Kind == protocol.OrderSettings && order.Epoch <= 0 {
		return order, protocol.NewError(protocol.CodeInvalid, "settings order has epoch %s, expected a positive duration", order.Epoch)
	}
	return order, nil
}

// applyOrder updates the effects and the eligible count. Only an order for a domain visits every peer.
func (t *Table) applyOrder(order protocol.Order, rank orderRank) {
	t.effects.lastSerial = max(t.effects.lastSerial, order.Serial)
	if order.Kind == protocol.OrderSettings && t.effects.settingsRank.isLess(rank) {
		t.effects.settings, t.effects.settingsRank = Settings{Epoch: order.Epoch, RotationPaused: order.RotationPaused}, rank
	}
	for _, id := range order.Peers {
		wasEligible := t.IsEligible(id)
		t.effects.applyToPeer(order.Kind, rank, id)
		if isEligible := t.IsEligible(id); isEligible && !wasEligible {
			t.eligibleCount++
		} else if wasEligible && !isEligible {
			t.eligibleCount--
		}
	}
	if order.Domain != "" {
		recordAlert(t.effects.domainAlerts, order.Domain, order.Kind, rank)
		t.eligibleCount = 0
		for index := range t.peers {
			t.eligibleCount += t.countEligible(&t.peers[index])
		}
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

// alertRegister is the newest alert or clear order for one peer or domain.
type alertRegister struct {
	rank      orderRank
	isAlerted bool
}

// orderEffects is the fold of all orders in rank order. It consists of last-writer-wins
// registers and grow-only sets, so a late order needs no replay of the others.
type orderEffects struct {
	lastSerial   uint64
	settings     Settings
	settingsRank orderRank
	peerAlerts   map[protocol.PeerID]alertRegister
	domainAlerts map[string]alertRegister
	draining     map[protocol.PeerID]bool
	revoked      map[protocol.PeerID]bool
}

func newOrderEffects(settings Settings) orderEffects {
	return orderEffects{
		settings:     settings,
		peerAlerts:   map[protocol.PeerID]alertRegister{},
		domainAlerts: map[string]alertRegister{},
		draining:     map[protocol.PeerID]bool{},
		revoked:      map[protocol.PeerID]bool{},
	}
}

func (e *orderEffects) applyToPeer(kind protocol.OrderKind, rank orderRank, id protocol.PeerID) {
	switch kind {
	case protocol.OrderDrain:
		e.draining[id] = true
	case protocol.OrderRevoke:
		e.revoked[id] = true
	default:
		recordAlert(e.peerAlerts, id, kind, rank)
	}
}

func recordAlert[Key comparable](registers map[Key]alertRegister, key Key, kind protocol.OrderKind, rank orderRank) {
	if (kind == protocol.OrderAlert || kind == protocol.OrderClearAlert) && registers[key].rank.isLess(rank) {
		registers[key] = alertRegister{rank: rank, isAlerted: kind == protocol.OrderAlert}
	}
}

// isAlerted applies the newer of the orders that name the peer and its domain.
func (e *orderEffects) isAlerted(id protocol.PeerID, domain string) bool {
	byPeer, byDomain := e.peerAlerts[id], e.domainAlerts[domain]
	if byPeer.rank.isLess(byDomain.rank) {
		return byDomain.isAlerted
	}
	return byPeer.isAlerted
}
