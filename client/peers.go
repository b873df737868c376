package client

import (
	"custody/internal/core/directory"
)

// IsPeerKnown reports whether the client's directory has a peer with this ID, in any state.
func (c *Client) IsPeerKnown(peer PeerID) (isKnown bool) {
	c.session.AccessTable(func(table *directory.Table) { _, isKnown = table.GetPeer(peer) })
	return isKnown
}

// IsPeerRetired reports whether the client's directory shows a peer as revoked or as having left.
// Such a peer never serves again, so the documents that are recorded on it are lost until they are stored again.
func (c *Client) IsPeerRetired(peer PeerID) (isRetired bool) {
	c.session.AccessTable(func(table *directory.Table) { isRetired = table.IsRetired(peer) })
	return isRetired
}
