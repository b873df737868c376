package peer

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/peer/control"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

const (
	firstAddressCheckDelay = time.Second
	// addressRecheckDelay follows a broken connection, since a change of address breaks all of them.
	addressRecheckDelay  = 20 * time.Second
	addressCheckInterval = 5 * time.Minute
	lookupTimeout        = 3 * time.Second
)

// chooseAddress returns the address that a peer announces when it starts.
func chooseAddress(settings datadir.Config, bound *net.TCPAddr, table *directory.Table, self protocol.PeerID) string {
	if settings.Advertise != "" {
		return settings.Advertise
	}
	host, _, _ := net.SplitHostPort(settings.Listen)
	if bound.IP.IsUnspecified() {
		if previous, isKnown := table.GetPeer(self); isKnown {
			host, _, _ = net.SplitHostPort(previous.Address)
		} else {
			host = findSourceHost(table)
		}
	}
	return net.JoinHostPort(host, strconv.Itoa(bound.Port))
}

// findSourceHost returns the local IP address from which known peers are reached.
func findSourceHost(table *directory.Table) string {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	for index := range min(table.GetPeerCount(), observerCount) {
		// Connecting a UDP socket selects a route and sends nothing.
		if conn, err := new(net.Dialer).DialContext(ctx, "udp", table.GetPeerAt(index).Address); err == nil {
			defer conn.Close()
			return conn.LocalAddr().(*net.UDPAddr).IP.String()
		}
	}
	return "127.0.0.1"
}

// addressFollower keeps the announced address equal to the one at which others can reach the peer.
// One peer is asked routinely. Only if it disagrees are several asked to dial back.
type addressFollower struct {
	peer       *Peer
	timer      *reactor.Timer
	isChecking bool
}

func (p *Peer) followAddress() {
	r, follower := p.host.Reactor, &addressFollower{peer: p}
	follower.timer = r.RunAfter(r.AddJitter(firstAddressCheckDelay), follower.checkAddress)
	r.ObserveDisconnects(func(protocol.PeerID) { follower.timer.RunWithin(addressRecheckDelay) })
}

func (f *addressFollower) checkAddress() {
	p := f.peer
	f.timer.Reset(p.host.Reactor.AddJitter(addressCheckInterval))
	if f.isChecking {
		return
	}
	f.isChecking = true
	p.collectObservations(1, false, func(observations []control.Observation) {
		if len(observations) == 0 {
			f.isChecking = false
			f.timer.RunWithin(addressRecheckDelay)
			return
		}
		host, _, _ := net.SplitHostPort(p.node.Gossip.GetSelf().Address)
		var current []netip.Addr
		p.runInBackground(func() error {
			current = ResolveHost(p.lifetime, host)
			return nil
		}, func(error) { f.compareAddress(current, observations[0]) })
	})
}

func (f *addressFollower) compareAddress(current []netip.Addr, first control.Observation) {
	p := f.peer
	if _, isNew := parseNewHost(current, first.Host); !isNew {
		f.isChecking = false
		return
	}
	p.collectObservations(observerCount, true, func(observations []control.Observation) {
		f.isChecking = false
		if host, found := electHost(current, observations); found {
			p.node.Gossip.UpdateSelf(func(record *protocol.PeerRecord) {
				_, port, _ := net.SplitHostPort(record.Address)
				record.Address = net.JoinHostPort(host.String(), port)
			})
			p.logger.Info("address changed", "address", p.node.Gossip.GetSelf().Address)
		}
	})
}

// electHost returns a new host at which most observers have reached the peer.
func electHost(current []netip.Addr, observations []control.Observation) (netip.Addr, bool) {
	voteCounts := map[netip.Addr]int{}
	for _, observation := range observations {
		if host, isNew := parseNewHost(current, observation.Host); isNew && observation.DialError == "" {
			if voteCounts[host]++; 2*voteCounts[host] > len(observations) {
				return host, true
			}
		}
	}
	return netip.Addr{}, false
}

// parseNewHost reports whether observed could replace current. What a peer on the same machine or link sees cannot.
func parseNewHost(current []netip.Addr, observed string) (netip.Addr, bool) {
	host, err := netip.ParseAddr(observed)
	return host, err == nil && host.IsGlobalUnicast() && !slices.Contains(current, host)
}

// ResolveHost returns the IP addresses of a host name or literal, or none if the lookup fails.
func ResolveHost(ctx context.Context, host string) []netip.Addr {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for index, address := range addresses {
		addresses[index] = address.Unmap()
	}
	return addresses
}
