package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

// stableContactTimeout covers a name lookup, a connection and a handshake on a slow link.
const stableContactTimeout = 10 * time.Second

// DiscoverPeer returns the ID of the peer at host:port. A peer reveals it only to the owner of the CA key.
func DiscoverPeer(ctx context.Context, subject *identity.Identity, authority *identity.Authority, address string) (protocol.PeerID, error) {
	cause := fmt.Sprintf("is no peer of this archive with wire version %d, or its clock is over a day ahead of this machine's", protocol.WireVersion)
	return identifyPeer(ctx, address, cause, func(conn net.Conn) *tls.Conn { return subject.NewDiscoveryClient(conn, authority) })
}

// IdentifyStableContacts asks each address which peer it has. It calls report for each, concurrently, and returns after the last call.
func IdentifyStableContacts(ctx context.Context, subject *identity.Identity, addresses []string, report func(address string, id protocol.PeerID, err error)) {
	ctx, cancel := context.WithTimeout(ctx, stableContactTimeout)
	defer cancel()
	var lookups sync.WaitGroup
	for _, address := range addresses {
		lookups.Go(func() {
			id, err := identifyPeer(ctx, address, "is no peer of this archive that runs with --stable-contact", subject.NewUnaddressedClient)
			report(address, id, err)
		})
	}
	lookups.Wait()
}

// identifyPeer makes one handshake. refusalCause completes the message for an address that refuses it.
func identifyPeer(ctx context.Context, address, refusalCause string, newClient func(net.Conn) *tls.Conn) (protocol.PeerID, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return 0, protocol.NewError(protocol.CodeUnreachable, "%v", err)
	}
	defer conn.Close()
	secured := newClient(conn)
	if err := secured.HandshakeContext(ctx); err != nil {
		return 0, fmt.Errorf("%w: %w", protocol.NewError(protocol.CodeUnreachable, "%s %s", address, refusalCause), err)
	}
	return identity.DescribeRemote(secured).Subject.ID, nil
}
