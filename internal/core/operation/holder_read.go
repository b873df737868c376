package operation

import (
	"cmp"
	"errors"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/protocol"
)

const (
	// maxMissCount is the number of redirects after which a read asks the leader to delay stores of the object.
	maxMissCount = 3
	// A read is refused once the confirmed holder has failed minHolderFailureCount times, over at least holderGracePeriod.
	minHolderFailureCount = 2
	holderGracePeriod     = 500 * time.Millisecond
	// minConclusiveWait is the time without an answer after which a party counts as the cause of a timeout.
	minConclusiveWait = 2 * time.Second
)

// readState is the party for which a holderRead is waiting.
type readState uint8

const (
	awaitingGroup readState = iota
	awaitingSlot
	awaitingHolder
	awaitingRetry
)

// holderRead obtains ranges of one object from its recognized holder, one at a time.
//
//	openRange → chooseHolder → locateHolder → askHolder → requestCopy → handleHeader → done
//	                                ↑            ↑ ↑           │              │
//	                                │            │ └── handleFailure          │
//	                                └────────────┴──── followRedirect ←───────┘
//
// Only a majority-confirmed answer ends a read with a version or with CodeNotFound. All else selects the peer to ask.
type holderRead struct {
	client  *Client
	options ReadOptions
	group   protocol.GroupID
	retrier retrier
	// onUnavailable runs when the holder that location names is absent, has failed, or has a damaged copy. The read continues.
	onUnavailable func()

	selection Range
	openedAt  reactor.Instant
	done      func(*protocol.ReadHeader, error) // Nil unless an open is running.
	state     readState
	enteredAt reactor.Instant
	peer      protocol.PeerID   // The latest peer that was chosen.
	monitor   *monitor          // Nil unless an exchange is running.
	lastError error             // Why the previous attempt failed, or nil. A timeout may report it, so it is always a refusal.
	location  protocol.Location // The latest hint or answer about the object.

	cacheTimer, noWaitTimer *reactor.Timer // Nil until they are needed.

	missCount      int
	failureCount   int // Consecutive attempts in which the confirmed holder was unreachable.
	firstFailureAt reactor.Instant
}

// openRange passes to done the header of the latest RequestCopy, whose body has the bytes of selection.
// It waits for the backoff first, unless cause is nil.
func (r *holderRead) openRange(selection Range, cause error, done func(*protocol.ReadHeader, error)) {
	r.beginOpen(selection, done)
	if cause == nil {
		r.chooseHolder()
	} else {
		r.scheduleRetry(cause, r.chooseHolder)
	}
}

// confirmVersion is openRange without a holder: the header has only the Location, which a majority has confirmed.
func (r *holderRead) confirmVersion(done func(*protocol.ReadHeader, error)) {
	r.beginOpen(Range{}, done)
	r.confirmHolder(func(protocol.PeerID) {
		r.client.suggestLocation(r.options.Object, r.location)
		r.finishOpen(&protocol.ReadHeader{Location: r.location}, nil)
	})
}

func (r *holderRead) beginOpen(selection Range, done func(*protocol.ReadHeader, error)) {
	r.selection, r.done, r.lastError, r.missCount, r.failureCount = selection, done, nil, 0, 0
	r.openedAt = r.client.reactor.GetNow()
	if r.options.NoWait {
		r.noWaitTimer = r.client.reactor.RunAfter(noWaitPeriod, r.refuseIfAway)
	}
}

// cancelOpen ends a running open with the error that names the party for which it was waiting.
// Its calls are still running, so no other open may follow.
func (r *holderRead) cancelOpen() {
	if r.done != nil {
		r.abortOpen(r.describeWait(), r.expireOpen)
	}
}

func (r *holderRead) abortOpen(err error, finish func(error)) {
	if r.monitor != nil {
		r.monitor.cancelExchange(err)
	}
	finish(err)
}

func (r *holderRead) chooseHolder() {
	if r.options.ViaPeer != 0 {
		r.askViaPeer()
		return
	}
	r.location = r.client.holders.getLocation(r.options.Object)
	// Only the group can tell whether an object on an absent holder is striped.
	mayDecode := r.client.usesParity() && r.client.isAbsent(r.location.Holder)
	if r.location.Holder != 0 && !r.client.isSuspect(r.location.Holder) && !mayDecode {
		r.cacheTimer = r.client.reactor.RunAfter(r.client.reactor.ScaleTimeout(cacheCheckDelay), r.checkCachedHolder)
		r.askHolder(r.location.Holder)
	} else {
		r.locateHolder()
	}
}

// askViaPeer asks the group first if the peer's address is unknown. The client then learns it only if the peer is the holder.
func (r *holderRead) askViaPeer() {
	r.peer, r.failureCount = r.options.ViaPeer, 1 // There is no second attempt, so allow the longer ping timeout of one.
	if r.client.router.CanResolve(r.peer) {
		r.askHolder(r.peer)
		return
	}
	r.confirmHolder(func(holder protocol.PeerID) {
		if r.client.router.CanResolve(r.peer) {
			r.askHolder(r.peer)
		} else {
			r.followRedirect(holder)
		}
	})
}

// locateHolder asks one witness, and a majority only if that names no holder.
func (r *holderRead) locateHolder() {
	r.enterState(awaitingGroup)
	query := &protocol.Locate{Object: r.options.Object, DelayStores: r.missCount >= maxMissCount}
	routing.Call(r.client.router, r.group, query, r.retrier.getRemaining(), func(location *protocol.Location, err error) {
		switch {
		case !r.acceptAnswer(location, err):
		case location.Holder == 0:
			r.confirmHolder(r.askHolder)
		default:
			r.askHolder(location.Holder)
		}
	})
}

func (r *holderRead) confirmHolder(proceed func(holder protocol.PeerID)) {
	r.enterState(awaitingGroup)
	r.client.router.ConfirmLocation(r.options.Object, r.retrier.getRemaining(), func(location protocol.Location, err error) {
		if r.acceptAnswer(&location, err) {
			proceed(location.Holder)
		}
	})
}

// acceptAnswer reports whether the read continues after an answer of its group.
func (r *holderRead) acceptAnswer(location *protocol.Location, err error) bool {
	switch {
	case r.done == nil:
	case protocol.GetCode(err) == protocol.CodeNoMajority:
		r.expireOpen(err)
	case err != nil:
		r.failOpen(err)
	default:
		r.location = *location
		r.client.recordLocation(location)
		return true
	}
	return false
}

// askHolder sends no request to an absent peer unless it answers a ping.
func (r *holderRead) askHolder(peer protocol.PeerID) {
	r.peer = peer
	if r.location.Damage != protocol.CodeOK || r.client.isStillAbsent(peer) {
		r.onUnavailable()
	}
	if !r.isPeerAbsent() {
		r.acquireSlot()
		return
	}
	r.enterState(awaitingHolder)
	deadlineTimer := r.client.reactor.RunAfter(r.retrier.getRemaining(), r.cancelOpen)
	r.client.CheckPresence(peer, r.options.Object, func(err error) {
		deadlineTimer.Stop()
		switch {
		case r.done == nil:
		case r.retrier.isExpired():
			r.cancelOpen()
		case err != nil:
			r.handleFailure(err)
		default:
			r.acquireSlot()
		}
	})
}

// isPeerAbsent is false for a read that has begun, which outlasts a restart of its holder, and for one that names its peer.
func (r *holderRead) isPeerAbsent() bool {
	return r.selection.Version == 0 && r.options.ViaPeer == 0 && r.client.isAbsent(r.peer)
}

func (r *holderRead) acquireSlot() {
	r.enterState(awaitingSlot)
	r.client.readSlots.acquireSlot(r.getDestination(), r.retrier.getRemaining(), func(err error) {
		if r.retrier.isExpired() {
			r.cancelOpen()
		}
		switch isRunning := r.done != nil; {
		case isRunning && err == nil:
			r.requestCopy()
		case isRunning:
			r.handleFailure(err)
		case err == nil:
			r.client.readSlots.releaseSlot(r.getDestination(), nil)
		}
	})
}

// requestCopy requires a slot, and releases it.
func (r *holderRead) requestCopy() {
	r.enterState(awaitingHolder)
	request := &protocol.ReadRequest{Object: r.options.Object, Offset: r.selection.Offset, Length: r.selection.Length}
	if r.location.Tag != 0 {
		request.Announcement = protocol.NewReadAnnouncement(r.group, r.location.Tag, r.client.reactor.Random.Uint64())
	}
	exchange := r.options.Downloader.RequestCopy(r.peer, request, r.handleReply)
	r.monitor = r.client.startMonitor(r.peer, exchange, r.failureCount, r.retrier.getRemaining())
	r.monitor.onBlocked = func() { r.client.readSlots.markBlocked(r.getDestination()) }
}

func (r *holderRead) handleReply(header *protocol.ReadHeader, err error) {
	slots, destination, stallErr := &r.client.readSlots, r.getDestination(), r.monitor.stopChecks()
	r.monitor, err = nil, cmp.Or(stallErr, err)
	if err != nil && r.retrier.isExpired() {
		r.cancelOpen()
	}
	switch {
	case r.done == nil: // The caller's deadline says nothing about the peer.
		slots.releaseSlot(destination, nil)
	case err == nil:
		slots.recordReply(destination, r.client.reactor.GetNow()-r.enteredAt)
		slots.releaseSlot(destination, nil)
		r.client.router.AwaitFirstComparison(func() {
			if r.done != nil {
				r.handleHeader(header)
			}
		})
	case errors.Is(err, errHolderChanged):
		slots.releaseSlot(destination, nil)
		r.followRedirect(r.location.Holder)
	default:
		if protocol.GetCode(err) == protocol.CodeNoMajority {
			stallErr = err // The reads that wait for a slot need the same majority.
		}
		slots.releaseSlot(destination, stallErr)
		r.handleFailure(err)
	}
}

func (r *holderRead) handleHeader(header *protocol.ReadHeader) {
	err := r.client.router.AcceptLocation(r.group, header.Location, r.openedAt)
	switch location := header.Location; {
	case err != nil:
		err = ClassifyError(protocol.CodeNoMajority, err, "peer %s has not confirmed the read with the current witnesses", r.peer)
		if r.options.ViaPeer != 0 && r.client.router.NeedsComparison(r.group, location, r.openedAt) {
			// The peer has not failed, so this is not a second attempt.
			r.scheduleRetry(err, r.askViaPeer)
		} else {
			r.handleFailure(err)
		}
	case location.Holder != r.peer:
		r.location = location
		r.followRedirect(location.Holder)
	case r.selection.Version != 0 && r.selection.Version != location.Copy.Version:
		r.failOpen(r.selection.newReplacedError())
	default:
		r.location = location
		r.client.holders.setLocation(r.options.Object, location, header.RemainingHoldDuration)
		r.finishOpen(header, nil)
	}
}

// followRedirect asks the holder that a peer or witness has named. After maxMissCount redirects, overwrites are outrunning the read.
func (r *holderRead) followRedirect(holder protocol.PeerID) {
	r.failureCount, r.missCount = 0, r.missCount+1
	switch {
	case r.options.ViaPeer != 0:
		r.failOpen(protocol.NewError(protocol.CodeNotHolder, "peer %s is not the holder; peer %s is", r.peer, holder))
	case r.missCount < maxMissCount:
		r.lastError = nil
		r.askHolder(holder)
	default:
		r.lastError = protocol.NewError(protocol.CodeSuperseded, "the holder changed during each of %d attempts", r.missCount)
		r.locateHolder()
	}
}

// handleFailure asks the group whether the peer that failed is the holder. Only then does the failure count.
func (r *holderRead) handleFailure(cause error) {
	code := protocol.GetCode(cause)
	if code == protocol.CodeObjectBusy {
		// Retries by all readers of a popular document would fill the holder's link. Only a read that has begun waits.
		cause = protocol.NewError(protocol.CodeOverloaded, "%v", cause)
		if r.selection.Version == 0 {
			r.finishOpen(nil, cause)
			return
		}
	}
	if code == protocol.CodeNotFound {
		// A peer's "not found" does not show which generation gave it, so only the group's own counts, also after a timeout.
		cause = protocol.NewError(protocol.CodeNoMajority, "group %d has not confirmed the absence that peer %s reports", r.group, r.peer)
	} else if r.options.ViaPeer != 0 || isFinalReadCode(code) && !r.needsStripeLookup(code) {
		r.failOpen(cause)
		return
	}
	isUnreachable := code == protocol.CodeUnreachable || code == protocol.CodeDenied
	r.lastError = cause
	if isUnreachable {
		r.lastError = ClassifyError(protocol.CodeHolderUnreachable, cause, "holder %s is unreachable", r.peer)
	}
	r.confirmHolder(func(holder protocol.PeerID) {
		r.client.recordExchangeError(r.peer, cause)
		switch {
		case holder != r.peer:
			r.followRedirect(holder)
		case isFinalReadCode(code):
			r.failOpen(cause)
		case errors.Is(cause, errPeerAbsent) && r.isPeerAbsent() || isUnreachable && r.recordHolderFailure():
			r.client.markAbsent(holder)
			r.failOpen(r.lastError)
		default:
			if isUnreachable {
				r.onUnavailable()
			}
			r.scheduleRetry(r.lastError, func() { r.askHolder(holder) })
		}
	})
}

// isFinalReadCode reports whether a holder's refusal describes the object or the request, so that another attempt would get it too.
func isFinalReadCode(code protocol.Code) bool {
	return code == protocol.CodeUnrecovered || isDamageCode(code) || code == protocol.CodeInvalid
}

// needsStripeLookup reports whether a holder's refusal with code leaves open if the object can be decoded, because location is cached or outdated.
func (r *holderRead) needsStripeLookup(code protocol.Code) bool {
	return isDamageCode(code) && !r.location.IsStriped && r.client.usesParity()
}

func isDamageCode(code protocol.Code) bool {
	return code == protocol.CodeMissing || code == protocol.CodeCorrupt
}

func (r *holderRead) recordHolderFailure() (isLimitReached bool) {
	now := r.client.reactor.GetNow()
	r.failureCount++
	if r.failureCount == 1 {
		r.firstFailureAt = now
	}
	return r.failureCount >= minHolderFailureCount && now-r.firstFailureAt >= holderGracePeriod
}

func (r *holderRead) scheduleRetry(cause error, attempt func()) {
	r.lastError = cause
	r.enterState(awaitingRetry)
	r.retrier.scheduleAttempt(func() {
		if r.done != nil {
			attempt()
		}
	}, r.cancelOpen)
}

// describeWait returns the error of a timeout in the current state.
func (r *holderRead) describeWait() error {
	switch {
	case r.state == awaitingRetry:
		return r.lastError
	case r.state == awaitingGroup:
		return newNoMajorityError(r.group)
	case r.client.readSlots.isBlocked(r.getDestination()):
		return protocol.NewError(protocol.CodeNoMajority, "holder %s is reachable, but has not confirmed the read with group %d", r.peer, r.group)
	case r.state == awaitingSlot:
		return newQueuedReadError(r.getDestination())
	default:
		return protocol.NewError(protocol.CodeHolderUnreachable, "holder %s has not replied", r.peer)
	}
}

// expireOpen reports the previous failure instead of err if the current state had too little time for an answer.
func (r *holderRead) expireOpen(err error) {
	if r.client.reactor.GetNow()-r.enteredAt < minConclusiveWait {
		err = cmp.Or(r.lastError, err)
	}
	r.failOpen(err)
}

// failOpen also discards the cached holder, so that the next read of the object asks the witnesses.
func (r *holderRead) failOpen(err error) {
	r.client.holders.removeHolder(r.options.Object)
	r.finishOpen(nil, r.selection.convertAbsence(err))
}

func (r *holderRead) finishOpen(header *protocol.ReadHeader, err error) {
	done := r.done
	r.done = nil
	for _, timer := range []*reactor.Timer{r.cacheTimer, r.noWaitTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
	if r.missCount >= maxMissCount {
		release := &protocol.Locate{Object: r.options.Object, ReleaseStores: true}
		routing.Call(r.client.router, r.group, release, minConclusiveWait, func(*protocol.Location, error) {})
	}
	done(header, err)
}

func (r *holderRead) enterState(state readState) {
	r.state, r.enteredAt = state, r.client.reactor.GetNow()
}

func (r *holderRead) getDestination() readDestination { return readDestination{r.peer, r.group} }
