package blobstore

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"custody/internal/base/fsutil"
)

// The empty file markedFileName tells that every free slot has had its marker, so that a slot without one is damage.
// A store without that file may have the free slots of an earlier release.
const markedFileName = "marked"

// maxMarkedLength bounds the label pages of one rewrite, and therefore its backup and the delay of a wipe.
const maxMarkedLength = 32 * fsutil.PageSize

// HasZeroedLabels reports whether a slot is unverified although every free slot has had its marker,
// or the labels differ from those of a Close. It makes no system call.
func (s *Store) HasZeroedLabels() bool {
	return s.hasMismatch() || s.isMarked.Load() && s.allocator.hasUnverifiedSlots.Load() && s.allocator.hasUnlabelledBytes.Load()
}

// ClearZeroedLabels makes the unverified slots count as those of an earlier release, and a mismatch as that of a power failure, also after a restart.
func (s *Store) ClearZeroedLabels() error {
	s.wipeMutex.Lock()
	defer s.wipeMutex.Unlock()
	if !s.HasZeroedLabels() {
		return nil
	}
	s.isMarked.Store(false)
	s.checksum.hasMismatchFile.Store(false)
	return RemoveMarkedFile(s.allocator.directory)
}

// RemoveMarkedFile is ClearZeroedLabels for the closed store in directory.
func RemoveMarkedFile(directory string) error {
	return removeFiles(directory, markedFileName, closedFileName, mismatchFileName)
}

// MarkFreeSlots writes the markers of the unverified slots that have been released. It creates markedFileName once
// no slot lacks its marker. After a crash or an error, repeating the call is safe.
func (s *Store) MarkFreeSlots() (err error) {
	for isFinished := false; !isFinished && err == nil; {
		isFinished, err = s.markNextPages()
	}
	return err
}

func (s *Store) markNextPages() (isFinished bool, err error) {
	s.wipeMutex.Lock()
	defer s.wipeMutex.Unlock()
	pages, isEverySlotMarked := s.selectUnmarkedPages()
	if len(pages) > 0 {
		if err = s.rewritePages(pages, nil, s.labels.beginWrites()); err == nil {
			s.allocator.recordMarkedPages(pages)
		}
	} else if isEverySlotMarked && !s.isMarked.Load() && s.allocator.detectsPunchedPages() {
		err = os.WriteFile(s.getMarkedFilePath(), nil, 0o600)
		s.isMarked.Store(err == nil)
	}
	return len(pages) == 0, err
}

// selectUnmarkedPages returns only pages with the slot of a stored copy, which no batch can allocate. It requires wipeMutex.
func (s *Store) selectUnmarkedPages() (selected extentSet, isEverySlotMarked bool) {
	a := &s.allocator
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.unmarkedPages) > 0 {
		used := s.listUsedLabelPages()
		for page := range slices.Clone(a.unmarkedPages).iterateParts(fsutil.PageSize) {
			switch isUsed := used[page.start]; {
			case isUsed && selected.getLength() < maxMarkedLength:
				selected.addExtent(page)
			case !isUsed && a.labels.idle.getOverlapLength(page) == 0: // It is a hole, or a batch writes it.
				a.unmarkedPages.removeExtent(page)
			}
		}
	}
	return selected, len(a.unmarkedPages)+len(a.unverifiedSlots) == 0
}

// listUsedLabelPages returns the offsets of the pages that have a slot of a stored copy.
func (s *Store) listUsedLabelPages() map[int64]bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	offsets := map[int64]bool{}
	for _, batch := range s.batches {
		for i := range batch.copies {
			first := batch.copies[i].slotOffset
			offsets[fsutil.AlignDown(first, fsutil.PageSize)] = true
			for _, duplicate := range s.duplicateSlots[first] {
				offsets[duplicate.getOuterPages().start] = true
			}
		}
	}
	return offsets
}

func (a *allocator) recordMarkedPages(pages extentSet) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, element := range pages {
		a.unmarkedPages.removeExtent(element)
	}
}

func (s *Store) getMarkedFilePath() string {
	return filepath.Join(s.allocator.directory, markedFileName)
}

// detectsPunchedPages reports false after an error, or if a punched page would look like zeroed labels, as without SEEK_DATA or with larger blocks.
func (a *allocator) detectsPunchedPages() bool {
	path := filepath.Join(a.directory, markedFileName+".probe")
	probe, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return false
	}
	defer func() { _, _ = probe.Close(), os.Remove(path) }()
	if _, err = probe.Write(slices.Repeat([]byte{1}, 3*fsutil.PageSize)); err == nil {
		err = fsutil.PunchHole(probe, fsutil.PageSize, fsutil.PageSize)
	}
	return errors.Is(err, errors.ErrUnsupported) || err == nil && a.isHole(probe, fsutil.PageSize, fsutil.PageSize)
}
