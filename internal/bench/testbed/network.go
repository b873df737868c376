package testbed

import (
	"errors"
	"net/netip"

	"custody/internal/bench/faultproxy"
	"custody/internal/bench/homenet"
)

// clientHost is the source address of connections from processes that do not choose one.
var clientHost = netip.MustParseAddr("127.0.0.1")

// Partition blocks traffic between the peers of side and all other peers. Clients still reach both sides.
// It replaces the previous partition or cut.
func (a *Archive) Partition(side ...*Peer) {
	hosts := collectHosts(side)
	a.blockTraffic(func(first, second netip.Addr) bool {
		return hosts[first] != hosts[second] && isPeerHost(first) && isPeerHost(second)
	})
}

// CutOneWay blocks what the peers of side send to all other peers, or with isInbound what they receive from them.
// It replaces the previous partition or cut.
func (a *Archive) CutOneWay(isInbound bool, side ...*Peer) {
	hosts := collectHosts(side)
	a.blockTraffic(func(source, destination netip.Addr) bool {
		return hosts[source] != isInbound && hosts[destination] == isInbound && isPeerHost(source) && isPeerHost(destination)
	})
}

// CutOff blocks all traffic of the peers, also with each other and with clients.
// It replaces the previous partition or cut.
func (a *Archive) CutOff(peers ...*Peer) {
	hosts := collectHosts(peers)
	a.blockTraffic(func(first, second netip.Addr) bool { return hosts[first] || hosts[second] })
}

// CutLink blocks the traffic between two peers. It replaces the previous partition or cut.
func (a *Archive) CutLink(left, right *Peer) {
	hosts := collectHosts([]*Peer{left, right})
	a.blockTraffic(func(first, second netip.Addr) bool { return first != second && hosts[first] && hosts[second] })
}

// CutOffClients blocks the traffic of every client, including Admin. It replaces the previous partition or cut.
func (a *Archive) CutOffClients() {
	a.blockTraffic(func(first, second netip.Addr) bool { return !isPeerHost(first) || !isPeerHost(second) })
}

// Heal ends the partition or cut. What was sent on open connections meanwhile is then delivered.
func (a *Archive) Heal() { a.blockTraffic(func(_, _ netip.Addr) bool { return false }) }

// LimitUplink caps the bytes per second that a peer sends, outside its process. Zero removes the cap.
func (a *Archive) LimitUplink(peer *Peer, bytesPerSecond int64) {
	if home := peer.Host.Home; home != nil {
		home.UpdateLink(func(link *homenet.Link) { link.UplinkRate = bytesPerSecond })
		return
	}
	a.network.LimitUplink(peer.Host.Listen.Addr(), bytesPerSecond)
}

// CheckNetwork returns an error once the proxy, the packet filter or the home network has failed, which invalidates an experiment.
func (a *Archive) CheckNetwork() (err error) {
	if a.Homes != nil {
		return a.Homes.GetFailure()
	}
	if a.network != nil {
		err = a.network.GetFailure()
	}
	if a.filter != nil {
		err = errors.Join(err, a.filter.getFailure())
	}
	return err
}

func (a *Archive) blockTraffic(isBlocked faultproxy.Rule) {
	if a.Homes != nil {
		a.blockHomes(isBlocked)
		return
	}
	if a.filter == nil {
		a.network.Block(isBlocked)
		return
	}
	hosts := []netip.Addr{clientHost}
	for _, peer := range a.GetPeers() {
		hosts = append(hosts, peer.Host.Listen.Addr())
	}
	a.filter.blockPairs(hosts, isBlocked)
}

func collectHosts(peers []*Peer) map[netip.Addr]bool {
	hosts := map[netip.Addr]bool{}
	for _, peer := range peers {
		hosts[peer.Host.Listen.Addr()] = true
	}
	return hosts
}

// isPeerHost relies on a peer dialing from the address on which it listens.
func isPeerHost(host netip.Addr) bool { return host.IsPrivate() || host.As4()[1] == peerSubnet }
