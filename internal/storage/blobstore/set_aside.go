package blobstore

import (
	"fmt"
	"slices"

	"custody/internal/base/fsutil"
)

// Open sets aside all space that no valid label refers to, because it may belong to a label that is damaged
// or was read wrongly. That space is neither reused nor released until a later read finds all of its slots free.

// loadUnverifiedSlots takes the marked slots of the first read of the label file.
func (a *allocator) loadUnverifiedSlots(marked extentSet) {
	for page := range a.labels.setAside.getOuterPages().iterateParts(fsutil.PageSize) {
		unverified := a.labels.setAside.getIntersection(page)
		for _, element := range marked.getIntersection(page) {
			unverified.removeExtent(element)
		}
		if len(unverified) > 0 && !a.isHole(a.labels.file, page.start, page.getLength()) {
			for _, element := range unverified {
				a.unverifiedSlots.addExtent(element)
			}
		}
	}
	if a.labels.busyBytes == 0 && len(a.objects.setAside) > 0 { // The label file was lost, and may be put back.
		a.unverifiedSlots.addExtent(extent{0, slotSize})
	} else if len(a.objects.setAside) > 0 {
		a.labels.minLength = fsutil.PageSize // Otherwise the last wipe would leave those files.
	}
	a.publishUsage()
}

// listSetAsideSlots requires allocator.mutex.
func (s *Store) listSetAsideSlots() slotListing {
	setAside := s.allocator.labels.setAside
	if len(setAside) == 0 {
		return slotListing{}
	}
	listing := s.listSlots(extent{setAside[0].start, setAside[len(setAside)-1].end})
	listing.valid = slices.DeleteFunc(listing.valid, func(found slot) bool { return setAside.getOverlapLength(found.getSlotExtent()) == 0 })
	for index := range setAside[1:] {
		listing.damaged.removeExtent(extent{setAside[index].end, setAside[index+1].start})
	}
	for _, element := range listing.marked {
		s.allocator.unverifiedSlots.removeExtent(element)
	}
	s.allocator.damagedLabelCount.Store(int64(listing.countDamaged()))
	return listing
}

func (s *Store) listSlots(within extent) slotListing {
	return listSlots(deviceReader{s.labels.diskFile}, deviceReader{s.objects.diskFile}, within)
}

// ReloadLabels reads the slots that are set aside again, and returns the copies that have become readable.
func (s *Store) ReloadLabels() []Batch {
	s.wipeMutex.Lock()
	defer s.wipeMutex.Unlock()
	s.allocator.mutex.Lock()
	defer s.allocator.mutex.Unlock()
	defer s.allocator.publishUsage()
	found := s.listSetAsideSlots().valid
	for i := range found {
		s.allocator.labels.allocateSetAside(found[i].getSlotExtent())
		s.allocator.unverifiedSlots.removeExtent(found[i].getSlotExtent())
		found[i].isOverlapped = !s.allocator.objects.allocateSetAside(found[i].getExtent())
	}
	return s.loadBatches(found)
}

// RetainUnlabelledSpace prevents or permits the release of the space that is set aside, except by DiscardDamagedLabels.
// The caller retains it while a group may expect a copy whose label reads as zeros. It does not block.
// A batch that needs the space still gets it, unless MayLackLabels holds.
func (s *Store) RetainUnlabelledSpace(isRetained bool) { s.retainsUnlabelledSpace.Store(isRetained) }

// GetRetainedBytes returns the disk space that no batch gets because of RetainUnlabelledSpace. It makes no system call.
func (s *Store) GetRetainedBytes() int64 {
	if s.mayReclaimUnlabelledSpace() {
		return 0
	}
	return s.allocator.releasableBytes.Load()
}

// ReleaseUnlabelledSpace frees the space that is set aside, unless it is retained, or one of its slots is in use or damaged.
func (s *Store) ReleaseUnlabelledSpace() {
	s.allocator.mutex.Lock()
	defer s.allocator.mutex.Unlock()
	s.releaseUnlabelledSpace()
}

// releaseUnlabelledSpace requires allocator.mutex.
func (s *Store) releaseUnlabelledSpace() {
	if !s.retainsUnlabelledSpace.Load() && !s.isDiscardingLabels {
		s.freeSetAsideSpace()
	}
}

func (s *Store) mayReclaimUnlabelledSpace() bool {
	return !s.retainsUnlabelledSpace.Load() || !s.allocator.hasUnverifiedSlots.Load() && !s.MayLackLabels()
}

// reclaimUnlabelledSpace is releaseUnlabelledSpace for a batch that does not fit otherwise. It requires allocator.mutex.
func (s *Store) reclaimUnlabelledSpace() {
	if s.mayReclaimUnlabelledSpace() && !s.isDiscardingLabels {
		s.freeSetAsideSpace()
	}
}

// freeSetAsideSpace requires allocator.mutex.
func (s *Store) freeSetAsideSpace() {
	a := &s.allocator
	if len(a.labels.setAside)+len(a.objects.setAside) == 0 {
		return
	}
	if listing := s.listSetAsideSlots(); len(listing.valid)+len(listing.damaged) == 0 {
		a.labels.freeSetAside()
		a.objects.freeSetAside()
		a.labels.minLength = 0
		a.unmarkedPages, a.unverifiedSlots = a.unverifiedSlots.getOuterPages(), nil
		// Releasing the free pages makes the accounting exact, because some of them are already holes.
		// A full file system may refuse; the pages then stay counted.
		_ = a.releaseIdlePages()
		a.resizeBallast()
		if !s.checksum.isVerified.Swap(true) {
			_ = s.saveChecksum(false) // The next batch or wipe repeats it.
		}
		defer s.pruneGroupIndex() // It needs the new usage.
	}
	a.publishUsage()
}

// DiscardDamagedLabels durably erases the slots that are still damaged, and then releases the unlabelled space, even if it is retained.
func (s *Store) DiscardDamagedLabels() error {
	s.wipeMutex.Lock()
	defer s.wipeMutex.Unlock()
	s.allocator.mutex.Lock()
	listing, mark := s.listSetAsideSlots(), s.labels.beginWrites()
	s.isDiscardingLabels = true // No batch may get the pages before they are rewritten.
	s.allocator.mutex.Unlock()

	err := s.zeroSlotsWithBallast(listing.damaged, mark)

	s.allocator.mutex.Lock()
	defer s.allocator.mutex.Unlock()
	if s.isDiscardingLabels = false; err != nil {
		return fmt.Errorf("erase %d damaged labels: %w", listing.countDamaged(), err)
	}
	s.freeSetAsideSpace()
	return nil
}
