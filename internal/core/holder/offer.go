package holder

import (
	"slices"

	"custody/internal/core/placement"
	"custody/internal/protocol"
)

const (
	// A peer that stops without danger raises no receiver above maxStopLoadFactor times the fair load.
	// Otherwise the last peers of a shutdown would collect the whole archive.
	maxStopLoadFactor = 3
	// minStopLoadLimit covers small archives, whose groups estimate the fair load poorly.
	minStopLoadLimit = 32
)

// findReceiver passes a peer that has reserved capacity for the handoff to done, or zero.
func (h *Holder) findReceiver(outgoing *handoff, hints *protocol.PlacementHints, done func(receiver protocol.PeerID)) {
	if h.table.IsRevoked(h.reactor.Self) {
		h.offerSalvage(outgoing, done)
		return
	}
	self, _ := h.table.GetPeer(h.reactor.Self)
	previousHolder := outgoing.copies[0].batch.sender
	canReceive := func(id protocol.PeerID) bool {
		record, _ := h.table.GetPeer(id)
		return id != self.ID && protocol.CanConnectDirectly(self, record)
	}
	candidates := placement.ChoosePeers(h.reactor, h.table, h.table.GetRoute(outgoing.group.id), placement.CandidateCount,
		canReceive,
		func(record protocol.PeerRecord) (penalty int) {
			if h.link.IsSlowReceiver(record.ID) {
				penalty += 4
			}
			if record.ID == previousHolder {
				penalty += 2
			}
			if record.Domain == self.Domain {
				penalty++
			}
			return penalty
		})
	count, collector := len(outgoing.copies), hints.Collector
	if count <= hints.CollectorRoom && canReceive(collector) && !h.reactor.IsSuspect(collector) && !h.link.IsSlowReceiver(collector) {
		candidates = slices.Insert(candidates, 0, collector)
		hints.CollectorRoom -= count
	}
	offer := protocol.Offer{
		Group: outgoing.group.id, Purpose: outgoing.purpose, ObjectCount: count, ByteCount: outgoing.size,
		LoadLimit: max(hints.FairLoad*5/4, hints.FairLoad+2*count),
	}
	search := placement.Search{Offer: offer, Candidates: candidates, ChoiceCount: 1}
	if h.isStopping && !h.table.IsEvacuating(self.ID) {
		search.MaxLoad = max(maxStopLoadFactor*hints.FairLoad, offer.LoadLimit, minStopLoadLimit)
	}
	placement.FindReceiver(h.reactor, search, func(receiver placement.Receiver) { done(receiver.ID) })
}
