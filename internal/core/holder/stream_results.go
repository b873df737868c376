package holder

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// The receiver of a failed stream goes last for an epoch, and at least for minDemotionPeriod.
	minDemotionPeriod      = 2 * time.Minute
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
	failedReceivers []failedReceiver // In the order of the failures.
	hasLastFailed   bool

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
}

// recordStreamResult takes the end of a stream to receiver. cause is empty if err is nil.
func (h *Holder) recordStreamResult(receiver protocol.PeerID, cause protocol.HandoffFailure, err error) {
	s, now := &h.streamResults, h.reactor.GetNow()
	previous := h.getFailedReceiver(receiver)
	others := slices.DeleteFunc(s.failedReceivers, func(failed failedReceiver) bool { return failed.id == receiver || failed.expiresAt <= now })
	if s.failedReceivers = others; err != nil {
		added := failedReceiver{id: receiver, expiresAt: now + max(h.scheduler.epoch, minDemotionPeriod)}
		// An outage of this peer breaks streams too, so only a failure that receiver has named counts as its fault.
		if isReceiverFault(cause, err) {
			added.firstFaultAt, added.lastFaultAt = cmp.Or(previous.firstFaultAt, now), now
		}
		if protocol.GetCode(err) == protocol.CodeCorrupt {
			added.expiresAt = now + h.reactor.ScaleTimeout(mismatchDemotionPeriod)
		}
		// No demotion expires during a run of failures, or the first receivers would be tried again before the last.
		for index := range others {
			if s.hasLastFailed {
				others[index].expiresAt = max(others[index].expiresAt, added.expiresAt)
			}
		}
		s.failedReceivers = append(s.failedReceivers[max(len(others)+1-maxFailedReceiverCount, 0):], added)
		h.searchHistory.ForgetReceiver(receiver)
	}
	s.hasLastFailed = err != nil
	isBroken := cause == protocol.FailureConnection || cause == protocol.FailureStalled || cause == protocol.FailureSlowReceiver
	if !isBroken || h.reactor.GetLatency() > overloadLatency {
		h.forgetBrokenStreams()
		return
	}
	if len(s.brokenReceivers) == 0 {
		s.firstBreakAt = now
	}
	if len(s.brokenReceivers) < minBrokenReceiverCount && !slices.Contains(s.brokenReceivers, receiver) {
		s.brokenReceivers = append(s.brokenReceivers, receiver)
	}
	s.breakTimer.Reset(breakLifetime)
	if period := now - s.firstBreakAt; period >= minBreakPeriod && len(s.brokenReceivers) == minBrokenReceiverCount {
		h.health.SetFault(protocol.RefusalFailingHandoffs, fmt.Errorf("every stream has broken for %s", period.Round(time.Second)))
	}
}

// isReceiverFault reports whether a stream failed for a cause that its receiver has named and that another receiver will not share.
func isReceiverFault(cause protocol.HandoffFailure, err error) bool {
	code := protocol.GetCode(err)
	return cause == protocol.FailureRefused && code != protocol.CodeCorrupt && code != protocol.CodeOverloaded
}

// isNewReceiverFault accepts one such failure in each demotion period of receiver, which bounds the retries that need no backoff.
func (h *Holder) isNewReceiverFault(receiver protocol.PeerID, cause protocol.HandoffFailure, err error) bool {
	return isReceiverFault(cause, err) && !h.hasFailedStream(receiver) && len(h.streamResults.failedReceivers) < maxFailedReceiverCount
}

// getFailedReceiver returns the zero value unless the last stream to peer failed recently.
func (h *Holder) getFailedReceiver(peer protocol.PeerID) failedReceiver {
	if rank := h.getFailureRank(peer); rank > 0 {
		return h.streamResults.failedReceivers[rank-1]
	}
	return failedReceiver{}
}

// listFaultyReceivers returns the peers that have failed every stream for minFaultPeriod.
// It omits those whose last failure precedes that of any other peer, so that each gets another stream and can show its recovery.
func (h *Holder) listFaultyReceivers() (ids []protocol.PeerID) {
	for _, failed := range h.streamResults.failedReceivers {
		switch {
		case h.reactor.GetNow() >= failed.expiresAt:
		case failed.lastFaultAt-failed.firstFaultAt >= minFaultPeriod:
			ids = append(ids, failed.id)
		default:
			ids = nil
		}
	}
	return ids
}

func (h *Holder) forgetBrokenStreams() {
	h.streamResults.brokenReceivers = nil
	h.health.SetFault(protocol.RefusalFailingHandoffs, nil)
}

// getFailureRank returns 0 unless the last stream to peer failed recently. A later failure has a higher rank.
func (h *Holder) getFailureRank(peer protocol.PeerID) int {
	return 1 + slices.IndexFunc(h.streamResults.failedReceivers, func(failed failedReceiver) bool {
		return failed.id == peer && h.reactor.GetNow() < failed.expiresAt
	})
}

func (h *Holder) hasFailedStream(peer protocol.PeerID) bool { return h.getFailureRank(peer) > 0 }
