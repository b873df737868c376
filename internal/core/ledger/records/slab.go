package records

// slabPageLength is small, because a peer of a young archive has hundreds of nearly empty ledgers.
const slabPageLength = 32

// slab allocates values that a 32-bit index identifies. Index 0 is never allocated. A value keeps its address,
// and a free one is zero. If Value has no pointers, the garbage collector does not scan the pages.
type slab[Index ~uint32, Value any] struct {
	pages       []*[slabPageLength]Value
	lastIndex   Index
	freeIndexes []Index
}

func (s *slab[Index, Value]) getValue(index Index) *Value {
	return &s.pages[index/slabPageLength][index%slabPageLength]
}

func (s *slab[Index, Value]) allocateValue() Index {
	if last := len(s.freeIndexes) - 1; last >= 0 {
		index := s.freeIndexes[last]
		s.freeIndexes = s.freeIndexes[:last]
		return index
	}
	s.lastIndex++
	if int(s.lastIndex/slabPageLength) == len(s.pages) {
		s.pages = append(s.pages, new([slabPageLength]Value))
	}
	return s.lastIndex
}

func (s *slab[Index, Value]) freeValue(index Index) {
	var zero Value
	*s.getValue(index) = zero
	s.freeIndexes = append(s.freeIndexes, index)
}
