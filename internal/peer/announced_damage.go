package peer

import "custody/internal/protocol"

// damageSourceCount is the number of peers that are asked for the announced fault. The first answer counts, so the others only replace absent ones.
const damageSourceCount = 4

// restoreAnnouncedDamage recreates the damage record of a data directory that has lost it, from the fault that other peers
// still know. Otherwise the peer would accept copies until a group has named the lost ones, and for good once those are
// stored again. It must precede the creation of the node, whose first announcement replaces that fault.
func (p *Peer) restoreAnnouncedDamage() {
	if p.disk.HasDamageFile() || p.fetchOwnRecord(p.listDamageSources()).Record.Fault != protocol.RefusalDamagedDisk {
		return
	}
	p.logger.Error("the data directory has no record of the damage that this peer announced before its restart")
	p.disk.savedDamage.FaultCount++
	p.disk.unsavedDamage.Store(new(p.disk.savedDamage))
}

// listDamageSources returns dialable successors on the ring of IDs, so that peers which start together ask different ones.
func (p *Peer) listDamageSources() (sources []protocol.PeerRecord) {
	for id := range p.table.Peers.IterateRing(p.GetID() + 1) {
		if len(sources) == damageSourceCount {
			break
		}
		if id != p.GetID() && p.table.Peers.IsEligible(id) && !p.table.Peers.IsOutboundOnly(id) {
			record, _ := p.table.Peers.GetPeer(id)
			sources = append(sources, record)
		}
	}
	return sources
}
