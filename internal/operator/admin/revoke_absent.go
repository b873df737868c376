package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// RevokeAbsentPeers revokes the peers that have been absent for at least duration. Unless isForced,
// it revokes none if one of them may hold objects or be needed for a majority.
func (a *Admin) RevokeAbsentPeers(ctx context.Context, duration time.Duration, isForced bool) ([]Revocation, error) {
	if err := a.checkAdministrator(); err != nil {
		return nil, err
	}
	ids, err := a.ListAbsentPeers(ctx, duration)
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	sweep, err := a.sweepGroups(ctx, protocol.GetGroupStatus{IncludeHolders: true, IncludeTransfers: true})
	if err != nil {
		return nil, err
	}
	use := sweep.describePeerUse(ids)
	if count := sweep.totals.RecoveringGroupCount; use == "" && count > 0 {
		use = fmt.Sprintf("%d groups are recovering and may lack the records of copies on peer %s", count, ids[0])
	}
	if use != "" && !isForced {
		return nil, fmt.Errorf("%w, because %s: pass --force if the %d absent peers are gone for good", ErrPeerInUse, use, len(ids))
	}
	revocations, err := a.describeRevocations(ids)
	if err != nil {
		return nil, err
	}
	// A holder keeps its record, so that the list of peers shows where its objects were lost.
	for _, removesRecords := range []bool{true, false} {
		selected := slices.DeleteFunc(slices.Clone(ids), func(id protocol.PeerID) bool { return removesRecords == (sweep.loads[id].objectCount > 0) })
		for batch := range slices.Chunk(selected, maxRevokedIDCount) {
			if err := a.publishOrder(ctx, protocol.Order{Kind: protocol.OrderRevoke, Peers: batch, RemovesRecords: removesRecords}); err != nil {
				return nil, err
			}
		}
	}
	return revocations, nil
}

// ListAbsentPeers returns sorted IDs. It omits a peer that answers, which may be on the other side of a split.
func (a *Admin) ListAbsentPeers(ctx context.Context, duration time.Duration) ([]protocol.PeerID, error) {
	if err := a.synchronizeWithSample(ctx); err != nil {
		return nil, err
	}
	ids := readTable(a, func(table *directory.Table) []protocol.PeerID {
		return table.ListAbsentPeers(protocol.NewTimestamp(time.Now().Add(-duration)))
	})
	err := concurrency.VisitItems(ctx, slices.Clone(ids), limitToCores(peerConcurrency), func(ctx context.Context, index int, id protocol.PeerID) error {
		isExpired := readTable(a, func(table *directory.Table) bool {
			record, _ := table.GetPeer(id)
			return record.IsExpired()
		})
		if !isExpired {
			if _, err := callPeer[*protocol.Done](ctx, a, id, &protocol.Ping{}); err == nil {
				ids[index] = 0
			}
		}
		return ctx.Err()
	})
	slices.Sort(ids)
	return slices.DeleteFunc(ids, func(id protocol.PeerID) bool { return id == 0 }), err
}
