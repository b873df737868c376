package holder

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// recheckInterval is the pause between checks of a copy whose outcome is undecided, or whose wipe has failed. A duplicate may exist meanwhile.
	recheckInterval = time.Second
	// quarantineCheckInterval is that pause for a copy that can be neither sent nor wiped, which may last for days.
	quarantineCheckInterval = 10 * time.Second
	// sweepInterval is the pause between checks of every copy, which finds those whose notice was lost. It bounds the life of a deleted copy.
	sweepInterval = 3 * time.Minute
)

// handoffPlanner is what the Reconciler needs of the Scheduler.
type handoffPlanner interface {
	requestScheduling()
	expediteBatch(b *batch)
	isHandoffDue(b *batch) bool
	rescueCopies(spares []*heldCopy)
}

// Reconciler asks the groups about the copies, and acts on their answers.
//
// A copy that is neither current nor being sent or wiped always has a check due, unless its damage is recorded or its Commit is in flight.
// Each group has at most one such check in flight. A copy status of an earlier generation is never applied, because the router discards it.
type Reconciler struct {
	*localPeer
	inventory *Inventory
	store     Store
	groups    *groupMonitor
	scrubber  *Scrubber
	disk      *diskHealth
	space     *spaceGuard
	planner   handoffPlanner

	wipeHistory wipeHistory
	wipes       wipeCounters
}

// batchCheck is the request for the statuses of one batch's copies.
type batchCheck struct {
	isNeeded bool
	dueAt    reactor.Instant
}

// groupCheck serializes the checks of one group.
type groupCheck struct {
	timer     *reactor.Timer // Nil until the first check.
	isRunning bool
}

func (c *groupCheck) stopTimer() {
	if c.timer != nil {
		c.timer.Stop()
	}
}

// requestCheck makes the holder ask for the statuses of a batch's copies within delay.
func (r *Reconciler) requestCheck(b *batch, delay time.Duration) {
	if dueAt := r.reactor.GetNow() + delay; !b.check.isNeeded || dueAt < b.check.dueAt {
		b.check = batchCheck{isNeeded: true, dueAt: dueAt}
	}
	r.scheduleCheck(b.group, delay)
}

func (r *Reconciler) requestChecks(batches []*batch, delay time.Duration) {
	for _, b := range batches {
		r.requestCheck(b, delay)
	}
}

// checkBatches requests a check of those batches that isIncluded accepts.
func (r *Reconciler) checkBatches(batches []*batch, isIncluded func(*batch) bool) {
	for _, b := range batches {
		if isIncluded(b) {
			r.requestCheck(b, 0)
		}
	}
}

func (r *Reconciler) scheduleCheck(g *group, delay time.Duration) {
	if g.check.timer == nil {
		g.check.timer = r.reactor.NewTimer(func() { r.checkCopies(g) })
	}
	g.check.timer.RunWithin(delay)
}

// checkCopies asks one group about the batches that need it.
func (r *Reconciler) checkCopies(g *group) {
	if g.check.isRunning || g.contact.isBlocked || !slices.ContainsFunc(g.batches, (*batch).isCheckDue) {
		return
	}
	g.check.isRunning = true
	r.groups.enqueueCall(g, func(done func()) { r.sendCheck(g, done) })
}

func (b *batch) isCheckDue() bool { return b.check.isNeeded && b.arrival.phase == arrivalFinished }

// takeDueCopies returns the copies for one check of batches, and ends the requests that it covers.
// The earliest requests go first, so that copies which stay undecided cannot fill every check.
func takeDueCopies(batches []*batch) (copies []*heldCopy) {
	due := slices.DeleteFunc(slices.Clone(batches), func(b *batch) bool { return !b.isCheckDue() })
	slices.SortStableFunc(due, func(left, right *batch) int { return cmp.Compare(left.check.dueAt, right.check.dueAt) })
	for _, b := range due {
		if len(copies)+len(b.copies) <= protocol.MaxCopyRefCount {
			b.check.isNeeded = false
			copies = append(copies, filterCopies(b.copies, func(held *heldCopy) bool { return !held.isObsolete() })...)
		}
	}
	return copies
}

func (r *Reconciler) sendCheck(g *group, done func()) {
	copies := takeDueCopies(g.batches)
	if len(copies) == 0 {
		g.check.isRunning = false
		done()
		return
	}
	r.requestCopyStatuses(g, r.newCheck(g, copies), copies, func(reply *protocol.CopyStatuses) {
		g.check.isRunning = false
		done()
		if reply == nil {
			return
		}
		for _, b := range g.batches {
			// It was requested during this check, or did not fit. A batch that is still arriving would have the others checked without a pause.
			if b.isCheckDue() {
				r.scheduleCheck(g, max(b.check.dueAt-r.reactor.GetNow(), 0))
			}
		}
		r.applyCopyStatuses(g, copies, reply)
	})
}

func (r *Reconciler) newCheck(g *group, copies []*heldCopy) *protocol.CheckCopies {
	query := &protocol.CheckCopies{Copies: getRefs(copies), Digests: r.getDigests(g, copies), Origins: getOrigins(copies)}
	for index, held := range copies {
		query.ConfirmsCurrent = query.ConfirmsCurrent || held.isUndecided()
		if held.wasCurrent && (held.status == protocol.CopyStatusUnknown || held.phase != phaseSending) {
			query.CommittedIndexes = append(query.CommittedIndexes, index)
		}
		if held.batch.arrival.hasFailedWrite {
			query.FailedIndexes = append(query.FailedIndexes, index)
		}
	}
	return query
}

// hasInheritedVersion reports whether a version of copies precedes a known recovery. A revoked peer learns of one only from replies.
func (r *Reconciler) hasInheritedVersion(g *group, copies []*heldCopy) bool {
	generation := max(r.getGeneration(g.id), r.router.GetApplied(g.id).GetGeneration())
	return slices.ContainsFunc(copies, func(held *heldCopy) bool { return protocol.Position(held.label.Version).GetGeneration() < generation })
}

func (r *Reconciler) getDigests(g *group, copies []*heldCopy) (digests protocol.CopyDigests) {
	if r.hasInheritedVersion(g, copies) {
		for _, held := range copies {
			digests = append(digests, held.label.Digest)
		}
	}
	return digests
}

// requestCopyStatuses sends a request whose reply is CopyStatuses. On failure it schedules a new check and passes nil to done.
func (r *Reconciler) requestCopyStatuses(g *group, request protocol.Message, copies []*heldCopy, done func(*protocol.CopyStatuses)) {
	hasDigests := r.hasInheritedVersion(g, copies)
	callGroup(r.localPeer, g.id, request, queryTimeout, func(reply *protocol.CopyStatuses, err error) {
		lacksDigests := !hasDigests && r.hasInheritedVersion(g, copies) // The peer has learnt of a recovery since.
		r.groups.recordResult(g, err)
		if err != nil || len(reply.CopyStatuses) != len(copies) || lacksDigests {
			r.requestChecks(getBatches(copies), recheckInterval)
			done(nil)
			return
		}
		r.markForeignCopies(g, selectByIndex(copies, reply.ForeignIndexes))
		for index, status := range reply.CopyStatuses {
			if status == protocol.CopyStatusCurrent && !copies[index].isForeign {
				copies[index].batch.advanceOrigin(reply.LastCommand)
			}
		}
		r.withdrawDamageMarks(g, selectByIndex(copies, reply.MarkedIndexes), reply.MarkRevision)
		done(reply)
	})
}

// selectByIndex ignores an index that is out of range, because another peer has sent indexes.
func selectByIndex(copies []*heldCopy, indexes []int) (selected []*heldCopy) {
	for _, index := range indexes {
		if index >= 0 && index < len(copies) {
			selected = append(selected, copies[index])
		}
	}
	return selected
}

// markForeignCopies logs each foreign copy once.
func (r *Reconciler) markForeignCopies(g *group, copies []*heldCopy) {
	unmarked := filterCopies(copies, func(held *heldCopy) bool { return !held.isForeign })
	for _, held := range unmarked {
		held.isForeign = true
	}
	if len(unmarked) > 0 {
		r.reactor.Logger.Error("a group has no entry for copies on this peer, so its witnesses may have been restored: "+
			"keep the peer running, and ask the administrator to recover the group", "group", g.id, "copy_count", len(unmarked))
	}
}

// withdrawDamageMarks has the group clear the marks of those copies that are intact. The next check repeats it, because a marked copy stays undecided.
func (r *Reconciler) withdrawDamageMarks(g *group, marked []*heldCopy, markRevision uint64) {
	if markRevision == 0 {
		return
	}
	if verified := r.scrubber.selectVerifiedCopies(marked); len(verified) > 0 {
		withdrawal := &protocol.ReportDamage{Copies: getRefs(verified), Digests: r.getDigests(g, verified), MarkRevision: markRevision}
		callGroup(r.localPeer, g.id, withdrawal, queryTimeout, func(*protocol.CopyStatuses, error) {})
	}
}

// FenceGroup adds the route of a recovering group to the directory, after which the router discards the copy statuses
// of earlier generations. It returns the copies whose wipe has already begun, which the group must not adopt.
func (r *Reconciler) FenceGroup(route protocol.GroupConfig) (wiping []protocol.CopyRef) {
	r.table.Routes.MergeGroupConfig(route)
	batches := r.inventory.getGroupBatches(route.Group)
	for _, held := range listCopies(batches, (*heldCopy).isDamaged) {
		held.condition = min(held.condition, conditionDamaged) // An adoption clears the damage in the record.
		r.requestCheck(held.batch, 0)
	}
	return getRefs(listCopies(batches, (*heldCopy).isObsolete))
}

func (r *Reconciler) handleRecheck(request reactor.Request, notice *protocol.Recheck) {
	isFromWitness := r.table.Routes.GetGroupConfig(notice.Group).HasPeer(request.Caller.ID)
	if isFromWitness && notice.ForwardTo != 0 && r.isWitness(notice.Group) {
		r.reactor.Notify(notice.ForwardTo, &protocol.Recheck{Group: notice.Group, ChecksAll: true})
	}
	if isFromWitness && notice.ChecksAll {
		r.requestChecks(r.inventory.getGroupBatches(notice.Group), 0)
	}
	heldCount := 0
	for _, ref := range notice.Copies {
		if held := r.inventory.findGroupCopy(notice.Group, ref); held != nil {
			// A quarantined copy may stay for good, which must not keep the wipes of the others unconfirmed.
			if held.phase != phaseQuarantined {
				heldCount++
			}
			r.requestCheck(held.batch, 0)
		}
	}
	if heldCount > 0 {
		request.Reply(protocol.NewError(protocol.CodeOverloaded, "%d of the copies are not yet wiped", heldCount))
	} else {
		request.Reply(&protocol.Done{})
	}
}

func (r *Reconciler) handleCopyNotification(request reactor.Request, notification *protocol.CopyNotification) {
	id, refs := notification.Group, notification.Copies
	if !r.table.Routes.GetGroupConfig(id).HasPeer(request.Caller.ID) {
		request.Reply(protocol.NewError(protocol.CodeDenied, "peer %s is not a known witness of group %d", request.Caller.ID, id))
		return
	}
	if len(refs) > protocol.MaxCopyRefCount {
		request.Reply(protocol.NewError(protocol.CodeInvalid, "notification names %d copies, expected at most %d", len(refs), protocol.MaxCopyRefCount))
		return
	}
	if !notification.IsOverdue && !notification.RequestsVerification {
		r.space.recordNotification(id)
	}
	var found []*heldCopy
	for _, ref := range refs {
		if held := r.inventory.findGroupCopy(id, ref); held != nil {
			found = append(found, held)
			if notification.IsOverdue {
				r.planner.expediteBatch(held.batch)
			}
		} else if !r.wipeHistory.hasCopy(obsoleteCopy{ref, r.getGeneration(id)}, r.reactor.GetNow()) {
			r.scrubber.addAbsentCopy(id, ref)
		}
	}
	if notification.RequestsVerification {
		if count := len(r.scrubber.selectVerifiedCopies(found)); count < len(refs) {
			request.Reply(protocol.NewError(protocol.CodeOverloaded, "%d of %d copies are verified", count, len(refs)))
			return
		}
	}
	request.Reply(&protocol.Done{})
}
