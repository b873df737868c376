// Package fanout runs the calls of a command that asks many groups or peers. It follows one rule:
// the silence of a target counts against that target only if this process got prompt answers from elsewhere meanwhile.
//
// A Pacer therefore pings peers while calls wait, admits only as many calls as the link and the processor
// complete promptly, and repeats a call whose failure proves nothing. If it never gets the evidence, the error matches ErrNotReached.
package fanout

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"custody/internal/protocol"
)

const (
	// retryPeriodFactor times the stall timeout bounds the retries of one call on a link that delivers answers, but stays too congested
	// to prove a failure. By default that is 5 minutes, which outlasts a sweep over 1,024 groups at 100 kbit/s.
	retryPeriodFactor = 10
	// Congestion can starve one connection while pings pass on others, and its effects last: a dial that has lost packets blocks
	// its peer for 10 s, and only then can another begin. So the silence of a peer within congestionRecoveryPeriod of congestion proves nothing.
	congestionRecoveryPeriod = 16 * time.Second
	// From attempt persistentAttemptCount on, prompt pings prove the failure of a group, because the retries to failed groups can congest a slow link for good.
	persistentAttemptCount = 4
	// minRetryDelay outlasts the transport's backoff after a failed dial, during which a call fails at once.
	minRetryDelay = time.Second
)

// ErrNotReached is matched by the error of a call whose target may be healthy. That error has CodeUnreachable.
var ErrNotReached = errors.New("this machine's link or processor is too slow, its link is down, or no peer is running")

// Queue selects the window in which a call waits for its turn.
// Groups and peers have separate windows, so that a sweep over one kind does not delay a sweep over the other.
type Queue uint8

// The queues.
const (
	QueueNone Queue = iota // The call starts at once: it is a single one, or its caller limits the concurrency.
	QueueGroups
	QueuePeers
	queueCount
)

// Call describes one idempotent request.
type Call struct {
	Target string // For messages, such as "group 7".
	Queue  Queue
	// ReplyTimeout limits each attempt. The wait for a turn is no part of it.
	ReplyTimeout time.Duration
	// StallTimeout is the time without an answer from any peer after which the call fails with ErrNotReached.
	StallTimeout time.Duration
	// IsKnownAbsent means that other peers cannot reach the target either, so that its silence needs no further evidence.
	IsKnownAbsent bool
	// Send makes one attempt. It returns nil only if a peer has answered, and CodeUnreachable or CodeNoMajority if the target was silent.
	Send func(context.Context) error
}

// Prober is the part of a session that a Pacer uses.
type Prober interface {
	// ListRecentSenders returns a few peers that have sent a message, the latest first.
	ListRecentSenders() []protocol.PeerID
	// SendPing reports whether peer has answered. It must return within a bounded time.
	SendPing(peer protocol.PeerID) bool
}

// Pacer is shared by all calls of one session, because they share its link. It is safe for concurrent use, and idle between calls.
type Pacer struct {
	prober Prober

	mutex   sync.Mutex
	link    linkState
	windows [queueCount]window
	// callCount counts the running RunCall calls. The ticker runs while it is positive.
	callCount int
	isTicking bool
	// changed is closed and replaced at each tick, and at each answer to a ping.
	changed chan struct{}
}

// NewPacer returns a Pacer that has no knowledge of the link yet.
func NewPacer(prober Prober) *Pacer {
	p := &Pacer{prober: prober, link: newLinkState(), changed: make(chan struct{})}
	p.windows[QueueGroups].size, p.windows[QueuePeers].size = initialWindowSize, initialWindowSize
	return p
}

// RunCall returns the result of call.Send, unless that is a silence for which this machine may be responsible.
func (p *Pacer) RunCall(ctx context.Context, call Call) error {
	stall := p.beginCall(call.StallTimeout)
	defer p.endCall()
	var firstFailureAt time.Time
	for attemptCount := 1; ; attemptCount++ {
		isConclusive, err := p.runAttempt(ctx, call, stall, attemptCount)
		if isConclusive {
			return err
		}
		if attemptCount == 1 {
			firstFailureAt = time.Now()
		}
		if time.Since(firstFailureAt) > getRetryPeriod(call) || !p.waitForRetry(ctx, stall) {
			return newNotReachedError(call.Target, ctx.Err())
		}
	}
}

// getRetryPeriod lets a call with a short timeout outlast the recovery from one brief congestion.
func getRetryPeriod(call Call) time.Duration {
	return max(retryPeriodFactor*min(call.StallTimeout, time.Hour), 2*congestionRecoveryPeriod)
}

// IsCongested reports whether replies have recently been late because of this machine's own traffic.
func (p *Pacer) IsCongested(period time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.link.wasCongested(period)
}

func newNotReachedError(target string, contextErr error) error {
	err := fmt.Errorf("%w, because %w", protocol.NewError(protocol.CodeUnreachable, "%s was not reached and may be healthy", target), ErrNotReached)
	if contextErr != nil {
		return fmt.Errorf("%w: %w", err, contextErr)
	}
	return err
}

func isSilence(err error) bool {
	code := protocol.GetCode(err)
	return code == protocol.CodeUnreachable || code == protocol.CodeNoMajority
}

// runAttempt reports whether err is the result of the call.
func (p *Pacer) runAttempt(ctx context.Context, call Call, stall stallLimit, attemptCount int) (isConclusive bool, err error) {
	if !p.acquireSlot(ctx, call.Queue, stall) {
		return false, nil
	}
	p.mutex.Lock()
	attempt := p.link.beginAttempt()
	p.mutex.Unlock()

	attemptContext, cancel := context.WithTimeout(ctx, call.ReplyTimeout)
	err = call.Send(attemptContext)
	cancel()
	endedAt := time.Now()
	duration := endedAt.Sub(attempt.startedAt)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.link.endAttempt(attempt)
	isCongested := false
	if err == nil {
		isCongested = p.link.recordReply(attempt.startedAt)
	} else if isSilence(err) {
		isCongested = p.link.recordSilence(attempt, duration)
	}
	if call.Queue != QueueNone {
		p.windows[call.Queue].finishCall(err == nil, isCongested)
	}
	if !isSilence(err) || call.IsKnownAbsent {
		return true, err
	}
	if ctx.Err() != nil { // No retry is possible, so the result uses the evidence up to now.
		return !isCongested, err
	}
	// A refused connection fails at once, also if the local network is down. Only a later answer from elsewhere tells the difference.
	p.startProbes()
	isConfirmed := p.waitUntil(ctx, stall, func() bool { return !p.link.confirmedAt.Before(endedAt) })
	isUncongested := !p.link.wasCongested(congestionRecoveryPeriod)
	if protocol.GetCode(err) == protocol.CodeNoMajority { // Any witness would have passed the request on, so one starved connection does not matter.
		isUncongested = isUncongested || !p.link.wasCongested(duration) || attemptCount >= persistentAttemptCount
	}
	return isConfirmed && isUncongested && p.link.wasResponsive(attempt, duration), err
}

// acquireSlot returns false if ctx ends or the link stalls first.
func (p *Pacer) acquireSlot(ctx context.Context, queue Queue, stall stallLimit) bool {
	if queue == QueueNone {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	window := &p.windows[queue]
	turn := window.enqueueCall()
	for !turn.isAdmitted {
		if ctx.Err() != nil || p.link.isStalled(stall) {
			window.cancelTurn(turn)
			return false
		}
		p.waitForChange(ctx, turn.admitted)
	}
	return true
}

// waitForRetry lets the calls that congest the link finish first, for at most the stall timeout. It returns false if no retry can succeed.
func (p *Pacer) waitForRetry(ctx context.Context, stall stallLimit) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	startedAt := time.Now()
	return p.waitUntil(ctx, stall, func() bool {
		waitDuration := time.Since(startedAt)
		return waitDuration >= minRetryDelay && (!p.link.wasCongested(minRetryDelay) || waitDuration > stall.timeout)
	})
}

// waitUntil returns false if ctx ends or the link stalls before isSatisfied holds. The caller holds the mutex.
func (p *Pacer) waitUntil(ctx context.Context, stall stallLimit, isSatisfied func() bool) bool {
	for !isSatisfied() {
		if ctx.Err() != nil || p.link.isStalled(stall) {
			return false
		}
		p.waitForChange(ctx, nil)
	}
	return true
}

// waitForChange releases the mutex until p.changed or signal is closed, or ctx ends.
func (p *Pacer) waitForChange(ctx context.Context, signal <-chan struct{}) {
	changed := p.changed
	p.mutex.Unlock()
	defer p.mutex.Lock()
	select {
	case <-changed:
	case <-signal:
	case <-ctx.Done():
	}
}

func (p *Pacer) announceChange() {
	close(p.changed)
	p.changed = make(chan struct{})
}

func (p *Pacer) beginCall(stallTimeout time.Duration) stallLimit {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.callCount++
	if !p.isTicking {
		p.isTicking = true
		go p.runTicks()
	}
	return stallLimit{startedAt: p.link.runTime, timeout: stallTimeout}
}

func (p *Pacer) endCall() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.callCount--
}

func (p *Pacer) runTicks() {
	for isTicking := true; isTicking; {
		time.Sleep(tickInterval)
		isTicking = p.handleTick()
	}
}

// handleTick returns false once no call is running.
func (p *Pacer) handleTick() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isTicking = p.callCount > 0
	if !p.isTicking {
		p.link.stopProbing()
		return false
	}
	isIdle := p.link.advanceTick()
	for queue := range p.windows {
		p.windows[queue].handleTick(isIdle)
	}
	p.startProbes()
	p.announceChange()
	return true
}

// startProbes begins a round of pings, unless the current round is unanswered and recent.
func (p *Pacer) startProbes() {
	if targetCount := p.link.beginProbeRound(); targetCount > 0 {
		go p.sendProbes(targetCount)
	}
}

// sendProbes prefers the latest senders. They are probably alive, and a ping to one waits behind the replies that it has queued.
func (p *Pacer) sendProbes(targetCount int) {
	candidates := p.prober.ListRecentSenders()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, peer := range candidates {
		if targetCount > 0 && !p.link.isProbed[peer] {
			targetCount--
			p.link.isProbed[peer] = true
			go p.probePeer(peer)
		}
	}
}

func (p *Pacer) probePeer(peer protocol.PeerID) {
	sentAt := time.Now()
	hasAnswered := p.prober.SendPing(peer)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.link.isProbed, peer)
	if hasAnswered {
		p.link.recordProbe(sentAt)
		p.announceChange()
	}
}
