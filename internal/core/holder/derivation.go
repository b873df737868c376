package holder

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// maxDerivationCount bounds the derivations of one encoder, and separately its awaited ones. Each has a window of sources and its write buffers in memory, about 12 MiB.
	maxDerivationCount = 4
	// maxFetchCount bounds the connections of one derivation. A stripe has at most so many holders.
	maxFetchCount = protocol.SlotCount
	// fetchTimeout ends a request whose source sends too slowly to stall. The columns that have arrived are kept,
	// so a source needs only one range in that time, which is the share of derivations on a busy link of 400 kbit/s.
	fetchTimeout = 5 * time.Minute
	// A source is slow if it needs slowSourceFactor times as long as the median one, and more than minSlowSourceDuration, which covers a new connection.
	slowSourceFactor      = 2
	minSlowSourceDuration = 1500 * time.Millisecond
	// A stream to a sleeping peer stalls for half a minute, so the holder of a request is pinged after each sourcePingInterval.
	// It is silent if sourcePingTimeout passes without an answer, or maxSourcePingCount of them in a row if no stripe can do without it.
	sourcePingInterval = time.Second
	sourcePingTimeout  = 2 * time.Second
	maxSourcePingCount = 3
)

// sourceRetryDelays separate the rounds in which no source has sent anything.
var sourceRetryDelays = reactor.Backoff{Min: 50 * time.Millisecond, Max: 5 * time.Second}

// derivation is the IncomingStream of a transfer without a sender. It computes the objects from other shards of their stripes.
//
// Each round reads one range of the sources of a window of stripes into memory, and computes the stripes whose sources have all arrived.
// The others stay first in line, with other sources if they have any. Every failure adds to the penalty of a shard, so the rounds end.
// Columns, member keys and decoded members stay in memory (E2): only the outputs reach the disk.
type derivation struct {
	*localPeer
	streamer  Streamer
	group     protocol.GroupID
	transfer  protocol.TransferID
	allJobs   []protocol.DerivationJob
	isAwaited bool // See protocol.Offer.IsAwaited.

	writer            DerivationWriter // Nil until ReceiveBytes.
	jobs              []*stripeJob     // Those that had not ended at the start of the round.
	hasComputedStripe bool
	idleRoundCount    int  // The consecutive rounds in which no column has arrived.
	hasLostHolder     bool // In this round.
	// The latest request with which half of those of a round had succeeded. medianSize is zero before the first.
	medianDuration time.Duration
	medianSize     int64
	cancelFetches  []func()
	retryTimer     *reactor.Timer
	isInterrupted  bool
	lastErr        error // The latest failure of a source or a stripe.
	report         protocol.ReportSources
	done           func([]protocol.Label, error)

	isAwaitingDisk bool // A call of writer is running, since diskStartedAt.
	diskStartedAt  reactor.Instant
}

func newDerivation(peer *localPeer, streamer Streamer, start *protocol.StartDerivation, jobs []protocol.DerivationJob) *derivation {
	d := &derivation{localPeer: peer, streamer: streamer, group: start.Group, transfer: start.Transfer, allJobs: jobs, isAwaited: start.IsAwaited}
	d.retryTimer = peer.reactor.NewTimer(d.startRound)
	return d
}

// isAwaitedFill reports whether a write waits until the outputs have left this peer. A new stripe protects its members before that.
func (d *derivation) isAwaitedFill() bool {
	return d.isAwaited && slices.ContainsFunc(d.allJobs[0].Stripe.Shards, func(shard protocol.ShardLocation) bool { return shard.Label.Object.IsParity() })
}

func (d *derivation) beginDiskWait() { d.isAwaitingDisk, d.diskStartedAt = true, d.reactor.GetNow() }

func (d *derivation) hasDiskWaitExceeded(timeout time.Duration) bool {
	return d.isAwaitingDisk && d.reactor.GetNow()-d.diskStartedAt > timeout
}

// ReceiveBytes implements IncomingStream. verified has the outputs of the stripes that succeeded.
func (d *derivation) ReceiveBytes(done func(verified []protocol.Label, err error)) {
	d.done = done
	d.writer = d.streamer.CreateDerivationWriter(d.group, d.transfer, d.allJobs)
	for index := range d.allJobs {
		d.jobs = append(d.jobs, newStripeJob(&d.allJobs[index], index))
		d.jobs[index].isAwaited = d.isAwaited
	}
	d.beginDiskWait()
	d.writer.ReserveSpace(func(err error) {
		d.isAwaitingDisk = false
		if err != nil {
			done(nil, err)
		} else {
			d.startRound()
		}
	})
}

func (d *derivation) startRound() {
	// The commit of the computed stripes does not wait for a holder that the group has marked. A later derivation tries that one.
	d.jobs = slices.DeleteFunc(d.jobs, func(job *stripeJob) bool {
		return job.isEnded || !job.updateSources() || d.hasComputedStripe && job.offset == 0 && slices.ContainsFunc(job.sources, (*sourceShard).isDoubted)
	})
	if d.isInterrupted || len(d.jobs) == 0 {
		d.finishRounds()
		return
	}
	window := selectWindow(d.jobs)
	d.idleRoundCount, d.hasLostHolder, d.cancelFetches = d.idleRoundCount+1, false, nil
	d.fetchSources(planRequests(d.group, d.transfer, window), func() { d.computeWindow(window) })
}

// fetchSources runs requests, at most maxFetchCount at a time, and then done.
func (d *derivation) fetchSources(requests []*sourceRequest, done func()) {
	waiting, completedCount := requests, 0
	var running []*sourceRequest
	var startFetches func()
	startFetches = func() {
		for ; len(waiting) > 0 && len(running) < maxFetchCount && !d.isInterrupted; waiting = waiting[1:] {
			request := waiting[0]
			running, request.startedAt, request.Request.IsAwaited = append(running, request), d.reactor.GetNow(), d.isAwaited
			var timeout *reactor.Timer
			request.cancel = d.streamer.FetchColumns(&request.ColumnFetch, func(columns []FetchedColumn) {
				running = slices.DeleteFunc(running, func(other *sourceRequest) bool { return other == request })
				timeout.Stop()
				request.paceTimer.Stop()
				request.pingTimer.Stop()
				request.isEnded = true
				if !d.isInterrupted && d.recordColumns(request, columns) {
					if completedCount++; completedCount == (len(requests)+1)/2 {
						d.medianDuration, d.medianSize = d.reactor.GetNow()-request.startedAt, request.getSize()
						d.setPaceTimers(running...)
					}
				}
				startFetches()
			})
			timeout, d.cancelFetches = d.reactor.RunAfter(fetchTimeout, request.cancel), append(d.cancelFetches, request.cancel)
			request.paceTimer = d.reactor.NewTimer(request.cancelIfReplaceable)
			request.pingTimer = d.reactor.RunAfter(d.reactor.ScaleTimeout(sourcePingInterval), func() { d.pingSource(request) })
			d.setPaceTimers(request)
		}
		if len(running) == 0 {
			done()
		}
	}
	startFetches()
}

// setPaceTimers makes requests end if they take far longer for each byte than the median one, and their stripes have other sources.
// A round lasts as long as its slowest source, so a holder that sleeps or has a slow uplink would otherwise delay every range.
func (d *derivation) setPaceTimers(requests ...*sourceRequest) {
	if d.medianSize == 0 {
		return
	}
	for _, request := range requests {
		sizeRatio := max(float64(request.getSize())/float64(d.medianSize), 1)
		limit := max(time.Duration(slowSourceFactor*sizeRatio*float64(d.medianDuration)), d.reactor.ScaleTimeout(minSlowSourceDuration))
		request.paceTimer.Reset(max(request.startedAt+limit-d.reactor.GetNow(), 0))
	}
}

// pingSource cancels a request whose holder is silent. The stripes that need that holder then fail, and no longer delay the commit of the others.
func (d *derivation) pingSource(request *sourceRequest) {
	if request.Holder == d.reactor.Self {
		return
	}
	reactor.Call(d.reactor, request.Holder, &protocol.Ping{}, d.reactor.ScalePeerTimeout(request.Holder, sourcePingTimeout), func(_ protocol.Message, err error) {
		if request.failedPingCount++; protocol.GetCode(err) != protocol.CodeUnreachable {
			request.failedPingCount = 0
		}
		isDispensable := func(job *stripeJob) bool { return !job.isEnded && job.hasSourcesWithout(request.Holder) }
		switch {
		case request.isEnded && !request.isOutpaced:
		case request.failedPingCount >= maxSourcePingCount, request.failedPingCount > 0 && (d.hasComputedStripe || slices.ContainsFunc(d.jobs, isDispensable)):
			d.penalizeHolder(request.Holder, maxPenalty)
			request.cancel()
		case !request.isEnded:
			request.pingTimer.Reset(d.reactor.ScaleTimeout(sourcePingInterval))
		}
	})
}

// recordColumns reports whether the holder has sent any column.
func (d *derivation) recordColumns(request *sourceRequest, columns []FetchedColumn) (hasSent bool) {
	hasFailed := false
	for index, column := range columns {
		shard := request.shards[index]
		d.lastErr = cmp.Or(column.Err, d.lastErr)
		switch protocol.GetCode(column.Err) {
		case protocol.CodeOK:
			if column.Holder == request.Holder {
				shard.bytes, shard.penalty, d.idleRoundCount = column.Bytes, 0, 0
				hasSent = true
			} else {
				shard.Holder, shard.penalty = column.Holder, shard.penalty+penaltyTransient
			}
		case protocol.CodeOverloaded, protocol.CodeSuperseded, protocol.CodeNoMajority:
			shard.penalty += penaltyTransient
		case protocol.CodeNotFound, protocol.CodeMissing, protocol.CodeCorrupt: // The holder itself reports damage.
			shard.penalty = maxPenalty
		default:
			hasFailed = true
		}
	}
	if hasFailed && !hasSent {
		d.report.FailedHolders = appendDistinct(d.report.FailedHolders, request.Holder)
	}
	if hasFailed && request.isOutpaced {
		markSlowHolder(d.jobs, request.Holder)
	} else if hasFailed && !hasSent {
		d.penalizeHolder(request.Holder, penaltyUnreachable)
	}
	return hasSent
}

// penalizeHolder also covers the later stripes, each of which would otherwise wait for the same timeout.
func (d *derivation) penalizeHolder(holder protocol.PeerID, added penalty) {
	d.hasLostHolder = true
	for _, job := range d.jobs {
		for _, shard := range job.shards {
			if shard.Holder == holder && shard.bytes == nil {
				shard.penalty += added
			}
		}
	}
}

// computeWindow computes the range of each job of window whose sources have all arrived.
func (d *derivation) computeWindow(window []*stripeJob) {
	var ranges []StripeRange
	var computed []*stripeJob
	for _, job := range window {
		if d.isInterrupted || slices.ContainsFunc(job.sources, func(shard *sourceShard) bool { return shard.bytes == nil }) {
			continue
		}
		next := StripeRange{JobIndex: job.index, Offset: job.offset, Length: job.getRangeLength(), Sources: make([]ShardBytes, len(job.sources))}
		for index, shard := range job.sources {
			next.Sources[index], shard.bytes = ShardBytes{shard.Label.Object, shard.bytes}, nil
		}
		ranges, computed = append(ranges, next), append(computed, job)
	}
	d.beginDiskWait()
	d.writer.ComputeRanges(ranges, func(results []RangeResult) {
		d.isAwaitingDisk = false
		for index, result := range results {
			d.recordRange(computed[index], result)
		}
		d.endRound()
	})
}

func (d *derivation) recordRange(job *stripeJob, result RangeResult) {
	d.lastErr = cmp.Or(result.Err, d.lastErr)
	wrongIndex := slices.IndexFunc(job.sources, func(shard *sourceShard) bool { return shard.Label.Object == result.WrongSource })
	switch {
	case result.Err == nil:
		job.offset += job.getRangeLength()
		job.isEnded = job.offset == job.Stripe.Length
		d.hasComputedStripe = d.hasComputedStripe || job.isEnded
	case result.IsStripeWrong:
		d.reactor.Logger.Error("the parity of a stripe does not match its members", "group", d.group, "stripe", job.Stripe.ID)
		d.report.WrongStripes = appendDistinct(d.report.WrongStripes, job.Stripe.ID)
		job.penalizeParityRows()
	case wrongIndex >= 0:
		d.report.FailedHolders = appendDistinct(d.report.FailedHolders, job.sources[wrongIndex].Holder)
		job.sources[wrongIndex].resultPenalty = maxPenalty
	default: // The disk has failed.
		d.jobs = nil
	}
}

// endRound asks the group for the current holders if one has not answered, because a peer that has left names no successor.
func (d *derivation) endRound() {
	if !d.hasLostHolder || d.isInterrupted {
		d.scheduleRound()
		return
	}
	callGroup(d.localPeer, d.group, &protocol.GetDerivation{Transfer: d.transfer}, queryTimeout, func(work *protocol.Derivation, err error) {
		if err == nil {
			updateHolders(d.jobs, work.Jobs)
		}
		d.scheduleRound()
	})
}

func (d *derivation) scheduleRound() {
	if d.idleRoundCount == 0 || d.isInterrupted {
		d.startRound()
	} else {
		d.retryTimer.Reset(d.reactor.AddJitter(sourceRetryDelays.GetDelay(d.idleRoundCount - 1)))
	}
}

func (d *derivation) finishRounds() {
	if len(d.report.FailedHolders)+len(d.report.WrongStripes) > 0 {
		callGroup(d.localPeer, d.group, &d.report, queryTimeout, func(*protocol.Done, error) {}) // The next derivation repeats a lost report.
	}
	if d.isInterrupted {
		d.done(nil, protocol.NewError(protocol.CodeUnreachable, "derivation %d was interrupted", d.transfer))
		return
	}
	d.beginDiskWait()
	d.writer.SyncBytes(func(verified []protocol.Label, err error) {
		d.isAwaitingDisk = false
		if err == nil && len(verified) == 0 {
			err = protocol.NewError(protocol.CodeHolderUnreachable, "no stripe of derivation %d has enough sources; the last error is: %v", d.transfer, d.lastErr)
		}
		d.done(verified, err)
	})
}

// Interrupt implements IncomingStream. The step that is running, or the timer, ends the rounds.
func (d *derivation) Interrupt() {
	d.isInterrupted = true
	for _, cancel := range d.cancelFetches {
		cancel()
	}
	if d.retryTimer.IsRunning() {
		d.retryTimer.Reset(0)
	}
}

// WriteKeys implements IncomingStream.
func (d *derivation) WriteKeys(history protocol.TimelineID, done func(error)) {
	d.beginDiskWait()
	d.writer.WriteKeys(history, func(err error) {
		d.isAwaitingDisk = false
		done(err)
	})
}

// ReportProgress implements IncomingStream. A derivation has no sender.
func (d *derivation) ReportProgress(done func()) { done() }

// Finish implements IncomingStream.
func (d *derivation) Finish(reply protocol.Message) {
	if failure, hasFailed := reply.(*protocol.Error); hasFailed {
		d.reactor.Logger.Info("a derivation failed", "group", d.group, "error", failure)
	}
	d.writer.Close()
}

func appendDistinct[Element comparable](elements []Element, added Element) []Element {
	if slices.Contains(elements, added) {
		return elements
	}
	return append(elements, added)
}
