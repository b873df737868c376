package blobstore

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// wipeRequest is one call of Wipe.
type wipeRequest struct {
	group  protocol.GroupID
	refs   []protocol.CopyRef
	result chan error
}

// wipeQueue has the requests that wait for the next pass over the label file.
type wipeQueue struct {
	mutex    sync.Mutex
	requests []wipeRequest
}

func (q *wipeQueue) addRequest(request wipeRequest) (isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = append(q.requests, request)
	return len(q.requests) == 1
}

func (q *wipeQueue) takeRequests() (requests []wipeRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	requests, q.requests = q.requests, nil
	return requests
}

// Wipe durably overwrites the keys and labels of the copies, reads that back, and then frees their bytes. Whole batches take one fsync.
// All calls that arrive during one wipe share the next, so a call waits for two at most, whatever their rate.
// It ignores absent copies, including those whose WriteKeys has not returned.
// On a full file system without ballast it fails for a copy that shares its label page with one that stays.
// After a crash or an error any subset of the copies may remain; repeating the call is safe.
// Reads of the copies fail with ErrWiped from the start of the wipe, unless it fails.
func (s *Store) Wipe(group protocol.GroupID, refs []protocol.CopyRef) error {
	request := wipeRequest{group, refs, make(chan error, 1)}
	if s.wipeQueue.addRequest(request) {
		s.wipeMutex.Lock()
		s.runWipes(s.wipeQueue.takeRequests())
		s.wipeMutex.Unlock()
	}
	return <-request.result
}

// runWipes bisects requests after a failure, so that one bad page fails no unrelated request. It requires wipeMutex.
func (s *Store) runWipes(requests []wipeRequest) {
	var handles []copyHandle
	for _, request := range requests {
		found := s.findCopies(request.group, request.refs)
		handles = append(handles, slices.DeleteFunc(found, func(handle copyHandle) bool { return handle.batch == nil })...)
		clear(found)
	}
	err := s.wipeCopies(handles)
	clear(handles)
	switch {
	case err == nil:
		for _, request := range requests {
			request.result <- nil
		}
	case len(requests) == 1:
		requests[0].result <- fmt.Errorf("wipe %d copies of group %d: %w", len(handles), requests[0].group, err)
	default:
		s.runWipes(requests[:len(requests)/2])
		s.runWipes(requests[len(requests)/2:])
	}
}

// wipeCopies requires wipeMutex.
func (s *Store) wipeCopies(handles []copyHandle) error {
	if len(handles) == 0 {
		return nil
	}
	defer s.writeMeter.beginSync(0)()
	mark := s.labels.beginWrites()
	s.updateCopies(handles, func(stored *storedCopy) { stored.isWiping, stored.isLocked = true, true })
	backups, backupErr := s.eraseStaleBackups(mark)
	err := cmp.Or(s.overwriteSlots(handles, mark), backupErr)
	if err == nil {
		err = s.freeStaleBackups(backups)
	}
	if err != nil {
		s.updateCopies(handles, func(stored *storedCopy) { stored.hasFailedWipe, stored.isLocked = true, false })
		return err
	}
	s.allocator.freeExtents(s.removeCopies(handles))
	if s.GetUsage().CopyCount == 0 {
		s.ReleaseUnlabelledSpace()
	}
	_ = s.saveChecksum(false) // A checksum that includes wiped copies hides no label.
	s.pruneGroupIndex()
	return nil
}

// overwriteSlots durably zeroes every slot of the copies. It requires wipeMutex.
func (s *Store) overwriteSlots(handles []copyHandle, mark writeMark) error {
	var slots extentSet
	s.mutex.RLock()
	for i := range handles {
		s.addSlots(&slots, &handles[i].storedCopy)
	}
	s.mutex.RUnlock()
	if err := s.zeroSlots(slots, mark); !fsutil.IsNoSpace(err) {
		return err
	}
	for _, pages := range s.deallocateWipingPages() {
		slots.removeExtent(pages)
	}
	return s.zeroSlotsWithBallast(slots, mark)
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

// removeCopies unregisters the copies, which may repeat, and returns their extents.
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
		s.checksum.current ^= hashCopy(batch.id, handle.object)
		batch.copies = slices.Delete(batch.copies, index, index+1)
		if len(batch.copies) == 0 {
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
