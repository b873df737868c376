package blobstore

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// ListedCopy describes one copy on the disk.
type ListedCopy struct {
	Group  protocol.GroupID
	Label  protocol.Label
	Damage protocol.Code // CodeOK, CodeMissing or CodeCorrupt. From ListCopies, CodeCorrupt means ErrReadFailed.
	Offset int64         // Of the encrypted bytes in the object file.
}

func compareRefs(a, b protocol.CopyRef) int {
	return cmp.Or(bytes.Compare(a.Object[:], b.Object[:]), cmp.Compare(a.Transfer, b.Transfer))
}

// ListCopies returns the first limit copies that follow after, ordered by object
// ID (and thus by group) and then by transfer. The zero CopyRef precedes every
// copy, and a result shorter than limit is the last.
// It checks that each copy's bytes are present, but does not authenticate them.
func (s *Store) ListCopies(after protocol.CopyRef, limit int) ([]ListedCopy, error) {
	isFileMissing := fsutil.CheckLinked(s.allocator.objects.file) != nil
	var listed []ListedCopy
	for len(listed) < limit {
		handles := s.findPage(after, limit-len(listed))
		if len(handles) == 0 {
			break
		}
		for i := range handles {
			handle := &handles[i]
			err := checkPresence(s.getObjectReaders(), &handle.storedCopy)
			// A failed wipe may have destroyed the key on the disk, so a recovery must not adopt the copy.
			if isFileMissing && handle.size > 0 || handle.hasFailedWipe {
				err = ErrMissing
			}
			if err != nil && !isDamage(err) {
				return nil, err
			}
			after = handle.getRef()
			if s.isStored(handle) {
				listed = append(listed, handle.describeCopy(handle.batch.id, err))
			}
		}
	}
	return listed, nil
}

// findPage returns the first limit copies that follow after, in memory proportional to limit.
func (s *Store) findPage(after protocol.CopyRef, limit int) (page []copyHandle) {
	var last *protocol.CopyRef // Once the page is full, its last copy.
	truncatePage := func() {
		slices.SortFunc(page, func(a, b copyHandle) int { return compareRefs(a.getRef(), b.getRef()) })
		if len(page) >= limit {
			page, last = page[:limit], new(page[limit-1].getRef())
		}
	}
	s.mutex.RLock()
	for id, batch := range s.batches {
		for i := range batch.copies {
			ref := protocol.CopyRef{Object: batch.copies[i].object, Transfer: id.transfer}
			if compareRefs(ref, after) > 0 && (last == nil || compareRefs(ref, *last) < 0) {
				page = append(page, copyHandle{batch: batch, index: i, storedCopy: batch.copies[i]})
			}
		}
		if len(page)/2 >= limit {
			truncatePage()
		}
	}
	s.mutex.RUnlock()
	truncatePage()
	return page
}

func (h *copyHandle) getRef() protocol.CopyRef {
	return protocol.CopyRef{Object: h.object, Transfer: h.batch.id.transfer, Version: h.version}
}

// describeCopy takes nil, or an error for which isDamage holds.
func (c *storedCopy) describeCopy(batch batchID, damage error) ListedCopy {
	return ListedCopy{Group: batch.group, Label: c.getLabel(batch.transfer), Damage: protocol.GetCode(damage), Offset: c.offset}
}

func isDamage(err error) bool { return errors.Is(err, ErrMissing) || errors.Is(err, ErrCorrupt) }
