package blobstore

import (
	"bytes"
	"slices"

	"custody/internal/base/fsutil"
)

// A power failure can destroy the physical sector that it interrupts. Each batch has label pages of its own, so only a wipe
// of part of a batch rewrites the slots of other copies. It first makes a backup of those slots in free pages of the label file.

// readSharedPages returns the pages that have other slots than wiped ones, with those zeroed.
func (s *Store) readSharedPages(wiped extentSet) (pages []byte) {
	var touched extentSet
	for _, element := range wiped {
		touched.addExtent(element.getOuterPages())
	}
	var page [fsutil.PageSize]byte
	defer clear(page[:])
	for _, element := range touched {
		for start := element.start; start < element.end; start += fsutil.PageSize {
			if wiped.getOverlapLength(extent{start, start + fsutil.PageSize}) == fsutil.PageSize {
				continue
			}
			length, _ := s.labels.ReadAt(page[:], start) // What cannot be read cannot be saved.
			clear(page[length:])
			for offset := start; offset < start+fsutil.PageSize; offset += slotSize {
				if wiped.getOverlapLength(extent{offset, offset + slotSize}) > 0 {
					clear(page[offset-start:][:slotSize])
				}
			}
			if bytes.Count(page[:], []byte{0}) < len(page) {
				pages = append(pages, page[:]...)
			}
		}
	}
	return pages
}

// zeroSlots overwrites slots, after a backup of the others in their pages unless the file system is full. It requires wipeMutex.
// The backup is zeroed without an fsync, because that of the next wipe covers it.
func (s *Store) zeroSlots(slots extentSet) (isDurable bool, err error) {
	pages := s.readSharedPages(slots)
	defer clear(pages)
	if len(pages) == 0 {
		return false, s.labels.zeroExtents(slots)
	}
	mark := s.labels.beginWrites()
	backup, err := s.allocator.reserveBackup(int64(len(pages)))
	if err != nil {
		return false, s.labels.zeroExtents(slots)
	}
	if _, err = s.labels.WriteAt(pages, backup.start); err == nil {
		err = s.labels.syncWrites(mark)
	}
	if err == nil || fsutil.IsNoSpace(err) {
		err = s.labels.zeroExtents(slots)
	}
	if err == nil {
		err = s.labels.syncWrites(mark)
	}
	if s.labels.zeroExtents(extentSet{backup}) == nil || fsutil.PunchHole(s.allocator.labels.file, backup.start, backup.getLength()) == nil {
		s.allocator.freeBackup(backup)
	}
	return err == nil, err
}

// reserveBackup allocates label pages regardless of the quota, which freeBackup restores.
func (a *allocator) reserveBackup(length int64) (extent, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	plan := a.labels.planAllocation(length)
	err := a.labels.applyAllocation(plan)
	if err != nil {
		a.labels.freeExtent(plan.extent)
		_ = a.labels.releaseIdlePages(0) // Its failure only overstates the usage.
	}
	return plan.extent, err
}

func (a *allocator) freeBackup(backup extent) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.labels.freeExtent(backup); a.publishUsage() > a.limitBytes {
		_ = a.labels.releaseIdlePages(0) // The next reservation tries again.
	}
}

// addDuplicate registers found as a second slot of a known copy, if it is one, which a crash during a wipe leaves. It requires mutex.
func (s *Store) addDuplicate(batch *storedBatch, found *slot) bool {
	if !found.isOverlapped && found.size > 0 {
		return false
	}
	index := slices.IndexFunc(batch.copies, func(known storedCopy) bool { return known.object == found.object && known.key == found.key })
	if index < 0 {
		return false
	}
	first := batch.copies[index].slotOffset
	s.duplicateSlots[first] = append(s.duplicateSlots[first], found.getSlotExtent())
	return true
}

// addSlots adds every slot of a copy to slots. It requires mutex.
func (s *Store) addSlots(slots *extentSet, stored *storedCopy) {
	slots.addExtent(stored.getSlotExtent())
	for _, duplicate := range s.duplicateSlots[stored.slotOffset] {
		slots.addExtent(duplicate)
	}
}
