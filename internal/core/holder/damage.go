package holder

import (
	"maps"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/protocol"
)

// Damaged copies and labels are read again after a delay that doubles from minVerificationDelay.
const (
	minVerificationDelay           = time.Second
	maxVerificationDelay           = protocol.GracePeriod / 3
	maxEvacuationVerificationDelay = 4 * time.Second
)

// startNotificationDelay is how long after its first connection a peer expects each group to have named the copies that it lists there.
const startNotificationDelay = 10 * time.Second

// maxStartQueryCount bounds the concurrent queries of a peer that must hear from every group.
const maxStartQueryCount = 32

// damageState follows the copies and labels that the disk could not read.
type damageState struct {
	record     DamageRecord
	labelCount int // Labels that are set aside as damaged.
	// suspected has the damaged copies that have not yet been read a second time. The group is not told of them.
	suspected map[*heldCopy]bool
	counted   map[*heldCopy]bool        // Copies that record.FaultCount includes.
	discarded map[protocol.CopyRef]bool // Copies that the volunteer has given up.

	timer       *reactor.Timer // Runs verifyDamagedCopies.
	retryCount  int
	isVerifying bool
	// trustsFreeSlots is false for a while after the start, when a label may have been misread as free.
	trustsFreeSlots     bool
	awaitsNotifications bool // For startNotificationDelay.
}

func (h *Holder) startDamageTracking(stored []StoredBatch) {
	h.damage = damageState{
		record: h.store.LoadDamageRecord(), labelCount: h.store.GetDamagedLabelCount(), timer: h.reactor.NewTimer(h.verifyDamagedCopies),
		suspected: map[*heldCopy]bool{}, counted: map[*heldCopy]bool{}, discarded: map[protocol.CopyRef]bool{},
	}
	h.damage.timer.Reset(minVerificationDelay)
	h.damage.awaitsNotifications = true
	h.updateUnlabelledSpace()
	switch {
	case !h.store.HasUnlabelledBytes():
		h.awaitNotifications(nil, true)
	case len(stored) > 0: // Gaps between copies are normal, so one answer shows that the peer is connected.
		h.awaitNotifications([]protocol.GroupID{stored[0].Group}, true)
	default: // An emptied store has no bytes, so all of its labels may have been misread.
		h.awaitNotifications(h.table.GetArchive().ListGroupIDs(), false)
	}
}

// awaitNotifications takes the silence of the groups as evidence only from the moment at which each of groups has answered.
// hasFoundLabels tells that the disk had copies at the start.
func (h *Holder) awaitNotifications(groups []protocol.GroupID, hasFoundLabels bool) {
	if len(groups) > 0 {
		queried := groups[:min(len(groups), maxStartQueryCount)]
		remaining, pendingCount, hasFailed := slices.Clone(groups[len(queried):]), len(queried), false
		for _, id := range queried {
			routing.Call(h.router, id, &protocol.CheckCopies{}, h.router.ScaleTimeout(id, queryTimeout), func(_ *protocol.CopyStatuses, err error) {
				// No group notifies a revoked peer, so one that found no label at all keeps its bytes.
				if err != nil || !hasFoundLabels && h.table.IsRevoked(h.reactor.Self) {
					remaining, hasFailed = append(remaining, id), true
				}
				if pendingCount--; pendingCount == 0 && hasFailed {
					h.reactor.RunAfter(h.reactor.AddJitter(startNotificationDelay), func() { h.awaitNotifications(remaining, hasFoundLabels) })
				} else if pendingCount == 0 {
					h.awaitNotifications(remaining, hasFoundLabels)
				}
			})
		}
		return
	}
	h.reactor.RunAfter(startNotificationDelay, func() {
		h.damage.awaitsNotifications = false
		h.updateUnlabelledSpace()
	})
	// By then even the notifications that had to be repeated have arrived.
	h.reactor.RunAfter(sweepInterval, func() {
		h.damage.trustsFreeSlots = true
		h.updateUnlabelledSpace()
	})
}

// updateUnlabelledSpace keeps the bytes without a label for as long as a group may expect a copy whose label was misread as free.
func (h *Holder) updateUnlabelledSpace() {
	isRetained := h.damage.awaitsNotifications || h.hasAbsentCopies()
	h.store.RetainUnlabelledSpace(isRetained)
	if !isRetained && (h.damage.trustsFreeSlots || len(h.inventory.batches) == 0) {
		h.store.ReleaseUnlabelledSpace()
	}
}

// ReportDamage records that a read of copies failed, or that a receiver rejected them. The holder keeps them and stops
// sending them. The cause may be transient or the receiver's, so only a second failed read makes it tell their group.
func (h *Holder) ReportDamage(id protocol.GroupID, damage protocol.Code, refs []protocol.CopyRef) {
	for _, ref := range refs {
		if held := h.inventory.findCopy(id, ref); held != nil && !held.isObsolete() && held.state != stateDamaged {
			h.suspectCopy(held, damage)
		}
	}
	if len(refs) > 0 {
		h.saveSuspicions()
	}
}

// saveSuspicions keeps a restart from hiding damage that a reader has been told of.
func (h *Holder) saveSuspicions() {
	unreported := getRefs(h.listDamagedCopies(func(held *heldCopy) bool { return !held.isAbsent && !held.isReported }))
	if record := &h.damage.record; !slices.Equal(record.SuspectedCopies, unreported) {
		record.SuspectedCopies = unreported
		h.store.SaveDamageRecord(*record)
	}
}

// restoreSuspicions reads the copies again that were suspected before the restart.
func (h *Holder) restoreSuspicions() {
	for _, ref := range h.damage.record.SuspectedCopies {
		if held := h.findCopy(ref); held != nil {
			h.suspectCopy(held, protocol.CodeCorrupt)
		}
	}
}

func (h *Holder) suspectCopy(held *heldCopy, damage protocol.Code) {
	held.setState(stateDamaged)
	held.damage, h.damage.suspected[held] = damage, true
	h.damage.timer.RunWithin(0)
}

// GetKnownDamage returns the damage that reads have shown in a copy, or CodeOK. isSuspected tells that a second read is still due.
func (h *Holder) GetKnownDamage(ref protocol.CopyRef) (damage protocol.Code, isSuspected bool) {
	if held := h.findCopy(ref); held != nil && held.state == stateDamaged && !held.isAbsent {
		return held.damage, h.damage.suspected[held]
	}
	return protocol.CodeOK, false
}

// sendDamageReports has the group mark damaged copies, so that operators can list them.
func (h *Holder) sendDamageReports(g *group, copies []*heldCopy) {
	for _, damage := range []protocol.Code{protocol.CodeMissing, protocol.CodeCorrupt} {
		selected := slices.DeleteFunc(slices.Clone(copies), func(held *heldCopy) bool { return held.damage != damage || h.damage.suspected[held] })
		if len(selected) == 0 || !h.maySend() {
			continue
		}
		h.requestCopyStatuses(g, &protocol.ReportDamage{Damage: damage, Copies: getRefs(selected)}, selected, func(statuses []protocol.CopyStatus) {
			if statuses == nil {
				return
			}
			reportedCount := 0
			for index, held := range selected {
				held.hasSentDamage = held.state == stateDamaged
				isCurrent := statuses[index] == protocol.CopyStatusCurrent || statuses[index] == protocol.CopyStatusLeaving
				if held.isReported = isCurrent && held.state == stateDamaged; held.isReported {
					reportedCount++
				}
			}
			if reportedCount > 0 {
				h.reactor.Logger.Error("current copies are unreadable", "group", g.id, "copy_count", reportedCount, "damage", damage)
			}
			h.applyCopyStatuses(g, selected, statuses)
			h.removeCopies(slices.DeleteFunc(selected, func(held *heldCopy) bool {
				return !held.isAbsent || held.isObsolete() || !h.damage.discarded[held.label.GetRef()]
			}))
		})
	}
}

func (h *Holder) findCopy(ref protocol.CopyRef) *heldCopy {
	return h.inventory.findCopy(ref.Object.GetGroup(h.table.GetArchive().GroupCount), ref)
}

func (h *Holder) listDamagedCopies(isIncluded func(*heldCopy) bool) (copies []*heldCopy) {
	for _, b := range h.inventory.batches {
		for _, held := range b.copies {
			if held.state == stateDamaged && isIncluded(held) {
				copies = append(copies, held)
			}
		}
	}
	return copies
}

func (h *Holder) hasAbsentCopies() bool {
	return len(h.listDamagedCopies(func(held *heldCopy) bool { return held.isAbsent })) > 0
}

// listUnreadableCopies returns the copies that have a label, but no intact bytes.
func (h *Holder) listUnreadableCopies() []*heldCopy {
	return h.listDamagedCopies(func(held *heldCopy) bool { return !held.isAbsent })
}

// verifyDamagedCopies reads damaged labels and copies again, and returns to rotation those that are intact.
func (h *Holder) verifyDamagedCopies() {
	d := &h.damage
	if d.isVerifying {
		return
	}
	d.isVerifying = true
	h.store.ReloadLabels(func(found []StoredBatch) {
		h.addFoundCopies(found)
		d.labelCount = h.store.GetDamagedLabelCount()
		h.announceDamage()
		copies := h.listUnreadableCopies()
		h.store.FindReadable(getRefs(copies), func(readable []protocol.CopyRef) {
			d.isVerifying = false
			h.applyVerification(copies, readable)
			h.saveSuspicions()
			h.updateUnlabelledSpace()
			if len(d.suspected) > 0 {
				d.timer.RunWithin(0)
			} else if len(copies) > len(readable) || d.labelCount > 0 || !d.trustsFreeSlots || h.hasAbsentCopies() {
				h.scheduleVerification()
			}
		})
	})
}

func (h *Holder) scheduleVerification() {
	maxDelay := maxVerificationDelay
	if h.table.IsEvacuating(h.reactor.Self) {
		maxDelay = maxEvacuationVerificationDelay
	}
	h.damage.timer.RunWithin(reactor.Backoff{Min: minVerificationDelay, Max: maxDelay}.GetDelay(h.damage.retryCount))
	h.damage.retryCount++
}

func (h *Holder) applyVerification(verified []*heldCopy, readable []protocol.CopyRef) {
	d, faultCount := &h.damage, 0
	for _, ref := range readable {
		if held := h.findCopy(ref); held != nil && held.state == stateDamaged {
			h.restoreCopy(held)
		}
	}
	maps.DeleteFunc(d.suspected, func(held *heldCopy, _ bool) bool { return held.state != stateDamaged })
	for _, held := range verified {
		if !d.suspected[held] {
			continue
		}
		delete(d.suspected, held)
		h.requestCheck(held.batch, 0)
		if d.retryCount = 0; !d.counted[held] && !held.batch.hasFailedWrite && !slices.Contains(d.record.ClearedCopies, held.label.GetRef()) {
			d.counted[held] = true
			faultCount++
		}
	}
	h.addFaults(faultCount)
}

func (h *Holder) restoreCopy(held *heldCopy) {
	held.setState(stateUnconfirmed)
	held.damage, held.isReported, held.isRetained, held.hasSentDamage = protocol.CodeOK, false, false, false
	// The pause bounds the rate of attempts if the only receiver keeps rejecting an intact copy.
	held.batch.retryAt = max(held.batch.retryAt, h.reactor.GetNow()+minVerificationDelay)
	h.requestCheck(held.batch, 0)
}

// addFoundCopies adds the copies whose labels were unreadable when the peer started.
func (h *Holder) addFoundCopies(found []StoredBatch) {
	for _, stored := range found {
		for _, label := range stored.Labels {
			b := h.inventory.findBatch(stored.Group, stored.Transfer)
			if b == nil {
				b = h.addBatch(stored.Group, stored.Transfer, nil, 0)
			}
			held := h.inventory.findCopy(stored.Group, label.GetRef())
			if held == nil || !held.isAbsent || held.isObsolete() {
				held = &heldCopy{batch: b}
				b.copies = append(b.copies, held)
			}
			if held.isReported {
				h.damage.counted[held] = true
				h.addFaults(1)
			}
			held.label, held.isAbsent = label, false
			h.inventory.copyCount, h.inventory.byteCount = h.inventory.copyCount+1, h.inventory.byteCount+label.Size
			h.restoreCopy(held)
		}
	}
}

// DiscardDamaged wipes those of the copies that are still damaged, without the group's answer. Only the volunteer may order that.
func (h *Holder) DiscardDamaged(refs []protocol.CopyRef) {
	for _, ref := range refs {
		if held := h.findCopy(ref); held != nil && held.state == stateDamaged {
			h.damage.discarded[held.label.GetRef()] = true
		}
	}
	for _, b := range h.inventory.batches {
		h.wipeCopies(b.group.id, slices.DeleteFunc(slices.Clone(b.copies), func(held *heldCopy) bool {
			return held.state != stateDamaged || !h.damage.discarded[held.label.GetRef()]
		}))
	}
	d, labelCount := &h.damage, h.store.GetDamagedLabelCount() // The caller may have erased damaged labels.
	d.record.RecordErasedLabels(d.labelCount, labelCount)
	d.labelCount = labelCount
	h.announceDamage()
	h.store.SaveDamageRecord(d.record)
}

// addAbsentCopy records a copy that the group may list on this peer although the disk has no trace of it.
// It then goes through reconciliation like any damaged copy, which discards it if the listing was stale.
func (h *Holder) addAbsentCopy(id protocol.GroupID, ref protocol.CopyRef) {
	b := h.inventory.findBatch(id, ref.Transfer)
	if b == nil {
		b = h.addBatch(id, ref.Transfer, nil, 0)
	}
	if len(b.copies) < protocol.MaxBatchCount {
		label := protocol.Label{Object: ref.Object, Transfer: ref.Transfer, Version: ref.Version}
		b.copies = append(b.copies, &heldCopy{label: label, batch: b, state: stateDamaged, damage: protocol.CodeMissing, isAbsent: true})
		h.store.RetainUnlabelledSpace(true) // Its label may have been misread as free.
		h.damage.timer.RunWithin(minVerificationDelay)
		h.requestCheck(b, 0)
	}
}
