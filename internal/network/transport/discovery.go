package transport

import (
	"context"
	"fmt"
	"net"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

// DiscoverPeer returns the ID of the peer at host:port. A peer reveals it only to the owner of the CA key.
func DiscoverPeer(ctx context.Context, subject *identity.Identity, authority *identity.Authority, address string) (protocol.PeerID, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return 0, protocol.NewError(protocol.CodeUnreachable, "%v", err)
	}
	defer conn.Close()
	secured := subject.NewDiscoveryClient(conn, authority)
	if err := secured.HandshakeContext(ctx); err != nil {
		return 0, fmt.Errorf("%w: %w", protocol.NewError(protocol.CodeUnreachable, "%s is no peer of this archive with wire version %d, or its clock is over a day ahead of this machine's",
			address, protocol.WireVersion), err)
	}
	return identity.DescribeRemote(secured).Subject.ID, nil
}
