package placement

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// The delays are for the reactor's nominal latency, and grow with its slowdown.
const (
	// offerHedgeDelay covers a dial and an answer. After it the offer also goes to further candidates.
	offerHedgeDelay = 700 * time.Millisecond
	// An offer that dials takes three round trips, whereas the reactor's latency is mostly that of one. A hedge before
	// twice that time would usually duplicate an offer that is merely slow, so it also waits for hedgeLatencyFactor latencies.
	hedgeLatencyFactor = 6
	// searchTimeout is the wait for unresponsive candidates, from the start of the search, and covers two retransmissions of a SYN.
	// An offer that starts late gets minOfferTimeout, which covers one.
	searchTimeout   = 5 * time.Second
	minOfferTimeout = 2 * time.Second
	// After the first acceptance a search waits for its other choices as long again, and at least for a distant peer's round trip.
	minComparisonDelay = 250 * time.Millisecond
	// A search that needs more than its first candidates ends after maxExtendedOfferCount offers, which bounds its handshakes.
	// It then expects refusals, so it keeps extendedConcurrency offers in flight.
	maxExtendedOfferCount = 96
	extendedConcurrency   = 4
)

// Search describes how to find the receiver of one transfer.
type Search struct {
	Pool
	Offer      protocol.Offer
	Scale      Scale
	Candidates []Candidate // The result of DrawCandidates.
	History    *History    // Shared with the peer's other searches.
	// ChoiceCount is the number of acceptances among which the lowest reported load wins. It must be positive.
	ChoiceCount int
	// Sample, if not nil, records the answers.
	Sample *LoadSample
	// TimeLimit, if not zero, ends the search although offers are pending.
	TimeLimit time.Duration
	// WaitsForClass ends the search without a receiver if any peer is busy, and none of the placement class accepts.
	// Otherwise the shards of all classes would go to the few peers that are not busy.
	WaitsForClass bool
}

// Receiver is the result of a search. ID is zero if no candidate accepted.
type Receiver struct {
	ID   protocol.PeerID
	Load protocol.LoadReport
	// LacksSpace is set if ID is zero, no candidate was busy, and one refused the transfer for its size, so a smaller one may be accepted.
	LacksSpace bool
	// IsBusy is set if ID is zero and a candidate refused the transfer only for now, so the same search may soon succeed.
	IsBusy bool
}

// runningSearch is the state of FindReceiver. Its Candidates may still get an offer, and RankCandidates decides which does.
type runningSearch struct {
	Search
	hedgeTimer, limitTimer *reactor.Timer
	startedAt              reactor.Instant
	done                   func(Receiver) // Nil once the search has ended.

	asked         []protocol.PeerID
	pending       []Candidate // Those whose offer awaits a dial slot or an answer.
	waitingCount  int         // Of pending, those that await a dial slot.
	acceptedCount int
	isSweeping    bool
	isClassBusy   bool // WaitsForClass applies.
	result        Receiver
}

// FindReceiver offers a transfer to the candidates, and later passes the result to done.
func FindReceiver(search Search, done func(Receiver)) {
	r := search.Reactor
	s := &runningSearch{Search: search, startedAt: r.GetNow(), done: done}
	s.Candidates = slices.Clone(search.Candidates)
	s.hedgeTimer, s.limitTimer = r.RunAfter(0, s.widenSearch), r.NewTimer(s.finishSearch)
	if search.TimeLimit != 0 {
		s.limitTimer.Reset(search.TimeLimit)
	}
}

// widenSearch doubles the offers in flight, so that a search in a split soon reaches a peer on its own side.
func (s *runningSearch) widenSearch() {
	if s.acceptedCount > 0 {
		s.finishSearch()
	} else if s.waitingCount == 0 {
		for range s.Reactor.ScaleConcurrency(max(len(s.pending), s.ChoiceCount)) {
			s.startNextOffer()
		}
	}
}

func (s *runningSearch) getProgress() Progress {
	elapsed := s.Reactor.GetNow() - s.startedAt
	return Progress{
		Scale: s.Scale, OfferCount: len(s.asked), IsLongRunning: elapsed > cmp.Or(s.TimeLimit/2, limitedDuration),
		MayExtend:   elapsed < cmp.Or(s.TimeLimit/2, 2*searchTimeout) && len(s.asked) < maxExtendedOfferCount && (!s.result.IsBusy || !s.isRotation()),
		IsCongested: s.Reactor.IsCongested() && !s.isUrgent(),
	}
}

// isNew accepts a peer that this search has not asked, unless it is suspect and has yet to answer another search. One search that waits for it is enough.
func (s *runningSearch) isNew(id protocol.PeerID) bool {
	return !slices.Contains(s.asked, id) && !s.isAwaited(id)
}

func (s *runningSearch) isAwaited(id protocol.PeerID) bool {
	return s.History.pendingCounts[id] > 0 && s.Reactor.IsSuspect(id)
}

// updateCandidates renews the facts of the candidates, draws more if none is good enough, and ranks them.
// It reports whether the best one is good enough to get its offer without waiting for the pending answers.
func (s *runningSearch) updateCandidates(progress Progress) (isGoodEnough bool) {
	s.Candidates = slices.DeleteFunc(s.Candidates, func(c Candidate) bool {
		return !c.hasDeclined() && s.isAwaited(c.ID) || s.isClassBusy && c.IsOutsideClass
	})
	for index, old := range s.Candidates {
		s.Candidates[index], _ = s.describePeer(old.ID)
		s.Candidates[index].busyCount, s.Candidates[index].load = old.busyCount, old.load
	}
	unasked, declined := splitCandidates(s.Candidates, s.Scale)
	switch {
	case len(s.Candidates) == 0 && progress.MayExtend:
		unasked, s.isSweeping = s.History.continueSweep(s.Pool, s.isNew), true
	case len(unasked) == 0 && progress.needsFasterPeer(declined):
		unasked = s.drawPeers(CandidateCount, s.isNew)
	}
	s.Candidates = RankCandidates(slices.Concat(unasked, declined), progress)
	if len(s.Candidates) == 0 || len(s.pending) == 0 {
		return len(s.Candidates) > 0
	}
	// A receiver whose streams fail may well answer first. A store has a time limit, and cannot wait for a better one.
	isPremature := s.Candidates[0].isDemoted() && s.Offer.Purpose != protocol.PurposeStore &&
		slices.ContainsFunc(s.pending, func(c Candidate) bool { return !c.isLastResort() })
	return !isPremature && (len(unasked) > 0 || !progress.needsFasterPeer(declined))
}

// isUrgent reports whether the search may spend offers to save time. A store's client waits, and the leader's window already bounds
// the searches. An evacuation must pass many silent peers in a split, so it is urgent unless slow replies show an overload.
func (s *runningSearch) isUrgent() bool {
	return s.Offer.Purpose == protocol.PurposeStore || s.Offer.Purpose == protocol.PurposeEvacuation && !s.Reactor.IsCongested()
}

// isRotation reports whether the transfer can wait for a busy peer, so that further offers would only add to an overload.
func (s *runningSearch) isRotation() bool {
	return s.Offer.Purpose == protocol.PurposeRotation || s.Offer.Purpose == protocol.PurposeBacklog
}

func (s *runningSearch) getHedgeDelay() time.Duration {
	delay := s.Reactor.ScaleTimeout(offerHedgeDelay)
	if s.isUrgent() {
		return delay
	}
	return max(delay, hedgeLatencyFactor*s.Reactor.GetLatency())
}

func (s *runningSearch) startNextOffer() {
	progress := s.getProgress()
	if !s.updateCandidates(progress) {
		if len(s.pending) == 0 {
			s.finishSearch()
		}
		return
	}
	candidate, offer := s.Candidates[0], s.Offer
	offer.ShareLimit = progress.chooseShareLimit(s.Candidates, offer.ShareLimit)
	s.Candidates, s.asked, s.pending = s.Candidates[1:], append(s.asked, candidate.ID), append(s.pending, candidate)
	// An offer is pending while it waits for a dial slot too, or every search would queue one for the same silent peer.
	endOffer := s.History.recordOffer(candidate.ID)
	// A starved sender gets no reply, so its latency does not show the overload. Only the slots then bound its hedges.
	// Those of an evacuation are exempt, because a peer in danger must not wait for a slot on an open connection.
	isHedge := len(s.pending) > 1 && offer.Purpose != protocol.PurposeEvacuation
	if s.isUrgent() || !isHedge && (candidate.hasDeclined() || s.Reactor.IsConnected(candidate.ID)) {
		s.sendOffer(candidate, &offer, endOffer)
		return
	}
	s.waitingCount++
	s.History.enqueueDial(s.Reactor, func(releaseSlot func()) {
		s.waitingCount--
		s.sendOffer(candidate, &offer, func() {
			endOffer()
			releaseSlot()
		})
	})
}

func (s *runningSearch) sendOffer(candidate Candidate, offer *protocol.Offer, endOffer func()) {
	r := s.Reactor
	if s.done == nil {
		endOffer()
		return
	}
	if s.acceptedCount == 0 {
		s.hedgeTimer.Reset(s.getHedgeDelay())
	}
	// A receiver declines if its replies are far slower than SenderLatency. While an overload spreads, every latency
	// has grown by the time that an offer arrives, so a congested sender asks for no such comparison.
	if offer.Purpose != protocol.PurposeStore && !r.IsCongested() {
		offer.SenderLatency = r.GetLatency()
	}
	timeout := max(s.startedAt+r.ScaleTimeout(searchTimeout)-r.GetNow(), r.ScaleTimeout(minOfferTimeout))
	reactor.Call(r, candidate.ID, offer, timeout, func(report *protocol.LoadReport, err error) {
		endOffer()
		s.pending = slices.DeleteFunc(s.pending, func(c Candidate) bool { return c.ID == candidate.ID })
		switch {
		case s.done != nil:
			s.recordAnswer(candidate, offer, report, err)
			s.continueSearch()
		case err == nil && !report.IsDeclined && offer.Purpose != protocol.PurposeStore:
			WithdrawOffer(r, candidate.ID, offer.Group, offer.ByteCount)
		}
	})
}

// WithdrawOffer frees the slot that receiver has reserved for a handoff which will not follow.
func WithdrawOffer(r *reactor.Reactor, receiver protocol.PeerID, id protocol.GroupID, byteCount int64) {
	r.Notify(receiver, &protocol.Offer{Group: id, ByteCount: byteCount, IsWithdrawn: true})
}

func (s *runningSearch) recordAnswer(candidate Candidate, offer *protocol.Offer, report *protocol.LoadReport, err error) {
	if err == nil && s.Sample != nil {
		s.Sample.addReport(sampledPeer{candidate.ID, *report, offer.Group})
	}
	code := protocol.GetCode(err)
	if code == protocol.CodeOverloaded && offer.LoadLimit == 0 {
		s.result.IsBusy = s.acceptedCount == 0
		s.isClassBusy = s.isClassBusy || s.WaitsForClass
	}
	switch {
	case code == protocol.CodeOverloaded && offer.ShareLimit.ByteCount != 0 && !s.isRotation():
		// A slot is soon free again. Offers without the limit end these repetitions.
		candidate.busyCount, candidate.load = candidate.busyCount+1, nil
		s.Candidates = append(s.Candidates, candidate)
	case code == protocol.CodeIneligible && s.Table.Peers.GetSupportedFormat(candidate.ID) == protocol.FormatBase, err == nil && report.IsFull:
		// A peer of the base format reports IsFull only for some offers, and refuses the others for any cause with this code.
		s.result.LacksSpace = s.acceptedCount == 0
	case err != nil:
	case report.IsDeclined:
		candidate.load = report
		s.Candidates = append(s.Candidates, candidate)
	default:
		s.acceptedCount++
		if s.acceptedCount == 1 || s.Scale.compareLoads(*report, s.result.Load) < 0 {
			s.result = Receiver{ID: candidate.ID, Load: *report}
		}
		if s.isSweeping {
			s.History.sweepResult = candidate.ID
		}
		s.hedgeTimer.RunWithin(max(s.Reactor.GetNow()-s.startedAt, minComparisonDelay))
	}
}

func (s *runningSearch) continueSearch() {
	if s.acceptedCount > 0 {
		if s.acceptedCount == s.ChoiceCount || len(s.pending) == 0 {
			s.finishSearch()
		}
		return
	}
	s.startNextOffer()
	if len(s.asked) > CandidateCount && len(s.pending) < extendedConcurrency && len(s.Candidates) > 0 && !s.Candidates[0].hasDeclined() {
		s.startNextOffer()
	}
}

func (s *runningSearch) finishSearch() {
	if done := s.done; done != nil {
		s.done = nil
		s.hedgeTimer.Stop()
		s.limitTimer.Stop()
		s.result.LacksSpace = s.result.LacksSpace && !s.result.IsBusy
		done(s.result)
	}
}
