package admin

import (
	"context"
	"fmt"
	"slices"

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
		return fmt.Errorf("%w: %d peers do not answer, and may have confirmed orders of the administrator that no other peer has. It is cut off, "+
			"but nothing is revoked: repeat the command when they answer, or pass --force to void such orders", ErrUnchecked, count)
	}
	return nil
}
