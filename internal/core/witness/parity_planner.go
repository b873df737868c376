package witness

import (
	"maps"
	"slices"
	"time"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/stripes"
	"custody/internal/core/placement"
	"custody/internal/core/reactor"
	"custody/internal/core/repairplan"
	"custody/internal/protocol"
)

const (
	// maxPacedEpoch caps the epoch from which the delays of parity derive, because holders leave no more slowly if documents move less often.
	maxPacedEpoch = 10 * time.Minute
	// Stores have stopped once none has ended for 1/quietDivisor of an epoch.
	quietDivisor = 10
	// A version that has lasted for earlyInterval may get its stripe while stores continue. The writes of that time share
	// the transfers of one derivation, and a document that is overwritten more often causes none.
	earlyInterval = 2 * time.Second
	// More than maxEarlyDocumentCount waiting documents are a bulk load.
	maxEarlyDocumentCount = 256
	// Stripes that waste space or have a deleted member are replaced every compactionEpochCount epochs. The budget covers
	// all of a group's stripes within 7 more, so parity that depends on a deleted document is gone long before a day has passed.
	compactionEpochCount = 6
	// Every samplingEpochCount epochs one stripe in samplingDivisor is checked, which is each about once a month at a 10-minute epoch.
	samplingEpochCount = 144
	samplingDivisor    = 32
	// A plan takes about 1 µs for each stripe or document that it reads. The next one follows after planPausePerItem for each,
	// or after expeditedPlanPausePerItem and at least minPlanPause if a client waits. That keeps planning below 1% and 10% of a core.
	planPausePerItem          = 100 * time.Microsecond
	expeditedPlanPausePerItem = 10 * time.Microsecond
	minPlanPause              = 20 * time.Millisecond
	// maxPlannedDocumentCount bounds the recent documents of one plan, and separately the backlog, which keeps its event short.
	maxPlannedDocumentCount = 16 * protocol.MaxBatchCount
	// maxRemovedStripeCount keeps the parity objects of one RemoveParity at about one batch, which the list of unconfirmed wipes can hold.
	maxRemovedStripeCount = protocol.MaxBatchCount / protocol.SpareShardCount
)

// getPacedEpoch returns the unit of the delays of parity.
func (c leaderContext) getPacedEpoch() time.Duration {
	return min(c.table.Orders.GetSettings().Epoch, maxPacedEpoch)
}

func (c leaderContext) getBudget() repairplan.Budget {
	documentSize := c.leader.GetLedger().GetRecords().Summarize(false, 0, 0).ByteCount
	return repairplan.NewBudget(c.getPacedEpoch(), documentSize, c.table.Peers.GetEligibleCount(), c.table.GetArchive().GroupCount)
}

func (c leaderContext) getStripes() *stripes.Table { return c.leader.GetLedger().GetStripes() }

// blockedWrite has the members of one stripe whose delete or overwrite was refused, and the time of the last refusal.
type blockedWrite struct {
	slots     protocol.SlotSet
	refusedAt reactor.Instant
}

// parityPlanner decides when to plan, gives package repairplan the state of the ledger, and passes the plan on.
// It plans only after a change or while work is waiting, so an idle group costs a few comparisons at each tick.
type parityPlanner struct {
	leaderContext
	deriver  *deriver
	verifier *copyVerifier
	holder   Holder
	timer    *reactor.Timer // Runs a plan that a client waits for.

	plannedRevision  uint64 // Of the stripes, at the last plan.
	plannedAt        reactor.Instant
	plannedCount     int             // Of the stripes and documents that the last plan has read.
	isPlanPending    bool            // The next plan may differ although the stripes have not changed.
	lastEnabledAt    reactor.Instant // Of the setting, or the start of the term.
	mayCreateStripes bool            // At the last plan.
	wasClosed        bool            // The same.
	isRemoving       bool            // A RemoveParity is unapplied.

	backlogEnd    protocol.Position // Documents up to this version were stored before this leader saw parity become possible. An election makes no backlog.
	dueEnd        protocol.Position // Documents up to this version have waited long enough for further stores, or are of an earlier term.
	isHoldingBack bool              // The last plan had a document that was not due.
	heldBackSince reactor.Instant
	lastStoreEnd  protocol.Position
	lastStoreAt   reactor.Instant
	expedited     map[protocol.ObjectID]protocol.Version // Due although later than dueEnd: a client awaits it, or earlyAllowance has paid for it.

	earlyEnd       protocol.Position // The last applied entry at earlyEndAt.
	earlyEndAt     reactor.Instant
	earlyAllowance repairplan.Allowance

	isCompacting      bool
	compactionStart   protocol.Position
	compactedAt       reactor.Instant
	compactedRevision uint64
	nextSampleAt      reactor.Instant

	blocked map[protocol.StripeID]blockedWrite
	wrong   map[protocol.StripeID]bool
	sampled map[protocol.StripeID]protocol.Position // A parity object with a later version ends the sample.

	reportedAt map[protocol.PeerID]reactor.Instant // Of each caller's last accepted report of a wrong stripe.
}

func newParityPlanner(shared leaderContext, deriver *deriver, verifier *copyVerifier, holder Holder) *parityPlanner {
	now, epoch := shared.reactor.GetNow(), shared.getPacedEpoch()
	p := &parityPlanner{
		leaderContext: shared, deriver: deriver, verifier: verifier, holder: holder, isPlanPending: true, lastEnabledAt: now, dueEnd: shared.leader.GetLedger().GetApplied(),
		// Short terms must not postpone the periodic work for good, so the first compaction follows after one epoch.
		compactedAt: now - (compactionEpochCount-1)*epoch,
		blocked:     map[protocol.StripeID]blockedWrite{}, wrong: map[protocol.StripeID]bool{}, sampled: map[protocol.StripeID]protocol.Position{},
		expedited: map[protocol.ObjectID]protocol.Version{}, reportedAt: map[protocol.PeerID]reactor.Instant{},
	}
	p.timer = p.reactor.NewTimer(p.planWork)
	p.getStripes().TakeBlockedSlots() // This replica has collected them as a follower.
	return p
}

func (c leaderContext) isParityOff() bool { return c.table.Orders.GetSettings().IsParityOff }

// allowsParity reports whether the state of the group permits stripes.
func (c leaderContext) allowsParity() bool {
	state := c.leader.GetLedger()
	return state.GetFormat() >= protocol.FormatVersioned && !state.GetRecovery().IsClosed()
}

// runsRebuilds reports whether the leader marks missing holders and rebuilds documents now. With parity off, it does until the last stripe is removed.
func (c leaderContext) runsRebuilds() bool {
	return c.allowsParity() && (!c.isParityOff() || c.getStripes().GetStripeCount() > 0) && c.leader.IsCurrent() && c.leader.HasAppliedEarlierTerms()
}

// encodesWhileClosed reports whether a closed group marks missing holders, and makes, repairs and replaces stripes. It removes none.
func (c leaderContext) encodesWhileClosed() bool {
	state := c.leader.GetLedger()
	return state.GetFormat() >= protocol.FormatTolerance && state.GetRecovery().AwaitsOnlyHolders() && !c.isParityOff() && c.leader.IsCurrent() && c.leader.HasAppliedEarlierTerms()
}

func (c leaderContext) runsDerivations() bool { return c.runsRebuilds() || c.encodesWhileClosed() }

// runsParity reports whether the leader maintains stripes now.
func (c leaderContext) runsParity() bool { return c.runsRebuilds() && !c.isParityOff() }

func (p *parityPlanner) canCreateStripes() bool { return !p.isParityOff() && p.hasEnoughHolders() }

func (p *parityPlanner) handleTick() {
	now := p.reactor.GetNow()
	if !p.isParityOff() {
		p.lastEnabledAt = now
	} else if now-p.lastEnabledAt >= p.getPacedEpoch() {
		// A leader that has just returned from an absence may lack the order that has turned parity on again.
		p.removeUnneededStripes()
	}
	if !p.allowsParity() || !p.canCreateStripes() {
		p.backlogEnd = p.leader.GetLedger().GetApplied()
	}
	if !p.runsDerivations() {
		p.isPlanPending, p.deriver.jobs, p.dueEnd = true, nil, p.leader.GetLedger().GetApplied()
		return
	}
	if p.runsRebuilds() {
		p.startPeriodicWork()
	}
	if p.isPlanOutdated() && now-p.plannedAt >= time.Duration(p.plannedCount)*planPausePerItem {
		p.planWork()
	}
	p.deriver.startDerivations()
}

func (p *parityPlanner) isPlanOutdated() bool {
	return p.isPlanPending || p.plannedRevision != p.getStripes().GetRevision() || p.deriver.hasDueRetry() || p.mayCreateStripes != p.canCreateStripes() ||
		p.wasClosed != p.encodesWhileClosed()
}

func (p *parityPlanner) startPeriodicWork() {
	now, epoch := p.reactor.GetNow(), p.getPacedEpoch()
	if now-p.compactedAt >= compactionEpochCount*epoch {
		// A handoff can make a row surplus, and does not change the revision of the stripes.
		p.compactedAt, p.isPlanPending = now, p.isPlanPending || p.getStripes().GetStripeCount() > 0
		if p.compactedRevision != p.getStripes().GetRevision() && p.hasEnoughHolders() {
			if !p.isCompacting {
				p.compactionStart = p.leader.GetLedger().GetApplied()
			}
			p.isCompacting, p.isPlanPending = true, true
		}
	}
	if p.nextSampleAt == 0 { // The first of a term is at a random time, so that short terms have their share.
		p.nextSampleAt = now + time.Duration(p.reactor.Random.Int64N(int64(samplingEpochCount*epoch)))
	}
	if now >= p.nextSampleAt {
		p.nextSampleAt = now + samplingEpochCount*epoch
		clear(p.sampled)
		for stripe := range p.getStripes().IterateStripes(0) {
			if p.reactor.Random.IntN(samplingDivisor) == 0 {
				p.sampled[stripe.ID], p.isPlanPending = p.leader.GetLedger().GetApplied(), true
			}
		}
	}
}

// handleApplied must not propose, because an entry is being applied.
func (p *parityPlanner) handleApplied() {
	now := p.reactor.GetNow()
	if storeEnd := p.leader.GetLedger().GetTransfers().GetLastStoreEnd(); storeEnd != p.lastStoreEnd {
		p.lastStoreEnd, p.lastStoreAt = storeEnd, now
	}
	if blocked := p.getStripes().TakeBlockedSlots(); len(blocked) > 0 {
		for _, id := range slices.Sorted(maps.Keys(blocked)) {
			p.blocked[id] = blockedWrite{p.blocked[id].slots | blocked[id], now}
			p.deriver.encoders.detector.checkBlockingHolders(p.getStripes().FindStripe(id))
		}
		p.expeditePlan()
	}
	p.deriver.handleApplied()
}

func (p *parityPlanner) expeditePlan() {
	pause := max(time.Duration(p.plannedCount)*expeditedPlanPausePerItem, minPlanPause)
	p.timer.RunWithin(max(p.plannedAt+pause-p.reactor.GetNow(), 0))
}

func (p *parityPlanner) planWork() {
	if !p.runsDerivations() {
		return
	}
	now, table := p.reactor.GetNow(), p.getStripes()
	p.timer.Stop()
	p.deriver.forgetOldFailures()
	p.isPlanPending = false
	if table.HasAcceptedUnrecovered() {
		command := &protocol.RecordProgress{Generation: p.leader.GetLedger().GetApplied().GetGeneration(), AcceptsDecoded: true}
		p.leader.ProposeCommand(p.getOwnCaller(), command, maxProposalCount, func(protocol.Message) { p.isPlanPending = true })
	}
	// The fill of a large stripe outlasts the timeout of a write, so its parity stays until the user has had time to repeat that write.
	maps.DeleteFunc(p.blocked, func(id protocol.StripeID, write blockedWrite) bool {
		if stripe := table.FindStripe(id); stripe == nil || stripe.Members&write.slots == 0 { // Only a bulk write may continue.
			return now-write.refusedAt >= protocol.GracePeriod
		}
		return now-write.refusedAt >= max(compactionEpochCount*p.getPacedEpoch(), protocol.GracePeriod)
	})
	maps.DeleteFunc(p.wrong, func(id protocol.StripeID, _ bool) bool { return table.FindStripe(id) == nil })
	group := repairplan.Group{MayCreateStripes: p.canCreateStripes(), CompactsStripes: p.isCompacting, MinMergedCount: p.getMinMergedCount()}
	if p.wasClosed = p.encodesWhileClosed(); p.wasClosed { // Without removals, merging would only add parity.
		group.MinMergedCount = 0
	}
	group.Stripes = p.listStripes(func(stripe *stripes.Stripe) bool {
		return group.CompactsStripes || group.MinMergedCount > 0 && repairplan.IsSparse(stripe.Members.CountSlots())
	})
	p.plannedRevision, p.plannedAt, p.plannedCount = table.GetRevision(), now, table.GetStripeCount()+table.GetUnstripedCount()
	p.mayCreateStripes = group.MayCreateStripes
	if group.MayCreateStripes {
		group.Documents = append(p.listNewDocuments(), p.listStagedDocuments()...)
	}
	plan := repairplan.PlanWork(group)
	if p.isCompacting && !plan.IsRestriping {
		p.isCompacting, p.compactedRevision = false, table.GetRevision()
	}
	if p.isParityOff() {
		plan.Jobs = slices.DeleteFunc(plan.Jobs, func(job repairplan.Job) bool { return len(job.Documents) == 0 })
	}
	if !p.wasClosed {
		p.removeParity(plan)
	}
	p.deriver.replaceJobs(plan.Jobs)
}

// getMinMergedCount returns repairplan.Group.MinMergedCount. A write that waits gets a stripe of its own, with 2.75 times its bytes as parity.
// Those must not fill the archive until the next compaction, so they are merged sooner as the space for new stripes runs out.
func (p *parityPlanner) getMinMergedCount() int {
	switch share := p.deriver.getUsedShare() / placement.MaxStoredShare; {
	case share > 0.75:
		return 2
	case share > 0.5:
		return protocol.MaxColumnCount
	default:
		return 0
	}
}

// listStripes omits the stripes whose cached health shows that they need nothing, unless isIncluded accepts them.
func (p *parityPlanner) listStripes(isIncluded func(*stripes.Stripe) bool) (listed []repairplan.Stripe) {
	for stripe := range p.getStripes().IterateStripes(0) {
		_, isSampled := p.sampled[stripe.ID]
		isComplete := stripe.GetMissingSlots() == 0 && stripe.AvailableMembers == stripe.Members && stripe.Members&stripe.Rows == 0
		if stripe.IsEncoded && (isIncluded(stripe) || !isComplete || isSampled || p.blocked[stripe.ID].slots != 0 || p.wrong[stripe.ID] || p.getStripes().GetGuard().IsRemovable(stripe)) {
			listed = append(listed, p.describeStripe(stripe))
		}
	}
	return listed
}

var shardStates = map[stripes.Availability]repairplan.ShardState{
	stripes.Available: repairplan.ShardAvailable, stripes.Missing: repairplan.ShardAbsent, stripes.Lost: repairplan.ShardLost,
}

func (p *parityPlanner) describeStripe(stripe *stripes.Stripe) repairplan.Stripe {
	table := p.getStripes()
	described := repairplan.Stripe{
		ID: stripe.ID, Length: stripe.Length, ColumnCount: stripe.ColumnSlots.CountSlots(), UsedSlots: stripe.UsedSlots,
		IsEstablished: stripe.IsEstablished, HasDeletedMember: stripe.FirstDeleteAt != 0, IsWeak: table.GetGuard().IsWeak(stripe), IsWrong: p.wrong[stripe.ID],
		IsDeferred: stripe.StagedSlots != 0 || table.HasDerivation(stripe) || p.deriver.isDeferred(jobKey{stripe: stripe.ID}),
	}
	isReplaced := true
	for shard := range table.IterateShards(stripe) {
		id, state := shard.Label.Object, shardStates[table.GetAvailability(shard)]
		if id.IsParity() {
			described.Rows[id.GetSlot()] = state
			if protocol.Position(shard.Label.Version) > p.sampled[stripe.ID] {
				delete(p.sampled, stripe.ID)
			}
			continue
		}
		member := repairplan.Member{Document: p.describeDocument(shard), State: state, IsPinned: shard.Handoff != 0, IsDeferred: p.deriver.isDeferred(newDocumentKey(shard.Label.GetRef()))}
		if state == repairplan.ShardLost && p.mayOfferCopies(member.Holder) {
			member.IsPinned, p.isPlanPending = true, true // The answer of that peer does not change the stripes.
		}
		for newest := range table.IterateStripesOf(shard) {
			member.HasSuccessor = newest != stripe
			isReplaced = isReplaced && member.HasSuccessor && newest.IsEstablished
			break
		}
		described.Members = append(described.Members, member)
	}
	described.BlockedSlots, described.IsCompacted = p.blocked[stripe.ID].slots, protocol.Position(stripe.Created) > p.compactionStart
	_, described.IsSampled = p.sampled[stripe.ID]
	// A stripe that was never established is restarted if it cannot decode, unless it may yet be the only way to an unavailable member.
	isAbandoned := !stripe.IsDecodable() && (stripe.AvailableMembers == stripe.Members || table.GetGuard().IsLost(stripe))
	described.IsRemovable = !p.encodesWhileClosed() && table.GetGuard().IsRemovable(stripe) && (stripe.IsEstablished || isReplaced || isAbandoned)
	return described
}

// mayOfferCopies reports whether a recovery still awaits a holder that is not lost. The consent to decode marks its
// documents as missing, but a rebuild would leave a second copy of each on its disk.
func (p *parityPlanner) mayOfferCopies(holder protocol.PeerID) bool {
	mark, _ := p.getStripes().FindMissingHolder(holder)
	return !mark.IsLost && p.leader.GetLedger().GetRecovery().IsUnasked(holder)
}

func (p *parityPlanner) describeDocument(source *records.Object) repairplan.Document {
	return p.describeCopy(source.Label, p.leader.GetLedger().GetRecords().GetHolder(source))
}

func (p *parityPlanner) describeCopy(label protocol.Label, holder protocol.PeerID) repairplan.Document {
	return repairplan.Document{Copy: label.GetRef(), Size: label.Size, Holder: holder, MayBeCut: p.leader.GetLedger().GetFormat() >= protocol.FormatTolerance}
}

// listNewDocuments holds documents back while stores keep arriving, for at most half an epoch, so that their stripes fill with similar sizes.
// In a bulk load even a full stripe waits, because encoding costs three times as much as storing, on the same processors and disks.
// Otherwise a document waits only if its stripe exceeds earlyAllowance.
func (p *parityPlanner) listNewDocuments() (listed []repairplan.NewDocument) {
	now, epoch, table := p.reactor.GetNow(), p.getPacedEpoch(), p.getStripes()
	if !p.isHoldingBack {
		p.heldBackSince = now
	}
	// An import fills one group after another, so this group's stores may have ended long before the archive's.
	isImporting := p.holder.IsImporting(epoch / quietDivisor)
	if isQuiet := now-p.lastStoreAt >= epoch/quietDivisor && !isImporting; isQuiet || now-p.heldBackSince >= epoch/2 {
		p.dueEnd = p.leader.GetLedger().GetApplied()
	}
	expedited, counts := map[protocol.ObjectID]protocol.Version{}, map[bool]int{}
	var heldBack []repairplan.Document
	for source := range table.IterateUnstriped() {
		id, version := source.Label.Object, protocol.Position(source.Label.Version)
		isExpedited := p.expedited[id] == source.Label.Version
		if isExpedited {
			expedited[id] = source.Label.Version
		}
		isBacklog := version <= p.backlogEnd && !isExpedited
		if counts[isBacklog] >= maxPlannedDocumentCount && !isExpedited || table.GetAvailability(source) != stripes.Available || p.deriver.isDeferred(newDocumentKey(source.Label.GetRef())) {
			continue
		}
		switch document := p.describeDocument(source); {
		case lacksColumnSupport(p.table.Peers, document.Holder):
			// That holder serves no column, which would fail the whole stripe. Neither its upgrade nor its handoff changes the stripes.
			p.isPlanPending = true
		case isExpedited || isBacklog || version <= p.dueEnd:
			counts[isBacklog]++
			listed = append(listed, repairplan.NewDocument{Document: document, IsBacklog: isBacklog, IsVolatile: p.deriver.isVolatile(id)})
		case len(heldBack) <= maxEarlyDocumentCount:
			heldBack = append(heldBack, document)
		}
	}
	var early []repairplan.Document
	if !isImporting && len(heldBack) > 0 && len(heldBack) <= maxEarlyDocumentCount {
		early = p.takeEarlyDocuments(heldBack)
	}
	for _, document := range early {
		expedited[document.Copy.Object] = document.Copy.Version
		listed = append(listed, repairplan.NewDocument{Document: document, IsVolatile: p.deriver.isVolatile(document.Copy.Object)})
	}
	p.expedited, p.isHoldingBack = expedited, len(early) < len(heldBack)
	p.isPlanPending = p.isPlanPending || p.isHoldingBack
	return listed
}

// takeEarlyDocuments returns those of heldBack that have lasted for earlyInterval and whose stripes fit earlyAllowance. It overwrites heldBack.
func (p *parityPlanner) takeEarlyDocuments(heldBack []repairplan.Document) []repairplan.Document {
	now := p.reactor.GetNow()
	if now-p.earlyEndAt < earlyInterval {
		return nil
	}
	if now-p.lastStoreAt >= earlyInterval/2 { // A burst that has ended shares its stripes.
		p.earlyEnd = p.leader.GetLedger().GetApplied()
	}
	lasting := slices.DeleteFunc(heldBack, func(document repairplan.Document) bool { return protocol.Position(document.Copy.Version) > p.earlyEnd })
	p.earlyEnd, p.earlyEndAt = p.leader.GetLedger().GetApplied(), now
	return p.earlyAllowance.TakeDocuments(lasting, p.getBudget(), now)
}

// removeParity proposes the first part of the removals of plan. A holder that has returned may have an empty or failed disk,
// so a surplus row stays until that holder has read the member.
func (p *parityPlanner) removeParity(plan repairplan.Plan) {
	table, unverified, rowCount := p.getStripes(), copiesByHolder{}, 0
	command := &protocol.RemoveParity{Stripes: plan.RemovedStripes[:min(len(plan.RemovedStripes), maxRemovedStripeCount)]}
	for _, row := range plan.SurplusRows {
		stripe := table.FindStripe(row.Stripe)
		if rowCount == protocol.MaxBatchCount || !table.GetGuard().IsSurplusRow(stripe, row.Slot) {
			continue
		}
		rowCount++
		if member := p.describeDocument(table.GetMember(stripe, row.Slot)); p.verifier.isVerified(member.Copy) {
			command.Objects = append(command.Objects, table.GetRow(stripe, row.Slot).Label.Object)
		} else {
			unverified[member.Holder], p.isPlanPending = append(unverified[member.Holder], member.Copy), true
		}
	}
	p.verifier.requestVerifications(unverified)
	p.proposeRemoval(command)
}

// isStripeNeeded reports whether a member is unavailable, and may yet be decoded. The mark of a retired holder follows its order by up to one review.
func (p *parityPlanner) isStripeNeeded(stripe *stripes.Stripe) bool {
	isNeeded := stripe.AvailableMembers != stripe.Members
	for slot := range stripe.Members.IterateSlots() {
		isNeeded = isNeeded || p.table.Peers.IsRetired(p.describeDocument(p.getStripes().GetMember(stripe, slot)).Holder)
	}
	return isNeeded && !p.getStripes().GetGuard().IsLost(stripe)
}

// removeUnneededStripes carries out parity=off. A needed stripe stays until its members have returned or are rebuilt.
func (p *parityPlanner) removeUnneededStripes() {
	command := &protocol.RemoveParity{IsParityOff: true}
	for stripe := range p.getStripes().IterateStripes(0) {
		if len(command.Stripes) == maxRemovedStripeCount {
			break
		}
		if !p.isStripeNeeded(stripe) {
			command.Stripes = append(command.Stripes, stripe.ID)
		}
	}
	p.proposeRemoval(command)
}

func (p *parityPlanner) proposeRemoval(command *protocol.RemoveParity) {
	if p.isRemoving || len(command.Stripes)+len(command.Objects) == 0 {
		return
	}
	p.isRemoving = true
	p.leader.ProposeCommand(p.getOwnCaller(), command, p.getPrepareLimit(), func(protocol.Message) { p.isRemoving, p.isPlanPending = false, true })
}
