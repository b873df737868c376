package session

import (
	"context"

	"custody/internal/protocol"
)

// RequestUpgrade makes a peer in the directory log that its volunteer must upgrade.
func (s *Session) RequestUpgrade(ctx context.Context, peer protocol.PeerID) error {
	return s.host.Endpoint.RequestUpgrade(ctx, peer)
}
