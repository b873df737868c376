package directory

import (
	"slices"

	"custody/internal/protocol"
)

// An eligible peer may get copies and replicas. The store caches that as a flag, so most queries unpack no record.

// applyOrder must follow each new order. Only an order for a domain or a format visits every peer.
func (p *Peers) applyOrder(order *protocol.Order) {
	for _, id := range order.Peers {
		p.updateEligibility(id)
		if record, isKnown := p.GetPeer(id); isKnown && id != p.owner && p.orders.isRemoved(id) {
			p.store.removeRecord(id)
			p.feed.replaceDigest(getPeerBucket(id), hashPeer(&record), 0)
		}
	}
	if order.Kind == protocol.OrderFormat {
		p.updateDomainEligibility(isAnyDomain)
	} else if order.Domain != "" {
		key := protocol.GetTextKey(order.Domain)
		p.updateDomainEligibility(func(domain string) bool { return protocol.GetTextKey(domain) == key })
	}
}

func isAnyDomain(string) bool { return true }

func (p *Peers) updateDomainEligibility(isAffected func(domain string) bool) {
	for record := range p.store.iterateUnexpired {
		if isAffected(record.Domain) {
			p.updateEligibility(record.ID)
		}
	}
}

func (p *Peers) updateEligibility(id protocol.PeerID) {
	if record, isKnown := p.GetPeer(id); isKnown && !p.IsAbsent(id) && p.IsEligible(id) != p.IsEligibleIfPresent(&record) {
		p.storePeer(&record, false)
	}
}

// IsRetired reports whether a peer has left or was revoked, and so never serves again.
func (p *Peers) IsRetired(id protocol.PeerID) bool {
	return protocol.PeerState(p.store.getFlags(id)&stateMask) == protocol.PeerLeft || p.orders.IsRevoked(id)
}

// countEnrolled returns the number of peers that are not retired, or limit if that is lower. Absent, expired and evacuating peers count.
func (p *Peers) countEnrolled(limit int) (enrolledCount int) {
	if p.GetEligibleCount() >= limit {
		return limit
	}
	countPeer := func(id protocol.PeerID) {
		if !p.IsRetired(id) {
			enrolledCount++
		}
	}
	for index := 0; index < peerBucketCount && enrolledCount < limit; index++ {
		for _, id := range p.store.buckets[index].ids {
			countPeer(id)
		}
		for _, expired := range p.store.buckets[index].expired {
			countPeer(expired.getID(index))
		}
	}
	return min(enrolledCount, limit)
}

// IsAlerted reports whether an alert that was not cleared covers a peer.
func (p *Peers) IsAlerted(id protocol.PeerID) bool {
	record, _ := p.GetPeer(id)
	return p.orders.isAlerted(id, record.Domain)
}

// IsEvacuating reports whether a peer is in danger, leaving, left, alerted or being drained.
func (p *Peers) IsEvacuating(id protocol.PeerID) bool {
	if p.IsEligible(id) {
		return false
	}
	record, _ := p.GetPeer(id)
	record.ID = id
	return p.isRecordEvacuating(&record)
}

// IsEligible reports whether a peer is known, is not absent, and passes IsEligibleIfPresent.
func (p *Peers) IsEligible(id protocol.PeerID) bool { return p.store.getFlags(id).hasAny(flagEligible) }

// IsOutboundOnly reports whether a peer's record says that it cannot be dialled.
func (p *Peers) IsOutboundOnly(id protocol.PeerID) bool {
	return p.store.getFlags(id).hasAny(flagOutboundOnly)
}

// GetEligibleCount returns the number of eligible peers.
func (p *Peers) GetEligibleCount() int { return p.eligibleCounts.getTotal() }

// GetEligibleAt returns the eligible peer at an index below GetEligibleCount, in ID order.
func (p *Peers) GetEligibleAt(index int) protocol.PeerID {
	highByte, localIndex := p.eligibleCounts.splitIndex(index)
	return slices.DeleteFunc(slices.Clone(p.store.buckets[highByte].ids), func(id protocol.PeerID) bool { return !p.IsEligible(id) })[localIndex]
}

// GetDialableCount returns the number of eligible peers that are not outbound-only.
func (p *Peers) GetDialableCount() int { return p.dialableCount }

func (p *Peers) isRecordEvacuating(record *protocol.PeerRecord) bool {
	return record.State != protocol.PeerActive || p.orders.IsDraining(record.ID) || p.orders.isAlerted(record.ID, record.Domain)
}

// IsEligibleIfPresent reports whether a peer can be reached, reports no fault, supports the target format, and is neither evacuating nor revoked.
func (p *Peers) IsEligibleIfPresent(record *protocol.PeerRecord) bool {
	return record.Reachability.CanBeReached() && record.Fault == protocol.RefusalNone && !p.isRecordEvacuating(record) && !p.orders.IsRevoked(record.ID) &&
		record.GetSupportedFormat() >= p.orders.GetTargetFormat()
}

// IsInDanger reports whether a peer evacuates because it has declared danger or is alerted.
func (p *Peers) IsInDanger(id protocol.PeerID) bool {
	if p.IsEligible(id) {
		return false
	}
	record, _ := p.GetPeer(id)
	return record.State == protocol.PeerDanger || p.orders.isAlerted(id, record.Domain)
}

// GetFault returns the fault that a peer announces, or protocol.RefusalNone.
func (p *Peers) GetFault(id protocol.PeerID) protocol.RefusalReason {
	if p.IsEligible(id) {
		return protocol.RefusalNone
	}
	record, _ := p.GetPeer(id)
	return record.Fault
}

// GetSupportedFormat returns the version in a peer's record, or protocol.FormatBase if the record is unknown or expired.
func (p *Peers) GetSupportedFormat(id protocol.PeerID) protocol.FormatVersion {
	record, _ := p.GetPeer(id)
	return record.GetSupportedFormat()
}

// IsStopping reports whether a peer's record says that its process is in a planned stop, or has ended with one.
func (p *Peers) IsStopping(id protocol.PeerID) bool {
	record, _ := p.GetPeer(id)
	return record.IsStopping()
}

// HasSlowUplink reports whether a peer's record says that its uplink cannot carry the traffic of a witness.
func (p *Peers) HasSlowUplink(id protocol.PeerID) bool {
	record, _ := p.GetPeer(id)
	return record.HasSlowUplink()
}
