package blobstore

import (
	"errors"
	"fmt"
	"slices"
)

// Open sets aside all space that no valid label refers to, because it may belong to a label that is damaged
// or was read wrongly. That space is neither reused nor released until a later read finds all of its slots free.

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
	s.allocator.damagedLabelCount.Store(int64(listing.countDamaged()))
	return listing
}

func (s *Store) listSlots(within extent) slotListing {
	return listSlots(deviceReader{s.labels.diskFile}, deviceReader{s.objects.diskFile}, within)
}

// ReloadLabels reads the slots that are set aside again, and returns the copies that have become readable.
func (s *Store) ReloadLabels() []Batch {
	s.allocator.mutex.Lock()
	defer s.allocator.mutex.Unlock()
	defer s.allocator.publishUsage()
	found := s.listSetAsideSlots().valid
	for i := range found {
		s.allocator.labels.allocateSetAside(found[i].getSlotExtent())
		found[i].isOverlapped = !s.allocator.objects.allocateSetAside(found[i].getExtent())
	}
	return s.loadBatches(found)
}

// ReleaseUnlabelledSpace frees the space that is set aside, unless one of its slots is in use or damaged.
func (s *Store) ReleaseUnlabelledSpace() {
	s.allocator.mutex.Lock()
	defer s.allocator.mutex.Unlock()
	s.releaseUnlabelledSpace()
}

// releaseUnlabelledSpace requires allocator.mutex.
func (s *Store) releaseUnlabelledSpace() {
	a := &s.allocator
	if len(a.labels.setAside)+len(a.objects.setAside) == 0 {
		return
	}
	if listing := s.listSetAsideSlots(); len(listing.valid)+len(listing.damaged) == 0 {
		a.labels.freeSetAside()
		a.objects.freeSetAside()
		// Releasing the free pages makes the accounting exact, because some of them are already holes.
		// A full file system may refuse; the pages then stay counted.
		_ = a.releaseIdlePages()
	}
	a.publishUsage()
}

// DiscardDamagedLabels durably erases the slots that are still damaged, and then calls ReleaseUnlabelledSpace.
func (s *Store) DiscardDamagedLabels() error {
	s.allocator.mutex.Lock()
	defer s.allocator.mutex.Unlock()
	listing, mark := s.listSetAsideSlots(), s.labels.beginWrites()
	if err := errors.Join(s.labels.zeroExtents(listing.damaged), s.labels.syncWrites(mark)); err != nil {
		return fmt.Errorf("erase %d damaged labels: %w", listing.countDamaged(), err)
	}
	s.releaseUnlabelledSpace()
	return nil
}
