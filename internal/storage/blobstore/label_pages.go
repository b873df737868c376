package blobstore

import (
	"errors"
	"hash/crc32"
	"slices"
)

// The label file is written only in whole pages, which are encoded from memory. A partial write would make
// the kernel read the page first, and one wrong read would then replace the keys of the other copies in it.
// The exception is a page with a logical sector that may be misread, whose other sectors are written by direct I/O.

// labelPages is the intended contents of consecutive pages of the label file.
type labelPages struct {
	extent
	contents []byte
	skipped  extentSet // Logical sectors whose contents are only those of a read, which may be wrong.
}

// listWrittenParts returns the parts between the skipped sectors.
func (p labelPages) listWrittenParts() (parts []labelPages) {
	written := extentSet{p.extent}
	for _, element := range p.skipped {
		written.removeExtent(element)
	}
	for _, element := range written {
		parts = append(parts, labelPages{extent: element, contents: p.contents[element.start-p.start:][:element.getLength()]})
	}
	return parts
}

// newLabelPages returns pages of free slots.
func newLabelPages(pages extent) labelPages {
	contents := make([]byte, pages.getLength())
	for offset := pages.start; offset < pages.end; offset += slotSize {
		contents[offset-pages.start+markerOffset] = getFreeMarker(offset)
	}
	return labelPages{extent: pages, contents: contents}
}

// encodeSlots returns pages that begin with slots, and are otherwise free.
func encodeSlots(within extent, slots []slot) labelPages {
	pages := newLabelPages(within)
	for index := range slots {
		slots[index].encodeSlot(pages.contents[index*slotSize:])
	}
	return pages
}

func (p labelPages) hasSlots() bool {
	for encoded := range slices.Chunk(p.contents, slotSize) {
		if !isFreeSlot((*[slotSize]byte)(encoded)) {
			return true
		}
	}
	return false
}

// encodeRemainingSlots returns the contents of pages without the erased slots and without the copies whose wipe has begun.
// It also returns the remaining copies whose newest slot is in pages. It requires wipeMutex.
func (s *Store) encodeRemainingSlots(pages, erased extentSet) (encoded []labelPages, exposed []slot) {
	for _, element := range pages {
		encoded = append(encoded, newLabelPages(element))
	}
	getContents := func(part extent) []byte {
		index, _ := pages.findTouching(part)
		return encoded[index].contents[part.start-pages[index].start:][:part.getLength()]
	}
	setAside, isShared := s.allocator.classifyLabelPages(pages, erased)
	for _, part := range setAside { // They may be labels that have not been read correctly yet.
		contents, _ := readLabels(deviceReader{s.labels.diskFile}, part)
		copy(getContents(part), contents)
		clear(contents)
	}
	skipped := s.allocator.findUnverifiedSectors(setAside)
	for index := range encoded {
		encoded[index].skipped = skipped.getIntersection(encoded[index].extent)
	}
	if !isShared {
		return encoded, nil
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var positions extentSet
	for _, batch := range s.batches {
		for i := range batch.copies {
			stored := &batch.copies[i]
			if stored.isWiping {
				continue
			}
			positions = positions[:0]
			s.addSlots(&positions, stored)
			remaining := slot{batch.id, batch.storedAt, batch.history, *stored}
			for position := range positions.iterateParts(slotSize) {
				if pages.getOverlapLength(position) > 0 {
					remaining.encodeSlot(getContents(position))
				}
			}
			if pages.getOverlapLength(s.getNewestSlot(stored)) > 0 {
				exposed = append(exposed, remaining)
			}
		}
	}
	return encoded, exposed
}

// classifyLabelPages returns the slots of pages that are set aside and not erased, and whether any other slot belongs to a copy.
func (a *allocator) classifyLabelPages(pages, erased extentSet) (setAside extentSet, isShared bool) {
	others := slices.Clone(pages)
	for _, element := range erased {
		others.removeExtent(element)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	ownedLength := others.getLength()
	for _, element := range others {
		ownedLength -= a.labels.free.getOverlapLength(element)
		first, last := a.labels.setAside.findTouching(element)
		for _, part := range a.labels.setAside[first:last] {
			setAside.addExtent(part.getIntersection(element))
		}
	}
	return setAside, ownedLength > setAside.getLength()
}

// findUnverifiedSectors returns the logical sectors that are entirely within setAside and have an unverified slot.
func (a *allocator) findUnverifiedSectors(setAside extentSet) (sectors extentSet) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for sector := range setAside.getOuterPages().iterateParts(logicalSectorSize) {
		if setAside.getOverlapLength(sector) == logicalSectorSize && a.unverifiedSlots.getOverlapLength(sector) > 0 {
			sectors.addExtent(sector)
		}
	}
	return sectors
}

// writeWithoutSkippedSectors writes those too if the device or the platform can write only whole pages.
func (s *Store) writeWithoutSkippedSectors(pages labelPages) (err error) {
	if len(pages.skipped) > 0 {
		for _, part := range pages.listWrittenParts() {
			if err = s.labels.WriteSectorsAt(part.contents, part.start); err != nil {
				break
			}
		}
		if !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	_, err = s.labels.WriteAt(pages.contents, pages.start)
	return err
}

func (s *Store) writePages(encoded ...labelPages) error {
	for _, pages := range encoded {
		if err := s.writeWithoutSkippedSectors(pages); err != nil {
			return err
		}
	}
	return nil
}

// storePages makes pages durable, and reads them back.
func (s *Store) storePages(mark writeMark, encoded ...labelPages) error {
	if err := s.writePages(encoded...); err != nil {
		return err
	}
	if err := s.labels.syncWrites(mark); err != nil {
		return err
	}
	for _, pages := range encoded {
		for _, part := range pages.listWrittenParts() {
			if err := s.readBackPages(part); err != nil {
				return err
			}
		}
	}
	return nil
}

// readBackPages accepts other contents for pages without slots, such as those of a bad sector, if no slot can be read or repaired from them.
func (s *Store) readBackPages(pages labelPages) error {
	err := s.labels.readBack(pages.extent, crc32.ChecksumIEEE(pages.contents))
	if err != nil && !pages.hasSlots() {
		remaining := s.listSlots(pages.extent).valid
		defer clear(remaining)
		if len(remaining) == 0 {
			return nil
		}
	}
	return err
}

func clearPages(encoded ...labelPages) {
	for _, pages := range encoded {
		clear(pages.contents)
	}
}
