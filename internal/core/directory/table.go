// Package directory keeps the table of peers, group routes and signed orders
// that every process has, and spreads it by gossip.
//
// A Table has three parts with their own state: Peers, Routes and Orders. Only Peers reads another part, the Orders,
// from which it derives who is eligible. Table itself merges orders, and answers the queries that span the parts.
//
// Invariants:
//   - The table is a join semilattice: merging the same entries in any order gives the same digest and the same effects.
//   - Each accepted entry updates the digests before any observer runs.
//   - Peer records and routes are hints, and never decide custody.
//
// The package is deterministic, performs no I/O and is not safe for concurrent use.
package directory

import (
	"crypto/ed25519"
	"errors"
	"time"

	"custody/internal/protocol"
)

// Archive holds the parameters that are fixed when an archive is created.
type Archive struct {
	GroupCount   int
	WitnessCount int
	Epoch        time.Duration // Applies until the first settings order.
	OrderKey     ed25519.PublicKey
	AuthorityKey ed25519.PublicKey
}

// Table is one process's copy of the directory.
type Table struct {
	Peers  *Peers
	Routes *Routes
	Orders *Orders

	archive  Archive
	feed     *changeFeed
	contacts retainedContacts
	claims   []protocol.GenerationClaim // In group order. They are local, and outside the digests.
}

// NewTable returns a table without entries.
func NewTable(archive Archive) *Table {
	feed := &changeFeed{entryObserver: func(entryKey, pushClass) {}}
	orders := &Orders{archive: archive, feed: feed, effects: newOrderEffects(archive)}
	return &Table{Peers: &Peers{orders: orders, feed: feed}, Routes: newRoutes(archive.GroupCount, feed), Orders: orders, archive: archive, feed: feed}
}

// GetArchive returns the fixed parameters.
func (t *Table) GetArchive() Archive { return t.archive }

// GetDigest returns a value that is equal for tables with the same entries.
func (t *Table) GetDigest() uint64 { return t.feed.rootDigest }

// Observe registers a callback that runs synchronously after each change. It may modify the table.
func (t *Table) Observe(observer func(Change)) { t.feed.observers = append(t.feed.observers, observer) }

// MergeOrder verifies and applies an order, and reports whether it was new.
// The error has CodeDenied for a wrong signature or a revoked signer, and otherwise CodeInvalid.
func (t *Table) MergeOrder(signed protocol.SignedOrder) (bool, error) {
	order, err := t.Orders.addOrder(signed)
	if order == nil {
		return false, err
	}
	t.Peers.applyOrder(order)
	if order.Signer == protocol.SignerAuthority && t.Orders.discardVoidOrders() {
		t.Peers.updateDomainEligibility(isAnyDomain)
	}
	t.feed.publishChange(Change{Kind: ChangeOrder}, entryKey{ChangeOrder, uint64(t.Orders.GetOrderCount() - 1)}, pushAlways)
	return true, nil
}

// mergeEntries merges every acceptable entry, and returns the error of the first rejected order.
// A void order is no error, because its sender may not yet know of the revocation.
func (t *Table) mergeEntries(entries *protocol.DirectoryEntries) (firstErr error) {
	for _, order := range entries.Orders {
		if _, err := t.MergeOrder(order); firstErr == nil && !errors.Is(err, errVoidOrder) {
			firstErr = err
		}
	}
	for _, record := range entries.Peers {
		t.Peers.MergePeer(record)
	}
	for _, route := range entries.Routes {
		t.Routes.MergeGroupConfig(route)
	}
	return firstErr
}
