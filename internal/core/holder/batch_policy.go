package holder

import (
	"cmp"
	"math"
	"slices"
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// An ordinary hold lasts from minHoldPercent to maxHoldPercent of an epoch. The rest leaves time for the commit and
	// the wipe, and the range spreads the deadlines of batches that arrive together.
	minHoldPercent = 96
	maxHoldPercent = 98
	// With minAlignedBatchCount batches, two are due within that range on average.
	minAlignedBatchCount = 2 * 100 / (maxHoldPercent - minHoldPercent)
	// maxLeadShare is the share of an epoch by which a handoff may precede its deadline. It keeps a batch from leaving on arrival.
	maxLeadShare = 0.9
	// A handoff checks its copies too, so a sweep omits those that are due within maxUncheckedDuration, the default epoch.
	maxUncheckedDuration = 10 * time.Minute
	// A handoff waits for a busy peer of its placement class for maxClassWait after its deadline. The rest of the grace period is for any peer.
	maxClassWait = protocol.GracePeriod / 2
	// A group with few documents has a low limit for its batches. The rows of its new stripes may still leave their encoder minOutputCountLimit at a time.
	minOutputCountLimit = 128
)

// batchPolicy alone decides when a batch is due, and which copies may share a handoff.
//
// A deadline is never later than one epoch of the batch's fastest class after the arrival, unless that epoch has changed since.
// A handoff has the copies of one group and one protocol.BatchClass, grouped by batch, and never mixes current copies with spares.
type batchPolicy struct {
	*localPeer
	inventory *Inventory
	link      *bandwidth.Link

	maxBatchSize int64 // See Config.

	settings  directory.Settings // Those that the deadlines were computed for.
	startedAt reactor.Instant
	wasPaused bool
	resumedAt reactor.Instant // The end of the last pause of rotation in this process, or the earliest Instant.
}

// holdState is the timing of one batch.
type holdState struct {
	acquiredAt    reactor.Instant
	deadline      reactor.Instant // When the last byte of the next handoff should leave.
	extraDuration time.Duration   // By which deadline is advanced, because the largest object streams longer than a full batch.
	// epochExtension is the time by which the epoch of all its documents exceeds the archive's.
	epochExtension time.Duration
	isExpedited    bool // The batch must leave now, whatever acquiredAt says.
	// isDisplaced makes the batch leave also while rotation is paused: it is the output of a derivation, or documents need its space.
	isDisplaced bool
	// awaitsOutputs marks the output of a derivation that is not displaced yet, because those of further ones will share its handoffs.
	awaitsOutputs bool
	// isAwaited marks the output of a fill, for whose handoff a write waits.
	isAwaited bool
}

func newBatchPolicy(peer *localPeer, inventory *Inventory, link *bandwidth.Link) *batchPolicy {
	inventory.changeSettings(peer.getSettings())
	return &batchPolicy{
		localPeer: peer, inventory: inventory, link: link,
		settings: peer.getSettings(), startedAt: peer.reactor.GetNow(), resumedAt: math.MinInt64,
	}
}

func (p *batchPolicy) getEpoch() time.Duration { return p.settings.Epoch }

func (p *batchPolicy) getMaxLead(hold holdState) time.Duration {
	return time.Duration(maxLeadShare * float64(p.getEpoch()+hold.epochExtension))
}

// addReceivedBatch adds the copies of a transfer of size bytes. Only rotation arrives evenly over time.
func (p *batchPolicy) addReceivedBatch(received StoredBatch, purpose protocol.Purpose, size int64) *batch {
	epoch := p.getHoldEpoch(received)
	holdDuration := p.drawHoldDuration(epoch)
	if purpose != protocol.PurposeRotation {
		holdDuration = p.drawFirstHoldDuration(received.Group, size, epoch)
	}
	if p.sharesDeadlines(size) {
		holdDuration = p.alignHoldDuration(holdDuration, purpose, epoch)
	}
	return p.addBatch(received, 0, holdDuration)
}

func (p *batchPolicy) getHoldEpoch(stored StoredBatch) time.Duration {
	epoch, _ := getBatchEpoch(p.settings, stored.Labels)
	return epoch
}

// getBatchEpoch returns the shortest epoch of any document among labels, or else that of parity, and holdState.epochExtension.
func getBatchEpoch(settings directory.Settings, labels []protocol.Label) (epoch, extension time.Duration) {
	for _, label := range labels {
		if own := settings.GetEpochOf(settings.GetBatchClass(label.Object)); !label.Object.IsParity() && (epoch == 0 || own < epoch) {
			epoch = own
		}
	}
	return cmp.Or(epoch, settings.GetParityEpoch()), max(epoch-settings.Epoch, 0)
}

// addStoredBatch adds copies that were on the disk at the start.
// The wall clock may have been stepped, so their age is only a hint; the leader reports overdue copies.
func (p *batchPolicy) addStoredBatch(found StoredBatch) *batch {
	epoch := p.getHoldEpoch(found)
	age := min(max(p.reactor.Clock.GetWallTime().Sub(found.StoredAt), 0), 2*epoch+protocol.GracePeriod)
	added := p.addBatch(found, age, p.drawHoldDuration(epoch)-min(age, 2*epoch))
	if slices.ContainsFunc(found.Labels, protocol.Label.IsOnEncoder) {
		p.displaceBatch(added)
	}
	return added
}

func (p *batchPolicy) addBatch(stored StoredBatch, age, remaining time.Duration) *batch {
	now := p.reactor.GetNow()
	hold := holdState{acquiredAt: now - age}
	_, hold.epochExtension = getBatchEpoch(p.settings, stored.Labels)
	for _, label := range stored.Labels {
		hold.extraDuration = max(hold.extraDuration, min(p.link.GetExtraDuration(label.Size), p.getMaxLead(hold)))
	}
	hold.deadline = now + remaining - min(hold.extraDuration, max(remaining, 0))
	return p.inventory.addBatch(stored, hold)
}

func (p *batchPolicy) drawHoldDuration(epoch time.Duration) time.Duration {
	return time.Duration(float64(epoch) * (maxHoldPercent/100.0 - (maxHoldPercent-minHoldPercent)/100.0*p.reactor.Random.Float64()))
}

// sharesDeadlines reports whether a batch of size bytes should leave together with others. With parity, each group has a batch
// for each placement class, so a peer of a small archive has hundreds of tiny ones. Handoffs that start together share fsyncs and messages.
func (p *batchPolicy) sharesDeadlines(size int64) bool {
	return len(p.inventory.batches) >= minAlignedBatchCount && size <= p.getBatchSize()/bandwidth.MaxTransferCount
}

// alignHoldDuration makes a hold end on this peer's grid of deadlines. The step is the range of ordinary holds, so each has one point of the grid.
func (p *batchPolicy) alignHoldDuration(drawn time.Duration, purpose protocol.Purpose, epoch time.Duration) time.Duration {
	step := max(epoch*(maxHoldPercent-minHoldPercent)/100, 1)
	if purpose == protocol.PurposeRotation {
		drawn = epoch * minHoldPercent / 100
	}
	return drawn + step - (p.reactor.GetNow()+drawn+time.Duration(uint64(p.reactor.Self)%uint64(step)))%step
}

// drawFirstHoldDuration returns a hold duration that is uniform over the epoch, so that a wave of arrivals does not recur.
// It follows a fixed phase per peer and group, so that separate stores leave together.
// A batch that is too large to be merged draws its own phase.
func (p *batchPolicy) drawFirstHoldDuration(id protocol.GroupID, size int64, epoch time.Duration) time.Duration {
	const goldenRatio = 0x9e3779b97f4a7c15 // Its multiples spread consecutive integers evenly.
	period := epoch * minHoldPercent / 100
	if !p.isMergeable(size) {
		// The plan has little slack, so an earlier deadline would make the copies that are already here late.
		var minShare float64
		if uplink := p.link.GetUplink(); uplink > 0 {
			minShare = min(float64(p.inventory.getMovedBytes(p.settings)+size)/float64(uplink)/period.Seconds(), 1)
		}
		return time.Duration((minShare + (1-minShare)*p.reactor.Random.Float64()) * float64(period))
	}
	phase := time.Duration(float64((uint64(p.reactor.Self)+uint64(id))*goldenRatio) / math.MaxUint64 * float64(period))
	return period - (p.reactor.GetNow()+phase)%period
}

// spreadDeadlines advances the deadlines that are later than an even spacing. A restart needs it, because first hold durations are not on disk.
func (p *batchPolicy) spreadDeadlines() {
	now := p.reactor.GetNow()
	documents, parity := splitByKind(p.inventory.batches)
	for _, batches := range append(splitByEpoch(documents), parity) {
		for index, b := range batches {
			spacing := (batches[len(batches)-1].hold.deadline - now) / time.Duration(len(batches))
			b.hold.deadline = min(b.hold.deadline, now+time.Duration(index+1)*spacing)
		}
	}
	p.inventory.reorderBatches()
}

func splitByKind(batches []*batch) (documents, parity []*batch) {
	for _, b := range batches {
		if b.isParity() {
			parity = append(parity, b)
		} else {
			documents = append(documents, b)
		}
	}
	return documents, parity
}

// splitByEpoch returns one list for each epoch among documents, the shortest first. Each list keeps their order.
func splitByEpoch(documents []*batch) (lists [][]*batch) {
	compareEpochs := func(list []*batch, b *batch) int {
		return cmp.Compare(list[0].hold.epochExtension, b.hold.epochExtension)
	}
	if !slices.ContainsFunc(documents, func(b *batch) bool { return compareEpochs(documents, b) != 0 }) && len(documents) > 0 {
		return [][]*batch{documents}
	}
	for _, b := range documents {
		index, isListed := slices.BinarySearchFunc(lists, b, compareEpochs)
		if !isListed {
			lists = slices.Insert(lists, index, nil)
		}
		lists[index] = append(lists[index], b)
	}
	return lists
}

// rescaleDeadlines must follow each change of the settings.
func (p *batchPolicy) rescaleDeadlines() {
	former := p.settings
	p.settings = p.getSettings()
	if p.settings.HasSameEpochs(former) {
		return
	}
	p.inventory.changeSettings(p.settings)
	if p.settings.Epoch < former.Epoch {
		p.link.AdvanceDeadlines(float64(p.settings.Epoch) / float64(former.Epoch))
	}
	for _, b := range p.inventory.batches {
		var labels []protocol.Label
		for _, held := range b.copies {
			labels = append(labels, held.label)
		}
		formerEpoch, _ := getBatchEpoch(former, labels)
		epoch, extension := getBatchEpoch(p.settings, labels)
		b.hold.epochExtension = extension
		b.hold.rescaleDeadline(p.reactor.GetNow(), epoch, float64(epoch)/float64(formerEpoch))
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

func (p *batchPolicy) displaceBatch(b *batch) {
	b.hold.isDisplaced, b.hold.awaitsOutputs = true, false
	p.advanceDeadline(b)
}

// ignoresPause is true on a witness, because a learner votes only after it has handed off the copies of its group.
func (p *batchPolicy) ignoresPause(b *batch) bool {
	return b.hold.isDisplaced || p.isWitness(b.group.id)
}

// isHandoffDue ignores the lead that the link needs.
func (p *batchPolicy) isHandoffDue(b *batch) bool {
	return p.isEvacuating() || p.ignoresPause(b) || !p.isRotationPaused() && b.hold.deadline <= p.reactor.GetNow()
}

// needsSweep leaves idle parity to the heartbeat, which is less frequent: a check of an idle batch costs a handshake.
func (p *batchPolicy) needsSweep(b *batch) bool {
	remaining := b.hold.deadline - p.reactor.GetNow()
	isIdle := remaining <= 0 || remaining > maxUncheckedDuration || p.isRotationPaused()
	return b.currentCount < len(b.copies) || !p.maySend() || isIdle && !b.isParity()
}

// trackPause must run soon after each change of the setting.
func (p *batchPolicy) trackPause() {
	if p.wasPaused != p.isRotationPaused() {
		p.wasPaused, p.resumedAt = !p.wasPaused, p.reactor.GetNow()
	}
}

// isHeldTooLong ignores the time before the end of a pause. The time before a restart counts, so that restarts hide no stalled copy.
// Parity waits for documents, so it has no bound on its hold.
func (p *batchPolicy) isHeldTooLong(b *batch) bool {
	return !b.isParity() && !p.isRotationPaused() && p.maySend() && p.exceedsMaxHold(b, max(b.hold.acquiredAt, p.resumedAt))
}

// isHeldTooLongByProcess involves no wall clock.
func (p *batchPolicy) isHeldTooLongByProcess(b *batch) bool {
	return p.isHeldTooLong(b) && p.exceedsMaxHold(b, p.startedAt)
}

func (p *batchPolicy) exceedsMaxHold(b *batch, since reactor.Instant) bool {
	return p.reactor.GetNow()-since > p.getEpoch()+b.hold.epochExtension+protocol.GracePeriod
}

// getRemainingHoldDuration returns the time until the handoff of a batch is due, or 0.
func (p *batchPolicy) getRemainingHoldDuration(b *batch) time.Duration {
	switch {
	case p.isEvacuating() || b.hold.isDisplaced:
		return 0
	case p.isRotationPaused():
		return p.getEpoch()
	default:
		return max(b.hold.deadline-p.reactor.GetNow(), 0)
	}
}

func (p *batchPolicy) getBatchSize() int64 {
	return min(p.link.GetBatchSize(), cmp.Or(p.maxBatchSize, math.MaxInt64))
}

// isMergeable reports whether two transfers of size bytes fit one handoff.
func (p *batchPolicy) isMergeable(size int64) bool { return size <= p.getBatchSize()/2 }

// isOversized reports whether a handoff of size bytes would stream much longer than any batch of small objects.
func (p *batchPolicy) isOversized(size int64) bool { return size > 2*p.getBatchSize() }

func (p *batchPolicy) getSizeLimit(head *batch) int64 {
	return min(p.getBatchSize(), cmp.Or(head.retry.sizeLimit, math.MaxInt64))
}

// chooseClass returns the class of the first current document of b, or else that of its first current copy.
func (p *batchPolicy) chooseClass(b *batch) protocol.BatchClass {
	index := slices.IndexFunc(b.copies, func(held *heldCopy) bool { return held.phase == phaseCurrent && (b.isParity() || !held.isParity()) })
	if index < 0 {
		index = slices.IndexFunc(b.copies, func(held *heldCopy) bool { return held.phase == phaseCurrent })
	}
	return p.settings.GetBatchClass(b.copies[index].label.Object)
}

// planHandoff returns a handoff of the current copies of one class: those of head, and those of the other batches that fit within the group's countLimit.
func (p *batchPolicy) planHandoff(head *batch, countLimit int) *handoff {
	now, isEvacuating := p.reactor.GetNow(), p.isEvacuating()
	outgoing := &handoff{group: head.group, class: p.chooseClass(head), purpose: protocol.PurposeRotation, deadline: head.hold.deadline}
	epoch := p.settings.GetEpochOf(outgoing.class)
	if !head.hold.isExpedited {
		// The deadline of a first hold duration only spreads the load, so missing it does not raise the rate.
		outgoing.deadline = max(head.hold.deadline, head.hold.acquiredAt+epoch*minHoldPercent/100)
	}
	outgoing.isUrgent = p.ignoresPause(head)
	hasHoldLimit := outgoing.isUrgent || !outgoing.isParity()
	outgoing.waitsForClass = !isEvacuating && (!hasHoldLimit || now < outgoing.deadline+maxClassWait)
	if outgoing.class.Kind == protocol.KindParity {
		// A late stream exceeds its pace, and makes the peer decline documents.
		outgoing.deadline = max(outgoing.deadline, now+protocol.GracePeriod)
	}
	if isEvacuating {
		outgoing.purpose, outgoing.deadline = protocol.PurposeEvacuation, now
	} else if now-head.hold.deadline > epoch/2 || head.hold.isDisplaced {
		outgoing.purpose = protocol.PurposeBacklog
	}
	mayJoin := func(b *batch) bool {
		leadShare := float64(b.hold.deadline-head.hold.deadline) / float64(epoch)
		// A lower protocol.SpreadLevel must apply only to the batch that needs it.
		return head.retry.refused.belowTarget == nil && b.retry.refused.belowTarget == nil && !b.retry.hasFatalReceivers &&
			b.retry.notBefore <= now && (isEvacuating || p.link.IsWorthMerging(b.currentSize, leadShare))
	}
	if head.hold.isDisplaced && head.copies[0].label.IsOnEncoder() {
		countLimit = max(countLimit, minOutputCountLimit)
	}
	outgoing.selection = selectCopies(head, outgoing.class, min(max(countLimit, 1), protocol.MaxBatchCount), p.getSizeLimit(head), mayJoin)
	return outgoing
}

// planRescue returns the handoff of a prefix of spares, which are copies of one group. It may mix placement classes, but not kinds.
func (p *batchPolicy) planRescue(spares []*heldCopy) *handoff {
	head := spares[0].batch
	outgoing := &handoff{
		group: head.group, class: p.settings.GetBatchClass(spares[0].label.Object), purpose: protocol.PurposeEvacuation, deadline: p.reactor.GetNow(), isRescue: true,
	}
	for _, held := range spares[:min(len(spares), protocol.MaxBatchCount)] {
		if len(outgoing.copies) > 0 && outgoing.size+held.label.Size > p.getSizeLimit(head) || held.isParity() != spares[0].isParity() {
			break
		}
		outgoing.addCopy(held)
	}
	return outgoing
}
