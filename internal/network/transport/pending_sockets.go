package transport

import (
	"net/netip"
	"slices"
)

// pendingSockets holds the accepted sockets that are in one phase of their handshake, and counts them by source.
// A full set takes a slot from its busiest source, so that unfinished handshakes cannot keep another source out.
type pendingSockets struct {
	entries []pendingSocket // Oldest first.
	sources map[netip.Prefix]*pendingSource
}

type pendingSocket struct {
	socket *socket
	source *pendingSource
}

// pendingSource is one IPv4 address, or one IPv6 site of 48 bits.
type pendingSource struct {
	prefix      netip.Prefix
	socketCount int
}

func newPendingSockets() pendingSockets {
	return pendingSockets{sources: map[netip.Prefix]*pendingSource{}}
}

func getSourcePrefix(s *socket) netip.Prefix {
	address := getRemoteAddress(s).Addr()
	prefix, _ := address.Prefix(min(address.BitLen(), 48)) // The length is within the address.
	return prefix
}

// countSourceSockets returns the number of sockets in the set that have the source of s.
func (p *pendingSockets) countSourceSockets(s *socket) int {
	if source := p.sources[getSourcePrefix(s)]; source != nil {
		return source.socketCount
	}
	return 0
}

// evictSocket closes the oldest socket of the source that has the most, if that has at least minSocketCount, and reports whether it did.
func (p *pendingSockets) evictSocket(minSocketCount int) bool {
	if len(p.entries) == 0 {
		return false
	}
	evicted := slices.MaxFunc(p.entries, func(left, right pendingSocket) int { return left.source.socketCount - right.source.socketCount })
	if evicted.source.socketCount < minSocketCount {
		return false
	}
	evicted.socket.Close()
	p.removeSocket(evicted.socket)
	return true
}

func (p *pendingSockets) addSocket(s *socket) {
	prefix := getSourcePrefix(s)
	if p.sources[prefix] == nil {
		p.sources[prefix] = &pendingSource{prefix: prefix}
	}
	p.sources[prefix].socketCount++
	p.entries = append(p.entries, pendingSocket{socket: s, source: p.sources[prefix]})
}

func (p *pendingSockets) removeSocket(s *socket) {
	index := slices.IndexFunc(p.entries, func(entry pendingSocket) bool { return entry.socket == s })
	if index < 0 {
		return
	}
	source := p.entries[index].source
	if source.socketCount--; source.socketCount == 0 {
		delete(p.sources, source.prefix)
	}
	p.entries = slices.Delete(p.entries, index, index+1)
}
