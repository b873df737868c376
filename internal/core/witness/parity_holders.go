package witness

import (
	"maps"
	"slices"
	"time"

	"custody/internal/core/ledger/stripes"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// The leader reviews its holders every 1/reviewDivisor of an epoch, but at least every overdueScanInterval.
	reviewDivisor = 10
	// holderPingTimeout covers a dial with two retransmissions. A follower's own ping ends within holderProbeTimeout.
	holderPingTimeout  = 5 * time.Second
	holderProbeTimeout = 2 * holderPingTimeout
	// blockingPingInterval separates the pings of a marked holder whose return would admit a write.
	blockingPingInterval = 2 * time.Second
	// maxHolderPingCount pings in flight find the 800 holders that a large group loses with a sixth of the archive within 5 minutes.
	maxHolderPingCount = 32
	// A holder that answers is missing once it has failed for failureEpochCount epochs without completing a handoff.
	failureEpochCount = 2
	// It has failed to serve once minReporterCount encoders have said so, since one or two may have bad links themselves.
	minReporterCount = 3
	// If the holders that fail although they answer exceed 1/overloadDivisor of those with documents, the cause is an overload, and repair would add to it.
	overloadDivisor = 4
	// The durations of the marks advance in steps of 1/markStepCount of rebuild_after. A change of leader loses at most one step.
	markStepCount = 24
)

// sendingFaults keep an encoder from passing its outputs on, although it answers.
var sendingFaults = []protocol.RefusalReason{protocol.RefusalHungDisk, protocol.RefusalCannotDial, protocol.RefusalFailingHandoffs}

// holderState is what this leader has observed of one holder.
type holderState struct {
	heardAt, pingedAt reactor.Instant
	isPinging         bool
	isUnreachable     bool // It has failed a ping, or was marked by an earlier leader, and has been silent since.
	isReported        bool // Somebody has failed to read from it since the last ping.
	unreachableSince  reactor.Instant

	// A holder is failing while it has an overdue object or reporters.
	isFailing    bool
	failingSince reactor.Instant
	reporters    []protocol.PeerID
	reportedAt   reactor.Instant
}

func (s *holderState) getLastContact() reactor.Instant { return max(s.heardAt, s.pingedAt) }

// absenceDetector marks the holders that are missing in the ledger. The marks affect only progress: a wrong one costs parity that is
// removed again, and a document is rebuilt only after rebuild_after without any message from its holder.
type absenceDetector struct {
	leaderContext
	holders      map[protocol.PeerID]*holderState // Those of the last review.
	pings        *reactor.CallQueue
	nextReviewAt reactor.Instant
	hasReviewed  bool
	markedAt     reactor.Instant // The durations in the ledger include the time until then.
	isProposing  bool
	failures     holderFailures
	releaseCount int // Of the releases of parity that wait for their pings.
}

func newAbsenceDetector(shared leaderContext) *absenceDetector {
	return &absenceDetector{leaderContext: shared, pings: shared.reactor.NewCallQueue(maxHolderPingCount, holderPingTimeout+holderProbeTimeout)}
}

// recordRequest takes any request to the group as a heartbeat, also one that a follower has forwarded.
func (a *absenceDetector) recordRequest(caller protocol.PeerID) {
	if state := a.holders[caller]; state != nil {
		if state.isUnreachable && !a.table.Peers.IsRetired(caller) {
			a.nextReviewAt = 0
		}
		state.heardAt, state.isUnreachable = a.reactor.GetNow(), false
	}
}

// recordCommit notes that the sender of a transfer has delivered it, so that a holder which is only slow is not missing.
func (a *absenceDetector) recordCommit(id protocol.TransferID) {
	if pending := a.leader.GetLedger().GetTransfers().FindTransfer(id); pending != nil && a.holders[pending.Sender] != nil {
		state := a.holders[pending.Sender]
		state.isFailing, state.reporters = false, nil
	}
}

// recordRefusal keeps a holder from counting as failing while its documents are overdue because this leader refuses their receivers.
func (a *absenceDetector) recordRefusal(sender protocol.PeerID, request *protocol.PrepareHandoff, refusal *protocol.HandoffRefusal) {
	isFatal := !request.Copies[0].Object.IsParity() && slices.Contains(refusal.Fatal, request.Receiver)
	if state := a.holders[sender]; state != nil && isFatal && len(state.reporters) < minReporterCount {
		state.isFailing = false
	}
}

// reportHolders has the holders pinged. Only a peer's report also counts against a holder that answers, so that no client can have one marked.
func (a *absenceDetector) reportHolders(caller protocol.Caller, holders []protocol.PeerID) {
	for _, holder := range holders {
		state := a.holders[holder]
		// The reports of a split would have every holder beyond it pinged after the heal. A lasting failure is reported again.
		if state == nil || state.isUnreachable || a.isPaused() {
			continue
		}
		if !state.isPinging {
			a.nextReviewAt = min(a.nextReviewAt, state.getLastContact()+a.getReviewInterval())
		}
		state.isReported = true
		if caller.Role == protocol.RolePeer {
			state.reportedAt = a.reactor.GetNow()
			if len(state.reporters) < minReporterCount && !slices.Contains(state.reporters, caller.ID) {
				state.reporters = append(state.reporters, caller.ID)
			}
		}
	}
}

// checkEncoder pings a holder of undispersed outputs at once, because their stripes depend on it alone, and writes wait for them.
func (a *absenceDetector) checkEncoder(encoder protocol.PeerID) {
	switch state := a.holders[encoder]; {
	case state == nil:
		a.nextReviewAt = 0
	case state.isPinging || state.isUnreachable || a.isPaused():
	default:
		state.isPinging = true
		a.pings.EnqueueCall(reactor.PriorityHigh, func(done func()) { a.pingHolder(encoder, state, done) })
	}
}

// checkBlockingHolders takes a stripe, or nil, that has refused a write. If no fill is possible, only the end of a mark admits that write.
// A holder that was cut off may send nothing for minutes after the heal, so the marked ones are pinged.
func (a *absenceDetector) checkBlockingHolders(stripe *stripes.Stripe) {
	if stripe == nil || stripe.IsDecodable() || a.isPaused() {
		return
	}
	for shard := range a.getStripes().IterateShards(stripe) {
		holder := a.leader.GetLedger().GetRecords().GetHolder(shard)
		state := a.holders[holder]
		if state != nil && state.isUnreachable && !state.isPinging && !a.isAway(holder) && a.reactor.GetNow()-state.pingedAt >= blockingPingInterval {
			state.isPinging = true
			a.pings.EnqueueCall(reactor.PriorityLow, func(done func()) { a.pingHolder(holder, state, done) })
		}
	}
}

func (a *absenceDetector) getReviewInterval() time.Duration {
	return min(a.getPacedEpoch()/reviewDivisor, overdueScanInterval)
}

func (a *absenceDetector) getSilenceLimit() time.Duration {
	return a.table.Orders.GetSettings().GetHeartbeatInterval()
}

// mayPing bounds the pings of one holder, whatever asks for them.
func (a *absenceDetector) mayPing(state *holderState) bool {
	return !state.isPinging && !a.isPaused() && a.reactor.GetNow()-state.getLastContact() >= a.getReviewInterval()
}

func (a *absenceDetector) isPaused() bool { return a.failures.isPaused(a.reactor) }

// getPingInterval returns the silence after which a holder is pinged without any other cause. For a marked holder it doubles with each
// ping: one that restarts asks the group about its copies, but one that was only cut off does not, and its stripes are filled meanwhile.
func (a *absenceDetector) getPingInterval(state *holderState) time.Duration {
	if state.unreachableSince == 0 || !state.isUnreachable {
		return a.getSilenceLimit()
	}
	return min(max(state.pingedAt-state.unreachableSince, a.getPacedEpoch()/holderPauseDivisor), a.getSilenceLimit())
}

func (a *absenceDetector) handleTick() {
	if !a.runsDerivations() {
		a.holders, a.hasReviewed = nil, false
		if a.isParityOff() && a.getStripes().GetStripeCount() == 0 {
			a.clearMarks()
		}
	} else if now := a.reactor.GetNow(); now >= a.nextReviewAt {
		a.nextReviewAt = now + a.getReviewInterval()
		a.proposeMarks(a.reviewHolders())
	}
}

func (a *absenceDetector) clearMarks() {
	command := &protocol.MarkHolders{}
	for _, mark := range a.getStripes().ListMissingHolders() {
		command.Returned = append(command.Returned, mark.Holder)
	}
	if len(command.Returned) > 0 {
		a.proposeCommand(command)
	}
}

// reviewHolders starts the pings that are due, and returns the holders that are missing.
func (a *absenceDetector) reviewHolders() (isMissing map[protocol.PeerID]bool) {
	now, settings := a.reactor.GetNow(), a.table.Orders.GetSettings()
	maxHoldDuration := settings.Epoch + protocol.GracePeriod
	loads := a.leader.GetLedger().GetRecords().Summarize(true, a.reactor.Clock.GetWallTime(), maxHoldDuration).Holders
	encoderHolds, previous := a.measureEncoderHolds(), a.holders
	a.holders, isMissing = make(map[protocol.PeerID]*holderState, len(loads)), map[protocol.PeerID]bool{}
	var failing []protocol.PeerID
	failingCount, documentHolderCount := 0, 0
	for _, load := range loads {
		state := previous[load.Holder]
		if state == nil {
			state = a.createState(load.Holder)
		}
		a.holders[load.Holder] = state
		if load.ObjectCount > 0 {
			documentHolderCount++
		}
		if now-state.reportedAt > compactionEpochCount*a.getPacedEpoch() {
			state.reporters = nil
		}
		// A damaged copy cannot move, which is no fault of its holder.
		encoderHold, isEncoder := encoderHolds[load.Holder]
		isOverdue := load.OverdueCount > load.DamagedCount && !settings.RotationPaused || encoderHold > maxHoldDuration
		state.isReported = state.isReported || isEncoder && !a.hasReviewed // This leader has not watched that derivation.
		if !state.isFailing {
			state.failingSince = now
		}
		state.isFailing = isOverdue || len(state.reporters) == minReporterCount
		a.pingIfSuspect(load.Holder, state, isOverdue)
		if state.isUnreachable || isEncoder && slices.Contains(sendingFaults, a.table.Peers.GetFault(load.Holder)) {
			isMissing[load.Holder] = true
		} else if state.isFailing {
			failingCount++
			if now-state.failingSince >= failureEpochCount*max(a.getPacedEpoch(), protocol.GracePeriod) {
				failing = append(failing, load.Holder)
			}
		}
	}
	if failingCount <= max(1, documentHolderCount/overloadDivisor) {
		for _, holder := range failing {
			isMissing[holder] = true
		}
	}
	if !a.hasReviewed {
		a.hasReviewed, a.markedAt = true, now
	}
	return isMissing
}

// measureEncoderHolds returns, for each holder that has not passed on a parity object, the longest time since it computed one.
func (a *absenceDetector) measureEncoderHolds() map[protocol.PeerID]time.Duration {
	encoders, stored := map[protocol.PeerID]time.Duration{}, a.leader.GetLedger().GetRecords()
	for stripe := range a.getStripes().IterateStripes(0) {
		for slot := range stripe.EncoderRows.IterateSlots() {
			row := a.getStripes().GetRow(stripe, slot)
			encoders[stored.GetHolder(row)] = max(encoders[stored.GetHolder(row)], stored.MeasureHold(row))
		}
	}
	return encoders
}

// createState describes a holder that is new to this leader.
func (a *absenceDetector) createState(holder protocol.PeerID) *holderState {
	now := a.reactor.GetNow()
	state := &holderState{heardAt: now}
	if !a.hasReviewed {
		// The holder may have been silent for the whole limit in the previous term, so its ping follows within a quarter of that: 25 minutes in all.
		spread := a.getSilenceLimit() / 4
		state.heardAt -= a.getSilenceLimit() - time.Duration(a.reactor.Random.Int64N(int64(spread)))
	}
	state.pingedAt = state.heardAt
	if mark, isMarked := a.getStripes().FindMissingHolder(holder); isMarked {
		// If the holder has answered all along, it stays marked for as long as it keeps failing.
		state.isUnreachable, state.isFailing = true, true
		state.failingSince = now - mark.Duration - failureEpochCount*max(a.getPacedEpoch(), protocol.GracePeriod)
	}
	return state
}

func (a *absenceDetector) pingIfSuspect(holder protocol.PeerID, state *holderState, isOverdue bool) {
	isAbsent, sinceContact := a.table.Peers.IsAbsent(holder), a.reactor.GetNow()-state.getLastContact()
	// A late holder that answers is busy, and so is asked again only after half an epoch.
	isSuspect := isAbsent || state.isReported || isOverdue && sinceContact >= a.getPacedEpoch()/2
	switch {
	case a.table.Peers.IsRetired(holder):
		state.isUnreachable = true
	case !a.mayPing(state), state.isUnreachable && isAbsent:
	case sinceContact >= a.getPingInterval(state), isSuspect && !state.isUnreachable:
		state.isPinging, state.isReported = true, false
		priority := reactor.PriorityHigh
		if state.isUnreachable {
			priority = reactor.PriorityLow
		}
		a.pings.EnqueueCall(priority, func(done func()) { a.pingHolder(holder, state, done) })
	}
}

func (a *absenceDetector) pingHolder(holder protocol.PeerID, state *holderState, done func()) {
	startedAt := a.reactor.GetNow()
	finish := func(isAlive, isUnreachable bool) {
		state.isPinging, state.pingedAt = false, a.reactor.GetNow()
		switch {
		case isAlive:
			a.recordRequest(holder)
		case isUnreachable && state.heardAt < startedAt && (state.isUnreachable || !a.isPaused()):
			if !state.isUnreachable {
				state.unreachableSince = state.pingedAt
			}
			state.isUnreachable, state.isFailing, a.nextReviewAt = true, false, 0
		default:
			state.isReported = true // The result is open, so the ping is repeated.
		}
		done()
	}
	if !a.leader.IsCurrent() || a.isPaused() {
		finish(false, false)
		return
	}
	reactor.Call(a.reactor, holder, &protocol.Ping{}, a.reactor.ScalePeerTimeout(holder, holderPingTimeout), func(_ protocol.Message, err error) {
		hasAnswered := protocol.GetCode(err) != protocol.CodeUnreachable
		if !hasAnswered && !state.isUnreachable {
			a.failures.recordFailure(a.reactor.GetNow(), a.getPacedEpoch(), len(a.holders))
		}
		if hasAnswered || state.isUnreachable || a.table.Peers.IsAbsent(holder) || a.isPaused() {
			finish(hasAnswered, !hasAnswered)
		} else {
			a.askFollower(holder, finish)
		}
	})
}

// askFollower lets a follower repeat the check, so that a leader which is overloaded, or cut off from holders that its followers reach, marks nobody.
func (a *absenceDetector) askFollower(holder protocol.PeerID, finish func(isAlive, isUnreachable bool)) {
	followers := a.listResponsiveFollowers()
	if len(followers) == 0 {
		finish(false, false)
		return
	}
	follower := followers[a.reactor.Random.IntN(len(followers))].Peer
	reactor.Call(a.reactor, follower, &protocol.ProbePeer{Peer: holder}, a.reactor.ScalePeerTimeout(follower, holderProbeTimeout), func(result *protocol.ProbeResult, err error) {
		finish(err == nil && result.IsAlive, err == nil && !result.IsAlive)
	})
}

// proposeMarks makes the ledger agree with isMissing.
func (a *absenceDetector) proposeMarks(isMissing map[protocol.PeerID]bool) {
	rebuildDelay := a.table.Orders.GetSettings().GetRebuildDelay()
	// The cap keeps the suspension of a whole archive from counting against its holders.
	step := max(rebuildDelay/markStepCount, a.getReviewInterval())
	command, isCounting := &protocol.MarkHolders{Elapsed: min(a.reactor.GetNow()-a.markedAt, 2*step)}, false
	for _, mark := range a.getStripes().ListMissingHolders() {
		if !isMissing[mark.Holder] {
			command.Returned = append(command.Returned, mark.Holder)
		}
	}
	for _, holder := range slices.Sorted(maps.Keys(isMissing)) {
		mayReturn := !a.table.Peers.IsRetired(holder) && a.leader.GetLedger().GetFormat() >= protocol.FormatTolerance
		switch mark, isMarked := a.getStripes().FindMissingHolder(holder); {
		case mark.IsLost && mark.MayReturn == mayReturn:
		case mark.IsLost, a.table.Peers.IsRetired(holder), isMarked && mark.Duration+command.Elapsed >= rebuildDelay:
			command.Lost = append(command.Lost, holder)
			if mayReturn {
				command.Enrolled = append(command.Enrolled, holder)
			}
		case isMarked:
			isCounting = true
		default:
			command.Missing = append(command.Missing, holder)
		}
	}
	if len(command.Missing)+len(command.Lost)+len(command.Returned) > 0 || isCounting && command.Elapsed >= step {
		a.proposeCommand(command)
	}
}

func (a *absenceDetector) proposeCommand(command *protocol.MarkHolders) {
	if !a.isProposing {
		a.isProposing, a.markedAt = true, a.reactor.GetNow()
		a.leader.ProposeCommand(a.getOwnCaller(), command, maxProposalCount, func(protocol.Message) { a.isProposing = false })
	}
}
