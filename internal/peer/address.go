package peer

import (
	"cmp"
	"context"
	"net"
	"strconv"
	"time"

	"custody/internal/core/directory"
	"custody/internal/peer/reachability"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

const (
	lookupTimeout = 3 * time.Second
	// routeLookupCount known peers are tried for a route.
	routeLookupCount = 3
)

// chooseAddress returns the address that a peer announces when it starts.
func chooseAddress(settings datadir.Config, bound *net.TCPAddr, table *directory.Table, self protocol.PeerID) string {
	if settings.Advertise != "" {
		return settings.Advertise
	}
	host, _, _ := net.SplitHostPort(settings.Listen)
	if bound.IP.IsUnspecified() {
		if previous, isKnown := table.Peers.GetPeer(self); isKnown {
			host, _, _ = net.SplitHostPort(previous.Address)
		} else {
			host = findSourceHost(table)
		}
	}
	return net.JoinHostPort(host, strconv.Itoa(bound.Port))
}

// chooseDefaultDomain returns the host of address. An alerted peer keeps its previous domain, which the alert may name.
func chooseDefaultDomain(address string, table *directory.Table, self protocol.PeerID) string {
	if previous, _ := table.Peers.GetPeer(self); previous.Domain != "" && table.Peers.IsAlerted(self) {
		return previous.Domain
	}
	host, _, _ := net.SplitHostPort(address)
	return host
}

// updateDefaultDomain makes the domain follow the announced address, unless the invitation has one. It must be called inside an event.
func (p *Peer) updateDefaultDomain() {
	self := p.node.Gossip.GetSelf()
	if domain := cmp.Or(p.disk.Invitation.Domain, chooseDefaultDomain(self.Address, p.table, p.GetID())); domain != self.Domain {
		p.node.Gossip.UpdateSelf(func(record *protocol.PeerRecord) { record.Domain = domain })
	}
}

// findSourceHost returns the local IP address from which known peers are reached.
func findSourceHost(table *directory.Table) string {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	for index := range min(table.Peers.GetUnexpiredCount(), routeLookupCount) {
		// Connecting a UDP socket selects a route and sends nothing.
		if conn, err := new(net.Dialer).DialContext(ctx, "udp", table.Peers.GetPeerAt(index).Address); err == nil {
			defer conn.Close()
			return conn.LocalAddr().(*net.UDPAddr).IP.String()
		}
	}
	return "127.0.0.1"
}

// chooseReachability returns what a peer announces when it starts. A new peer has yet to show that it can be dialled.
func chooseReachability(bound *net.TCPAddr, table *directory.Table, self protocol.PeerID) protocol.Reachability {
	if previous, isKnown := table.Peers.GetPeer(self); isKnown && !bound.IP.IsLoopback() {
		return previous.Reachability
	}
	return protocol.Reachability{IsOutboundOnly: !bound.IP.IsLoopback()}
}

// monitorReachability leaves a peer on loopback alone, because no router is in its way. It must be called inside an event.
func (p *Peer) monitorReachability(bound *net.TCPAddr) {
	settings := p.config.Settings
	p.reachability = reachability.NewMonitor(reachability.Config{
		Identity: p.disk.Identity, Host: p.host, Table: p.table, Gossip: p.node.Gossip, Logger: p.logger, ListenPort: uint16(bound.Port),
		HasFixedAddress: settings.Advertise != "", AllowsPortMapping: !settings.DisablePortMapping, HasDefaultDomain: p.disk.Invitation.Domain == "",
	})
	if !bound.IP.IsLoopback() {
		p.tasks.Go(func() { p.reachability.Run(p.lifetime) })
	}
}
