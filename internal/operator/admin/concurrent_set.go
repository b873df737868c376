package admin

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// concurrentSet is a set whose zero value is empty.
type concurrentSet[Element cmp.Ordered] struct {
	mutex    sync.Mutex
	elements map[Element]bool
}

func (s *concurrentSet[Element]) addElement(element Element) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.elements == nil {
		s.elements = map[Element]bool{}
	}
	s.elements[element] = true
}

func (s *concurrentSet[Element]) listSorted() []Element {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sorted := slices.AppendSeq([]Element{}, maps.Keys(s.elements)) // Not nil, so that JSON shows an empty list.
	slices.Sort(sorted)
	return sorted
}
