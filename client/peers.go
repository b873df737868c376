package client

import (
	"context"
	"sync/atomic"

	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// IsPeerKnown reports whether the archive may have a peer with this ID, in any state.
// Only an administrator has the directory, so the result is always true for another role.
func (c *Client) IsPeerKnown(peer PeerID) (isKnown bool) {
	c.session.AccessTable(func(table *directory.Table) { _, isKnown = table.Peers.GetPeer(peer) })
	return isKnown || c.session.GetSelf().Role != protocol.RoleAdministrator
}

// IsPeerRetired reports whether the holder of a record that the client has read is revoked or has left.
// Such a peer never serves again, so the documents that are recorded on it are lost until they are salvaged or stored again.
func (c *Client) IsPeerRetired(peer PeerID) (isRetired bool) {
	c.session.AccessTable(func(table *directory.Table) { isRetired = table.Peers.IsRetired(peer) })
	return isRetired
}

// CountFormerCopies returns the number of documents and chunks that were rebuilt elsewhere, and that peer may still have on its disk.
// No record names that peer for them, so [ListOptions.Holder] omits them. With an error, the count is a lower bound.
func (c *Client) CountFormerCopies(ctx context.Context, peer PeerID) (int64, error) {
	var count atomic.Int64
	err := concurrency.VisitItems(ctx, c.session.GetArchive().ListGroupIDs(), maxPolledGroupCount, func(ctx context.Context, _ int, group GroupID) error {
		status, err := callGroup[*protocol.GroupStatus](ctx, c, group, &protocol.GetGroupStatus{IncludeHolders: true}, c.options.Timeout)
		if err != nil {
			return err
		}
		for _, load := range status.Holders {
			if load.Holder == peer {
				count.Add(load.RebuiltCount)
			}
		}
		return nil
	})
	if err != nil && ctx.Err() != nil {
		err = newCancellationError(ctx.Err())
	}
	return count.Load(), wrapError("count the former copies of", peer.String(), err)
}
