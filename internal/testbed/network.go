package testbed

import "net/netip"

// Partition blocks traffic between the peers of side and all other peers. Clients still reach both sides.
// It replaces the previous partition or cut.
func (a *Archive) Partition(side ...*Peer) {
	hosts := collectHosts(side)
	a.network.Block(func(first, second netip.Addr) bool {
		return hosts[first] != hosts[second] && isPeerHost(first) && isPeerHost(second)
	})
}

// CutOff blocks all traffic of the peers, also with each other and with clients.
// It replaces the previous partition or cut.
func (a *Archive) CutOff(peers ...*Peer) {
	hosts := collectHosts(peers)
	a.network.Block(func(first, second netip.Addr) bool { return hosts[first] || hosts[second] })
}

// CutOffClients blocks the traffic of every client, including Admin. It replaces the previous partition or cut.
func (a *Archive) CutOffClients() {
	a.network.Block(func(first, second netip.Addr) bool { return !isPeerHost(first) || !isPeerHost(second) })
}

// Heal ends the partition or cut. What was sent on open connections meanwhile is then delivered.
func (a *Archive) Heal() { a.network.Heal() }

// LimitUplink caps the bytes per second that a peer sends, outside its process. Zero removes the cap.
func (a *Archive) LimitUplink(peer *Peer, bytesPerSecond int64) {
	a.network.LimitUplink(peer.Host.Listen.Addr(), bytesPerSecond)
}

func collectHosts(peers []*Peer) map[netip.Addr]bool {
	hosts := map[netip.Addr]bool{}
	for _, peer := range peers {
		hosts[peer.Host.Listen.Addr()] = true
	}
	return hosts
}

// isPeerHost relies on a peer dialing from the address on which it listens.
func isPeerHost(host netip.Addr) bool { return host.As4()[1] == peerSubnet }
