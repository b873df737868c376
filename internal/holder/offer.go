package holder

import (
	"slices"
	"time"

	"custody/internal/placement"
	"custody/internal/protocol"
	"custody/internal/reactor"
)

const (
	// offerHedgeDelay is the wait for an answer before the offer also goes to further candidates.
	offerHedgeDelay = 700 * time.Millisecond
	// searchTimeout is the wait for silent candidates, from the start of the search. A late offer gets minOfferTimeout.
	searchTimeout   = 5 * time.Second
	minOfferTimeout = 2 * time.Second
	candidateCount  = 12
	// The first limitedOfferCount offers ask for a receiver that is near or below its fair load.
	limitedOfferCount = 8
)

// receiverSearch offers one handoff to candidates until one accepts.
type receiverSearch struct {
	reactor      *reactor.Reactor
	offer        protocol.Offer
	queue        []protocol.PeerID
	timer        *reactor.Timer
	startedAt    reactor.Instant
	offerCount   int
	pendingCount int
	done         func(receiver protocol.PeerID) // Nil once the search has ended.
}

// findReceiver passes a peer that has reserved capacity for the handoff to done, or zero.
func (h *Holder) findReceiver(o *handoff, advice *protocol.HandoffAdvice, done func(receiver protocol.PeerID)) {
	self, _ := h.table.GetPeer(h.reactor.Self)
	previousHolder := o.copies[0].batch.sender
	candidates := placement.ChoosePeers(h.reactor, h.table, h.table.GetRoute(o.group.id), candidateCount,
		func(id protocol.PeerID) bool { return id != self.ID },
		func(record protocol.PeerRecord) (penalty int) {
			if h.uplink.isSlowReceiver(record.ID) {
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
	candidates = append(h.choosePooledReceivers(h.table.GetRoute(o.group.id), previousHolder), candidates...)
	count, collector := len(o.copies), advice.Collector
	if count <= advice.CollectorRoom && collector != self.ID && !h.reactor.IsSuspect(collector) && !h.uplink.isSlowReceiver(collector) {
		candidates = slices.Insert(candidates, 0, collector)
		advice.CollectorRoom -= count
	}
	search := &receiverSearch{
		reactor: h.reactor, queue: candidates, startedAt: h.reactor.GetNow(), done: done,
		offer: protocol.Offer{
			Group: o.group.id, Purpose: o.purpose, ObjectCount: count, ByteCount: o.size,
			LoadLimit: max(advice.FairLoad*5/4, advice.FairLoad+2*count),
		},
	}
	search.timer = h.reactor.RunAfter(0, search.widenSearch)
}

// widenSearch doubles the offers in flight, so that a search in a split soon reaches a peer on its own side.
func (s *receiverSearch) widenSearch() {
	for range s.reactor.ScaleConcurrency(s.pendingCount) {
		s.sendNextOffer()
	}
}

func (s *receiverSearch) sendNextOffer() {
	if len(s.queue) == 0 {
		if s.pendingCount == 0 {
			s.finish(0)
		}
		return
	}
	candidate, offer := s.queue[0], s.offer
	s.queue = s.queue[1:]
	if s.offerCount++; s.offerCount > limitedOfferCount {
		offer.LoadLimit = 0
	}
	s.pendingCount++
	s.timer.Reset(s.reactor.ScaleTimeout(offerHedgeDelay))
	timeout := max(s.startedAt+s.reactor.ScaleTimeout(searchTimeout)-s.reactor.GetNow(), s.reactor.ScaleTimeout(minOfferTimeout))
	reactor.Call(s.reactor, candidate, &offer, timeout, func(_ *protocol.Done, err error) {
		s.pendingCount--
		switch {
		case s.done == nil:
		case err == nil:
			s.finish(candidate)
		default:
			// Balance is a preference, so a loaded candidate is asked again once the limit is lifted.
			if protocol.GetCode(err) == protocol.CodeOverloaded && offer.LoadLimit != 0 {
				s.queue = append(s.queue, candidate)
			}
			s.sendNextOffer()
		}
	})
}

func (s *receiverSearch) finish(receiver protocol.PeerID) {
	done := s.done
	s.done = nil
	s.timer.Stop()
	done(receiver)
}
