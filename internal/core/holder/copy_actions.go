package holder

import (
	"slices"

	"custody/internal/core/retention"
	"custody/internal/protocol"
)

// followUps sorts the copies of one reply by the work that remains. A copy can be in several lists, and each list is grouped by batch.
type followUps struct {
	obsolete      []*heldCopy // To be wiped.
	undecided     []*heldCopy // To be checked again soon.
	quarantined   []*heldCopy // To be checked again later.
	pending       []*heldCopy // Their transfer must end.
	unreported    []*heldCopy // The group must learn of their damage.
	unrecoverable []*heldCopy // Absent copies that are not the current ones, and are forgotten.
	spares        []*heldCopy // To be rescued.
}

// addCopy advances held by the action that was decided for its last status. isHandoffDue is that of its batch.
func (f *followUps) addCopy(held *heldCopy, action retention.CopyAction, isHandoffDue func(*batch) bool) {
	if held.isIntact() && held.phase == phaseQuarantined {
		held.setPhase(phaseUnconfirmed)
	}
	switch action {
	case retention.ActionWipe:
		f.obsolete = append(f.obsolete, held)
	case retention.ActionHold, retention.ActionAwaitHandoff:
		f.addCurrentCopy(held)
		if action == retention.ActionAwaitHandoff && held.phase != phaseSending {
			f.undecided = append(f.undecided, held)
		}
	case retention.ActionEndTransfer:
		f.pending, f.undecided = append(f.pending, held), append(f.undecided, held)
	case retention.ActionRescue, retention.ActionAwaitAdoption, retention.ActionQuarantine:
		f.addUnrecognizedCopy(held, action, isHandoffDue(held.batch))
	default:
		f.undecided = append(f.undecided, held)
	}
}

func (f *followUps) addCurrentCopy(held *heldCopy) {
	switch {
	case held.isUndecided() && !held.batch.check.isNeeded: // If another check is requested, this copy status may predate the end of a handoff.
		held.setPhase(phaseCurrent)
		held.sentAt = 0
	case held.isDamaged() && (held.condition != conditionRecorded || held.phase == phaseQuarantined):
		held.setPhase(phaseUnconfirmed)
		held.condition = min(held.condition, conditionReported)
		f.unreported = append(f.unreported, held)
	}
}

// addUnrecognizedCopy takes a copy that the group needs although it is not the current one.
func (f *followUps) addUnrecognizedCopy(held *heldCopy, action retention.CopyAction, isHandoffDue bool) {
	if held.isDamaged() && held.condition < conditionReported && held.status == protocol.CopyStatusOrphaned {
		f.unreported = append(f.unreported, held)
	}
	switch {
	case held.isAbsent:
		f.unrecoverable = append(f.unrecoverable, held)
	case held.phase == phaseSending:
	case held.isDamaged() || action == retention.ActionQuarantine && !isHandoffDue:
		held.setPhase(phaseQuarantined)
		f.quarantined = append(f.quarantined, held)
	case action == retention.ActionRescue || isHandoffDue:
		f.spares, f.undecided = append(f.spares, held), append(f.undecided, held)
	default:
		f.undecided = append(f.undecided, held)
	}
}

// applyCopyStatuses carries out retention.DecideCopyAction for each copy. Apart from Holder.DiscardDamaged, no other code wipes one.
func (r *Reconciler) applyCopyStatuses(g *group, copies []*heldCopy, reply *protocol.CopyStatuses) {
	var next followUps
	generation, isEvacuating, isRevoked := r.getGeneration(g.id), r.isEvacuating(), r.isRevoked()
	for index, held := range copies {
		if held.isObsolete() {
			continue
		}
		held.status = reply.CopyStatuses[index]
		if held.status == protocol.CopyStatusCurrent {
			held.isDecodable = slices.Contains(reply.DecodableIndexes, index)
		}
		action, _ := retention.DecideCopyAction(retention.CopyFacts{
			Status: held.status, IsMarkedDamaged: slices.Contains(reply.MarkedIndexes, index), IsDamaged: held.isDamaged(), IsAbsent: held.isAbsent,
			IsInherited: protocol.Position(held.label.Version).GetGeneration() < generation, IsEvacuating: isEvacuating, IsRevoked: isRevoked,
		})
		if action == retention.ActionRescue {
			held.status = protocol.CopyStatusSpare
		}
		next.addCopy(held, action, r.planner.isHandoffDue)
	}
	for _, held := range next.obsolete {
		r.wipeHistory.addCopy(obsoleteCopy{held.label.GetRef(), generation}, r.reactor.GetNow())
	}
	r.requestChecks(getBatches(next.undecided), recheckInterval)
	r.requestChecks(getBatches(next.quarantined), quarantineCheckInterval)
	for _, b := range getBatches(next.pending) {
		r.endPendingTransfer(b)
	}
	r.inventory.removeCopies(next.unrecoverable)
	r.wipeCopies(g.id, next.obsolete)
	r.sendDamageReport(g, protocol.CodeMissing, next.unreported)
	r.sendDamageReport(g, protocol.CodeCorrupt, next.unreported)
	r.planner.rescueCopies(next.spares)
	r.planner.requestScheduling()
}

// isCommittableStore reports whether the batch arrived by a store whose keys may all be durable.
func (b *batch) isCommittableStore() bool {
	return !b.arrival.hasFailedWrite && slices.ContainsFunc(b.copies, func(held *heldCopy) bool { return held.label.Version == protocol.Version(b.transfer) })
}

// endPendingTransfer decides a transfer whose Commit was lost or never sent. Only a later copy status tells the outcome.
//
// Restored witnesses may also have lost a Commit that they had acknowledged. A handoff is aborted nevertheless, because
// the leader then verifies the sender's copy. A store has no other copy, so it is committed: its client either has
// the acknowledgement or has been told that the outcome is unknown, and a commit is right in both cases.
func (r *Reconciler) endPendingTransfer(b *batch) {
	intact := filterCopies(b.copies, (*heldCopy).isIntact)
	if !b.isCommittableStore() || len(intact) == 0 {
		r.abortTransfer(b.group.id, b.transfer, func() {})
		return
	}
	// A restart may have interrupted the read-back. The next check finds its result.
	if len(r.scrubber.selectVerifiedCopies(intact)) == len(intact) {
		callGroup(r.localPeer, b.group.id, newCommit(b.transfer, intact), commandTimeout, func(staged *protocol.StagedStore, err error) {
			if err == nil && r.isEvacuating() && !staged.MayHaveCommitted { // A staged copy cannot be handed off.
				r.abortTransfer(b.group.id, b.transfer, func() {})
			}
		})
	}
}

// sendDamageReport has the group mark those of copies that have the given damage, so that operators can list them.
func (r *Reconciler) sendDamageReport(g *group, damage protocol.Code, copies []*heldCopy) {
	copies = filterCopies(copies, func(held *heldCopy) bool { return held.damage == damage && !held.isSuspected() })
	if len(copies) == 0 || !r.maySend() {
		return
	}
	report := &protocol.ReportDamage{Damage: damage, Copies: getRefs(copies), Digests: r.getDigests(g, copies), Origins: getOrigins(copies)}
	r.requestCopyStatuses(g, report, copies, func(reply *protocol.CopyStatuses) {
		if reply == nil {
			return
		}
		var recorded []*heldCopy
		for index, held := range copies {
			switch status := reply.CopyStatuses[index]; {
			case !held.isDamaged() || held.isSuspected(): // The copy has been wiped or read since.
			case status == protocol.CopyStatusCurrent || status == protocol.CopyStatusLeaving:
				held.condition, recorded = conditionRecorded, append(recorded, held)
			default:
				held.condition = conditionReported
			}
		}
		r.disk.countLostCopies(filterCopies(recorded, (*heldCopy).isLost))
		if len(recorded) > 0 {
			r.reactor.Logger.Error("current copies are unreadable", "group", g.id, "copy_count", len(recorded), "damage", damage)
		}
		r.applyCopyStatuses(g, copies, reply)
		r.inventory.removeCopies(filterCopies(copies, func(held *heldCopy) bool { return held.isAbsent && r.disk.isDiscarded(held) }))
	})
}

func (r *Reconciler) wipeCopies(id protocol.GroupID, copies []*heldCopy) {
	if len(copies) == 0 {
		return
	}
	for _, held := range copies {
		held.setPhase(phaseWiping)
	}
	r.store.Wipe(id, getRefs(copies), func(err error) {
		if err != nil {
			r.reactor.Logger.Error("wipe failed", "group", id, "copy_count", len(copies), "error", err)
			r.reopenCopies(copies)
			return
		}
		for _, held := range copies {
			r.scrubber.forgetCopy(held)
		}
		r.wipes.addCopies(copies, r.reactor.GetNow())
		r.inventory.removeCopies(copies)
	})
}

// reopenCopies asks again about copies whose wipe failed. A copy status is final only within its
// generation, and a recovery may adopt any copy that is still on the disk.
func (r *Reconciler) reopenCopies(copies []*heldCopy) {
	for _, held := range copies {
		held.setPhase(phaseUnconfirmed)
		if held.isSuspected() {
			r.scrubber.requestReread()
		}
	}
	r.requestChecks(getBatches(copies), recheckInterval)
}

func (r *Reconciler) getSentCount() uint64 { return r.wipes.sentCount }
