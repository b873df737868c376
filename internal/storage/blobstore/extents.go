package blobstore

import (
	"iter"
	"slices"
	"sort"

	"custody/internal/base/fsutil"
)

// extent is the range of file offsets from start up to but excluding end.
type extent struct {
	start, end int64
}

func (e extent) getLength() int64 { return max(e.end-e.start, 0) }

func (e extent) getIntersection(other extent) extent {
	return extent{max(e.start, other.start), min(e.end, other.end)}
}

// getInnerPages returns the pages that lie entirely within e.
func (e extent) getInnerPages() extent {
	return extent{fsutil.AlignUp(e.start, fsutil.PageSize), fsutil.AlignDown(e.end, fsutil.PageSize)}
}

// getOuterPages returns the pages that e touches.
func (e extent) getOuterPages() extent {
	return extent{fsutil.AlignDown(e.start, fsutil.PageSize), fsutil.AlignUp(e.end, fsutil.PageSize)}
}

// extentSet is a set of offsets, as sorted extents that neither overlap nor adjoin.
type extentSet []extent

// findTouching returns the index range of the elements that overlap or adjoin e.
func (s extentSet) findTouching(e extent) (first, last int) {
	first = sort.Search(len(s), func(i int) bool { return s[i].end >= e.start })
	for last = first; last < len(s) && s[last].start <= e.end; {
		last++
	}
	return first, last
}

// addExtent inserts e and returns the element that then contains it.
func (s *extentSet) addExtent(e extent) extent {
	if e.getLength() == 0 {
		return extent{}
	}
	first, last := s.findTouching(e)
	if first < last {
		e = extent{min(e.start, (*s)[first].start), max(e.end, (*s)[last-1].end)}
	}
	*s = slices.Replace(*s, first, last, e)
	return e
}

// getOverlapLength returns how many offsets of e are in the set.
func (s extentSet) getOverlapLength(e extent) (length int64) {
	first, last := s.findTouching(e)
	for _, element := range s[first:last] {
		length += element.getIntersection(e).getLength()
	}
	return length
}

func (s extentSet) getIntersection(e extent) (intersection extentSet) {
	first, last := s.findTouching(e)
	for _, element := range s[first:last] {
		intersection.addExtent(element.getIntersection(e))
	}
	return intersection
}

// removeExtent deletes e and returns how many of its offsets were in the set.
func (s *extentSet) removeExtent(e extent) (removedLength int64) {
	if removedLength = s.getOverlapLength(e); removedLength == 0 {
		return 0
	}
	first, last := s.findTouching(e)
	remainders := []extent{{(*s)[first].start, e.start}, {e.end, (*s)[last-1].end}}
	remainders = slices.DeleteFunc(remainders, func(remainder extent) bool { return remainder.getLength() == 0 })
	*s = slices.Replace(*s, first, last, remainders...)
	return removedLength
}

// findFirstFit returns the lowest aligned extent of the given length within the set, and the element that contains it.
// The element also contains the padding up to the next aligned offset, which a writer overwrites.
func (s extentSet) findFirstFit(length, alignment int64) (fit, element extent) {
	for _, element := range s {
		if start := fsutil.AlignUp(element.start, alignment); fsutil.AlignUp(start+length, alignment) <= element.end {
			return extent{start, start + length}, element
		}
	}
	return extent{}, extent{}
}

func (s extentSet) getLength() (length int64) {
	for _, element := range s {
		length += element.getLength()
	}
	return length
}

// getOuterPages returns the pages that the set touches.
func (s extentSet) getOuterPages() (pages extentSet) {
	for _, element := range s {
		pages.addExtent(element.getOuterPages())
	}
	return pages
}

// iterateParts divides each element into extents of length, which must divide the element's length.
func (s extentSet) iterateParts(length int64) iter.Seq[extent] {
	return func(yield func(extent) bool) {
		for _, element := range s {
			for start := element.start; start < element.end; start += length {
				if !yield(extent{start, start + length}) {
					return
				}
			}
		}
	}
}
