package blobstore

import (
	"errors"
	"os"
	"slices"

	"custody/internal/base/fsutil"
)

// maxRegrownFactor bounds fileSpace.regrownBytes, as a multiple of minIdleLimit.
const maxRegrownFactor = 3

// fileSpace allocates the extents of one sparse file. Each page is in one of three states:
// busy (some allocated extent touches it), idle (free, but keeps its disk block for reuse) or a hole.
// Overwriting an idle page changes no file system metadata, which makes writes and fsync cheap.
type fileSpace struct {
	file              *os.File
	minIdleLimit      int64 // The idle bytes that even a nearly empty file may retain.
	minSurplus        int64 // A file that would grow ahead by less does not, so that a small store occupies only what it needs.
	overwritesInPlace bool  // Whether to disable copy-on-write.
	minLength         int64 // The file shrinks no further, and has a hole instead.
	// syncEmptiedFile, unless nil, makes the removal of the last page durable. No write is then in progress.
	syncEmptiedFile func() error

	free      extentSet // Unallocated bytes. The last element extends to maxFileSize.
	idle      extentSet // Idle pages.
	busyBytes int64
	idleBytes int64
	// Growth that follows a trim shows a load that fluctuates. It moves from trimmedBytes to regrownBytes, which the file then retains too.
	trimmedBytes, regrownBytes int64

	setAside extentSet // Allocated bytes that no known copy owns.
	// The pages that only setAside makes busy are divided into those with and without disk blocks.
	setAsideBlockBytes, setAsideHoleBytes int64
}

// loadExtents initializes the space from the extents of the known copies, and sets the rest of the file aside.
func (s *fileSpace) loadExtents(owned extentSet) error {
	information, err := s.file.Stat()
	if err != nil {
		return err
	}
	all, ownedPages := extent{0, information.Size()}.getOuterPages(), extentSet{}
	fileEnd := all.end
	if len(owned) > 0 {
		all.end = max(all.end, owned[len(owned)-1].getOuterPages().end)
	}
	s.free, s.busyBytes = extentSet{{all.end, maxFileSize}}, all.end
	s.setAside.addExtent(all)
	for _, element := range owned {
		s.setAside.removeExtent(element)
		ownedPages.addExtent(element.getOuterPages())
	}
	for _, gap := range s.setAside.getIntersection(extent{fileEnd, all.end}) { // Beyond its end, the file has no bytes to keep.
		if pages := gap.getInnerPages(); pages.getLength() > 0 {
			s.busyBytes -= s.setAside.removeExtent(pages)
			s.free.addExtent(pages)
		}
	}
	unownedBytes := s.busyBytes - ownedPages.getLength()
	s.setAsideBlockBytes = min(max(fsutil.GetAllocatedBytes(information)-ownedPages.getLength(), 0), unownedBytes)
	s.setAsideHoleBytes = unownedBytes - s.setAsideBlockBytes
	return nil
}

// allocateSetAside gives an extent to a copy, and reports whether all of it was set aside.
func (s *fileSpace) allocateSetAside(owned extent) bool {
	length := s.setAside.removeExtent(owned)
	s.setAsideBlockBytes = max(s.setAsideBlockBytes-length, 0)
	return length == owned.getLength()
}

func (s *fileSpace) freeSetAside() {
	for _, element := range s.setAside {
		s.freeExtent(element)
	}
	s.setAside, s.setAsideBlockBytes, s.setAsideHoleBytes = nil, 0, 0
}

// allocation is a planned change to a fileSpace.
type allocation struct {
	extent
	pages       extent // The pages that become busy.
	growthBytes int64  // The part of pages that has no disk blocks.
}

// planAllocation chooses the lowest free extent, so that the end of the file drains when the store shrinks.
func (s *fileSpace) planAllocation(length int64) allocation {
	if length == 0 {
		return allocation{}
	}
	fit, container := s.free.findFirstFit(length, fsutil.PageSize)
	pages := fit.getOuterPages().getIntersection(container.getInnerPages())
	return allocation{extent: fit, pages: pages, growthBytes: pages.getLength() - s.idle.getOverlapLength(pages)}
}

// extendGrowth appends up to maxLength free bytes to a plan that needs disk blocks, and returns them as surplus.
// A file that grew by each small batch would consist of small fragments, and every later write and read-back would need a request for each.
func (s *fileSpace) extendGrowth(plan *allocation, maxLength int64) (surplus extent) {
	length := fsutil.AlignDown(min(s.busyBytes/2, s.minIdleLimit/2, maxLength), fsutil.PageSize)
	if plan.growthBytes == 0 || length < s.minSurplus {
		return extent{}
	}
	index, _ := s.free.findTouching(plan.extent)
	pages := extent{plan.pages.end, plan.pages.end + length}.getIntersection(s.free[index].getInnerPages())
	plan.growthBytes += pages.getLength() - s.idle.getOverlapLength(pages)
	surplus = extent{plan.end, pages.end}
	plan.end, plan.pages.end = pages.end, pages.end
	return surplus
}

// applyAllocation assigns disk blocks at once where it can, so that no later write or wipe needs free space.
func (s *fileSpace) applyAllocation(plan allocation) error {
	if s.overwritesInPlace && s.busyBytes == 0 {
		fsutil.DisableCopyOnWrite(s.file)
	}
	s.free.removeExtent(plan.extent)
	s.idleBytes -= s.idle.removeExtent(plan.pages)
	s.busyBytes += plan.pages.getLength()
	if plan.growthBytes == 0 {
		return nil
	}
	regrownBytes := min(plan.growthBytes, s.trimmedBytes)
	s.trimmedBytes, s.regrownBytes = s.trimmedBytes-regrownBytes, min(s.regrownBytes+regrownBytes, maxRegrownFactor*s.minIdleLimit)
	if err := fsutil.AllocateRange(s.file, plan.pages.start, plan.pages.getLength()); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

func (s *fileSpace) freeExtent(freed extent) {
	pages := s.free.addExtent(freed).getInnerPages().getIntersection(freed.getOuterPages())
	s.idle.addExtent(pages)
	s.busyBytes -= pages.getLength()
	s.idleBytes += pages.getLength()
}

// trimIdlePages returns disk space if the file has emptied or shrunk substantially.
func (s *fileSpace) trimIdlePages() error {
	if s.busyBytes == 0 {
		s.trimmedBytes, s.regrownBytes = 0, 0
		return s.releaseIdlePages(0)
	}
	if limit := max(s.minIdleLimit, s.busyBytes) + s.regrownBytes; s.idleBytes > limit {
		s.trimmedBytes = s.idleBytes - limit/2
		return s.releaseIdlePages(limit / 2)
	}
	return nil
}

// releaseIdlePages returns the highest idle pages to the file system until at most targetBytes remain.
// Without hole punching it can release only those at the end of the file.
func (s *fileSpace) releaseIdlePages(targetBytes int64) error {
	busyEnd, hadIdlePages := s.free[len(s.free)-1].getInnerPages().start, s.idleBytes > 0
	for _, pages := range slices.Backward(slices.Clone(s.idle)) {
		if s.idleBytes <= targetBytes {
			break
		}
		pages.start = max(pages.start, pages.end-fsutil.AlignUp(s.idleBytes-targetBytes, fsutil.PageSize))
		var err error
		if pages.start >= busyEnd {
			err = s.truncateFile(pages.start)
		} else {
			err = fsutil.PunchHole(s.file, pages.start, pages.getLength())
		}
		if errors.Is(err, errors.ErrUnsupported) {
			return nil
		} else if err != nil {
			return err
		}
		s.idleBytes -= s.idle.removeExtent(pages)
	}
	if s.busyBytes > 0 || s.idleBytes > 0 {
		return nil
	}
	if err := s.file.Truncate(s.minLength); err != nil || !hadIdlePages || s.syncEmptiedFile == nil {
		return err
	}
	return s.syncEmptiedFile()
}

// truncateFile deallocates all pages from offset on. Below minLength it can fail with errors.ErrUnsupported.
func (s *fileSpace) truncateFile(offset int64) error {
	if offset < s.minLength {
		if err := fsutil.PunchHole(s.file, offset, s.minLength-offset); err != nil {
			return err
		}
	}
	return s.file.Truncate(max(offset, s.minLength))
}
