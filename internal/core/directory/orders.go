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

// Orders has the signed orders of the administrators, and their combined effect.
type Orders struct {
	archive Archive
	feed    *changeFeed
	stored  []storedOrder             // In order of arrival.
	buckets [orderBucketCount][]int32 // Indexes into stored, without those of void orders.
	effects orderEffects

	collectionRevision int
}

type storedOrder struct {
	signed protocol.SignedOrder
	digest digest
	isVoid bool // The order keeps its index, but is in no bucket and has no effect.
}

// GetSettings returns the settings of the newest settings order, or the initial ones.
func (o *Orders) GetSettings() Settings {
	settings := o.effects.settings
	settings.collections = o.effects.collections.epochs
	return settings
}

// SetSettings stores the settings of a View in the partial table of a client, which gets no orders.
func (o *Orders) SetSettings(settings Settings) { o.effects.settings = settings }

// GetTargetFormat returns the highest version of any protocol.OrderFormat. Groups rise to it, and a peer below it is not eligible.
func (o *Orders) GetTargetFormat() protocol.FormatVersion { return o.effects.targetFormat }

// AllowsGroupGrowth reports whether any protocol.OrderFormat lets the groups of a large archive exceed Archive.WitnessCount.
func (o *Orders) AllowsGroupGrowth() bool { return o.effects.allowsGroupGrowth }

// IsRevoked reports whether the certificate of a peer or client was revoked.
func (o *Orders) IsRevoked(id protocol.PeerID) bool { return o.effects.revoked.containsID(id) }

// IsDraining reports whether a drain order names a peer.
func (o *Orders) IsDraining(id protocol.PeerID) bool { return o.effects.draining[id] }

// isRemoved reports whether a revocation has removed the record of a peer.
func (o *Orders) isRemoved(id protocol.PeerID) bool { return o.effects.revoked.isRemoved(id) }

// GetOrderCount returns the number of orders that the table has ever accepted.
func (o *Orders) GetOrderCount() int { return len(o.stored) }

// GetNextOrderSerial returns a serial above every known one. Deriving it from the
// wall clock also puts it above earlier orders that this table has not received.
func (o *Orders) GetNextOrderSerial(now protocol.Timestamp) uint64 {
	return max(o.effects.lastSerial+1, uint64(max(now, 0)))
}

// addOrder verifies, stores and applies an order. It returns nil if the order is known or rejected.
func (o *Orders) addOrder(signed protocol.SignedOrder) (*protocol.Order, error) {
	orderDigest := hashBytes(signed.Body)
	bucketIndex := getOrderBucket(orderDigest)
	if slices.ContainsFunc(o.buckets[bucketIndex], func(index int32) bool { return o.stored[index].digest == orderDigest }) {
		return nil, nil
	}
	order, err := o.archive.verifyOrder(signed)
	switch {
	case err != nil:
		return nil, err
	case o.effects.isVoid(&order, signed):
		return nil, errVoidOrder
	case len(o.stored)-len(o.effects.revoked.lists) >= MaxOrderCount && order.Kind != protocol.OrderRevoke && order.Signer != protocol.SignerAuthority:
		return nil, protocol.NewError(protocol.CodeInvalid, "the directory has reached its limit of %d orders", MaxOrderCount)
	}
	index := int32(len(o.stored))
	signed.Certificate = o.internCertificate(signed.Certificate)
	o.stored = append(o.stored, storedOrder{signed: signed, digest: orderDigest})
	o.buckets[bucketIndex] = append(o.buckets[bucketIndex], index)
	o.feed.replaceDigest(bucketIndex, 0, orderDigest)
	o.applyOrder(&order, index)
	return &order, nil
}

func (o *Orders) applyOrder(order *protocol.Order, index int32) {
	o.effects.applyOrder(order, o.stored[index], index)
	o.MergeCollections(order.Collections, order.KeyGrants)
}

// internCertificate lets the orders of one administrator share its certificate, which is larger than most of them.
func (o *Orders) internCertificate(certificate []byte) []byte {
	const searchedOrderCount = 64 // An archive has few administrators, so a recent order has the same signer.
	for _, stored := range o.stored[max(len(o.stored)-searchedOrderCount, 0):] {
		if bytes.Equal(stored.signed.Certificate, certificate) {
			return stored.signed.Certificate
		}
	}
	return certificate
}

// GetRevocation returns an order that revokes id. MergeOrder can verify it without any other entry.
func (o *Orders) GetRevocation(id protocol.PeerID) (protocol.SignedOrder, bool) {
	if index, found := o.effects.revoked.findOrderIndex(id); found {
		return o.stored[index].signed, true
	}
	return protocol.SignedOrder{}, false
}

// ListOrders returns the orders of one kind that are in force.
func (o *Orders) ListOrders(kind protocol.OrderKind) (orders []protocol.Order) {
	for _, order := range o.decodeOrders {
		if order.Kind == kind {
			orders = append(orders, *order)
		}
	}
	return orders
}

// ListRemovedPeers returns the peers that were revoked for their absence. They have no record.
func (o *Orders) ListRemovedPeers() (ids []protocol.PeerID) {
	for _, order := range o.decodeOrders {
		if order.Kind == protocol.OrderRevoke && order.RemovesRecords {
			ids = append(ids, order.Peers...)
		}
	}
	return ids
}

func (o *Orders) listSignedOrders(skippedCount int) (orders []protocol.SignedOrder) {
	for _, order := range o.stored[skippedCount:] {
		if !order.isVoid {
			orders = append(orders, order.signed)
		}
	}
	return orders
}

// decodeOrders yields each order that is not void, with its index in o.stored.
func (o *Orders) decodeOrders(yield func(int32, *protocol.Order) bool) {
	for index, stored := range o.stored {
		order, _ := decodeOrder(stored.signed) // addOrder has decoded it.
		if !stored.isVoid && !yield(int32(index), &order) {
			return
		}
	}
}
