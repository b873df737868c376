package holder

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/retention"
	"custody/internal/core/routing"
	"custody/internal/protocol"
)

const (
	// recheckInterval is the pause between checks of a copy whose outcome is undecided.
	recheckInterval = time.Second
	// sweepInterval is the pause between checks of every copy, which finds those whose notice was lost.
	sweepInterval = 3 * time.Minute
	// A handoff checks its copies too, so a sweep omits those that are due within maxUncheckedDuration.
	maxUncheckedDuration = 10 * time.Minute
	wipeRetryDelay       = time.Second
)

func (h *Holder) scheduleSweep() {
	h.reactor.RunAfter(h.reactor.AddJitter(sweepInterval), func() {
		for _, b := range h.inventory.batches {
			if !h.isMovingSoon(b) {
				h.requestCheck(b, 0)
			}
		}
		h.verifyDamagedCopies()
		h.scheduleSweep()
	})
}

func (h *Holder) isMovingSoon(b *batch) bool {
	remaining := b.deadline - h.reactor.GetNow()
	return remaining > 0 && remaining <= maxUncheckedDuration && b.currentCount == len(b.copies) && h.maySend() && !h.table.GetSettings().RotationPaused
}

// requestCheck makes the holder ask for the statuses of a batch's copies within delay.
func (h *Holder) requestCheck(b *batch, delay time.Duration) {
	if checkAt := h.reactor.GetNow() + delay; !b.needsCheck || checkAt < b.checkAt {
		b.needsCheck, b.checkAt = true, checkAt
	}
	b.group.checkTimer.RunWithin(delay)
}

// checkCopies asks one group about the batches that need it. One check per group runs at a time.
func (h *Holder) checkCopies(g *group) {
	if g.isChecking || g.isBlocked || !slices.ContainsFunc(g.batches, (*batch).isCheckDue) {
		return
	}
	g.isChecking = true
	h.enqueueGroupCall(g, func(done func()) { h.sendCheck(g, done) })
}

func (b *batch) isCheckDue() bool { return b.needsCheck && !b.isCommitting }

func (h *Holder) sendCheck(g *group, done func()) {
	var copies []*heldCopy
	// The earliest requests go first, so that copies which stay undecided cannot fill every check.
	due := slices.DeleteFunc(slices.Clone(g.batches), func(b *batch) bool { return !b.isCheckDue() })
	slices.SortStableFunc(due, func(left, right *batch) int { return cmp.Compare(left.checkAt, right.checkAt) })
	for _, b := range due {
		if len(copies)+len(b.copies) > protocol.MaxCopyRefCount {
			continue
		}
		b.needsCheck = false
		for _, held := range b.copies {
			if !held.isObsolete() {
				copies = append(copies, held)
			}
		}
	}
	if len(copies) == 0 {
		g.isChecking = false
		done()
		return
	}
	h.requestCopyStatuses(g, h.newCheck(g, copies), copies, func(statuses []protocol.CopyStatus) {
		g.isChecking = false
		done()
		if statuses == nil {
			return
		}
		for _, b := range g.batches {
			if b.needsCheck {
				g.checkTimer.RunWithin(max(b.checkAt-h.reactor.GetNow(), 0)) // It was requested during this check, or did not fit.
			}
		}
		h.applyCopyStatuses(g, copies, statuses)
	})
}

func (h *Holder) newCheck(g *group, copies []*heldCopy) *protocol.CheckCopies {
	query := &protocol.CheckCopies{Copies: getRefs(copies), Digests: h.getDigests(g, copies), Origins: getOrigins(copies)}
	for index, held := range copies {
		query.ConfirmsCurrent = query.ConfirmsCurrent || held.state == stateUnconfirmed
		if held.wasCurrent && (held.isUnknown || held.state != stateSending) {
			query.CommittedIndexes = append(query.CommittedIndexes, index)
		}
	}
	return query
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
func (h *Holder) markForeignCopies(g *group, copies []*heldCopy) {
	markedCount := 0
	for _, held := range copies {
		if !held.isForeign {
			held.isForeign = true
			markedCount++
		}
	}
	if markedCount > 0 {
		h.reactor.Logger.Error("a group has no entry for copies on this peer, so its witnesses may have been restored: "+
			"keep the peer running, and ask the administrator to recover the group", "group", g.id, "copy_count", markedCount)
	}
}

// hasInheritedVersion reports whether a version of copies precedes a known recovery. A revoked peer learns of one only from replies.
func (h *Holder) hasInheritedVersion(g *group, copies []*heldCopy) bool {
	generation := max(h.table.GetRoute(g.id).Position, h.router.GetApplied(g.id)).GetGeneration()
	return slices.ContainsFunc(copies, func(held *heldCopy) bool { return protocol.Position(held.label.Version).GetGeneration() < generation })
}

func (h *Holder) getDigests(g *group, copies []*heldCopy) (digests protocol.CopyDigests) {
	if h.hasInheritedVersion(g, copies) {
		for _, held := range copies {
			digests = append(digests, held.label.Digest)
		}
	}
	return digests
}

// requestCopyStatuses sends a request whose reply is CopyStatuses. On failure it schedules a new check and passes nil to done.
func (h *Holder) requestCopyStatuses(g *group, request protocol.Message, copies []*heldCopy, done func([]protocol.CopyStatus)) {
	hasDigests := h.hasInheritedVersion(g, copies)
	routing.Call(h.router, g.id, request, h.router.ScaleTimeout(g.id, queryTimeout), func(reply *protocol.CopyStatuses, err error) {
		lacksDigests := !hasDigests && h.hasInheritedVersion(g, copies) // The peer has learnt of a recovery since.
		h.recordGroupResult(g, err)
		if err == nil && len(reply.CopyStatuses) == len(copies) && !lacksDigests {
			h.markForeignCopies(g, selectByIndex(copies, reply.ForeignIndexes))
			for index, status := range reply.CopyStatuses {
				copies[index].isMarked = false
				if status == protocol.CopyStatusCurrent && !copies[index].isForeign {
					copies[index].batch.advanceOrigin(reply.LastCommand)
				}
			}
			marked := selectByIndex(copies, reply.MarkedIndexes)
			for _, held := range marked {
				held.isMarked = true
			}
			h.withdrawDamageMarks(g, marked, reply.MarkRevision)
			done(reply.CopyStatuses)
			return
		}
		for _, b := range getBatches(copies) {
			h.requestCheck(b, recheckInterval)
		}
		done(nil)
	})
}

// applyCopyStatuses carries out retention.DecideCopyAction for each copy. Apart from DiscardDamaged, no other code wipes one.
func (h *Holder) applyCopyStatuses(g *group, copies []*heldCopy, statuses []protocol.CopyStatus) {
	var obsolete, undecided, pending, unreported, unrecoverable, spares, retained []*heldCopy
	generation := h.table.GetRoute(g.id).Position.GetGeneration()
	isEvacuating, isRevoked := h.isEvacuating(), h.table.IsRevoked(h.reactor.Self)
	for index, held := range copies {
		if held.isObsolete() {
			continue
		}
		action, _ := retention.DecideCopyAction(retention.CopyFacts{
			Status: statuses[index], IsMarkedDamaged: held.isMarked, IsDamaged: held.state == stateDamaged, IsAbsent: held.isAbsent,
			IsInherited: protocol.Position(held.label.Version).GetGeneration() < generation, IsEvacuating: isEvacuating, IsRevoked: isRevoked,
		})
		held.isUnknown, held.isSpare = statuses[index] == protocol.CopyStatusUnknown, action == retention.ActionRescue
		held.isRetained = held.isRetained && held.state == stateDamaged
		switch action {
		case retention.ActionWipe:
			obsolete = append(obsolete, held)
			h.wipeHistory.addCopy(obsoleteCopy{held.label.GetRef(), generation}, h.reactor.GetNow())
		case retention.ActionHold, retention.ActionAwaitHandoff:
			// If another check is already requested, this copy status may predate the end of a handoff.
			if held.state == stateUnconfirmed && !held.batch.needsCheck {
				held.setState(stateCurrent)
				held.sentAt = 0
			}
			if held.state == stateDamaged && (!held.isReported || held.isRetained) {
				held.isReported, held.isRetained = false, false
				unreported = append(unreported, held)
			}
			if action == retention.ActionAwaitHandoff && held.state != stateSending {
				undecided = append(undecided, held)
			}
		case retention.ActionEndTransfer:
			pending, undecided = append(pending, held), append(undecided, held)
		case retention.ActionRescue, retention.ActionAwaitAdoption, retention.ActionQuarantine:
			if held.state == stateDamaged && !held.hasSentDamage && statuses[index] == protocol.CopyStatusOrphaned {
				unreported = append(unreported, held)
			}
			switch {
			case held.isAbsent:
				unrecoverable = append(unrecoverable, held)
			case held.state == stateSending:
			case held.state == stateDamaged || action == retention.ActionQuarantine && !h.isHandoffDue(held.batch):
				h.retainCopy(held)
				retained = append(retained, held)
			case action == retention.ActionRescue || h.isHandoffDue(held.batch):
				spares, undecided = append(spares, held), append(undecided, held)
			default:
				undecided = append(undecided, held)
			}
		default:
			undecided = append(undecided, held)
		}
	}
	for _, b := range getBatches(undecided) {
		h.requestCheck(b, recheckInterval)
	}
	for _, b := range getBatches(retained) {
		h.requestCheck(b, retainedCheckInterval)
	}
	for _, b := range getBatches(pending) {
		h.endPendingTransfer(b)
	}
	h.removeCopies(unrecoverable)
	h.wipeCopies(g.id, obsolete)
	h.sendDamageReports(g, unreported)
	h.rescueCopies(g, spares)
	h.requestScheduling()
}

// isCommittableStore reports whether the batch arrived by a store whose keys may all be durable.
func (b *batch) isCommittableStore() bool {
	return !b.hasFailedWrite && slices.ContainsFunc(b.copies, func(held *heldCopy) bool { return held.label.Version == protocol.Version(b.transfer) })
}

// endPendingTransfer decides a transfer whose Commit was lost or never sent. Only a later copy status tells the outcome.
//
// Restored witnesses may also have lost a Commit that they had acknowledged. A handoff is aborted nevertheless, because
// the leader then verifies the sender's copy. A store has no other copy, so it is committed: its client either has
// the acknowledgement or has been told that the outcome is unknown, and a commit is right in both cases.
func (h *Holder) endPendingTransfer(b *batch) {
	undamaged := slices.DeleteFunc(slices.Clone(b.copies), func(held *heldCopy) bool { return held.state == stateDamaged || held.isObsolete() })
	if !b.isCommittableStore() || len(undamaged) == 0 {
		h.abortTransfer(b.group.id, b.transfer, func() {})
		return
	}
	// A restart may have interrupted the read-back. The next check finds its result.
	if len(h.selectVerifiedCopies(b.group.id, undamaged)) < len(undamaged) {
		return
	}
	commit := &protocol.Commit{Transfer: b.transfer}
	for _, held := range undamaged {
		commit.Objects = append(commit.Objects, protocol.VerifiedObject{Object: held.label.Object, Digest: held.label.Digest})
	}
	routing.Call(h.router, b.group.id, commit, h.router.ScaleTimeout(b.group.id, commandTimeout), func(*protocol.Outcome, error) {})
}

func (h *Holder) wipeCopies(id protocol.GroupID, copies []*heldCopy) {
	if len(copies) == 0 {
		return
	}
	for _, held := range copies {
		held.setState(stateWiping)
	}
	h.store.Wipe(id, getRefs(copies), func(err error) {
		if err != nil {
			h.reactor.Logger.Error("wipe failed", "group", id, "copy_count", len(copies), "error", err)
			h.reopenCopies(copies)
			return
		}
		h.recordWipes(copies)
		h.removeCopies(copies)
	})
}

// reopenCopies asks again about copies whose wipe failed. A copy status is final only within its
// generation, and a recovery may adopt any copy that is still on the disk.
func (h *Holder) reopenCopies(copies []*heldCopy) {
	for _, held := range copies {
		if held.damage == protocol.CodeOK {
			held.setState(stateUnconfirmed)
		} else {
			held.setState(stateDamaged)
		}
	}
	for _, b := range getBatches(copies) {
		h.requestCheck(b, wipeRetryDelay)
	}
}

// FenceGroup adds the route of a recovering group to the directory, after which the router discards the copy statuses
// of earlier generations. It returns the copies whose wipe has already begun, which the group must not adopt.
func (h *Holder) FenceGroup(route protocol.Route) (wiping []protocol.CopyRef) {
	h.table.MergeRoute(route)
	if g := h.inventory.groups[route.Group]; g != nil {
		for _, b := range g.batches {
			for _, held := range b.copies {
				if held.isObsolete() {
					wiping = append(wiping, held.label.GetRef())
				} else if held.state == stateDamaged {
					// An adoption clears the damage in the record.
					held.isReported, held.hasSentDamage = false, false
					h.requestCheck(b, 0)
				}
			}
		}
	}
	return wiping
}

// IsWritingFencedCopies reports whether copies from a generation before that of fence may still appear on the disk.
func (h *Holder) IsWritingFencedCopies(fence protocol.Route) bool {
	g := h.inventory.groups[fence.Group]
	return g != nil && slices.ContainsFunc(g.batches, func(b *batch) bool {
		return b.isWritingKeys && protocol.Position(b.transfer).GetGeneration() < fence.Position.GetGeneration()
	})
}

func (h *Holder) handleRecheck(request reactor.Request, notice *protocol.Recheck) {
	if notice.ForwardTo != 0 && h.isWitness(notice.Group) && h.table.GetRoute(notice.Group).HasPeer(request.Caller.ID) {
		h.reactor.Notify(notice.ForwardTo, &protocol.Recheck{Group: notice.Group, ChecksAll: true})
	}
	if g := h.inventory.groups[notice.Group]; g != nil && notice.ChecksAll && h.table.GetRoute(notice.Group).HasPeer(request.Caller.ID) {
		for _, b := range g.batches {
			h.requestCheck(b, 0)
		}
	}
	heldCount := 0
	for _, ref := range notice.Copies {
		if held := h.inventory.findCopy(notice.Group, ref); held != nil {
			// A retained copy may stay for good, which must not keep the wipes of the others unconfirmed.
			if !held.isRetained {
				heldCount++
			}
			h.requestCheck(held.batch, 0)
		}
	}
	if heldCount > 0 {
		request.Reply(protocol.NewError(protocol.CodeOverloaded, "%d of the copies are not yet wiped", heldCount))
	} else {
		request.Reply(&protocol.Done{})
	}
}
