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
func (t *Table) IsCallerRevoked(caller protocol.Caller) bool {
	return t.IsCredentialRevoked(caller) || caller.Role == protocol.RoleAdministrator && t.effects.suspended[caller.ID]
}

// IsCredentialRevoked is IsCallerRevoked without suspensions.
func (t *Table) IsCredentialRevoked(caller protocol.Caller) bool {
	if caller.Role == protocol.RoleAdministrator {
		return t.effects.revokedByAuthority[caller.ID]
	}
	return t.IsRevoked(caller.ID)
}

// IsRevokedInEveryRole reports whether id has no access, even if it is that of an administrator.
func (t *Table) IsRevokedInEveryRole(id protocol.PeerID) bool {
	return t.effects.revokedByAuthority[id] || t.effects.revoked.isRemoved(id)
}

// ListUpheldOrders returns the UpheldOrders of a revocation of administrators: their known orders and those of the
// order key. It omits an order whose serial is no timestamp, because that could leave no serial for later orders.
func (t *Table) ListUpheldOrders(administrators []protocol.PeerID) (hashes []byte) {
	for index, order := range t.decodeOrders {
		if (order.Signer == protocol.SignerOrderKey || slices.Contains(administrators, order.Administrator)) && order.Serial <= math.MaxInt64 {
			hash := hashOrder(t.orders[index].signed)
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

// discardVoidOrders removes the orders that have become void from the digests and from the effects.
func (t *Table) discardVoidOrders() {
	hasDiscarded := false
	for index, order := range t.decodeOrders {
		if stored := &t.orders[index]; t.effects.isVoid(order, stored.signed) {
			b := t.getOrderBucket(stored.digest)
			b.indexes = slices.DeleteFunc(b.indexes, func(other int32) bool { return other == index })
			t.replaceDigest(b, stored.digest, 0)
			stored.isVoid, hasDiscarded = true, true
		}
	}
	if hasDiscarded {
		t.effects = newOrderEffects(Settings{Epoch: t.archive.Epoch})
		for index, order := range t.decodeOrders {
			t.applyOrder(order, index)
		}
		t.updateDomainEligibility(func(string) bool { return true })
	}
}
