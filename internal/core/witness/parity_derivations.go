package witness

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"custody/internal/core/ledger/stripes"
	"custody/internal/core/placement"
	"custody/internal/core/reactor"
	"custody/internal/core/repairplan"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

const (
	// maxDerivationCount bounds the derivations in flight for each repairplan.Admission. A few keep a slow encoder from delaying the rest.
	maxDerivationCount = 4
	// startTimeout allows for a new handshake on a slow link.
	startTimeout = 5 * time.Second
	// A StartDerivation of up to maxAttachedJobCount stripes includes its work. A longer one could outlast startTimeout.
	maxAttachedJobCount = 8
	// maxFailedEncoderCount encoders whose derivations have failed are asked last. It is below the size of a search's sample.
	maxFailedEncoderCount = 8
	// minSpaceFailureCount searches in a row show a lack of space, and not one full peer among busy ones.
	minSpaceFailureCount = 2
	// minFailurePause is what the first failed transfer in a row costs of the budget.
	minFailurePause = 2 * time.Second
	// untilDerivationEnds defers the jobs of a running derivation.
	untilDerivationEnds = reactor.Instant(math.MaxInt64)
)

// jobKey names what a job works on: an existing stripe, or one member of a new one, whose ID and other members differ in each attempt.
type jobKey struct {
	stripe   protocol.StripeID
	document protocol.ObjectID
	version  protocol.Version // A name can have a recorded version and several staged ones.
}

func newDocumentKey(member protocol.CopyRef) jobKey {
	return jobKey{document: member.Object, version: member.Version}
}

func listJobKeys(job repairplan.Job) (keys []jobKey) {
	if job.Stripe != 0 {
		return []jobKey{{stripe: job.Stripe}}
	}
	for _, member := range job.Documents {
		keys = append(keys, newDocumentKey(member.Copy))
	}
	return keys
}

// deferral keeps a key out of the plans while its derivation runs, and after a failure.
type deferral struct {
	until        reactor.Instant
	failureCount int
	lacksSpace   bool // The last search has found no encoder with space for it.
}

// lane is the state of the derivations with one Admission. Encoders may refuse one kind of work, which must not delay the others.
type lane struct {
	runningCount       int
	searchFailureCount int // In a row.
	spaceFailureCount  int // Of those, the searches that met a lack of space for a single stripe.
	sizeShift          int // A derivation has at most protocol.MaxBatchSize, halved this many times.
	nextStartAt        reactor.Instant
	shortage           spaceShortage // Only of newStripeAdmissions, whose lack of space no other field counts.
}

// derivation is one attempt, from the search for its encoder to the end of its transfer.
type derivation struct {
	repairplan.Derivation
	admission  repairplan.Admission
	encoder    protocol.PeerID
	lacksSpace bool                  // The search has found no encoder, and met a full one.
	plans      []protocol.StripePlan // One for each job.
	transfer   protocol.TransferID
	// failureCount is the highest of its jobs before this attempt.
	failureCount int
	// beforePrepare, unless nil, runs at the end of the search, and may propose entries on which the PrepareDerivation relies.
	beforePrepare func()
	chargedUntil  reactor.Instant   // The end of its pause of the budget, or zero.
	failedHolders []protocol.PeerID // The holders of new members that its encoder could not read.
}

// deriver runs the jobs of the latest plan.
type deriver struct {
	leaderContext
	history  *placement.History
	encoders *encoderSupervisor
	lease    encoderLease
	rate     *derivationRate // Shared with the other groups that this peer leads.

	jobs           []repairplan.Job // Those that have not started.
	pending        []*derivation    // Those with a transfer.
	lanes          map[repairplan.Admission]*lane
	deferrals      map[jobKey]deferral
	nextRetryAt    reactor.Instant // The earliest end of a deferral that no plan has seen yet.
	budget         repairplan.Budget
	nextBudgetedAt reactor.Instant
	// usedShare is the highest share of its storage that an encoder has used since usedShareAt, which is at most an epoch ago.
	usedShare   float64
	usedShareAt reactor.Instant
	// budgetedFailureCount counts the budgeted transfers in a row that have committed nothing.
	budgetedFailureCount int
	failedEncoders       []protocol.PeerID // The latest last.
	// writtenAt has the documents whose write has dropped a new stripe within the last epoch.
	writtenAt map[protocol.ObjectID]reactor.Instant
}

func newDeriver(shared leaderContext, history *placement.History, rate *derivationRate, encoders *encoderSupervisor) *deriver {
	return &deriver{
		leaderContext: shared, history: history, rate: rate, encoders: encoders, nextRetryAt: untilDerivationEnds,
		lanes: map[repairplan.Admission]*lane{}, deferrals: map[jobKey]deferral{}, writtenAt: map[protocol.ObjectID]reactor.Instant{},
	}
}

// getRetryDelay grows to an epoch, because a search can cost dozens of handshakes. It stays short while a client may be waiting for a busy archive.
func (d *deriver) getRetryDelay(failed *derivation, failureCount int) time.Duration {
	maxDelay := d.getPacedEpoch()
	if failed.admission.IsUnbudgeted && failed.encoder == 0 && !failed.lacksSpace {
		maxDelay /= quietDivisor
	}
	return reactor.Backoff{Min: timing.TickInterval, Max: max(maxDelay, timing.TickInterval)}.GetDelay(failureCount - 1)
}

// lacksSpaceForWrites reports whether the encoders have no space for the fills that deletes and overwrites await.
func (d *deriver) lacksSpaceForWrites() bool {
	state := d.getLane(repairplan.Admission{IsUnbudgeted: true, IsUrgent: true, IsAwaited: true, IsRepair: true})
	return state.spaceFailureCount >= minSpaceFailureCount && d.reactor.GetNow() < state.nextStartAt
}

func (f deferral) isOutOfSpace() bool { return f.lacksSpace && f.failureCount >= minSpaceFailureCount }

func (d *deriver) isDeferred(key jobKey) bool { return d.reactor.GetNow() < d.deferrals[key].until }

func (d *deriver) hasDueRetry() bool { return d.reactor.GetNow() >= d.nextRetryAt }

// forgetOldFailures precedes each plan. A key that no plan has used for compactionEpochCount epochs no longer needs its job.
func (d *deriver) forgetOldFailures() {
	now := d.reactor.GetNow()
	d.nextRetryAt = untilDerivationEnds
	maps.DeleteFunc(d.writtenAt, func(_ protocol.ObjectID, writtenAt reactor.Instant) bool { return now-writtenAt > d.getPacedEpoch() })
	maps.DeleteFunc(d.deferrals, func(_ jobKey, deferred deferral) bool {
		if deferred.until > now {
			d.nextRetryAt = min(d.nextRetryAt, deferred.until)
		}
		return now-compactionEpochCount*d.getPacedEpoch() > deferred.until
	})
}

func (d *deriver) getLane(admission repairplan.Admission) *lane {
	if d.lanes[admission] == nil {
		d.lanes[admission] = &lane{}
	}
	return d.lanes[admission]
}

// replaceJobs drops the jobs of the previous plan that have not started.
func (d *deriver) replaceJobs(jobs []repairplan.Job) {
	d.jobs = jobs
	if len(jobs) > 0 {
		d.budget = d.getBudget()
		d.startDerivations()
	}
}

// getSizeLimit is the argument of repairplan.TakeDerivation.
func (d *deriver) getSizeLimit(admission repairplan.Admission) int64 {
	now, state := d.reactor.GetNow(), d.getLane(admission)
	// Encoders that lack the space for a full derivation may have that for a smaller one.
	sizeLimit := max(int64(protocol.MaxBatchSize)>>state.sizeShift, 1)
	switch {
	case now < state.nextStartAt || state.runningCount >= d.reactor.ScaleConcurrency(maxDerivationCount):
		return 0
	case admission.IsUnbudgeted:
		return sizeLimit
	case now < d.nextBudgetedAt:
		return 0
	default:
		return min(sizeLimit, d.budget.GetBurstSize())
	}
}

func (d *deriver) startDerivations() {
	if len(d.jobs) == 0 || !d.runsDerivations() {
		return
	}
	now := d.reactor.GetNow()
	paused := d.takePausedJobs()
	for {
		started := &derivation{}
		started.Derivation, d.jobs = repairplan.TakeDerivation(d.jobs, d.getSizeLimit)
		if len(started.Jobs) == 0 {
			d.jobs = append(d.jobs, paused...)
			return
		}
		started.admission = started.Jobs[0].GetAdmission()
		if !started.admission.IsUnbudgeted {
			d.nextBudgetedAt = now + d.budget.GetPause(started.ReadSize)
			started.chargedUntil = d.nextBudgetedAt
		}
		d.findEncoder(started)
	}
}

func (d *deriver) findEncoder(started *derivation) {
	d.getLane(started.admission).runningCount++
	for _, job := range started.Jobs {
		for _, key := range listJobKeys(job) {
			deferred := d.deferrals[key]
			deferred.until, started.failureCount = untilDerivationEnds, max(started.failureCount, deferred.failureCount)
			d.deferrals[key] = deferred
		}
	}
	placement.FindReceiver(d.planSearch(started), func(encoder placement.Receiver) {
		started.encoder, started.lacksSpace = encoder.ID, encoder.LacksSpace
		d.recordSearch(started)
		d.recordUsedShare(encoder)
		// Only a single stripe shows a lack of space. Several are tried again in smaller parts.
		started.lacksSpace = started.lacksSpace && len(started.Jobs) == 1
		if started.beforePrepare != nil {
			started.beforePrepare()
		}
		if encoder.ID == 0 {
			d.finishDerivation(started)
		} else {
			d.prepareDerivation(started)
		}
	})
}

func (d *deriver) recordUsedShare(encoder placement.Receiver) {
	used := encoder.Load.GetStorageReport(protocol.KindParity)
	share := float64(used.ByteCount) / float64(max(used.Storage, 1))
	if encoder.LacksSpace {
		share = placement.MaxStoredShare
	}
	if share >= d.getUsedShare() {
		d.usedShare, d.usedShareAt = share, d.reactor.GetNow()
	}
}

func (d *deriver) getUsedShare() float64 {
	if d.reactor.GetNow()-d.usedShareAt >= d.getPacedEpoch() {
		return 0
	}
	return d.usedShare
}

// recordSearch pauses the lane after a failure, unless that was of one oversized stripe, which says nothing about the other jobs.
func (d *deriver) recordSearch(started *derivation) {
	switch state := d.getLane(started.admission); {
	case started.encoder != 0:
		*state = lane{runningCount: state.runningCount, sizeShift: max(state.sizeShift-1, 0)}
	case started.lacksSpace && len(started.Jobs) > 1:
		state.sizeShift = bits.Len64(uint64(protocol.MaxBatchSize/max(started.OutputSize, 1))) + 1
	case started.OutputSize > protocol.MaxBatchSize:
	case started.lacksSpace && !started.admission.IsRepair:
		d.recordShortage(started)
	default:
		state.searchFailureCount++
		state.nextStartAt = d.reactor.GetNow() + d.reactor.AddJitter(d.getRetryDelay(started, state.searchFailureCount))
		if started.lacksSpace {
			state.spaceFailureCount++
		}
	}
}

func (d *deriver) planSearch(started *derivation) (search placement.Search) {
	search.Offer = protocol.Offer{
		Group: d.group, Purpose: protocol.PurposeDerivation, Kind: protocol.KindParity, ObjectCount: started.OutputCount, ByteCount: started.OutputSize,
		IsRepair: started.admission.IsRepair, IsUrgent: started.admission.IsUrgent || started.admission.IsUnbudgeted, IsAwaited: started.admission.IsAwaited,
	}
	replacedHolders := map[protocol.PeerID]bool{}
	// Once the policy says that the archive is full, a fill that a write awaits may use the space that parity leaves to documents, or
	// nothing could be deleted. Its rows may then stay on their encoder, for which only that policy admits the write.
	mayBeFull := d.getStripes().GetPolicy().IsFull || d.leader.GetLedger().GetFormat() < protocol.FormatTolerance
	if started.admission.RebuildsDocuments || started.admission.IsUrgent && started.admission.IsUnbudgeted && mayBeFull {
		search.Offer.Kind = protocol.KindDocument
		for _, job := range started.Jobs {
			for _, rebuilt := range job.Documents {
				replacedHolders[rebuilt.Holder] = true
			}
		}
	}
	search.Pool = placement.Pool{
		Reactor: d.reactor, Table: d.table, Route: d.leader.GetGroupConfig(), Collector: d.findLeasedEncoder(started),
		Describe: func(record protocol.PeerRecord) (placement.Candidate, bool) {
			_, isMissing := d.getStripes().FindMissingHolder(record.ID)
			// The first search omits the holders of the members, which would otherwise win by their load. Those of many stripes may be all peers.
			isHolder := started.holdsMember(record.ID)
			isOmitted := isHolder && started.failureCount == 0 && len(started.Jobs) == 1 && len(started.Jobs[0].Documents) < minPresentHolderCount
			return placement.Candidate{
				FailureRank: 1 + slices.Index(d.failedEncoders, record.ID), IsOnlyHolder: isMissing || d.table.Peers.IsStopping(record.ID) || replacedHolders[record.ID], NeedsRelay: record.Reachability.IsOutboundOnly,
				IsPreviousHolder: isHolder,
			}, record.GetSupportedFormat() >= protocol.FormatVersioned && !isOmitted
		},
	}
	search.Scale = placement.Scale{Epoch: d.table.Orders.GetSettings().Epoch, TransferSize: started.OutputSize, IsParity: true}
	search.Offer.ShareLimit.UploadDuration = search.Scale.GetUploadBudget() // A peer that is behind then gets the work only if all are.
	search.Candidates, search.History, search.ChoiceCount = search.DrawCandidates(), d.history, 1
	return search
}

func (d *deriver) prepareDerivation(started *derivation) {
	dispersesAt := d.joinLease(started)
	for _, job := range started.Jobs {
		started.plans = append(started.plans, job.BuildStripePlan(d.reactor.Random))
	}
	command := &protocol.PrepareDerivation{Encoder: started.encoder, GroupCount: d.table.GetArchive().GroupCount, Stripes: started.plans}
	limit := min(d.getPrepareLimit(), d.leader.GetLedger().GetTransfers().GetFreeTransferCount())
	d.leader.ProposeCommand(d.getOwnCaller(), command, limit, func(result protocol.Message) {
		prepared, isPrepared := result.(*protocol.Prepared)
		if !isPrepared || !d.leader.GetLedger().IsPending(prepared.Transfer) {
			placement.WithdrawOffer(d.reactor, started.encoder, d.group, started.OutputSize)
			d.finishDerivation(started)
			return
		}
		started.transfer, d.pending = prepared.Transfer, append(d.pending, started)
		d.encoders.watchDerivation(&d.leader.GetLedger().GetTransfers().FindTransfer(started.transfer).PendingTransfer, started.failureCount)
		start := &protocol.StartDerivation{Group: d.group, Transfer: started.transfer, DispersalDelay: max(dispersesAt-d.reactor.GetNow(), 0), IsAwaited: started.admission.IsAwaited}
		if len(started.Jobs) <= maxAttachedJobCount && d.table.Peers.GetSupportedFormat(started.encoder) >= protocol.FormatTolerance {
			// The entry has just confirmed the ledger, so this needs no ReadIndex round.
			if work, isPending := d.getDerivation(started.encoder, started.transfer).(*protocol.Derivation); isPending {
				start.Work = *work
			}
		}
		reactor.Call(d.reactor, started.encoder, start, d.reactor.ScalePeerTimeout(started.encoder, startTimeout), func(_ *protocol.Done, err error) {
			if err != nil && d.leader.GetLedger().IsPending(started.transfer) {
				d.proposeOwnCommand(&protocol.Abort{Transfer: started.transfer})
			}
		})
	})
}

func (d *deriver) handleApplied() {
	d.pending = slices.DeleteFunc(d.pending, func(running *derivation) bool {
		hasEnded := !d.leader.GetLedger().IsPending(running.transfer)
		if hasEnded {
			d.finishDerivation(running)
		}
		return hasEnded
	})
}

// recordFailedHolders takes a protocol.ReportSources.
func (d *deriver) recordFailedHolders(reporter protocol.PeerID, holders []protocol.PeerID) {
	for _, running := range d.pending {
		for _, holder := range holders {
			if running.encoder == reporter && running.holdsMember(holder) && !slices.Contains(running.failedHolders, holder) {
				running.failedHolders = append(running.failedHolders, holder)
			}
		}
	}
}

// mayHaveCausedFailure takes the key at index of a failed job. If the members of a new stripe shared the
// backoff of an unreadable one, they would keep returning to the same plans, and wait for as long as it does.
func (d *derivation) mayHaveCausedFailure(job repairplan.Job, index int) bool {
	isUnreadable := func(member repairplan.Document) bool { return slices.Contains(d.failedHolders, member.Holder) }
	switch {
	case job.Stripe != 0:
		return true
	case d.lacksSpace:
		return isLongMember(job, index)
	default:
		return isUnreadable(job.Documents[index]) || !slices.ContainsFunc(job.Documents, isUnreadable)
	}
}

// finishDerivation defers what may have made a job fail, so that one bad source blocks no other job.
func (d *deriver) finishDerivation(ended *derivation) {
	hasSucceeded, hasFailed := false, false
	for index, job := range ended.Jobs {
		isCommitted := ended.transfer != 0 && d.hasOutput(ended.plans[index].ID, ended.transfer)
		isFailed := !isCommitted && !d.recordWrittenMembers(job)
		hasSucceeded, hasFailed = hasSucceeded || isCommitted, hasFailed || isFailed
		for keyIndex, key := range listJobKeys(job) {
			if isFailed && ended.mayHaveCausedFailure(job, keyIndex) {
				d.deferJob(key, ended)
				continue
			}
			delete(d.deferrals, key)
			if !isCommitted {
				d.nextRetryAt = 0
			}
		}
	}
	if ended.transfer != 0 {
		d.failedEncoders = slices.DeleteFunc(d.failedEncoders, func(encoder protocol.PeerID) bool { return encoder == ended.encoder })
		if hasSucceeded {
			d.encoders.recordSuccess(ended.transfer)
		} else if hasFailed {
			d.failedEncoders = append(d.failedEncoders[max(len(d.failedEncoders)+1-maxFailedEncoderCount, 0):], ended.encoder)
		}
	}
	d.settleBudget(ended, hasSucceeded)
	d.getLane(ended.admission).runningCount--
	d.reactor.Defer(d.startDerivations)
}

// settleBudget shortens the pause after a derivation that has committed nothing. One without a transfer has read nothing.
// The leader does not know what another one has read, so its pause grows fourfold with each failure in a row, up to the full one.
func (d *deriver) settleBudget(ended *derivation, hasSucceeded bool) {
	var pause time.Duration
	switch {
	case ended.chargedUntil == 0:
		return
	case hasSucceeded:
		d.budgetedFailureCount = 0
		return
	case ended.transfer != 0:
		pause = reactor.Backoff{Min: minFailurePause, Max: maxPacedEpoch}.GetDelay(2 * d.budgetedFailureCount)
		d.budgetedFailureCount++
	}
	if d.nextBudgetedAt == ended.chargedUntil {
		d.nextBudgetedAt = min(d.nextBudgetedAt, d.reactor.GetNow()+pause)
	}
}

// isLongMember reports whether a stripe of the member at index would need over half the space of job.
func isLongMember(job repairplan.Job, index int) bool {
	return !slices.ContainsFunc(job.Documents, func(other repairplan.Document) bool { return other.Size > 2*job.Documents[index].Size })
}

// recordWrittenMembers reports whether a delete, an overwrite or an abort has ended a member of a new stripe, which drops that stripe before its commit.
func (d *deriver) recordWrittenMembers(job repairplan.Job) (hasWritten bool) {
	if job.Stripe != 0 {
		return false
	}
	for _, member := range job.Documents {
		_, isStaged := stripes.GetStaging(d.getStripes()).FindVersion(member.Copy.Object, member.Copy.Version)
		if current := d.leader.GetLedger().GetRecords().FindObject(member.Copy.Object); !isStaged && (current == nil || current.Label.Version != member.Copy.Version) {
			d.writtenAt[member.Copy.Object], hasWritten = d.reactor.GetNow(), true
		}
	}
	return hasWritten
}

// isVolatile reports whether a further write of a document would probably drop its new stripe.
func (d *deriver) isVolatile(id protocol.ObjectID) bool {
	_, wasWritten := d.writtenAt[id]
	return wasWritten
}

// deferJob varies the delay after an encoder has failed, so that the members of a new stripe return to different plans, and part from a bad one.
func (d *deriver) deferJob(key jobKey, failed *derivation) {
	failureCount := d.deferrals[key].failureCount + 1
	delay := d.getRetryDelay(failed, failureCount)
	if failed.transfer != 0 && failureCount > 1 {
		delay = d.reactor.AddJitter(delay)
	}
	d.deferrals[key] = deferral{d.reactor.GetNow() + delay, failureCount, failed.lacksSpace}
	d.nextRetryAt = min(d.nextRetryAt, d.deferrals[key].until)
}
