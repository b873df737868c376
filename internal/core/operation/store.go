package operation

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

const (
	// maxExtensionCount bounds the failed streams whose progress extends the deadline of a store.
	maxExtensionCount = 16
	// The last part of the timeout is reserved for asking the group about a stream that ended without a reply.
	// It is the timeout over resolutionRatio, and at most maxResolutionTimeout.
	resolutionRatio      = 4
	maxResolutionTimeout = 2 * time.Second
	// hungReceiverTimeout exceeds the time that a receiver's Commit waits for an election.
	hungReceiverTimeout = 2*timing.ElectionTimeout + time.Second
	// minDeclineTime covers a receiver that declines after measuring its uplink for 4 s, and the search for the next.
	minDeclineTime = 9 * time.Second
	// A refusal by a busy receiver restarts the timeout during the first maxBusyTimeoutCount timeouts of a run.
	maxBusyTimeoutCount = 4
)

// Uploader opens the data connections of stores.
type Uploader interface {
	// SendObjects streams one body for each label of header to receiver, and passes the reply to done. It skips a nil body.
	SendObjects(receiver protocol.PeerID, header *protocol.StreamHeader, bodies []io.WriterTo, done func(*protocol.Outcome, error)) Upload
}

// Upload is the Exchange of a store.
type Upload interface {
	Exchange
	// WithholdObject reports whether no byte of the body at index has been sent. If so, none will be.
	WithholdObject(index int) bool
}

// store applies the writes of one batch, each at most once.
//
//	beginRequest → prepareTransfer → sendObjects → applyOutcome → beginRequest, with the writes that were superseded
//	                     ↑    └───────────┤
//	                     └─────── scheduleRetry
//
// All attempts of a request carry one request ID. The group commits at most one of its transfers, and answers each
// PrepareStore either with that outcome or with a transfer that replaces the earlier ones. Either answer ends the doubt.
type store struct {
	client             *Client
	group              protocol.GroupID
	retrier            retrier // Its deadline excludes the time that is reserved for the resolution.
	onStream           func()
	endHandlers        []func()
	isRunning          bool
	hasMetHungReceiver bool
	hasCompletedStream bool            // The first one extends the deadline, so that a superseded write of any size is repeated once.
	declinedDuration   time.Duration   // Of the run's declined streams. It extends the deadline, but permits no further decline.
	startedAt          reactor.Instant // Of the run.
	// laterWrites wait for further requests, because a receiver had no space for them together with the current one.
	laterWrites   []*Write
	maxWriteCount int                // Of one request.
	since         *protocol.Position // If not nil, it replaces the group's latest known position in each token.

	// The current request.
	writes       []*Write
	command      protocol.PrepareStore // One item per write.
	upload       Upload                // Nil unless a stream is running.
	streamErr    error                 // Of the latest stream that failed.
	acceptedErr  error                 // Of the latest one that its receiver did not refuse.
	failureCount int                   // Of streams.
	// hasStartedLate means that the latest stream began too close to the deadline for a stall to tell anything about its receiver.
	hasStartedLate bool
}

// startStore runs onStream before each stream. The store outlives abandoned writes for as long as the result of a stream is open.
func (c *Client) startStore(writes []*Write, onStream, onEnd func()) {
	s := &store{client: c, group: c.getGroup(writes[0].item.Object), onStream: onStream, writes: writes, maxWriteCount: len(writes)}
	s.beginRun(onEnd)
	s.beginRequest()
}

// resumeStore runs onEnd at the end of the current run, or else starts one that resolves the doubt of the last request.
func (s *store) resumeStore(onEnd func()) {
	if s.isRunning {
		s.endHandlers = append(s.endHandlers, onEnd)
		return
	}
	s.beginRun(onEnd)
	s.prepareTransfer()
}

func (s *store) beginRun(onEnd func()) {
	s.isRunning, s.endHandlers, s.declinedDuration = true, []func(){onEnd}, 0
	s.startedAt = s.client.reactor.GetNow()
	s.retrier = newRetrier(s.client.reactor, s.client.writeTimeout-s.getResolutionTimeout())
}

func (s *store) getResolutionTimeout() time.Duration {
	return min(s.client.writeTimeout/resolutionRatio, maxResolutionTimeout)
}

func (s *store) restartTimeout() {
	s.retrier.deadline = max(s.retrier.deadline, s.client.writeTimeout-s.getResolutionTimeout()+s.client.reactor.GetNow())
}

// beginRequest requires that no write is in doubt.
func (s *store) beginRequest() {
	remaining := slices.DeleteFunc(slices.Concat(s.writes, s.laterWrites), func(w *Write) bool { return !w.isRunning() })
	count := min(len(remaining), s.maxWriteCount)
	if count < len(remaining) { // An object that fits on no receiver must delay no other.
		slices.SortStableFunc(remaining, func(left, right *Write) int { return cmp.Compare(left.item.Size, right.item.Size) })
	}
	s.writes, s.laterWrites = remaining[:count], remaining[count:]
	if count == 0 {
		s.endRun()
		return
	}
	s.command = protocol.PrepareStore{Token: protocol.WriteToken{Request: s.client.drawRequestID()}, Avoid: s.client.listSuspects()}
	s.prepareItems()
}

// prepareItems renews the outdated objects first. It requires that no write is in doubt.
func (s *store) prepareItems() {
	if index := s.findOutdatedWrite(); index >= 0 {
		s.writes[index].renewObject(s.prepareItems)
		return
	}
	s.command.Items = make([]protocol.StoreItem, len(s.writes))
	for index, w := range s.writes {
		s.command.Items[index] = w.item
	}
	s.prepareTransfer()
}

// findOutdatedWrite returns an index in writes, or -1.
func (s *store) findOutdatedWrite() int {
	now := s.client.reactor.GetNow()
	return slices.IndexFunc(s.writes, func(w *Write) bool { return w.isOutdated(now) })
}

func (s *store) prepareTransfer() {
	if !s.isInDoubt() {
		s.command.Token.Since = *cmp.Or(s.since, new(s.client.router.GetApplied(s.group)))
	}
	s.command.Attempt.Number++
	timeout := max(s.retrier.getRemaining(), 0) + s.getResolutionTimeout() // The deadline may have passed while the process was suspended.
	routing.Call(s.client.router, s.group, new(s.command), timeout, func(reply protocol.Message, err error) {
		if outcome, isOutcome := reply.(*protocol.Outcome); isOutcome && len(outcome.Codes) == len(s.writes) {
			s.applyOutcome(outcome)
			return
		}
		prepared, err := protocol.CastReply[*protocol.Prepared](reply, err)
		if err == nil {
			err = checkCodeCount(prepared.Codes, len(s.writes))
		}
		if err == nil {
			s.handlePrepared(prepared)
		} else {
			s.handlePrepareError(err)
		}
	})
}

func (s *store) handlePrepareError(err error) {
	switch code := protocol.GetCode(err); {
	case code == protocol.CodeOutcomeUnknown && !s.isInDoubt():
		// The token's position was too old, and nothing has been sent under it.
		err = protocol.NewError(protocol.CodeOverloaded, "group %d discards outcomes faster than the store can start", s.group)
	case code == protocol.CodeNoReceiver:
		err = cmp.Or(s.streamErr, err)
	default:
		s.recordFailure(err)
		s.endRun()
		return
	}
	if s.recordFailure(err); s.retrier.isExpired() {
		s.endRun()
	} else {
		s.scheduleRetry()
	}
}

// handlePrepared records that no earlier transfer of the request can commit, and which keys another request applied.
func (s *store) handlePrepared(prepared *protocol.Prepared) {
	refusals := &protocol.Outcome{Codes: prepared.Codes, EarlierVersions: prepared.EarlierVersions}
	for index, w := range s.writes {
		w.doubtingStore = nil
		if prepared.Codes[index] == protocol.CodeAlreadyApplied || prepared.Codes[index] == protocol.CodeOutcomeUnknown {
			w.recordResult(refusals, index)
		}
	}
	switch {
	case !slices.Contains(prepared.Codes, protocol.CodeOK):
		s.applyOutcome(refusals)
	case s.retrier.isExpired() || !slices.ContainsFunc(s.writes, (*Write).isRunning):
		s.abortTransfer(prepared.Transfer)
		s.continueRun()
	case len(s.writes) > s.maxWriteCount:
		s.abortTransfer(prepared.Transfer)
		s.beginRequest()
	case s.findOutdatedWrite() >= 0:
		s.prepareItems() // Its transfer replaces this one.
	default:
		s.onStream()
		s.sendObjects(prepared)
	}
}

// abortTransfer closes a transfer that no stream uses. If the Abort is lost, the leader closes it later.
func (s *store) abortTransfer(transfer protocol.TransferID) {
	routing.Call(s.client.router, s.group, &protocol.Abort{Transfer: transfer}, s.getResolutionTimeout(), func(*protocol.Done, error) {})
}

// sendObjects streams the accepted objects to the receiver, which commits them.
func (s *store) sendObjects(prepared *protocol.Prepared) {
	header := &protocol.StreamHeader{
		Group: s.group, Transfer: prepared.Transfer, Purpose: protocol.PurposeStore, Labels: make([]protocol.Label, 0, len(s.writes)),
		Leader: s.client.router.GetLeader(s.group), MayDecline: s.retrier.getRemaining()-s.declinedDuration > minDeclineTime,
	}
	bodies, watch := make([]io.WriterTo, 0, len(s.writes)), &stagingWatch{store: s, transfer: prepared.Transfer}
	for index, w := range s.writes {
		if prepared.Codes[index] != protocol.CodeOK {
			continue
		}
		if w.isRunning() {
			w.doubtingStore, w.labelIndex, w.since, w.needsRenewal = s, len(bodies), new(s.command.Token.Since), true
		}
		if prepared.RequiresProtection && !w.item.IsRepeatable && !w.item.Object.IsChunk() {
			w.protectedVersion = protocol.Version(prepared.Transfer)
		}
		bodies = append(bodies, w.body)
		header.Labels = append(header.Labels, protocol.Label{
			Object: w.item.Object, Transfer: prepared.Transfer, Version: protocol.Version(prepared.Transfer), Size: w.item.Size, Digest: w.item.Digest,
		})
	}
	var m *monitor
	startedAt := s.client.reactor.GetNow()
	s.upload = s.client.uploader.SendObjects(prepared.Receiver, header, bodies, func(outcome *protocol.Outcome, err error) {
		stallErr, progressDuration := m.stopChecks(), m.getProgressDuration()
		if err == nil {
			err = checkCodeCount(outcome.Codes, len(s.writes))
		}
		if header.MayDecline && protocol.GetCode(err) == protocol.CodeIneligible && s.failureCount < maxExtensionCount {
			// A receiver that declines after measuring its uplink must not use up the store's timeout.
			progressDuration = s.client.reactor.GetNow() - startedAt
			s.declinedDuration += progressDuration
		}
		if protocol.GetCode(err) == protocol.CodeSuperseded { // The leader aborts a store that waits too long for its parity.
			err = cmp.Or(m.stallErr, err)
		}
		if err != nil {
			s.handleStreamFailure(prepared.Receiver, cmp.Or(stallErr, err), progressDuration)
			return
		}
		s.client.router.AcceptTransfer(s.group, prepared.Transfer, outcome.IsIsolated, func(err error) {
			if err == nil {
				if len(s.laterWrites) > 0 || !s.hasCompletedStream {
					s.retrier.deadline += s.client.reactor.GetNow() - startedAt
				}
				s.hasCompletedStream = true
				s.handleOutcome(prepared.Receiver, outcome)
			} else {
				s.handleStreamFailure(prepared.Receiver, err, progressDuration)
			}
		})
	})
	s.hasStartedLate = s.retrier.getRemaining() < min(probeTimeouts.Min, s.client.writeTimeout/2)
	m = s.client.startMonitor(prepared.Receiver, s.upload, s.failureCount, s.retrier.getRemaining())
	watch.monitor, m.onBlocked = m, func() {
		if prepared.RequiresProtection {
			watch.askLeader()
		}
		s.leaveHungReceiver(m)
	}
}

func (s *store) handleOutcome(receiver protocol.PeerID, outcome *protocol.Outcome) {
	s.upload = nil
	// A stored part is progress, so the rest of a split batch pays neither backoff nor time for the refusals that led to the split.
	if slices.Contains(outcome.Codes, protocol.CodeOK) {
		s.retrier.retryCount = 0
		if len(s.laterWrites) > 0 {
			s.restartTimeout()
		}
	}
	for index, w := range s.writes {
		if outcome.Codes[index] == protocol.CodeOK {
			s.client.SuggestHolder(w.item.Object, receiver)
		}
	}
	s.applyOutcome(outcome)
}

// leaveHungReceiver cancels a stream whose receiver answers pings, but neither reads nor replies. It does so once
// in a store, because a second such receiver suggests that all disks are slow, and then waiting is faster.
func (s *store) leaveHungReceiver(m *monitor) {
	r := s.client.reactor
	if idle := r.GetNow() - m.progressAt; !s.hasMetHungReceiver && idle > r.ScaleTimeout(hungReceiverTimeout)+m.getProgressDuration() {
		s.hasMetHungReceiver = true
		m.cancelStalledExchange(protocol.NewError(protocol.CodeUnreachable, "peer %s stored nothing for %s", m.ping.peer, idle.Round(time.Second)))
	}
}

func (s *store) handleStreamFailure(receiver protocol.PeerID, cause error, progressDuration time.Duration) {
	for _, w := range s.writes {
		w.withholdObject()
	}
	_, isUnprotected := errors.AsType[*UnprotectedError](cause)
	if protocol.GetCode(cause) == protocol.CodeOverloaded && !isUnprotected && s.client.reactor.GetNow()-s.startedAt < maxBusyTimeoutCount*s.client.writeTimeout {
		s.restartTimeout()
	} else if s.failureCount++; s.failureCount <= maxExtensionCount && !isUnprotected { // A wait for parity counts as progress only once.
		s.retrier.deadline += progressDuration
	}
	s.upload, s.command.Avoid = nil, limitAvoidedPeers(append(s.command.Avoid, receiver))
	s.client.recordExchangeError(receiver, cause)
	if protocol.GetCode(cause) == protocol.CodeIneligible && s.failureCount > 1 {
		s.maxWriteCount = (len(s.writes) + 1) / 2
	}
	s.streamErr = ClassifyError(protocol.CodeNoReceiver, cause, "no receiver accepted the store")
	if protocol.GetCode(cause) != protocol.CodeIneligible {
		s.acceptedErr = cause
	} else if s.acceptedErr != nil { // The refusal of a full peer must not hide the failure of one that had space.
		s.streamErr = ClassifyError(protocol.CodeNoReceiver, cause, "a receiver failed (%v), and no other accepted the store", s.acceptedErr)
	}
	if s.acceptedErr != nil {
		s.streamErr = receiverFailure{s.streamErr}
	}
	isCutShort := s.hasStartedLate && s.retrier.isExpired() && protocol.GetCode(cause) == protocol.CodeUnreachable
	if isCutShort || s.retrier.getRemaining() < -s.getResolutionTimeout() {
		s.streamErr = ClassifyError(protocol.CodeUnreachable, cause, "the store made no progress for its timeout of %s", s.client.writeTimeout)
	}
	if isUnprotected {
		s.streamErr = cause
	}
	s.recordFailure(s.streamErr)
	s.scheduleRetry()
}

// scheduleRetry waits before the next PrepareStore, because two requests with one key cancel each other's transfers.
func (s *store) scheduleRetry() {
	proceed := func() {
		if s.isInDoubt() || s.hasRunningWrite() && !s.retrier.isExpired() {
			s.prepareTransfer()
		} else {
			s.endRun()
		}
	}
	s.retrier.scheduleAttempt(proceed, proceed)
}

func (s *store) applyOutcome(outcome *protocol.Outcome) {
	for index, w := range s.writes {
		w.recordResult(outcome, index)
	}
	s.continueRun()
}

// continueRun requires that no write is in doubt.
func (s *store) continueRun() {
	if s.hasRunningWrite() && !s.retrier.isExpired() {
		s.retrier.scheduleAttempt(s.beginRequest, s.endRun)
	} else {
		s.endRun()
	}
}

// recordFailure records a failure that does not tell whether the writes were applied.
func (s *store) recordFailure(err error) {
	for _, w := range slices.Concat(s.writes, s.laterWrites) {
		w.lastError = err
	}
}

func (s *store) endRun() {
	for _, w := range slices.Concat(s.writes, s.laterWrites) {
		w.endWrite()
	}
	handlers := s.endHandlers
	s.isRunning, s.endHandlers = false, nil
	for _, handler := range handlers {
		handler()
	}
}

func (s *store) isInDoubt() bool { return slices.ContainsFunc(s.writes, (*Write).isInDoubt) }

func (s *store) hasRunningWrite() bool {
	return slices.ContainsFunc(s.writes, (*Write).isRunning) || slices.ContainsFunc(s.laterWrites, (*Write).isRunning)
}
