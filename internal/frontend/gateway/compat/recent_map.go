package compat

import (
	"hash/maphash"
	"sync"
)

// recentMap retains its latest entries in two generations. The zero value is ready for use. It is not safe for concurrent use.
type recentMap[K comparable, V any] struct{ current, previous map[K]V }

// setValue drops the previous generation once the current one has generationSize entries.
func (m *recentMap[K, V]) setValue(key K, value V, generationSize int) {
	if m.current == nil || len(m.current) >= generationSize {
		m.previous, m.current = m.current, map[K]V{}
	}
	m.current[key] = value
}

func (m *recentMap[K, V]) findValue(key K) (value V, exists bool) {
	if value, exists = m.current[key]; !exists {
		value, exists = m.previous[key]
	}
	return value, exists
}

func (m *recentMap[K, V]) deleteKey(key K) {
	delete(m.current, key)
	delete(m.previous, key)
}

// setGenerationSize is the least number of recent keys that a recentSet retains.
const setGenerationSize = 1 << 20

var setSeed = maphash.MakeSeed()

// recentSet has the hashes of its latest keys. The zero value is ready for use. It is safe for concurrent use.
type recentSet[K comparable] struct {
	mutex  sync.Mutex
	hashes recentMap[uint64, struct{}]
}

func (s *recentSet[K]) addKey(key K) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hashes.setValue(maphash.Comparable(setSeed, key), struct{}{}, setGenerationSize)
}

func (s *recentSet[K]) hasKey(key K) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, exists := s.hashes.findValue(maphash.Comparable(setSeed, key))
	return exists
}

func (s *recentSet[K]) deleteKey(key K) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hashes.deleteKey(maphash.Comparable(setSeed, key))
}
