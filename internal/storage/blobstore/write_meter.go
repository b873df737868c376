package blobstore

import (
	"sync"
	"time"

	"custody/internal/core/writemeter"
)

// writeMeter measures the syncs and read-backs of bytes, keys and wipes on the real clock.
type writeMeter struct {
	mutex  sync.Mutex
	origin time.Time
	meter  writemeter.Meter
}

// getNow requires mutex, which orders its results.
func (m *writeMeter) getNow() time.Duration {
	if m.origin.IsZero() {
		m.origin = time.Now()
	}
	return time.Since(m.origin)
}

func (m *writeMeter) beginSync(byteCount int64) (endSync func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	recordEnd := m.meter.BeginSync(m.getNow(), byteCount)
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		recordEnd(m.getNow())
	}
}

// GetWriteLoad returns the measured state of the disk. It never waits for the disk.
func (s *Store) GetWriteLoad() writemeter.Load {
	s.writeMeter.mutex.Lock()
	defer s.writeMeter.mutex.Unlock()
	return s.writeMeter.meter.GetLoad(s.writeMeter.getNow())
}
