package blobstore

import (
	"cmp"
	"errors"
	"slices"

	"custody/internal/base/fsutil"
)

// A power failure can destroy the physical sector that it interrupts. Each batch has label pages of its own, so only a wipe
// of part of a batch rewrites the slots of other copies. It first makes a backup of those slots in free pages of the label file.

// maxAvoidedBackupCount bounds the failed backups whose pages a retry does not reuse.
const maxAvoidedBackupCount = 3

// zeroSlots rewrites the pages of slots without them. It requires wipeMutex.
func (s *Store) zeroSlots(slots extentSet, mark writeMark) error {
	return s.rewritePages(slots.getOuterPages(), slots, mark)
}

// rewritePages durably writes pages from memory, without the erased slots. It requires wipeMutex.
func (s *Store) rewritePages(pages, erased extentSet, mark writeMark) error {
	encoded, exposed := s.encodeRemainingSlots(pages, erased)
	defer clearPages(encoded...)
	defer clear(exposed)
	if len(exposed) > 0 {
		return s.storePagesWithBackup(encoded, exposed, mark)
	}
	return s.storePages(mark, encoded...)
}

// storePagesWithBackup writes no page unless the backup of the exposed slots is durable. It requires wipeMutex.
func (s *Store) storePagesWithBackup(encoded []labelPages, exposed []slot, mark writeMark) error {
	backup, err := s.acquireBackup(fsutil.AlignUp(int64(len(exposed))*slotSize, fsutil.PageSize))
	if err != nil {
		return err
	}
	saved := encodeSlots(backup, exposed)
	defer clearPages(saved)
	backupErr := s.storePages(mark, saved)
	if err = backupErr; err == nil {
		err = s.storePages(mark, encoded...)
	}
	if backupErr == nil && err != nil && !fsutil.IsNoSpace(err) {
		s.keepBackup(backup, exposed)
	} else {
		s.releaseBackup(backup, mark, errors.Is(backupErr, ErrReadBackFailed))
	}
	return err
}

// keepBackup makes a backup part of its copies, whose first slots a failed write may have destroyed.
func (s *Store) keepBackup(backup extent, saved []slot) {
	s.mutex.Lock()
	for i := range saved {
		first := saved[i].slotOffset
		s.duplicateSlots[first] = append(s.duplicateSlots[first], extent{backup.start, backup.start + slotSize})
		backup.start += slotSize
	}
	s.mutex.Unlock()
	if backup.getLength() > 0 {
		s.allocator.freeBackup(backup)
	}
}

// releaseBackup zeroes a backup. Unless it exceeds the quota, it gets no fsync and becomes a staleBackup. It requires wipeMutex.
func (s *Store) releaseBackup(backup extent, mark writeMark, hasFailed bool) {
	stale := &staleBackup{extent: backup, isErased: s.eraseBackup(backup) == nil, mark: mark, hasFailed: hasFailed}
	if s.allocator.exceedsLimit() && stale.isErased && s.labels.syncWrites(mark) == nil && s.readBackPages(newLabelPages(backup)) == nil {
		s.allocator.freeBackup(backup)
	} else {
		s.staleBackups = append(s.staleBackups, stale)
	}
}

// acquireBackup prefers the pages of a stale backup, so that the retries of a failing wipe allocate few. It requires wipeMutex.
func (s *Store) acquireBackup(length int64) (extent, error) {
	for index, stale := range s.staleBackups {
		if stale.getLength() >= length && (!stale.hasFailed || len(s.staleBackups) > maxAvoidedBackupCount) {
			s.staleBackups = slices.Delete(s.staleBackups, index, index+1)
			return stale.extent, nil
		}
	}
	return s.allocator.reserveBackup(length)
}

func (s *Store) eraseBackup(backup extent) error {
	if s.writePages(newLabelPages(backup)) == nil {
		return nil
	}
	return fsutil.PunchHole(s.allocator.labels.file, backup.start, backup.getLength())
}

// staleBackup is a backup whose keys may still be on the disk. Its pages stay allocated until a later wipe succeeds.
type staleBackup struct {
	extent
	isErased  bool
	hasFailed bool      // The backup failed its read-back, so its pages may be bad.
	mark      writeMark // Precedes the erasure, which a failed fsync since then may have discarded.
}

// eraseStaleBackups returns the backups that the next successful syncWrites(mark) removes from the disk. It requires wipeMutex.
func (s *Store) eraseStaleBackups(mark writeMark) ([]*staleBackup, error) {
	for _, backup := range s.staleBackups {
		if !backup.isErased || backup.mark != mark {
			if err := s.allocator.retryWithBallast(func() error { return s.eraseBackup(backup.extent) }); err != nil {
				return nil, err
			}
			backup.isErased, backup.mark = true, mark
		}
	}
	return slices.Clone(s.staleBackups), nil
}

// freeStaleBackups reads back and frees those of the durably erased backups that the wipe has not reused. It requires wipeMutex.
func (s *Store) freeStaleBackups(erased []*staleBackup) (firstErr error) {
	s.staleBackups = slices.DeleteFunc(s.staleBackups, func(backup *staleBackup) bool {
		if !slices.Contains(erased, backup) {
			return false
		}
		if err := s.readBackPages(newLabelPages(backup.extent)); err != nil {
			backup.isErased, firstErr = false, cmp.Or(firstErr, err)
			return false
		}
		s.allocator.freeBackup(backup.extent)
		return true
	})
	return firstErr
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
	index := slices.IndexFunc(batch.copies, func(known storedCopy) bool { return known.getIdentity(batch.id) == found.getIdentity(batch.id) })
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

// getNewestSlot returns the one slot of a copy that no failed write can have destroyed. It requires mutex.
func (s *Store) getNewestSlot(stored *storedCopy) extent {
	if duplicates := s.duplicateSlots[stored.slotOffset]; len(duplicates) > 0 {
		return duplicates[len(duplicates)-1]
	}
	return stored.getSlotExtent()
}
