package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"custody/internal/protocol"
)

// A router without hairpin NAT does not forward a connection from its LAN to its own public address.
// A client behind the router of a dialable peer therefore asks a peer outside the LAN for a splice.

const (
	publicHostTimeout = 2 * time.Second
	// A client asks for its public address at most once in publicHostLifetime, or in publicHostRetryDelay after a failure.
	publicHostLifetime   = 5 * time.Minute
	publicHostRetryDelay = 20 * time.Second
)

// publicHostCache holds the IPv4 address at which peers see a client.
type publicHostCache struct {
	mutex     sync.Mutex
	host      netip.Addr
	expiresAt time.Time
}

// openHairpinTunnel returns nil unless target announces the public address of this client, and a relay has reached it.
func (e *Endpoint) openHairpinTunnel(ctx context.Context, target protocol.PeerID) net.Conn {
	relay := e.findPeerOutsideNAT()
	if relay == 0 || ctx.Err() != nil {
		return nil
	}
	// The second condition keeps a failed dial of the relay from opening another tunnel.
	host := e.getPublicHost(relay)
	if !isAddressOfHost(ctx, e.config.GetRecord(target).Address, host) || isAddressOfHost(ctx, e.config.GetRecord(relay).Address, host) {
		return nil
	}
	carrier, err := e.dialRelay(ctx, relay, &protocol.Splice{Target: target})
	if err != nil {
		return nil
	}
	defer context.AfterFunc(ctx, func() { _ = carrier.close(errClosed) })()
	spliced := newTunnel(carrier)
	if err := spliced.awaitReply(); err != nil {
		_ = carrier.close(err)
		return nil
	}
	return spliced
}

// lacksHairpinRelay reports whether this is a client without a connection, as while it dials its first contacts.
func (e *Endpoint) lacksHairpinRelay() bool {
	return e.config.Identity.Role != protocol.RolePeer && e.GetStatistics().OutboundCount == 0
}

// findPeerOutsideNAT returns a peer with an open connection from a private IPv4 address to a public one, or zero.
func (e *Endpoint) findPeerOutsideNAT() protocol.PeerID {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for c := range e.connections {
		if remote := c.remote.Address.Addr(); !remote.Is4() || remote.IsPrivate() || c.isRelayed() {
			continue
		}
		if local, _ := c.socket.LocalAddr().(*net.TCPAddr); local.IP.IsPrivate() {
			return c.remote.ID
		}
	}
	return 0
}

// getPublicHost returns the zero value if no observer has answered yet.
func (e *Endpoint) getPublicHost(observer protocol.PeerID) netip.Addr {
	cache := &e.publicHost
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Now().After(cache.expiresAt) {
		ctx, cancel := context.WithTimeout(e.lifetime, publicHostTimeout)
		defer cancel()
		cache.expiresAt = time.Now().Add(publicHostRetryDelay)
		if reply, _, err := e.RequestDialBack(ctx, e.config.GetRecord(observer), FamilyIPv4, &protocol.DialBack{}); err == nil {
			cache.host, _ = netip.ParseAddr(reply.Host) // An invalid one matches no address.
			cache.expiresAt = time.Now().Add(publicHostLifetime)
		}
	}
	return cache.host
}

func isAddressOfHost(ctx context.Context, address string, host netip.Addr) bool {
	name, _, _ := net.SplitHostPort(address)
	hosts, _ := net.DefaultResolver.LookupNetIP(ctx, "ip4", name) // A failed lookup matches no host.
	return slices.ContainsFunc(hosts, func(resolved netip.Addr) bool { return resolved.Unmap() == host })
}

// serveHairpinSplice is serveSplice for a target that is not attached. It returns refusal unless target is dialable at the host of the calling client.
func (e *Endpoint) serveHairpinSplice(c *connection, target protocol.PeerID, refusal error) error {
	ctx, cancel := context.WithTimeout(e.lifetime, e.config.DialTimeout)
	defer cancel()
	record := e.config.GetRecord(target)
	if c.remote.Role == protocol.RolePeer || record.Reachability.IsOutboundOnly || !isAddressOfHost(ctx, record.Address, c.remote.Address.Addr()) {
		return refusal
	}
	defer e.hairpinSpliceCount.Add(-1)
	if e.hairpinSpliceCount.Add(1) > maxTargetSpliceCount {
		return protocol.NewError(protocol.CodeOverloaded, "the relay carries its limit of %d connections to dialable peers", maxTargetSpliceCount)
	}
	leg, err := e.dialRelay(ctx, target, &protocol.Splice{Target: target})
	if err == nil {
		leg.socket.setRetransmissionTimeout(0)
		e.spliceConnections(c, leg)
	}
	return err
}
