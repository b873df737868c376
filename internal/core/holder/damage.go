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

// A bad sector can occupy the disk for seconds. While the peer has intact copies, it therefore
// reads known damage again only after rereadPauseFactor times the duration of the previous reads.
const (
	rereadPauseFactor = 9
	maxRereadPause    = 10 * time.Minute
)

// startNotificationDelay is how long after its first connection a peer expects each group to have named the copies that it lists there.
const startNotificationDelay = 10 * time.Second

// maxStartQueryCount bounds the concurrent queries of a peer that must hear from every group.
const maxStartQueryCount = 32

// startQueryInterval paces those queries unless isCheckUrgent, because every peer sends them after a common power failure.
const startQueryInterval = 500 * time.Millisecond

// minAvailableToRetainedRatio ends that pacing once the retained space is a large part of the free space, which another peer's evacuation may need.
const minAvailableToRetainedRatio = 10

// damageState follows the copies and labels that the disk could not read.
type damageState struct {
	record     DamageRecord
	labelCount int // Labels that are set aside as damaged.
	// suspected has the damaged copies that have not yet been read a second time. The group is not told of them.
	suspected map[*heldCopy]bool
	counted   map[*heldCopy]bool        // Copies that record.FaultCount includes.
	discarded map[protocol.CopyRef]bool // Copies that the volunteer has given up.
	losses    lossFilter

	timer       *reactor.Timer  // Runs verifyDamagedCopies.
	rereadAt    reactor.Instant // See rereadPauseFactor.
	retryCount  int
	isVerifying bool
	// trustsFreeSlots is false for a while after the start, when a label may have been misread as free.
	trustsFreeSlots bool
	checkCount      int                       // Each startCheck counts until startNotificationDelay after its last answer.
	notifiedGroups  map[protocol.GroupID]bool // Those that have listed their copies meanwhile.
	absentGroups    map[protocol.GroupID]bool // Those that have had an absent copy since their last startCheck began.
}

func (h *Holder) startDamageTracking(stored []StoredBatch) {
	h.damage = damageState{
		record: h.store.LoadDamageRecord(), labelCount: h.store.GetDamagedLabelCount(), timer: h.reactor.NewTimer(h.verifyDamagedCopies),
		suspected: map[*heldCopy]bool{}, counted: map[*heldCopy]bool{}, discarded: map[protocol.CopyRef]bool{},
		notifiedGroups: map[protocol.GroupID]bool{}, absentGroups: map[protocol.GroupID]bool{},
	}
	h.damage.losses = lossFilter{
		earlierLosses: h.damage.record.LostTransfers, firstReceived: map[protocol.GroupID]protocol.TransferID{},
		isCleared: h.damage.labelCount > 0 && h.damage.labelCount <= h.damage.record.ClearedLabelCount, // Those labels explain the losses.
	}
	h.damage.timer.Reset(minVerificationDelay)
	h.damage.checkCount++
	h.updateUnlabelledSpace()
	check := &startCheck{trustsGroupIndex: true}
	if len(stored) > 0 {
		check.heldGroups = []protocol.GroupID{stored[0].Group}
	}
	if h.store.MayLackLabels() {
		groups := h.table.GetArchive().ListGroupIDs()
		firstIndex := uint64(h.reactor.Self) % uint64(len(groups)) // Peers that start together ask different leaders.
		check.pending = slices.Concat(groups[firstIndex:], groups[:firstIndex])
	} else if h.store.HasUnlabelledBytes() {
		check.pending = check.heldGroups // Gaps between copies are normal, so one answer shows that the peer is connected.
	}
	h.awaitNotifications(check)
}

// startCheck has the groups that a peer must hear from before it releases the bytes that had no label at its start.
type startCheck struct {
	heldGroups          []protocol.GroupID // One group of which the disk had a copy, or none.
	pending, unresolved []protocol.GroupID // To be asked in this pass, and in the next.
	passCount           int
	// trustsGroupIndex is false for groups that have listed a copy which the peer lacks.
	trustsGroupIndex bool
}

// isCheckUrgent reports whether an evacuation, a sign of damage or the retained space justifies the load of asking all groups at once.
func (h *Holder) isCheckUrgent() bool {
	return h.isEvacuating() || h.store.HasUnverifiedSlots() || h.store.GetRetainedBytes() > h.store.GetAvailableBytes()/minAvailableToRetainedRatio
}

// queryPendingGroups asks the next groups of check for the copies that they record on this peer.
func (h *Holder) queryPendingGroups(check *startCheck) {
	queryCount, delay := 1, startQueryInterval
	if h.isCheckUrgent() {
		queryCount, delay = maxStartQueryCount, 0
	}
	queried := check.pending[:min(len(check.pending), queryCount)]
	if check.pending = check.pending[len(queried):]; len(check.pending) == 0 {
		delay = 0
	}
	pendingCount := len(queried)
	for _, id := range queried {
		mayLackLabels := h.store.MayLackLabels()
		query := &protocol.CheckCopies{RequestsNotification: mayLackLabels && !h.damage.notifiedGroups[id], ChecksUnservedCopies: mayLackLabels}
		query.ChecksSpares = h.store.HasZeroedLabels()
		routing.Call(h.router, id, query, h.router.ScaleTimeout(id, queryTimeout), func(reply *protocol.CopyStatuses, err error) {
			// The disk had no label of such a group, so the peer does not wait while that group is stopped or recovering.
			isExcluded := check.trustsGroupIndex && mayLackLabels && !h.store.MayLackGroupLabels(id)
			if isExcluded && (err != nil || reply.MayHoldUnservedCopy && !h.table.IsRevoked(h.reactor.Self)) {
				reply, err = &protocol.CopyStatuses{ListsNoCopy: true}, nil
			}
			// No group notifies a revoked peer, so it keeps the bytes until no record names it. An unverified slot may also be an unrecorded copy.
			mayLackCopy := err != nil || h.table.IsRevoked(h.reactor.Self) && mayLackLabels &&
				!reply.ListsNoCopy && (!reply.OmitsCaller || h.store.HasUnverifiedSlots())
			// An unserved copy may become the recorded one, and one part of a notification may be lost.
			needsNotification := err == nil && (reply.MayHoldUnservedCopy || reply.RecordCount > h.inventory.countGroupCopies(id))
			if mayLackCopy || needsNotification || reply.IsNotificationDue {
				check.unresolved = append(check.unresolved, id)
			}
			if err != nil {
				delay = startNotificationDelay
			} else if needsNotification {
				delete(h.damage.notifiedGroups, id)
			}
			if pendingCount--; pendingCount == 0 && delay > 0 {
				h.reactor.RunAfter(h.reactor.AddJitter(delay), func() { h.awaitNotifications(check) })
			} else if pendingCount == 0 {
				h.awaitNotifications(check)
			}
		})
	}
}

// awaitNotifications takes the silence of the groups as evidence only once each group of check has answered, and has listed its copies if it has any.
func (h *Holder) awaitNotifications(check *startCheck) {
	if len(check.unresolved) > 0 && !h.store.MayLackLabels() { // A later read may have found every label.
		check.pending, check.unresolved = check.heldGroups, nil
	}
	if len(check.pending) > 0 {
		h.queryPendingGroups(check)
		return
	}
	if len(check.unresolved) > 0 {
		delay := reactor.Backoff{Min: recheckInterval, Max: startNotificationDelay}.GetDelay(check.passCount)
		check.pending, check.unresolved, check.passCount = check.unresolved, nil, check.passCount+1
		h.reactor.RunAfter(delay, func() { h.queryPendingGroups(check) })
		return
	}
	h.reactor.RunAfter(startNotificationDelay, func() {
		h.damage.checkCount--
		h.updateUnlabelledSpace()
	})
	// By then even the notifications that had to be repeated have arrived.
	h.reactor.RunAfter(sweepInterval, func() {
		h.damage.trustsFreeSlots = true
		h.updateUnlabelledSpace()
	})
}

// updateUnlabelledSpace is the only code that permits the release of bytes without a label. While Store.MayLackLabels holds,
// that needs a startCheck in which a majority of every group has confirmed that it lists no copy on this peer that the peer lacks.
func (h *Holder) updateUnlabelledSpace() {
	hasAbsentCopies := h.hasAbsentCopies()
	if !hasAbsentCopies {
		h.recheckAbsentGroups()
	}
	isRetained := h.damage.checkCount > 0 || hasAbsentCopies
	h.store.RetainUnlabelledSpace(isRetained)
	if !isRetained && (h.damage.trustsFreeSlots || len(h.inventory.batches) == 0) {
		h.store.ReleaseUnlabelledSpace()
	}
}

// recheckAbsentGroups repeats the startCheck for the groups whose absent copies the holder has dropped.
// It also drops those that a recovery still needs, whose labels may become readable.
func (h *Holder) recheckAbsentGroups() {
	groups := slices.Sorted(maps.Keys(h.damage.absentGroups))
	clear(h.damage.absentGroups)
	if len(groups) > 0 && h.store.MayLackLabels() {
		for _, id := range groups {
			delete(h.damage.notifiedGroups, id) // A recovery may have recorded the dropped copy again.
		}
		h.damage.checkCount++
		h.queryPendingGroups(&startCheck{pending: groups})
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
		report := &protocol.ReportDamage{Damage: damage, Copies: getRefs(selected), Digests: h.getDigests(g, selected), Origins: getOrigins(selected)}
		h.requestCopyStatuses(g, report, selected, func(statuses []protocol.CopyStatus) {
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
			h.recordLostCopies(g.id, selected)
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
	startedAt := h.reactor.GetNow()
	switch {
	case startedAt >= d.rereadAt || h.inventory.copyCount == len(h.listUnreadableCopies()):
		d.isVerifying = true
		h.store.ReloadLabels(func(found []StoredBatch) {
			h.addFoundCopies(found)
			d.labelCount = h.store.GetDamagedLabelCount()
			h.announceDamage()
			h.rereadCopies(h.listUnreadableCopies(), startedAt)
		})
	case len(d.suspected) > 0:
		d.isVerifying = true
		h.rereadCopies(h.listDamagedCopies(func(held *heldCopy) bool { return d.suspected[held] }), startedAt)
	default:
		d.timer.RunWithin(maxEvacuationVerificationDelay) // The intact copies may leave before rereadAt.
	}
}

// rereadCopies finishes the verification that began at startedAt.
func (h *Holder) rereadCopies(copies []*heldCopy, startedAt reactor.Instant) {
	d := &h.damage
	h.store.FindReadable(getRefs(copies), func(readable []protocol.CopyRef) {
		now := h.reactor.GetNow()
		d.isVerifying, d.rereadAt = false, min(max(d.rereadAt, now)+rereadPauseFactor*(now-startedAt), now+maxRereadPause)
		h.applyVerification(copies, readable)
		h.saveSuspicions()
		h.updateUnlabelledSpace()
		if len(d.suspected) > 0 {
			d.timer.RunWithin(0)
		} else if len(h.listUnreadableCopies()) > 0 || d.labelCount > 0 || !d.trustsFreeSlots || d.checkCount > 0 || h.hasAbsentCopies() {
			h.scheduleVerification()
		}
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
			b.advanceOrigin(protocol.HistoryPoint{Position: protocol.Position(stored.Transfer), History: stored.History})
			held := h.inventory.findCopy(stored.Group, label.GetRef())
			if held == nil || !held.isAbsent || held.isObsolete() {
				held = &heldCopy{batch: b}
				b.copies = append(b.copies, held)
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
			h.damage.record.LostTransfers = h.damage.record.LostTransfers.Include(held.batch.group.id, ref.Transfer)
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
		h.damage.absentGroups[id] = true
		h.damage.timer.RunWithin(minVerificationDelay)
		h.requestCheck(b, 0)
	}
}
