package placement

import (
	"cmp"
	"slices"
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
	// The first limitedOfferCount offers carry the ShareLimit, and more while all peers are full.
	// Later ones go first to the least loaded peer that declined.
	limitedOfferCount = 8
	// On full links each offer is slow, and long searches would leave the uplink idle. After limitedDuration, nearly any peer will do.
	limitedDuration = time.Second
	// After the first acceptance a search waits for its other choices as long again, and at least minComparisonDelay.
	minComparisonDelay = 250 * time.Millisecond
	// While no candidate has room, or the size of a transfer would make each late by more than toleratedLateness, a search
	// goes on to maxExtendedOfferCount peers, extendedConcurrency at a time.
	toleratedLateness     = 5 * time.Second
	maxExtendedOfferCount = 96
	extendedConcurrency   = 4
)

// DrawFunc returns up to count eligible candidates that isAllowed accepts, in order of preference.
type DrawFunc func(count int, isAllowed func(protocol.PeerID) bool) []protocol.PeerID

// Search describes how to find the receiver of one transfer.
type Search struct {
	Offer      protocol.Offer
	Candidates []protocol.PeerID // In order of preference.
	// DrawCandidates returns further candidates.
	DrawCandidates DrawFunc
	// History is shared with the peer's other searches.
	History *History
	// ChoiceCount is the number of acceptances among which the lowest reported load wins. It must be positive.
	ChoiceCount int
	Scale       Scale
	// IsSlow, if not nil, selects candidates that are asked only after those that declined, as suspect ones are.
	IsSlow func(protocol.PeerID) bool
	// Sample, if not nil, records the answers.
	Sample *LoadSample
	// TimeLimit, if not zero, ends the search although offers are pending.
	TimeLimit time.Duration
}

// Receiver is the result of a search. ID is zero if no candidate accepted.
type Receiver struct {
	ID   protocol.PeerID
	Load protocol.LoadReport
	// LacksSpace is set if ID is zero and a candidate refused the transfer for its size, so a smaller one may be accepted.
	LacksSpace bool
}

// runningSearch is the state of FindReceiver. Its Candidates are those that have yet to get an offer.
type runningSearch struct {
	Search
	reactor    *reactor.Reactor
	timer      *reactor.Timer
	limitTimer *reactor.Timer
	startedAt  reactor.Instant
	done       func(Receiver) // Nil once the search has ended.

	pendingCount, acceptedCount int
	preferredCount              int // Of the pending offers, those to peers that are neither suspect nor slow.
	asked                       []protocol.PeerID
	isSweeping, lacksSpace      bool
	best                        Receiver
	declined                    []Receiver // In ascending order of load.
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

// needsFasterPeer reports whether the transfer is too large for the uplink of every peer that has answered, and time remains to find another.
func (s *runningSearch) needsFasterPeer() bool {
	return s.mayExtend() && len(s.declined) > 0 && s.Scale.getAddedLateness(s.declined[0].Load) > toleratedLateness.Seconds()
}

// mayExtend reports whether the search may ask more than its first candidates.
func (s *runningSearch) mayExtend() bool {
	return s.reactor.GetNow()-s.startedAt < cmp.Or(s.TimeLimit/2, 2*searchTimeout) && len(s.asked) < maxExtendedOfferCount
}

func (s *runningSearch) isSlow(id protocol.PeerID) bool { return s.IsSlow != nil && s.IsSlow(id) }

// isDeferred reports whether a handoff's offer to id must wait for pending ones, because a receiver that fails may answer first.
func (s *runningSearch) isDeferred(id protocol.PeerID) bool {
	return s.preferredCount > 0 && s.Offer.Purpose != protocol.PurposeStore && s.isSlow(id)
}

func (s *runningSearch) isNew(id protocol.PeerID) bool { return !slices.Contains(s.asked, id) }

// isAwaited reports whether a suspect peer has yet to answer another offer. One search that waits for it is enough.
func (s *runningSearch) isAwaited(id protocol.PeerID) bool {
	return s.History.pendingCounts[id] > 0 && s.reactor.IsSuspect(id)
}

// isLimitLifted reports whether the least loaded peer that declined is a better choice than the next candidate.
func (s *runningSearch) isLimitLifted() bool {
	switch {
	case len(s.Candidates) == 0:
		return true
	case s.needsFasterPeer():
		return false
	case len(s.declined) == 0:
		return len(s.asked) >= limitedOfferCount
	case s.reactor.IsSuspect(s.Candidates[0]) || s.isSlow(s.Candidates[0]):
		return true
	case len(s.declined) > 1 && s.reactor.GetNow()-s.startedAt > cmp.Or(s.TimeLimit/2, limitedDuration) &&
		s.Scale.getLateness(s.declined[0].Load) < toleratedLateness.Seconds()/2:
		return true
	case s.Scale.getOverloadPenalty(s.declined[0].Load) > 0:
		return len(s.asked) >= CandidateCount
	default:
		return len(s.asked) >= limitedOfferCount
	}
}

// takeCandidate returns the next peer to ask, or zero, and its offer.
func (s *runningSearch) takeCandidate() (candidate protocol.PeerID, offer protocol.Offer) {
	offer = s.Offer
	s.Candidates = slices.DeleteFunc(slices.Clone(s.Candidates), s.isAwaited)
	if len(s.Candidates) == 0 && len(s.declined) == 0 && s.mayExtend() {
		isAllowed := func(id protocol.PeerID) bool { return s.isNew(id) && !s.isAwaited(id) }
		s.Candidates, s.isSweeping = s.History.continueSweep(s.reactor.GetNow(), s.DrawCandidates, isAllowed), true
	}
	if len(s.Candidates) == 0 && s.needsFasterPeer() {
		s.Candidates = s.DrawCandidates(CandidateCount, s.isNew)
		if len(s.Candidates) == 0 && s.pendingCount > 0 {
			return 0, offer
		}
	}
	isLimitLifted := s.isLimitLifted()
	if isLimitLifted {
		offer.ShareLimit = protocol.ShareLimit{}
	}
	if isLimitLifted && len(s.declined) > 0 {
		if s.isDeferred(s.declined[0].ID) {
			return 0, offer
		}
		// Concurrent searches choose the same peer, which must decline again once they have raised its load.
		if utilization := s.Scale.getUtilization(s.declined[0].Load); utilization < 1 {
			offer.ShareLimit.UploadDuration = time.Duration(min(utilization+loadTolerance/2, 1) * float64(s.Scale.GetUploadBudget()))
		} else if load := s.declined[0].Load; load.Uplink > 0 && len(s.declined) > 1 {
			// A peer that is behind declines any UploadDuration.
			offer.ShareLimit.ByteCount = max(load.ByteCount+s.Scale.TransferSize+load.Uplink, int64(float64(load.Uplink)*s.Scale.GetUploadBudget().Seconds()))
		}
		candidate, s.declined = s.declined[0].ID, s.declined[1:]
	} else if len(s.Candidates) > 0 && !s.isDeferred(s.Candidates[0]) {
		candidate, s.Candidates = s.Candidates[0], s.Candidates[1:]
	}
	return candidate, offer
}

func (s *runningSearch) sendNextOffer() {
	candidate, offer := s.takeCandidate()
	if candidate == 0 {
		if s.pendingCount == 0 {
			s.finishSearch()
		}
		return
	}
	s.asked = append(s.asked, candidate)
	s.pendingCount++
	isPreferred := !s.isSlow(candidate) && !s.reactor.IsSuspect(candidate)
	if isPreferred {
		s.preferredCount++
	}
	s.timer.Reset(s.reactor.ScaleTimeout(offerHedgeDelay))
	timeout := max(s.startedAt+s.reactor.ScaleTimeout(searchTimeout)-s.reactor.GetNow(), s.reactor.ScaleTimeout(minOfferTimeout))
	recordAnswer := s.History.recordOffer(candidate)
	reactor.Call(s.reactor, candidate, &offer, timeout, func(report *protocol.LoadReport, err error) {
		recordAnswer()
		if s.pendingCount--; isPreferred {
			s.preferredCount--
		}
		switch {
		case s.done == nil:
			if err == nil && !report.IsDeclined && offer.Purpose != protocol.PurposeStore {
				WithdrawOffer(s.reactor, candidate, offer.Group, offer.ByteCount)
			}
			return
		case err == nil && report.IsFull:
			s.lacksSpace = true
			if s.Sample != nil {
				s.Sample.addReport(sampledPeer{Receiver{ID: candidate, Load: *report}, offer.Group})
			}
		case err == nil:
			s.recordAnswer(Receiver{ID: candidate, Load: *report})
		case protocol.GetCode(err) == protocol.CodeOverloaded && offer.ShareLimit.ByteCount != 0:
			// A busy candidate is asked again once the limit is lifted.
			s.Candidates = append(s.Candidates, candidate)
		}
		if s.acceptedCount == 0 {
			s.sendNextOffer()
			if len(s.asked) > CandidateCount && s.pendingCount < extendedConcurrency && len(s.Candidates) > 0 && (s.isSweeping || s.needsFasterPeer()) {
				s.sendNextOffer()
			}
		} else if s.acceptedCount == s.ChoiceCount || s.pendingCount == 0 {
			s.finishSearch()
		}
	})
}

// WithdrawOffer frees the slot that receiver has reserved for a handoff which will not follow.
func WithdrawOffer(r *reactor.Reactor, receiver protocol.PeerID, id protocol.GroupID, byteCount int64) {
	r.Notify(receiver, &protocol.Offer{Group: id, ByteCount: byteCount, IsWithdrawn: true})
}

func (s *runningSearch) recordAnswer(answer Receiver) {
	if s.Sample != nil {
		s.Sample.addReport(sampledPeer{answer, s.Offer.Group})
	}
	if answer.Load.IsDeclined {
		s.declined = append(s.declined, answer)
		slices.SortStableFunc(s.declined, func(left, right Receiver) int { return s.Scale.compareLoads(left.Load, right.Load) })
		return
	}
	if s.acceptedCount++; s.acceptedCount == 1 || s.Scale.compareLoads(answer.Load, s.best.Load) < 0 {
		s.best = answer
	}
	if s.isSweeping {
		s.History.sweepResult = answer.ID
	}
	s.timer.RunWithin(max(s.reactor.GetNow()-s.startedAt, minComparisonDelay))
}

func (s *runningSearch) finishSearch() {
	if done := s.done; done != nil {
		s.done = nil
		s.timer.Stop()
		s.limitTimer.Stop()
		s.best.LacksSpace = s.best.ID == 0 && s.lacksSpace
		done(s.best)
	}
}
