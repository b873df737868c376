package client

import (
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
