package admin

import (
	"context"
	"slices"

	"custody/internal/base/concurrency"
	"custody/internal/network/session"
	"custody/internal/protocol"
)

// synchronizeWithSample completes the local directory from orderFanout peers, or from more if too few reply.
func (a *Admin) synchronizeWithSample(ctx context.Context) error {
	var ids []protocol.PeerID
	for _, peer := range a.listShuffledPeers() {
		ids = append(ids, peer.ID)
	}
	replyCount := 0
	for sample := range slices.Chunk(ids, orderFanout) {
		if replyCount += len(a.synchronizeWithPeers(ctx, sample)); replyCount >= orderConfirmationCount {
			break
		}
	}
	return checkReplyCount(ctx, replyCount)
}

// synchronizeWithPeers returns the peers that have completed an exchange.
func (a *Admin) synchronizeWithPeers(ctx context.Context, ids []protocol.PeerID) []protocol.PeerID {
	var responsive concurrentSet[protocol.PeerID]
	// The only error is that of ctx, and the result shows its effect.
	_ = concurrency.VisitItems(ctx, ids, peerConcurrency, func(ctx context.Context, _ int, id protocol.PeerID) error {
		if a.getPeerRecord(id).Address == "" {
			return nil
		}
		_, err := session.RunPacedCall(ctx, a.session, a.newPeerCall(id), func(ctx context.Context) (struct{}, error) {
			return struct{}{}, a.session.Synchronize(ctx, id)
		})
		if err == nil {
			responsive.addElement(id)
		}
		return nil
	})
	return responsive.listSorted()
}

func checkReplyCount(ctx context.Context, count int) error {
	if count >= orderConfirmationCount || ctx.Err() != nil {
		return ctx.Err()
	}
	return protocol.NewError(protocol.CodeUnreachable, "%d peers sent their directory, expected %d: nothing was changed", count, orderConfirmationCount)
}
