package holder

import (
	"cmp"
	"slices"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// maxRangeLength bounds the bytes of one shard in one request. A longer stripe is read in ranges, each from the holder
	// that the shard has by then: on a busy link a large document needs longer than it stays on one peer.
	maxRangeLength = 1 << 20
	// maxWindowSize bounds the source bytes that one derivation has in memory. It is one range of the widest stripe.
	maxWindowSize = protocol.MaxColumnCount * maxRangeLength
	// An awaited job avoids reading more than maxAwaitedSourceCount shards of its stripe from one holder.
	maxAwaitedSourceCount = 2
)

// penalty rates the failures of a shard.
type penalty int

const (
	// penaltyTransient is for a holder that is busy, or a copy that has moved. With sourceRetryDelays, maxPenalty of them take half a minute.
	penaltyTransient penalty = 1
	// penaltySlow orders a slow holder behind one that was busy once or twice, and before a suspect one. It excludes no shard.
	penaltySlow = penaltyUnreachable / 2
	// penaltyUnreachable gives a holder a second attempt. Each can cost a stall timeout.
	penaltyUnreachable = maxPenalty / 2
	// At maxPenalty a shard is no source any more.
	maxPenalty penalty = 12
)

// sourceShard is a shard that a derivation may read.
type sourceShard struct {
	protocol.ShardLocation
	isOutput      bool    // The derivation replaces this copy.
	penalty       penalty // For the failures since its bytes last arrived.
	resultPenalty penalty // For the wrong results that it has had a part in.
	bytes         []byte  // Of the job's current range. Nil until they have arrived.
	// slowHolder is the holder whose request was cancelled as too slow, or zero. No second one is, so the rounds end.
	slowHolder protocol.PeerID
}

// stripeJob is the progress of a derivation on one stripe.
type stripeJob struct {
	*protocol.DerivationJob
	index     int
	shards    []*sourceShard
	sources   []*sourceShard // They stay the same from the first range to the last, because a digest covers a whole shard.
	offset    int64          // Of the next range.
	isEnded   bool
	isAwaited bool // See protocol.Offer.IsAwaited.
}

func newStripeJob(job *protocol.DerivationJob, index int) *stripeJob {
	created := &stripeJob{DerivationJob: job, index: index}
	for _, location := range job.Stripe.Shards {
		// Without its key, a column could not be checked.
		if id := location.Label.Object; id.IsParity() || location.Key != (protocol.MemberKey{}) {
			isOutput := slices.ContainsFunc(job.Outputs, func(output protocol.Label) bool { return output.Object == id })
			created.shards = append(created.shards, &sourceShard{ShardLocation: location, isOutput: isOutput})
		}
	}
	return created
}

// getSourceCount counts a cut member as one source, as the ledger does, unless the stripe has no parity and so needs all pieces of all members.
func (j *stripeJob) getSourceCount() int {
	if j.Stripe.CutSlots != 0 && !slices.ContainsFunc(j.shards, func(shard *sourceShard) bool { return shard.Label.Object.IsParity() }) {
		return j.Stripe.CutSlots.CountSlots()
	}
	return j.Stripe.ColumnSlots.CountSlots() - len(j.Stripe.Fillers)
}

// getMaxRangeLength keeps the range of a member within maxRangeLength, with all its pieces.
func (j *stripeJob) getMaxRangeLength() int64 {
	return maxRangeLength / int64(j.Stripe.GetPieceCount())
}

func (j *stripeJob) getRangeLength() int64 {
	return min(j.Stripe.Length-j.offset, j.getMaxRangeLength())
}

func (j *stripeJob) hasSeveralRanges() bool { return j.Stripe.Length > j.getMaxRangeLength() }

// penalizeParityRows takes the result that intact sources decode to a wrong digest: one of their parity rows belongs to other columns.
// Only a rebuild starts again, with other rows. Its document's digest checks every source, which a new parity row would not.
func (j *stripeJob) penalizeParityRows() {
	j.offset, j.isEnded = 0, true
	rebuildsDocument := slices.ContainsFunc(j.Outputs, func(output protocol.Label) bool { return !output.Object.IsParity() })
	for _, shard := range j.sources {
		if shard.Label.Object.IsParity() && rebuildsDocument {
			shard.resultPenalty += maxPenalty / 2
			j.isEnded = false
		}
	}
}

// updateHolders gives each shard of jobs the holder that it has in current. A new holder starts without a penalty.
func updateHolders(jobs []*stripeJob, current []protocol.DerivationJob) {
	holders := map[protocol.ObjectID]protocol.PeerID{}
	for _, job := range current {
		for _, location := range job.Stripe.Shards {
			holders[location.Label.Object] = location.Holder
		}
	}
	for _, job := range jobs {
		for _, shard := range job.shards {
			if holder, isListed := holders[shard.Label.Object]; isListed && holder != shard.Holder {
				shard.Holder, shard.penalty = holder, 0
			}
		}
	}
}

// updateSources chooses the sources of the next range, and reports whether there are enough. It starts the stripe again if it has lost one.
func (j *stripeJob) updateSources() bool {
	if j.offset > 0 && !slices.ContainsFunc(j.sources, (*sourceShard).isExcluded) {
		return true
	}
	previous, isRestarted := j.sources, j.offset > 0
	j.sources, j.offset = j.chooseSources(), 0
	for _, shard := range previous {
		if isRestarted || !slices.Contains(j.sources, shard) {
			shard.bytes = nil
		}
	}
	return len(j.sources) > 0
}

func (s *sourceShard) isExcluded() bool { return s.penalty+s.resultPenalty >= maxPenalty }

func (s *sourceShard) isDoubted() bool { return s.IsUnavailable && s.bytes == nil }

// getCost counts the group's doubt about a shard like one failure to reach it.
func (s *sourceShard) getCost() penalty {
	switch cost := s.penalty + s.resultPenalty; {
	case s.IsUnavailable || s.isOutput:
		return cost + penaltyUnreachable
	case s.isSlow():
		return cost + penaltySlow
	default:
		return cost
	}
}

// markSlowHolder also covers the later stripes.
func markSlowHolder(jobs []*stripeJob, holder protocol.PeerID) {
	for _, job := range jobs {
		for _, shard := range job.shards {
			if shard.Holder == holder && shard.bytes == nil {
				shard.slowHolder = holder
			}
		}
	}
}

// needsPendingSources reports whether the job cannot replace all sources whose bytes have not arrived by those of other holders.
// Replacing only some would not shorten the round. The sources are fixed after the first range. If every holder is slow, the first choice returns.
func (j *stripeJob) needsPendingSources() bool {
	pending := slices.DeleteFunc(slices.Clone(j.sources), func(source *sourceShard) bool { return source.bytes != nil })
	replacements := slices.DeleteFunc(slices.Clone(j.shards), func(other *sourceShard) bool {
		return other.bytes != nil || other.getCost() >= penaltyUnreachable || slices.ContainsFunc(pending, func(source *sourceShard) bool { return source.Holder == other.Holder })
	})
	return j.offset > 0 || len(replacements) < len(pending) || slices.ContainsFunc(pending, (*sourceShard).isSlow)
}

// hasSourcesWithout reports whether the job has enough shards of no doubt beside those on holder.
func (j *stripeJob) hasSourcesWithout(holder protocol.PeerID) bool {
	others := slices.DeleteFunc(slices.Clone(j.shards), func(shard *sourceShard) bool { return shard.Holder == holder || shard.getCost() >= penaltyUnreachable })
	return len(others) >= j.getSourceCount()
}

func (s *sourceShard) isSlow() bool { return s.slowHolder == s.Holder && s.bytes == nil }

// chooseSources returns the getSourceCount shards that are most likely to arrive, or nil if fewer remain.
//
// Parity goes before members, because the members are then decoded and compared with their digests, which checks the parity.
// The slot decides next, so that stripes with shards in the same batches have the same holders as sources.
// If those share a holder, as the rows of a new stripe often do, an awaited job uses as many uplinks as it can.
func (j *stripeJob) chooseSources() []*sourceShard {
	usable, count := slices.DeleteFunc(slices.Clone(j.shards), (*sourceShard).isExcluded), j.getSourceCount()
	if count <= 0 || len(usable) < count {
		return nil
	}
	slices.SortFunc(usable, func(left, right *sourceShard) int {
		leftID, rightID := left.Label.Object, right.Label.Object
		return cmp.Or(cmp.Compare(left.getCost(), right.getCost()), cmp.Compare(rightID.GetRotationKind(), leftID.GetRotationKind()), cmp.Compare(leftID.GetSlot(), rightID.GetSlot()))
	})
	if j.isAwaited && slices.Max(rankByHolder(usable[:count])) >= maxAwaitedSourceCount {
		// Without a decoded member, nothing would check the rows among the sources.
		if spread := interleaveHolders(usable); slices.ContainsFunc(spread[count:], func(shard *sourceShard) bool { return !shard.Label.Object.IsParity() }) {
			return spread[:count]
		}
	}
	return usable[:count]
}

// rankByHolder returns, for each of shards, the number of earlier ones with the same holder.
func rankByHolder(shards []*sourceShard) (ranks []int) {
	shardCounts := map[protocol.PeerID]int{}
	for _, shard := range shards {
		ranks = append(ranks, shardCounts[shard.Holder])
		shardCounts[shard.Holder]++
	}
	return ranks
}

// interleaveHolders orders the shards of each cost so that every holder's first precedes any holder's second.
func interleaveHolders(shards []*sourceShard) []*sourceShard {
	ranks := rankByHolder(shards)
	getRank := func(shard *sourceShard) int { return ranks[slices.Index(shards, shard)] }
	return slices.SortedStableFunc(slices.Values(shards), func(left, right *sourceShard) int {
		return cmp.Or(cmp.Compare(left.getCost(), right.getCost()), cmp.Compare(getRank(left), getRank(right)))
	})
}

// selectWindow returns the first jobs, whose next ranges are read together.
// A stripe of several ranges is alone, because the disk takes the outputs of one stripe at a time.
func selectWindow(jobs []*stripeJob) []*stripeJob {
	var size int64
	for index, job := range jobs {
		size += job.getRangeLength() * int64(job.getSourceCount()*job.Stripe.GetPieceCount())
		if index > 0 && (size > maxWindowSize || jobs[0].hasSeveralRanges() || job.hasSeveralRanges()) {
			return jobs[:index]
		}
	}
	return jobs
}

// sourceRequest is one ColumnRequest, with the shard and the expected length for each column.
type sourceRequest struct {
	ColumnFetch
	shards []*sourceShard
	jobs   []*stripeJob // One for each shard.

	startedAt  reactor.Instant
	cancel     func()
	paceTimer  *reactor.Timer // Runs cancelIfReplaceable.
	isOutpaced bool           // That has cancelled the request.

	pingTimer       *reactor.Timer // Runs derivation.pingSource.
	failedPingCount int            // In a row.
	isEnded         bool
}

func (r *sourceRequest) cancelIfReplaceable() {
	if !slices.ContainsFunc(r.jobs, (*stripeJob).needsPendingSources) {
		r.isOutpaced = true
		r.cancel()
	}
}

func (r *sourceRequest) getSize() (size int64) {
	for _, length := range r.Lengths {
		size += length
	}
	return size
}

// planRequests returns the requests for the sources of window that have no bytes yet, with one for each holder and range unless that is too long.
func planRequests(id protocol.GroupID, transfer protocol.TransferID, window []*stripeJob) (requests []*sourceRequest) {
	type requestKey struct {
		holder         protocol.PeerID
		offset, length int64
	}
	open := map[requestKey]*sourceRequest{}
	for _, job := range window {
		for _, shard := range job.sources {
			if shard.bytes != nil {
				continue
			}
			scale := job.Stripe.GetShardScale(shard.Label.Object)
			key := requestKey{shard.Holder, job.offset * scale, maxRangeLength}
			if job.hasSeveralRanges() {
				key.length = job.getMaxRangeLength() * scale
			}
			request := open[key]
			if request == nil || len(request.shards) == protocol.MaxBatchCount {
				request = &sourceRequest{}
				request.Holder, request.Request = shard.Holder, protocol.ColumnRequest{Group: id, Transfer: transfer, Offset: key.offset, Length: key.length}
				open[key], requests = request, append(requests, request)
			}
			request.Request.Columns = append(request.Request.Columns, protocol.ColumnRef{Stripe: job.Stripe.ID, Object: shard.Label.Object})
			request.Lengths, request.shards, request.jobs = append(request.Lengths, job.getRangeLength()*scale), append(request.shards, shard), append(request.jobs, job)
		}
	}
	return requests
}
