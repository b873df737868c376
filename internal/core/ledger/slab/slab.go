// Package slab allocates values that a 32-bit index identifies, which takes half the memory of a pointer.
package slab

// pageLength is small, because a peer of a new archive has hundreds of nearly empty ledgers.
// 39 records of 104 bytes fill Go's size class of 4 KiB.
const pageLength = 39

// A slab of largePageCount pages grows by chunkPageCount at a time. Such a chunk of records fills a span of Go's allocator,
// whereas a single page shares its span with temporary objects, and then keeps their space from returning to the system.
const (
	largePageCount = 128
	chunkPageCount = 8
)

// Slab never allocates index 0. A value keeps its address, and a free one is zero.
// If Value has no pointers, the garbage collector does not scan the pages. The zero Slab is empty.
type Slab[Index ~uint32, Value any] struct {
	pages       []*[pageLength]Value
	lastIndex   Index
	freeIndexes []Index
}

// GetValue requires an index from 1 to GetLastIndex.
func (s *Slab[Index, Value]) GetValue(index Index) *Value {
	return &s.pages[index/pageLength][index%pageLength]
}

// GetLastIndex returns the highest index that has ever been allocated.
func (s *Slab[Index, Value]) GetLastIndex() Index { return s.lastIndex }

// AllocateValue returns the index of a zero value.
func (s *Slab[Index, Value]) AllocateValue() Index {
	if last := len(s.freeIndexes) - 1; last >= 0 {
		index := s.freeIndexes[last]
		s.freeIndexes = s.freeIndexes[:last]
		return index
	}
	s.lastIndex++
	if int(s.lastIndex/pageLength) == len(s.pages) {
		s.addPages()
	}
	return s.lastIndex
}

func (s *Slab[Index, Value]) addPages() {
	added := make([][pageLength]Value, 1)
	if len(s.pages) >= largePageCount {
		added = make([][pageLength]Value, chunkPageCount)
	}
	for index := range added {
		s.pages = append(s.pages, &added[index])
	}
}

// FreeValue zeroes a value, and lets AllocateValue reuse its index.
func (s *Slab[Index, Value]) FreeValue(index Index) {
	var zero Value
	*s.GetValue(index) = zero
	s.freeIndexes = append(s.freeIndexes, index)
}
