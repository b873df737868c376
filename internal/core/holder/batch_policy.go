package holder

import (
	"cmp"
	"math"
	"slices"
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// An ordinary hold lasts from minHoldPercent to maxHoldPercent of an epoch. The rest leaves time for the commit and
	// the wipe, and the range spreads the deadlines of batches that arrive together.
	minHoldPercent = 96
	maxHoldPercent = 98
	// maxLeadShare is the share of an epoch by which a handoff may precede its deadline. It keeps a batch from leaving on arrival.
	maxLeadShare = 0.9
	// A handoff checks its copies too, so a sweep omits those that are due within maxUncheckedDuration, the default epoch.
	maxUncheckedDuration = 10 * time.Minute
)

// batchPolicy alone decides when a batch is due, and which copies may share a handoff.
//
// A deadline is never later than one epoch after the arrival, unless the epoch has changed since.
// A handoff has the copies of one group, grouped by batch, and never mixes current copies with spares.
type batchPolicy struct {
	*localPeer
	inventory *Inventory
	link      *bandwidth.Link

	epoch     time.Duration // The epoch that the deadlines were computed for.
	startedAt reactor.Instant
	wasPaused bool
	resumedAt reactor.Instant // The end of the last pause of rotation in this process, or the earliest Instant.
}

// holdState is the timing of one batch.
type holdState struct {
	acquiredAt    reactor.Instant
	deadline      reactor.Instant // When the last byte of the next handoff should leave.
	extraDuration time.Duration   // By which deadline is advanced, because the largest object streams longer than a full batch.
	isExpedited   bool            // The batch must leave now, whatever acquiredAt says.
}

func newBatchPolicy(peer *localPeer, inventory *Inventory, link *bandwidth.Link) *batchPolicy {
	return &batchPolicy{
		localPeer: peer, inventory: inventory, link: link,
		epoch: peer.table.Orders.GetSettings().Epoch, startedAt: peer.reactor.GetNow(), resumedAt: math.MinInt64,
	}
}

func (p *batchPolicy) getEpoch() time.Duration { return p.epoch }

func (p *batchPolicy) getMaxLead() time.Duration {
	return time.Duration(maxLeadShare * float64(p.epoch))
}

// addReceivedBatch adds the copies of a transfer of size bytes. Only rotation arrives evenly over time.
func (p *batchPolicy) addReceivedBatch(received StoredBatch, purpose protocol.Purpose, size int64) *batch {
	holdDuration := p.drawHoldDuration()
	if purpose != protocol.PurposeRotation {
		holdDuration = p.drawFirstHoldDuration(received.Group, size)
	}
	return p.addBatch(received, 0, holdDuration)
}

// addStoredBatch adds copies that were on the disk at the start.
// The wall clock may have been stepped, so their age is only a hint; the leader reports overdue copies.
func (p *batchPolicy) addStoredBatch(found StoredBatch) *batch {
	age := min(max(p.reactor.Clock.GetWallTime().Sub(found.StoredAt), 0), 2*p.epoch+protocol.GracePeriod)
	return p.addBatch(found, age, p.drawHoldDuration()-min(age, 2*p.epoch))
}

func (p *batchPolicy) addBatch(stored StoredBatch, age, remaining time.Duration) *batch {
	now := p.reactor.GetNow()
	hold := holdState{acquiredAt: now - age}
	for _, label := range stored.Labels {
		hold.extraDuration = max(hold.extraDuration, min(p.link.GetExtraDuration(label.Size), p.getMaxLead()))
	}
	hold.deadline = now + remaining - min(hold.extraDuration, max(remaining, 0))
	return p.inventory.addBatch(stored, hold)
}

func (p *batchPolicy) drawHoldDuration() time.Duration {
	return time.Duration(float64(p.epoch) * (maxHoldPercent/100.0 - (maxHoldPercent-minHoldPercent)/100.0*p.reactor.Random.Float64()))
}

// drawFirstHoldDuration returns a hold duration that is uniform over the epoch, so that a wave of arrivals does not recur.
// It follows a fixed phase per peer and group, so that separate stores leave together.
// A batch that is too large to be merged draws its own phase.
func (p *batchPolicy) drawFirstHoldDuration(id protocol.GroupID, size int64) time.Duration {
	const goldenRatio = 0x9e3779b97f4a7c15 // Its multiples spread consecutive integers evenly.
	period := p.epoch * minHoldPercent / 100
	if !p.isMergeable(size) {
		// The plan has little slack, so an earlier deadline would make the copies that are already here late.
		var minShare float64
		if uplink := p.link.GetUplink(); uplink > 0 {
			minShare = min(float64(p.inventory.byteCount+size)/float64(uplink)/period.Seconds(), 1)
		}
		return time.Duration((minShare + (1-minShare)*p.reactor.Random.Float64()) * float64(period))
	}
	phase := time.Duration(float64((uint64(p.reactor.Self)+uint64(id))*goldenRatio) / math.MaxUint64 * float64(period))
	return period - (p.reactor.GetNow()+phase)%period
}

// spreadDeadlines advances the deadlines that are later than an even spacing. A restart needs it, because first hold durations are not on disk.
func (p *batchPolicy) spreadDeadlines() {
	now, batches := p.reactor.GetNow(), p.inventory.batches
	for index, b := range batches {
		spacing := (batches[len(batches)-1].hold.deadline - now) / time.Duration(len(batches))
		b.hold.deadline = min(b.hold.deadline, now+time.Duration(index+1)*spacing)
	}
}

func (p *batchPolicy) rescaleDeadlines(epoch time.Duration) {
	ratio := float64(epoch) / float64(p.epoch)
	p.epoch = epoch
	if ratio < 1 {
		p.link.AdvanceDeadlines(ratio)
	}
	for _, b := range p.inventory.batches {
		b.hold.rescaleDeadline(p.reactor.GetNow(), epoch, ratio)
	}
	p.inventory.reorderBatches()
}

// rescaleDeadline spreads the remaining hold over a new epoch, which is ratio times the former. If the new one is shorter, a hold
// that can still end within epoch plus the grace period is spread only over the time that remains until then, less a margin.
func (h *holdState) rescaleDeadline(now reactor.Instant, epoch time.Duration, ratio float64) {
	if h.deadline <= now {
		return
	}
	share := 1.0
	if remaining := h.acquiredAt + epoch + protocol.GracePeriod - now; ratio < 1 && remaining > 0 {
		share = min(max(float64(remaining-protocol.GracePeriod/2)/float64(epoch), 0), 1)
	}
	h.deadline = now + time.Duration(float64(h.deadline-now)*ratio*share)
}

// advanceDeadline makes a batch due now.
func (p *batchPolicy) advanceDeadline(b *batch) {
	b.hold.isExpedited = true
	if now := p.reactor.GetNow(); b.hold.deadline > now && len(b.copies) > 0 {
		b.hold.deadline = now
		p.inventory.reorderBatch(b)
	}
}

// isHandoffDue ignores the lead that the link needs.
func (p *batchPolicy) isHandoffDue(b *batch) bool {
	return p.isEvacuating() || p.isWitness(b.group.id) || !p.isRotationPaused() && b.hold.deadline <= p.reactor.GetNow()
}

func (p *batchPolicy) needsSweep(b *batch) bool {
	remaining := b.hold.deadline - p.reactor.GetNow()
	return remaining <= 0 || remaining > maxUncheckedDuration || b.currentCount < len(b.copies) || !p.maySend() || p.isRotationPaused()
}

// trackPause must run soon after each change of the setting.
func (p *batchPolicy) trackPause() {
	if p.wasPaused != p.isRotationPaused() {
		p.wasPaused, p.resumedAt = !p.wasPaused, p.reactor.GetNow()
	}
}

// isHeldTooLong ignores the time before the end of a pause. The time before a restart counts, so that restarts hide no stalled copy.
func (p *batchPolicy) isHeldTooLong(b *batch) bool {
	return !p.isRotationPaused() && p.maySend() && p.exceedsMaxHold(max(b.hold.acquiredAt, p.resumedAt))
}

// isHeldTooLongByProcess involves no wall clock.
func (p *batchPolicy) isHeldTooLongByProcess(b *batch) bool {
	return p.isHeldTooLong(b) && p.exceedsMaxHold(p.startedAt)
}

func (p *batchPolicy) exceedsMaxHold(since reactor.Instant) bool {
	return p.reactor.GetNow()-since > p.epoch+protocol.GracePeriod
}

// getRemainingHoldDuration returns the time until the handoff of a batch is due, or 0.
func (p *batchPolicy) getRemainingHoldDuration(b *batch) time.Duration {
	switch {
	case p.isEvacuating():
		return 0
	case p.isRotationPaused():
		return p.epoch
	default:
		return max(b.hold.deadline-p.reactor.GetNow(), 0)
	}
}

// isMergeable reports whether two transfers of size bytes fit one handoff.
func (p *batchPolicy) isMergeable(size int64) bool { return size <= p.link.GetBatchSize()/2 }

func (p *batchPolicy) getSizeLimit(head *batch) int64 {
	return min(p.link.GetBatchSize(), cmp.Or(head.retry.sizeLimit, math.MaxInt64))
}

// planHandoff returns the handoff of the current copies of head, and of the other batches that fit within the group's countLimit.
func (p *batchPolicy) planHandoff(head *batch, countLimit int) *handoff {
	now, isEvacuating := p.reactor.GetNow(), p.isEvacuating()
	outgoing := &handoff{group: head.group, purpose: protocol.PurposeRotation, deadline: head.hold.deadline}
	if !head.hold.isExpedited {
		// The deadline of a first hold duration only spreads the load, so missing it justifies no haste.
		outgoing.deadline = max(head.hold.deadline, head.hold.acquiredAt+p.epoch*minHoldPercent/100)
	}
	if isEvacuating {
		outgoing.purpose, outgoing.deadline = protocol.PurposeEvacuation, now
	} else if now-head.hold.deadline > p.epoch/2 {
		outgoing.purpose = protocol.PurposeBacklog
	}
	mayJoin := func(b *batch) bool {
		leadShare := float64(b.hold.deadline-head.hold.deadline) / float64(p.epoch)
		return b.retry.notBefore <= now && (isEvacuating || p.link.IsWorthMerging(b.currentSize, leadShare))
	}
	outgoing.selection = selectCopies(head, min(max(countLimit, 1), protocol.MaxBatchCount), p.getSizeLimit(head), mayJoin)
	return outgoing
}

// planRescue returns the handoff of a prefix of spares, which are copies of one group.
func (p *batchPolicy) planRescue(spares []*heldCopy) *handoff {
	head := spares[0].batch
	outgoing := &handoff{group: head.group, purpose: protocol.PurposeEvacuation, deadline: p.reactor.GetNow(), isRescue: true}
	for _, held := range spares[:min(len(spares), protocol.MaxBatchCount)] {
		if len(outgoing.copies) > 0 && outgoing.size+held.label.Size > p.getSizeLimit(head) {
			break
		}
		outgoing.addCopy(held)
	}
	return outgoing
}

// selection is the copies of one handoff.
type selection struct {
	copies []*heldCopy // Grouped by batch.
	size   int64
}

func (s *selection) addCopy(held *heldCopy) {
	s.copies, s.size = append(s.copies, held), s.size+held.label.Size
}

// addCurrentCopies adds up to count copies of b while that brings the size closer to targetSize. The first copy may have any size.
func (s *selection) addCurrentCopies(b *batch, count int, targetSize int64) {
	for _, held := range orderForSizeLimit(b.copies) {
		fits := s.size+held.label.Size/2 <= targetSize && s.size+held.label.Size <= protocol.MaxBatchSize
		if held.phase == phaseCurrent && count > 0 && (len(s.copies) == 0 || fits) {
			s.addCopy(held)
			count--
		}
	}
}

// selectCopies takes an even part of head if it exceeds a limit. Otherwise it takes all of head, and then whole other batches
// of its group that mayJoin accepts and that still fit. A tolerance of a half keeps batches from being split and merged as the limits fluctuate.
func selectCopies(head *batch, countLimit int, sizeLimit int64, mayJoin func(*batch) bool) (selected selection) {
	partCount := max((head.currentCount+countLimit-1)/countLimit, int((head.currentSize+sizeLimit-1)/sizeLimit))
	switch {
	case head.currentSize > sizeLimit*3/2:
		selected.addCurrentCopies(head, countLimit, head.currentSize/int64(partCount))
	case head.currentCount > countLimit*3/2:
		selected.addCurrentCopies(head, (head.currentCount+partCount-1)/partCount, protocol.MaxBatchSize)
	default:
		selected.addCurrentCopies(head, head.currentCount, protocol.MaxBatchSize)
		for _, b := range slices.SortedStableFunc(slices.Values(head.group.batches), compareDeadlines) {
			if b != head && len(selected.copies)+b.currentCount <= countLimit && selected.size+b.currentSize <= sizeLimit && mayJoin(b) {
				selected.addCurrentCopies(b, b.currentCount, protocol.MaxBatchSize)
			}
		}
	}
	return selected
}

// orderForSizeLimit puts the smallest copies of each batch with a size limit first, so that one which fits on no receiver keeps no other in place.
// copies is grouped by batch, and so is the result.
func orderForSizeLimit(copies []*heldCopy) []*heldCopy {
	if !slices.ContainsFunc(copies, func(held *heldCopy) bool { return held.batch.retry.sizeLimit > 0 }) {
		return copies
	}
	return slices.SortedStableFunc(slices.Values(copies), func(left, right *heldCopy) int {
		return cmp.Or(
			cmp.Compare(left.batch.retry.sizeLimit, right.batch.retry.sizeLimit),
			cmp.Compare(left.batch.transfer, right.batch.transfer),
			cmp.Compare(left.label.Size, right.label.Size))
	})
}
