package transport

import (
	"net/netip"
	"slices"
)

// pendingSockets holds the accepted sockets that have not yet sent a valid ClientHello. A caller sends that with its first
// packet, so a full set closes its oldest member instead of refusing the newest: silent connections cannot keep a caller out.
type pendingSockets struct {
	entries []pendingSocket // Oldest first.
	sources map[netip.Prefix]*pendingSource
}

type pendingSocket struct {
	socket *socket
	source *pendingSource
}

// pendingSource is one IPv4 address, or one IPv6 network of 64 bits.
type pendingSource struct {
	prefix      netip.Prefix
	socketCount int
}

// addSocket first frees a slot by closing the oldest socket of the source that has the most.
func (p *pendingSockets) addSocket(s *socket, limit int) {
	if len(p.entries) >= limit {
		evicted := slices.MaxFunc(p.entries, func(left, right pendingSocket) int { return left.source.socketCount - right.source.socketCount })
		evicted.socket.Close()
		p.removeSocket(evicted.socket)
	}
	address := getRemoteAddress(s).Addr()
	prefix, _ := address.Prefix(min(address.BitLen(), 64)) // The length is within the address.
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
