package placement

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// CandidateCount is the number of candidates with which a Search should start.
	CandidateCount = 12
	// offerHedgeDelay is the wait for an answer before the offer also goes to further candidates.
	offerHedgeDelay = 700 * time.Millisecond
	// searchTimeout is the wait for unresponsive candidates, from the start of the search. A late offer gets minOfferTimeout.
	searchTimeout   = 5 * time.Second
	minOfferTimeout = 2 * time.Second
	// Only the first limitedOfferCount offers carry the LoadLimit.
	limitedOfferCount = 8
	// After the first acceptance a search waits for its other choices as long again, and at least minComparisonDelay.
	minComparisonDelay = 250 * time.Millisecond
)

// Search describes how to find the receiver of one transfer.
type Search struct {
	Offer      protocol.Offer
	Candidates []protocol.PeerID // In order of preference.
	// ChoiceCount is the number of acceptances among which the lowest reported load wins. It must be positive.
	ChoiceCount int
	// MaxLoad replaces Offer.LoadLimit once that has found no receiver. Zero means no limit.
	MaxLoad int
	// TimeLimit, if not zero, ends the search although offers are pending.
	TimeLimit time.Duration
}

// Receiver is the result of a search. ID is zero if no candidate accepted.
type Receiver struct {
	ID   protocol.PeerID
	Load int // From its LoadReport. Zero for a handoff, whose acceptance has none.
}

// runningSearch is the state of FindReceiver. Its Candidates are those that have yet to get an offer.
type runningSearch struct {
	Search
	reactor    *reactor.Reactor
	timer      *reactor.Timer
	limitTimer *reactor.Timer
	startedAt  reactor.Instant
	done       func(Receiver) // Nil once the search has ended.

	offerCount, pendingCount, acceptedCount int
	best                                    Receiver
}

// FindReceiver offers a transfer to the candidates, and later passes the result to done.
func FindReceiver(r *reactor.Reactor, search Search, done func(Receiver)) {
	s := &runningSearch{Search: search, reactor: r, startedAt: r.GetNow(), done: done}
	s.timer, s.limitTimer = r.RunAfter(0, s.widenSearch), r.NewTimer(s.finishSearch)
	if search.TimeLimit != 0 {
		s.limitTimer.Reset(search.TimeLimit)
	}
}

// widenSearch doubles the offers in flight, so that a search in a split soon reaches a peer on its own side.
func (s *runningSearch) widenSearch() {
	if s.acceptedCount > 0 {
		s.finishSearch()
		return
	}
	for range s.reactor.ScaleConcurrency(max(s.pendingCount, s.ChoiceCount)) {
		s.sendNextOffer()
	}
}

func (s *runningSearch) sendNextOffer() {
	if len(s.Candidates) == 0 {
		if s.pendingCount == 0 {
			s.finishSearch()
		}
		return
	}
	candidate, offer := s.Candidates[0], s.Offer
	s.Candidates = s.Candidates[1:]
	if s.offerCount++; s.offerCount > limitedOfferCount {
		offer.LoadLimit = s.MaxLoad
	}
	s.pendingCount++
	s.timer.Reset(s.reactor.ScaleTimeout(offerHedgeDelay))
	timeout := max(s.startedAt+s.reactor.ScaleTimeout(searchTimeout)-s.reactor.GetNow(), s.reactor.ScaleTimeout(minOfferTimeout))
	reactor.Call(s.reactor, candidate, &offer, timeout, func(reply protocol.Message, err error) {
		s.pendingCount--
		switch {
		case s.done == nil:
			return
		case err == nil:
			s.recordAcceptance(candidate, reply)
		case protocol.GetCode(err) == protocol.CodeOverloaded && offer.LoadLimit != s.MaxLoad:
			// Balance is a preference, so a loaded candidate is asked again once the limit is lifted.
			s.Candidates = append(s.Candidates, candidate)
		}
		if s.acceptedCount == 0 {
			s.sendNextOffer()
		} else if s.acceptedCount == s.ChoiceCount || s.pendingCount == 0 {
			s.finishSearch()
		}
	})
}

func (s *runningSearch) recordAcceptance(candidate protocol.PeerID, reply protocol.Message) {
	load := 0
	if report, isReport := reply.(*protocol.LoadReport); isReport {
		load = report.ObjectCount
	}
	if s.acceptedCount++; s.acceptedCount == 1 || load < s.best.Load {
		s.best = Receiver{ID: candidate, Load: load}
	}
	s.timer.RunWithin(max(s.reactor.GetNow()-s.startedAt, minComparisonDelay))
}

func (s *runningSearch) finishSearch() {
	if done := s.done; done != nil {
		s.done = nil
		s.timer.Stop()
		s.limitTimer.Stop()
		done(s.best)
	}
}
