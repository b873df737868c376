package transport

import (
	"context"

	"custody/internal/protocol"
)

// RequestUpgrade makes a peer log the warning "upgrade custody on this machine and restart it", by a handshake that announces the next wire version.
// That is the only request to upgrade that release c229af4 shows to its volunteer. The peer closes the connection.
func (e *Endpoint) RequestUpgrade(ctx context.Context, peer protocol.PeerID) error {
	target := getRestrictedTarget(peer)
	target.WireVersion = protocol.WireVersion + 1
	c, err := e.dialPeer(ctx, target)
	if err != nil {
		return wrapPeerError(peer, err)
	}
	_, _ = c.callOnce(ctx, &protocol.Ping{}) // It sends the last flight of the handshake, and fails with the peer's version.
	return nil
}
