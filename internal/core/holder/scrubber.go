package holder

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// Damaged copies and labels are read again after a delay that doubles from minRereadDelay. With maxRereadDelay a
	// repaired copy still leaves within the grace period. An evacuation has a volunteer who waits for it.
	minRereadDelay           = time.Second
	maxRereadDelay           = protocol.GracePeriod / 3
	maxEvacuationRereadDelay = 4 * time.Second
	// A bad sector can occupy the disk for seconds. While the peer has intact copies, it therefore reads known damage
	// again only after rereadPauseFactor times the duration of the previous reads, and at least once in a default epoch.
	rereadPauseFactor = 9
	maxRereadPause    = 10 * time.Minute
	// verificationLifetime is how long a read from the device shows that a copy is intact. It outlasts the retries of whoever has asked.
	verificationLifetime = 30 * time.Second
)

// Scrubber finds out which copies and labels are readable. It erases nothing.
//
// A copy counts as damaged only after a second read, and returns to rotation after any successful one.
// The timer runs for as long as a copy or label is damaged, or a label may have been misread as free.
type Scrubber struct {
	*localPeer
	inventory    *Inventory
	store        Store
	disk         *diskHealth
	space        *spaceGuard
	requestCheck func(*batch)

	timer       *reactor.Timer  // Runs rereadDamage.
	pausedUntil reactor.Instant // See rereadPauseFactor.
	retryCount  int
	isRereading bool
	verifying   map[*heldCopy]bool // selectVerifiedCopies is reading them.
	served      map[*heldCopy]bool // See handleServedCopy.
}

func newScrubber(peer *localPeer, inventory *Inventory, store Store, disk *diskHealth, space *spaceGuard, requestCheck func(*batch)) *Scrubber {
	s := &Scrubber{
		localPeer: peer, inventory: inventory, store: store, disk: disk, space: space, requestCheck: requestCheck,
		verifying: map[*heldCopy]bool{}, served: map[*heldCopy]bool{},
	}
	s.timer = peer.reactor.RunAfter(minRereadDelay, s.rereadDamage)
	return s
}

// ReportDamage records that a read of copies failed, or that a receiver rejected them. The holder keeps them and stops sending them.
func (s *Scrubber) ReportDamage(damage protocol.Code, refs ...protocol.CopyRef) {
	s.suspectCopies(damage, refs)
	if len(refs) > 0 {
		s.saveSuspicions()
	}
}

// ReportFailedProbe is ReportDamage for a copy that a client's check could not read. The client may
// name any copy, so this ignores those that are not known to be current, such as one that is still arriving.
func (s *Scrubber) ReportFailedProbe(ref protocol.CopyRef, damage protocol.Code) {
	if held := s.inventory.findCopy(ref); held != nil && held.phase == phaseCurrent {
		s.ReportDamage(damage, ref)
	}
}

func (s *Scrubber) suspectCopies(damage protocol.Code, refs []protocol.CopyRef) {
	for _, ref := range refs {
		if held := s.inventory.findCopy(ref); held != nil && held.isIntact() {
			if held.isMovable() {
				held.setPhase(phaseUnconfirmed)
			}
			held.condition, held.damage = conditionSuspected, damage
			s.requestReread()
		}
	}
}

// saveSuspicions keeps a restart from hiding damage that a reader has been told of.
func (s *Scrubber) saveSuspicions() {
	s.disk.saveSuspicions(getRefs(listCopies(s.inventory.batches, func(held *heldCopy) bool { return held.isUnreadable() && held.condition != conditionRecorded })))
}

func (s *Scrubber) restoreSuspicions() {
	s.suspectCopies(protocol.CodeCorrupt, s.disk.getSavedSuspicions())
}

// addAbsentCopy records a copy that the group may list on this peer although the disk has no trace of it.
// It then goes through reconciliation like any damaged copy, which discards it if the listing was stale.
func (s *Scrubber) addAbsentCopy(id protocol.GroupID, ref protocol.CopyRef) {
	if b := s.inventory.ensureBatch(id, ref.Transfer, s.reactor.GetNow()); len(b.copies) < protocol.MaxBatchCount {
		b.addAbsentCopy(ref)
		s.space.recordAbsentCopy(id)
		s.timer.RunWithin(minRereadDelay)
		s.requestCheck(b)
	}
}

func (s *Scrubber) requestReread() { s.timer.RunWithin(0) }

// isBusy reports whether a read may still return a copy to rotation at any moment.
func (s *Scrubber) isBusy() bool {
	return s.isRereading || s.inventory.hasCopy((*heldCopy).isSuspected)
}

// rereadDamage reads damaged labels and copies again. During the pause it reads only the suspected copies.
func (s *Scrubber) rereadDamage() {
	startedAt := s.reactor.GetNow()
	listUnreadable := func() []*heldCopy { return listCopies(s.inventory.batches, (*heldCopy).isUnreadable) }
	switch {
	case s.isRereading:
	case startedAt >= s.pausedUntil || s.inventory.objectCount == len(listUnreadable()):
		s.isRereading = true
		s.store.ReloadLabels(func(found []StoredBatch) {
			s.addFoundCopies(found)
			s.disk.updateLabelCount()
			s.rereadCopies(listUnreadable(), startedAt)
		})
	case s.inventory.hasCopy((*heldCopy).isSuspected):
		s.isRereading = true
		s.rereadCopies(listCopies(s.inventory.batches, (*heldCopy).isSuspected), startedAt)
	default:
		s.timer.RunWithin(maxEvacuationRereadDelay) // The intact copies may leave before the pause ends.
	}
}

// rereadCopies finishes the pass that began at startedAt.
func (s *Scrubber) rereadCopies(copies []*heldCopy, startedAt reactor.Instant) {
	s.store.FindReadable(getRefs(copies), func(readable []protocol.CopyRef) {
		now := s.reactor.GetNow()
		s.isRereading, s.pausedUntil = false, min(max(s.pausedUntil, now)+rereadPauseFactor*(now-startedAt), now+maxRereadPause)
		s.applyReread(copies, readable)
		s.saveSuspicions()
		s.releaseDamagedParity()
		s.checkDamagedDocuments()
		s.space.updateRetention()
		if s.inventory.hasCopy((*heldCopy).isSuspected) {
			s.requestReread()
		} else if s.inventory.hasCopy((*heldCopy).isDamaged) || s.disk.getDamagedLabelCount() > 0 || s.space.hasUnverifiedFreeSlots() {
			s.scheduleReread()
		}
	})
}

// checkDamagedDocuments keeps heldCopy.isDecodable current during an evacuation, whose volunteer decides by it whether to wait.
func (s *Scrubber) checkDamagedDocuments() {
	if s.isEvacuationAnnounced() && s.table.Orders.GetSettings().HasParityFormat {
		isRecorded := func(held *heldCopy) bool {
			return held.isDamaged() && held.condition == conditionRecorded && !held.isParity()
		}
		for _, b := range getBatches(listCopies(s.inventory.batches, isRecorded)) {
			s.requestCheck(b)
		}
	}
}

func (s *Scrubber) scheduleReread() {
	backoff := reactor.Backoff{Min: minRereadDelay, Max: maxRereadDelay}
	if s.isEvacuationAnnounced() {
		backoff.Max = maxEvacuationRereadDelay
	}
	s.timer.RunWithin(backoff.GetDelay(s.retryCount))
	s.retryCount++
}

func (s *Scrubber) applyReread(copies []*heldCopy, readable []protocol.CopyRef) {
	for _, ref := range readable {
		if held := s.inventory.findCopy(ref); held != nil && held.isDamaged() {
			s.restoreCopy(held)
		}
	}
	confirmed := filterCopies(copies, (*heldCopy).isSuspected)
	for _, held := range confirmed {
		held.condition, s.retryCount = conditionDamaged, 0
		s.requestCheck(held.batch)
	}
	s.disk.countUnreadableCopies(confirmed)
}

func (s *Scrubber) restoreCopy(held *heldCopy) {
	held.setPhase(phaseUnconfirmed)
	held.condition, held.damage = conditionIntact, protocol.CodeOK
	// The delay bounds the rate of attempts if the only receiver keeps rejecting an intact copy.
	held.batch.retry.postponeUntil(s.reactor.GetNow() + minRereadDelay)
	s.requestCheck(held.batch)
}

// addFoundCopies adds the copies whose labels were unreadable when the peer started.
func (s *Scrubber) addFoundCopies(found []StoredBatch) {
	for _, stored := range found {
		for _, label := range stored.Labels {
			b := s.inventory.ensureBatch(stored.Group, stored.Transfer, s.reactor.GetNow())
			b.advanceOrigin(protocol.HistoryPoint{Position: protocol.Position(stored.Transfer), History: stored.History})
			held := s.inventory.findGroupCopy(stored.Group, label.GetRef())
			if held == nil || !held.isLost() {
				held = b.addAbsentCopy(label.GetRef())
			}
			s.inventory.setLabel(held, label)
			s.restoreCopy(held)
		}
	}
}

// handleServedCopy ends the pause of the rereads if a reader has got bytes of a copy that counts as damaged.
// A partial read does so only once, because the damage may be in another part.
func (s *Scrubber) handleServedCopy(ref protocol.CopyRef, isComplete bool) {
	if s.reactor.GetNow() >= s.pausedUntil {
		return
	}
	if held := s.inventory.findCopy(ref); held != nil && held.isDamaged() && (isComplete || !s.served[held]) {
		s.served[held] = true
		s.resumeRereads()
	}
}

func (s *Scrubber) resumeRereads() {
	if s.reactor.GetNow() < s.pausedUntil {
		s.pausedUntil = 0
		s.requestReread()
	}
}

// forgetCopy takes a copy that has been wiped.
func (s *Scrubber) forgetCopy(wiped *heldCopy) {
	delete(s.served, wiped)
	s.disk.settleFault(wiped)
}

// selectVerifiedCopies returns those copies that the device has just returned intact. It starts to read the others, unless they are damaged.
func (s *Scrubber) selectVerifiedCopies(copies []*heldCopy) (verified []*heldCopy) {
	if slices.ContainsFunc(copies, func(held *heldCopy) bool { return s.verifying[held] }) {
		return nil
	}
	var unread []*heldCopy
	for _, held := range filterCopies(copies, (*heldCopy).isIntact) {
		if s.reactor.GetNow() < held.verifiedUntil {
			verified = append(verified, held)
		} else {
			s.verifying[held], unread = true, append(unread, held)
		}
	}
	if len(unread) == 0 {
		return verified
	}
	s.store.FindReadable(getRefs(unread), func(readable []protocol.CopyRef) {
		for _, held := range verified { // Otherwise two slow reads could each outlast the other's result.
			held.verifiedUntil = s.reactor.GetNow() + verificationLifetime
		}
		var unreadable []protocol.CopyRef
		for _, held := range unread {
			delete(s.verifying, held)
			if slices.Contains(readable, held.label.GetRef()) {
				held.verifiedUntil = s.reactor.GetNow() + verificationLifetime
			} else {
				unreadable = append(unreadable, held.label.GetRef())
			}
		}
		s.ReportDamage(protocol.CodeCorrupt, unreadable...)
	})
	return verified
}
