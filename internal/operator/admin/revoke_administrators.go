package admin

import (
	"context"
	"fmt"
	"slices"

	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// revokeAdministrators voids every order of the administrators that the local directory lacks. It therefore suspends
// them first, so that no peer confirms another of their orders, and then collects those that peers have confirmed.
func (a *Admin) revokeAdministrators(ctx context.Context, issuer *Issuer, ids []protocol.PeerID, mode RevokeMode) error {
	signer := directory.Signer{Kind: protocol.SignerAuthority, Key: issuer.authority.GetKey()}
	publish := func(order protocol.Order) error {
		order.Serial = a.getNextOrderSerial()
		return a.spreadOrder(ctx, order, signer.SignOrder(order))
	}
	for batch := range slices.Chunk(ids, maxRevokedIDCount) {
		if err := publish(protocol.Order{Kind: protocol.OrderSuspend, Peers: batch}); err != nil {
			return err
		}
	}
	if err := a.collectConfirmedOrders(ctx, mode); err != nil {
		return err
	}
	// The upheld orders precede the IDs if one order cannot hold both.
	upheld := readTable(a, func(table *directory.Table) []byte { return table.ListUpheldOrders(ids) })
	for len(ids) > 0 {
		order := protocol.Order{Kind: protocol.OrderRevoke, UpheldOrders: upheld[:min(len(upheld), maxUpheldOrderCount*directory.OrderHashSize)]}
		if upheld = upheld[len(order.UpheldOrders):]; len(upheld) == 0 {
			order.Peers = ids[:min(len(ids), maxRevokedIDCount)]
			ids = ids[len(order.Peers):]
		}
		if err := publish(order); err != nil {
			return err
		}
	}
	return nil
}

// collectConfirmedOrders synchronizes with every peer, and does so twice, because an exchange pulls a peer's orders before it
// pushes the suspension. Unless forced, it fails if so many do not answer that they alone could have confirmed an order.
func (a *Admin) collectConfirmedOrders(ctx context.Context, mode RevokeMode) error {
	responsive := a.synchronizeWithPeers(ctx, a.synchronizeWithPeers(ctx, a.listUnretiredPeers()))
	if err := checkReplyCount(ctx, len(responsive)); err != nil {
		return err
	}
	if count := len(subtractIDs(a.listUnretiredPeers(), responsive)); count >= orderConfirmationCount && mode != RevokeForced {
		return fmt.Errorf("%w: %d peers do not answer, and may have confirmed orders of the administrator that no other peer has. %s",
			ErrUnchecked, count, describeSuspension(a.countPeersWithoutSuspension(ctx, responsive)))
	}
	return nil
}

// countPeersWithoutSuspension returns how many of peers may run a release that confirms an OrderSuspend and ignores it.
// Those releases leave PeerStatus.Time zero.
func (a *Admin) countPeersWithoutSuspension(ctx context.Context, peers []protocol.PeerID) int {
	var upgraded concurrentSet[protocol.PeerID]
	// A peer that is not asked before ctx ends counts too.
	_ = concurrency.VisitItems(ctx, peers, peerConcurrency, func(ctx context.Context, _ int, peer protocol.PeerID) error {
		if status, err := a.GetPeerStatus(ctx, peer, protocol.GetPeerStatus{}); err == nil && status.Time != 0 {
			upgraded.addElement(peer)
		}
		return nil
	})
	return len(peers) - len(upgraded.listSorted())
}

func describeSuspension(ignoringPeerCount int) string {
	if ignoringPeerCount > 0 {
		return fmt.Sprintf("Nothing is revoked, and it KEEPS ITS ACCESS through %d peers that may run an earlier release: "+
			"pass --force to revoke it now, which voids such orders", ignoringPeerCount)
	}
	return "It is cut off from the peers that answer, but nothing is revoked: repeat the command when the others answer, or pass --force to void such orders"
}
