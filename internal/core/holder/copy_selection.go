package holder

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// selection is the copies of one handoff.
type selection struct {
	copies []*heldCopy // Grouped by batch.
	size   int64
}

func (s *selection) addCopy(held *heldCopy) {
	s.copies, s.size = append(s.copies, held), s.size+held.label.Size
}

// selectClass returns the current copies of b that belong to class.
func selectClass(b *batch, class protocol.BatchClass) (selected selection) {
	if class.Slots != 0 && class.Slots&b.slots == 0 {
		return selected
	}
	for _, held := range b.copies {
		id := held.label.Object
		if held.phase == phaseCurrent && id.GetRotationKind() == class.Kind && held.classCollection == class.Collection && (class.Slots == 0 || class.Slots.HasSlot(id.GetSlot())) {
			selected.addCopy(held)
		}
	}
	return selected
}

// addCopies adds up to count copies of part while that brings the size closer to targetSize. The first copy may have any size.
func (s *selection) addCopies(part selection, count int, targetSize int64) {
	for _, held := range orderForSizeLimit(part.copies) {
		fits := s.size+held.label.Size/2 <= targetSize && s.size+held.label.Size <= protocol.MaxBatchSize
		if count > 0 && (len(s.copies) == 0 || fits) {
			s.addCopy(held)
			count--
		}
	}
}

// selectCopies sees only the copies of class. It takes an even part of head if it exceeds a limit. Otherwise it takes all of head, and then whole other batches
// of its group that mayJoin accepts and that still fit. A tolerance of a half keeps batches from being split and merged as the limits fluctuate.
func selectCopies(head *batch, class protocol.BatchClass, countLimit int, sizeLimit int64, mayJoin func(*batch) bool) (selected selection) {
	first := selectClass(head, class)
	partCount := max((len(first.copies)+countLimit-1)/countLimit, int((first.size+sizeLimit-1)/sizeLimit))
	switch {
	case first.size > sizeLimit*3/2:
		selected.addCopies(first, countLimit, first.size/int64(partCount))
	case len(first.copies) > countLimit*3/2:
		selected.addCopies(first, (len(first.copies)+partCount-1)/partCount, protocol.MaxBatchSize)
	default:
		selected.addCopies(first, len(first.copies), protocol.MaxBatchSize)
		for _, b := range slices.SortedStableFunc(slices.Values(head.group.batches), compareDeadlines) {
			if b == head || len(selected.copies) >= countLimit || !mayJoin(b) {
				continue
			}
			if part := selectClass(b, class); len(selected.copies)+len(part.copies) <= countLimit && selected.size+part.size <= sizeLimit {
				selected.addCopies(part, len(part.copies), protocol.MaxBatchSize)
			}
		}
	}
	return selected
}

// orderForSizeLimit puts the smallest copies of each batch with a size limit first, so that one which fits on no receiver keeps no other in place.
// copies is grouped by batch, and so is the result.
func orderForSizeLimit(copies []*heldCopy) []*heldCopy {
	if !slices.ContainsFunc(copies, func(held *heldCopy) bool { return held.batch.retry.sizeLimit > 0 }) {
		return copies
	}
	return slices.SortedStableFunc(slices.Values(copies), func(left, right *heldCopy) int {
		return cmp.Or(
			cmp.Compare(left.batch.retry.sizeLimit, right.batch.retry.sizeLimit),
			cmp.Compare(left.batch.transfer, right.batch.transfer),
			cmp.Compare(left.label.Size, right.label.Size))
	})
}
