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
// Unless it exceeds the quota, the backup is zeroed without an fsync, and becomes a staleBackup.
func (s *Store) zeroSlots(slots extentSet, mark writeMark) (isDurable bool, err error) {
	pages := s.readSharedPages(slots)
	defer clear(pages)
	if len(pages) == 0 {
		return false, s.labels.zeroExtents(slots)
	}
	backup, err := s.acquireBackup(int64(len(pages)))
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
	stale := &staleBackup{extent: backup, isErased: s.eraseBackup(backup) == nil, mark: mark}
	if s.allocator.exceedsLimit() && stale.isErased && s.labels.syncWrites(mark) == nil {
		s.allocator.freeBackup(backup)
	} else {
		s.staleBackups = append(s.staleBackups, stale)
	}
	return err == nil, err
}

// acquireBackup prefers the pages of a stale backup, so that the retries of a failing wipe allocate none. It requires wipeMutex.
func (s *Store) acquireBackup(length int64) (extent, error) {
	for index, stale := range s.staleBackups {
		if stale.getLength() >= length {
			s.staleBackups = slices.Delete(s.staleBackups, index, index+1)
			return stale.extent, nil
		}
	}
	return s.allocator.reserveBackup(length)
}

func (s *Store) eraseBackup(backup extent) error {
	if s.labels.zeroExtents(extentSet{backup}) == nil {
		return nil
	}
	return fsutil.PunchHole(s.allocator.labels.file, backup.start, backup.getLength())
}

// staleBackup is a backup whose keys may still be on the disk. Its pages stay allocated until a later wipe succeeds.
type staleBackup struct {
	extent
	isErased bool
	mark     writeMark // Precedes the erasure, which a failed fsync since then may have discarded.
}

// eraseStaleBackups returns the backups that the next successful syncWrites(mark) removes from the disk. It requires wipeMutex.
func (s *Store) eraseStaleBackups(mark writeMark) ([]*staleBackup, error) {
	for _, backup := range s.staleBackups {
		if !backup.isErased || backup.mark != mark {
			if err := s.eraseBackup(backup.extent); err != nil {
				return nil, err
			}
			backup.isErased, backup.mark = true, mark
		}
	}
	return slices.Clone(s.staleBackups), nil
}

// freeStaleBackups frees those of the durably erased backups that no concurrent wipe has freed. It requires wipeMutex.
func (s *Store) freeStaleBackups(erased []*staleBackup) {
	s.staleBackups = slices.DeleteFunc(s.staleBackups, func(backup *staleBackup) bool {
		isErased := slices.Contains(erased, backup)
		if isErased {
			s.allocator.freeBackup(backup.extent)
		}
		return isErased
	})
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

func (a *allocator) exceedsLimit() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.publishUsage() > a.limitBytes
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
