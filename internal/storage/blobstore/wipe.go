package blobstore

import (
	"cmp"
	"fmt"
	"slices"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// Wipe durably overwrites the keys and labels of the copies, and then frees their bytes. Whole batches take one fsync.
// It ignores absent copies, including those whose WriteKeys has not returned, and needs no free disk space.
// After a crash or an error any subset of the copies may remain; repeating the call is safe.
// Reads of the copies fail with ErrWiped from the start of the call, unless it fails.
func (s *Store) Wipe(group protocol.GroupID, refs []protocol.CopyRef) error {
	mark := s.labels.beginWrites()
	handles, backups, isDurable, err := s.overwriteSlots(group, refs, mark)
	defer clear(handles)
	if err == nil && !isDurable {
		err = s.labels.syncWrites(mark)
	}
	if err != nil {
		s.updateCopies(handles, func(stored *storedCopy) { stored.hasFailedWipe, stored.isLocked = true, false })
		return fmt.Errorf("wipe %d copies of group %d: %w", len(handles), group, err)
	}
	// The copies stay registered until now, so that a concurrent Wipe of them also waits for an fsync.
	s.wipeMutex.Lock()
	s.freeStaleBackups(backups)
	slots, bytes := s.removeCopies(handles)
	s.wipeMutex.Unlock()
	if len(slots) > 0 {
		s.allocator.freeExtents(slots, bytes)
		if s.GetUsage().CopyCount == 0 {
			s.ReleaseUnlabelledSpace()
		}
	}
	return nil
}

// overwriteSlots returns the handles of the copies that exist, and the backups that may have had their keys.
func (s *Store) overwriteSlots(group protocol.GroupID, refs []protocol.CopyRef, mark writeMark) (
	handles []copyHandle, backups []*staleBackup, isDurable bool, err error,
) {
	s.wipeMutex.Lock()
	defer s.wipeMutex.Unlock()
	handles = slices.DeleteFunc(s.findCopies(group, refs), func(handle copyHandle) bool { return handle.batch == nil })
	if len(handles) == 0 {
		return nil, nil, true, nil
	}
	s.updateCopies(handles, func(stored *storedCopy) { stored.isWiping, stored.isLocked = true, true })
	backups, backupErr := s.eraseStaleBackups(mark)
	var slots extentSet
	s.mutex.RLock()
	for i := range handles {
		s.addSlots(&slots, &handles[i].storedCopy)
	}
	s.mutex.RUnlock()
	isDurable, err = s.zeroSlots(slots, mark)
	if fsutil.IsNoSpace(err) {
		for _, pages := range s.deallocateWipingPages() {
			slots.removeExtent(pages)
		}
		encoded, exposed := s.encodeRemainingSlots(slots.getOuterPages(), slots)
		err = s.writePages(encoded...)
		clearPages(encoded...)
		clear(exposed)
	}
	return handles, backups, isDurable, cmp.Or(err, backupErr)
}

// updateCopies applies update to those of the copies that are still stored.
func (s *Store) updateCopies(handles []copyHandle, update func(*storedCopy)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range handles {
		handle := &handles[i]
		if index := handle.batch.findCopy(handle.object, handle.index); index >= 0 {
			update(&handle.batch.copies[index])
		}
	}
}

// removeCopies unregisters those of the copies that no concurrent Wipe has removed, and returns their extents.
func (s *Store) removeCopies(handles []copyHandle) (slots, bytes extentSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// In reverse order, removing a whole batch moves no element and leaves every hint exact.
	for i := len(handles) - 1; i >= 0; i-- {
		handle := &handles[i]
		batch := handle.batch
		index := batch.findCopy(handle.object, handle.index)
		if index < 0 || batch.copies[index].slotOffset != handle.slotOffset {
			continue
		}
		s.addSlots(&slots, &handle.storedCopy)
		delete(s.duplicateSlots, handle.slotOffset)
		if !handle.isOverlapped {
			bytes.addExtent(handle.getExtent())
		}
		s.copyCount--
		if batch.copies = slices.Delete(batch.copies, index, index+1); len(batch.copies) == 0 {
			delete(s.batches, batch.id)
		}
	}
	for i := range handles {
		handles[i].batch.shrinkCapacity()
	}
	return slots, bytes
}

// shrinkCapacity keeps the memory of a batch proportional to its remaining copies.
func (b *storedBatch) shrinkCapacity() {
	if previous := b.copies; len(previous) < cap(previous)/4 {
		b.copies = append([]storedCopy(nil), previous...)
		clear(previous)
	}
}
