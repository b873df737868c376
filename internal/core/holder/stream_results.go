package holder

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// The receiver of a failed stream goes last for an epoch, and at least for minDemotionPeriod, so that a short epoch does not retry it at once.
	minDemotionPeriod = 2 * time.Minute
	// maxFailedReceiverCount bounds the linear searches of the list.
	maxFailedReceiverCount = 256
	// A wrong digest may be the sender's fault, so mismatchDemotionPeriod only covers the next attempt.
	mismatchDemotionPeriod = 5 * time.Second
	// A batch that has failed repeatedFailureCount times prefers even a slow receiver to one that has failed every stream for minFaultPeriod.
	repeatedFailureCount = 2
	minFaultPeriod       = 10 * time.Second
	// The sender has a fault if all its streams have broken for minBreakPeriod, to minBrokenReceiverCount peers that had just accepted its offers.
	minBreakPeriod         = 2 * time.Minute
	minBrokenReceiverCount = 3
	// The fault and its evidence expire breakLifetime after the last broken stream.
	breakLifetime = 90 * time.Second
	// Overload breaks streams too, so none counts while replies take longer than overloadLatency.
	overloadLatency = time.Second
)

// streamResults has what the recent outgoing streams show about their receivers, and about this peer.
type streamResults struct {
	reactor  *reactor.Reactor
	setFault func(fault protocol.RefusalReason, cause error)

	failedReceivers []failedReceiver // In the order of the failures.
	hasLastFailed   bool
	slowSince       map[protocol.PeerID]reactor.Instant // See recordSlowReceiver.

	brokenReceivers []protocol.PeerID // Since firstBreakAt, at most minBrokenReceiverCount.
	firstBreakAt    reactor.Instant
	breakTimer      *reactor.Timer // Runs forgetBrokenStreams.
}

// failedReceiver is a peer that accepted an offer, and whose stream failed. Unlike a suspicion, no message ends that.
type failedReceiver struct {
	id        protocol.PeerID
	expiresAt reactor.Instant
	// firstFaultAt and lastFaultAt bound its latest consecutive failures that count as its fault. They are zero if the last one does not.
	firstFaultAt, lastFaultAt reactor.Instant
	isFaulty                  bool // See markFaulty.
}

func newStreamResults(r *reactor.Reactor, setFault func(protocol.RefusalReason, error)) *streamResults {
	s := &streamResults{reactor: r, setFault: setFault, slowSince: map[protocol.PeerID]reactor.Instant{}}
	s.breakTimer = r.NewTimer(s.forgetBrokenStreams)
	return s
}

func (s *streamResults) recordSuccess(receiver protocol.PeerID) {
	s.removeReceiver(receiver)
	delete(s.slowSince, receiver)
	s.hasLastFailed = false
	s.forgetBrokenStreams()
}

// removeReceiver also removes those whose demotion has expired.
func (s *streamResults) removeReceiver(receiver protocol.PeerID) {
	s.failedReceivers = slices.DeleteFunc(s.failedReceivers, func(failed failedReceiver) bool {
		return failed.id == receiver || failed.expiresAt <= s.reactor.GetNow()
	})
}

func (s *streamResults) recordFailure(receiver protocol.PeerID, cause protocol.HandoffFailure, err error, epoch time.Duration) {
	now := s.reactor.GetNow()
	added := failedReceiver{id: receiver, expiresAt: now + max(epoch, minDemotionPeriod)}
	// An outage of this peer breaks streams too, so only a failure that receiver has named counts as its fault.
	if isReceiverFault(cause, err) {
		added.firstFaultAt, added.lastFaultAt = cmp.Or(s.getFailedReceiver(receiver).firstFaultAt, now), now
	}
	if protocol.GetCode(err) == protocol.CodeCorrupt {
		added.expiresAt = now + s.reactor.ScaleTimeout(mismatchDemotionPeriod)
	}
	s.removeReceiver(receiver)
	// No demotion expires during a run of failures, or the first receivers would be tried again before the last.
	for index := 0; s.hasLastFailed && index < len(s.failedReceivers); index++ {
		s.failedReceivers[index].expiresAt = max(s.failedReceivers[index].expiresAt, added.expiresAt)
	}
	s.failedReceivers = append(s.failedReceivers[max(len(s.failedReceivers)+1-maxFailedReceiverCount, 0):], added)
	s.hasLastFailed = true
	isBroken := cause == protocol.FailureConnection || cause == protocol.FailureStalled || cause == protocol.FailureSlowReceiver
	if isBroken && s.reactor.GetLatency() <= overloadLatency {
		s.recordBrokenStream(receiver)
	} else {
		s.forgetBrokenStreams()
	}
}

// markFaulty records that the last stream to receiver stalled or broke while their control connection worked, which no outage of this peer explains.
func (s *streamResults) markFaulty(receiver protocol.PeerID) {
	if rank := s.getFailureRank(receiver); rank > 0 {
		s.failedReceivers[rank-1].isFaulty = true
	}
}

// recordSlowReceiver takes a stream that began at startedAt, and failed while it waited for its receiver's disk. A demotion would
// send the shards of all placement classes to the other peers, and a receiver refuses offers by itself while it is busy.
// It reports false if the stream began after such a failure, with no success between them, which does call for a demotion.
func (s *streamResults) recordSlowReceiver(receiver protocol.PeerID, startedAt reactor.Instant) (isExcused bool) {
	maps.DeleteFunc(s.slowSince, func(peer protocol.PeerID, _ reactor.Instant) bool { return !s.wasSlow(peer) })
	if !s.wasSlow(receiver) {
		s.slowSince[receiver] = s.reactor.GetNow()
	}
	return startedAt <= s.slowSince[receiver]
}

func (s *streamResults) wasSlow(peer protocol.PeerID) bool {
	since, isListed := s.slowSince[peer]
	return isListed && s.reactor.GetNow()-since < minDemotionPeriod
}

func (s *streamResults) recordBrokenStream(receiver protocol.PeerID) {
	if len(s.brokenReceivers) == 0 {
		s.firstBreakAt = s.reactor.GetNow()
	}
	if len(s.brokenReceivers) < minBrokenReceiverCount && !slices.Contains(s.brokenReceivers, receiver) {
		s.brokenReceivers = append(s.brokenReceivers, receiver)
	}
	s.breakTimer.Reset(breakLifetime)
	if period := s.reactor.GetNow() - s.firstBreakAt; period >= minBreakPeriod && len(s.brokenReceivers) == minBrokenReceiverCount {
		s.setFault(protocol.RefusalFailingHandoffs, fmt.Errorf("every stream has broken for %s", period.Round(time.Second)))
	}
}

// isReceiverFault reports whether a stream failed for a cause that its receiver has named and that another receiver will not share.
func isReceiverFault(cause protocol.HandoffFailure, err error) bool {
	code := protocol.GetCode(err)
	return cause == protocol.FailureRefused && code != protocol.CodeCorrupt && code != protocol.CodeOverloaded
}

// isNewReceiverFault accepts one such failure in each demotion period of receiver, which bounds the retries that need no backoff.
func (s *streamResults) isNewReceiverFault(receiver protocol.PeerID, cause protocol.HandoffFailure, err error) bool {
	return isReceiverFault(cause, err) && !s.hasFailed(receiver) && len(s.failedReceivers) < maxFailedReceiverCount
}

// getFailedReceiver returns the zero value unless the last stream to peer failed recently.
func (s *streamResults) getFailedReceiver(peer protocol.PeerID) failedReceiver {
	if rank := s.getFailureRank(peer); rank > 0 {
		return s.failedReceivers[rank-1]
	}
	return failedReceiver{}
}

// listFaultyReceivers returns the peers that have failed every stream for minFaultPeriod, and those of markFaulty.
// It omits those whose last failure precedes that of any other peer, so that each gets another stream and can show its recovery.
func (s *streamResults) listFaultyReceivers() (ids []protocol.PeerID) {
	for _, failed := range s.failedReceivers {
		switch {
		case s.reactor.GetNow() >= failed.expiresAt:
		case failed.isFaulty, failed.lastFaultAt-failed.firstFaultAt >= minFaultPeriod:
			ids = append(ids, failed.id)
		default:
			ids = nil
		}
	}
	return ids
}

func (s *streamResults) forgetBrokenStreams() {
	s.brokenReceivers = nil
	s.setFault(protocol.RefusalFailingHandoffs, nil)
}

// getFailureRank returns 0 unless the last stream to peer failed recently. A later failure has a higher rank.
func (s *streamResults) getFailureRank(peer protocol.PeerID) int {
	return 1 + slices.IndexFunc(s.failedReceivers, func(failed failedReceiver) bool {
		return failed.id == peer && s.reactor.GetNow() < failed.expiresAt
	})
}

func (s *streamResults) hasFailed(peer protocol.PeerID) bool { return s.getFailureRank(peer) > 0 }
