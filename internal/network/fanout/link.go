package fanout

import (
	"time"

	"custody/internal/protocol"
)

const (
	// tickInterval separates the pings. Each moves about 300 bytes, which is a tenth of a link with 100 kbit/s.
	tickInterval = 250 * time.Millisecond
	// maxPromptDelay is by how much an answer may be slower than the fastest one, and still be prompt.
	// It is below the delay after which the router sends a request to a second witness, which would double the load.
	maxPromptDelay = time.Second
	// maxIdleDelay is by how much a ping may be slower than the fastest answer on a link without a queue.
	// It is below the queue of a slow home router.
	maxIdleDelay = 100 * time.Millisecond
	// maxGapDivisor bounds the time without a confirmation to a part of an attempt. The rest leaves a live target ample time to answer.
	maxGapDivisor = 3
	// maxProbeTargetCount bounds one round of pings. A session remembers no more senders.
	maxProbeTargetCount = 16
)

// linkState is what the answers so far prove about this machine's link and processor. The mutex of the Pacer guards it.
type linkState struct {
	// confirmedAt is the latest time at which a request was sent that has been answered.
	confirmedAt time.Time
	// congestedAt is the time of the latest reply that was late while pings were queueing, or of the latest failure beside silent pings.
	congestedAt time.Time
	// minDelay is the time of the fastest answer, or zero before the first.
	minDelay time.Duration
	attempts map[*attempt]struct{}

	// runTime advances only by ticks, so the time for which the process is suspended is no stall. answeredAt is its value at the latest answer.
	runTime, answeredAt time.Duration

	isProbed map[protocol.PeerID]bool // The peers with a ping in flight.
	// roundStartedAt is the start of the latest round of pings, and unansweredSince that of the first round without an answer. Both are zero if there is none.
	roundStartedAt, unansweredSince time.Time
	roundSize                       int
	probeDelay                      time.Duration // Of the latest answered ping.
}

// attempt is one running attempt of a call.
type attempt struct {
	startedAt time.Time
	// longestGap is the longest time during the attempt for which no request had been answered that was sent since.
	longestGap time.Duration
}

// stallLimit ends one call. startedAt is a value of linkState.runTime.
type stallLimit struct{ startedAt, timeout time.Duration }

func newLinkState() linkState {
	return linkState{attempts: map[*attempt]struct{}{}, isProbed: map[protocol.PeerID]bool{}}
}

func (l *linkState) beginAttempt() *attempt {
	started := &attempt{startedAt: time.Now()}
	l.attempts[started] = struct{}{}
	return started
}

func (l *linkState) endAttempt(ended *attempt) { delete(l.attempts, ended) }

// wasResponsive reports whether other peers have answered promptly throughout an attempt that lasted for duration.
func (l *linkState) wasResponsive(failed *attempt, duration time.Duration) bool {
	l.updateGap(failed)
	// A gap spans two round trips on any link: the last confirmation is one old when it arrives, and the next needs another.
	maxGap := max(duration/maxGapDivisor, maxPromptDelay+2*l.minDelay)
	return failed.longestGap <= maxGap
}

func (l *linkState) wasCongested(period time.Duration) bool {
	return time.Since(l.congestedAt) <= period
}

func (l *linkState) updateGap(running *attempt) {
	running.longestGap = max(running.longestGap, min(time.Since(l.confirmedAt), time.Since(running.startedAt)))
}

func (l *linkState) isStalled(limit stallLimit) bool {
	return l.runTime-max(l.answeredAt, limit.startedAt) >= limit.timeout
}

// recordAnswer returns the time that the answer has taken.
func (l *linkState) recordAnswer(sentAt time.Time) time.Duration {
	// wasResponsive tolerates a shorter gap in any case, so most answers need not visit the attempts.
	if time.Since(l.confirmedAt) > maxPromptDelay {
		for running := range l.attempts {
			l.updateGap(running)
		}
	}
	if sentAt.After(l.confirmedAt) {
		l.confirmedAt = sentAt
	}
	delay := time.Since(sentAt)
	if l.minDelay == 0 || delay < l.minDelay {
		l.minDelay = max(delay, time.Nanosecond)
	}
	l.answeredAt = l.runTime
	return delay
}

// recordReply reports whether the reply to a call shows congestion. A late reply beside prompt pings only shows a slow target.
func (l *linkState) recordReply(sentAt time.Time) (isCongested bool) {
	delay := l.recordAnswer(sentAt)
	isCongested = delay > l.minDelay+maxPromptDelay && l.isQueueing()
	if isCongested {
		l.congestedAt = time.Now()
	}
	return isCongested
}

// recordSilence reports whether congestion has accompanied a failed attempt that lasted for duration.
func (l *linkState) recordSilence(failed *attempt, duration time.Duration) (isCongested bool) {
	if !l.wasResponsive(failed, duration) {
		l.congestedAt = time.Now()
	}
	return l.wasCongested(duration)
}

func (l *linkState) recordProbe(sentAt time.Time) {
	l.probeDelay = l.recordAnswer(sentAt)
	l.unansweredSince, l.roundSize = time.Time{}, 0
	// The answer to an earlier round ends the current one only if no ping is in flight.
	// Otherwise each extra ping would start its own successor, and three of them would take a sixth of a slow link.
	if !sentAt.Before(l.roundStartedAt) || len(l.isProbed) == 0 {
		l.roundStartedAt = time.Time{}
	}
}

// isQueueing reports whether pings are slower than on an idle link.
func (l *linkState) isQueueing() bool {
	delay := l.probeDelay
	if !l.unansweredSince.IsZero() {
		delay = max(delay, time.Since(l.unansweredSince))
	}
	return delay > l.minDelay+maxIdleDelay
}

// advanceTick reports whether a ping has shown that the link has no queue.
func (l *linkState) advanceTick() (isIdle bool) {
	l.runTime += tickInterval
	return l.probeDelay > 0 && !l.isQueueing()
}

// beginProbeRound returns the number of peers to ping. It doubles while no ping is answered, because the first peers may have failed.
func (l *linkState) beginProbeRound() (targetCount int) {
	// A round gets as long as the latest ping has needed, so that the pings do not fill a queue themselves.
	if time.Since(l.roundStartedAt) < tickInterval/2+max(l.minDelay, l.probeDelay) {
		return 0
	}
	l.roundStartedAt, l.roundSize = time.Now(), min(max(2*l.roundSize, 1), maxProbeTargetCount)
	if l.unansweredSince.IsZero() {
		l.unansweredSince = l.roundStartedAt
	}
	return l.roundSize
}

// stopProbing forgets the pings, which tell nothing about the link at the time of the next call.
func (l *linkState) stopProbing() {
	l.roundStartedAt, l.unansweredSince, l.roundSize, l.probeDelay = time.Time{}, time.Time{}, 0, 0
}
