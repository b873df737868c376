package blobstore

import (
	"errors"
	"slices"

	"custody/internal/base/fsutil"
)

// zeroSlotsWithBallast rewrites one page at a time, so that one backup page suffices. It also makes earlier deallocations durable. It requires wipeMutex.
func (s *Store) zeroSlotsWithBallast(slots extentSet, mark writeMark) error {
	for page := range slots.getOuterPages().iterateParts(fsutil.PageSize) {
		if err := s.allocator.retryWithBallast(func() error { return s.zeroSlots(slots.getIntersection(page), mark) }); err != nil {
			return err
		}
	}
	return s.labels.syncWrites(mark)
}

// deallocateWipingPages frees every page that only copies whose wipe has begun occupy, and returns those of the label file.
// It serves a full file system, on which a backup, or a copy-on-write overwrite of a slot, needs a new block. It requires wipeMutex.
func (s *Store) deallocateWipingPages() (labelPages extentSet) {
	var slots, bytes []extent
	s.mutex.RLock()
	for _, batch := range s.batches {
		for i := range batch.copies {
			stored := &batch.copies[i]
			if stored.isWiping {
				slots = append(slots, stored.getSlotExtent())
			}
			if stored.isWiping && !stored.isOverlapped {
				bytes = append(bytes, stored.getExtent())
			}
		}
	}
	s.mutex.RUnlock()

	s.allocator.mutex.Lock()
	defer s.allocator.mutex.Unlock()
	defer s.allocator.publishUsage()
	s.releaseUnlabelledSpace()
	_ = s.allocator.releaseIdlePages() // Its failure only leaves less free space.
	s.allocator.objects.deallocatePages(bytes)
	return s.allocator.labels.deallocatePages(slots)
}

// deallocatePages frees the disk blocks of the pages that consist of free and obsolete extents, and returns those pages.
// The obsolete extents stay allocated, and read as zeros.
func (s *fileSpace) deallocatePages(obsolete []extent) (deallocated extentSet) {
	unneeded := slices.Clone(s.free)
	for _, element := range obsolete {
		unneeded.addExtent(element)
	}
	for _, element := range unneeded {
		pages, err := element.getInnerPages(), errors.ErrUnsupported
		if element.end == maxFileSize {
			err = s.truncateFile(pages.start)
		} else if pages.getLength() > 0 {
			err = fsutil.PunchHole(s.file, pages.start, pages.getLength())
		}
		if err == nil {
			deallocated.addExtent(pages)
		}
	}
	return deallocated
}
