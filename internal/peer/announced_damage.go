package peer

import "custody/internal/protocol"

// damageSourceCount is the number of peers that are asked for the announced fault. Some may be absent, or lack the latest record.
const damageSourceCount = 4

// restoreAnnouncedDamage gives an emptied or restored data directory the fault that it has forgotten, and that other peers
// still know. Otherwise the peer would accept copies until a group has named the lost ones, and for good once those are
// stored again. It must precede the creation of the node, whose first announcement replaces that fault.
func (p *Peer) restoreAnnouncedDamage() {
	if p.disk.savedDamage.FaultCount > 0 {
		return
	}
	announced := p.fetchOwnRecord(p.listDamageSources()).Record
	if announced.Fault != protocol.RefusalDamagedDisk || announced.Revision <= p.disk.savedDamage.Revision {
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
		// Until its first save the table has only the invitation's contacts, whose revision is 0 and whose format makes them ineligible.
		record, _ := p.table.Peers.GetPeer(id)
		if id != p.GetID() && (p.table.Peers.IsEligible(id) || record.Revision == 0) && !p.table.Peers.IsOutboundOnly(id) {
			sources = append(sources, record)
		}
	}
	return sources
}
