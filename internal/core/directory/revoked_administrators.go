package directory

import (
	"crypto/sha256"
	"math"
	"slices"

	"custody/internal/protocol"
)

// A serial cannot show that an order precedes the revocation of its signer, who can choose any. The authority's
// revocation therefore lists the hashes of the orders that stand. Every other order of that administrator, and of the
// order key, which all administrators have, is void: a table refuses it, or discards it if it arrived first.

// OrderHashSize is the size of each hash in protocol.Order.UpheldOrders.
const OrderHashSize = 16

type orderHash [OrderHashSize]byte

var errVoidOrder = protocol.NewError(protocol.CodeDenied, "order is signed with a key of a revoked administrator")

func hashOrder(signed protocol.SignedOrder) orderHash {
	sum := sha256.Sum256(signed.Body)
	return orderHash(sum[:])
}

// IsCallerRevoked is IsRevoked for a certificate whose role is known. Only the authority revokes or suspends an administrator.
func (o *Orders) IsCallerRevoked(caller protocol.Caller) bool {
	return o.IsCredentialRevoked(caller) || caller.Role == protocol.RoleAdministrator && o.effects.suspended[caller.ID]
}

// IsCredentialRevoked is IsCallerRevoked without suspensions.
func (o *Orders) IsCredentialRevoked(caller protocol.Caller) bool {
	if caller.Role == protocol.RoleAdministrator {
		return o.effects.revokedByAuthority[caller.ID]
	}
	return o.IsRevoked(caller.ID)
}

// IsRevokedInEveryRole reports whether id has no access, even if it is that of an administrator.
func (o *Orders) IsRevokedInEveryRole(id protocol.PeerID) bool {
	return o.effects.revokedByAuthority[id] || o.isRemoved(id)
}

// ListUpheldOrders returns the UpheldOrders of a revocation of administrators: their known orders and those of the
// order key. It omits an order whose serial is no timestamp, because that could leave no serial for later orders.
func (o *Orders) ListUpheldOrders(administrators []protocol.PeerID) (hashes []byte) {
	for index, order := range o.decodeOrders {
		if (order.Signer == protocol.SignerOrderKey || slices.Contains(administrators, order.Administrator)) && order.Serial <= math.MaxInt64 {
			hash := hashOrder(o.stored[index].signed)
			hashes = append(hashes, hash[:]...)
		}
	}
	return hashes
}

func (e *orderEffects) isVoid(order *protocol.Order, signed protocol.SignedOrder) bool {
	isSignerRevoked := order.Signer == protocol.SignerOrderKey && len(e.revokedByAuthority) > 0 ||
		order.Signer == protocol.SignerAdministrator && e.revokedByAuthority[order.Administrator]
	return isSignerRevoked && !e.upheldOrders[hashOrder(signed)]
}

func (e *orderEffects) applyAuthorityRevocation(order *protocol.Order) {
	for _, id := range order.Peers {
		e.revokedByAuthority[id] = true
	}
	for hashes := order.UpheldOrders; len(hashes) >= OrderHashSize; hashes = hashes[OrderHashSize:] {
		e.upheldOrders[orderHash(hashes)] = true
	}
}

// discardVoidOrders removes the orders that have become void from the digests and from the effects. It reports whether there were any.
func (o *Orders) discardVoidOrders() (hasDiscarded bool) {
	for index, order := range o.decodeOrders {
		if stored := &o.stored[index]; o.effects.isVoid(order, stored.signed) {
			bucketIndex := getOrderBucket(stored.digest)
			o.buckets[bucketIndex] = slices.DeleteFunc(o.buckets[bucketIndex], func(other int32) bool { return other == index })
			o.feed.replaceDigest(bucketIndex, stored.digest, 0)
			stored.isVoid, hasDiscarded = true, true
		}
	}
	if hasDiscarded {
		o.effects = newOrderEffects(o.archive)
		for index, order := range o.decodeOrders {
			o.applyOrder(order, index)
		}
	}
	return hasDiscarded
}
