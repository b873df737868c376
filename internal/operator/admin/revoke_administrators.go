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
// If the error matches ErrUnchecked, the administrators are only suspended, and no order is void.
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
	// The exchange runs twice, because it pulls a peer's orders before it pushes the suspension.
	responsive := a.synchronizeWithPeers(ctx, a.synchronizeWithPeers(ctx, a.listUnretiredPeers()))
	if err := checkReplyCount(ctx, len(responsive)); err != nil {
		return err
	}
	if silent := subtractIDs(a.listUnretiredPeers(), responsive); len(silent) >= orderConfirmationCount && mode != RevokeForced {
		err := fmt.Errorf("%w: %d peers do not answer, and may have confirmed orders of the administrator that no other peer has", ErrUnchecked, len(silent))
		return fmt.Errorf("%w. It is cut off from the peers that answer, but not yet revoked: "+
			"repeat the command when the others answer, or pass --force to void such orders", err)
	}
	// The upheld orders precede the IDs if one order cannot hold both.
	upheld := readTable(a, func(table *directory.Table) []byte { return table.Orders.ListUpheldOrders(ids) })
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
