package peer

import (
	"os"
	"runtime"
	"time"

	"custody/internal/core/reactor"
)

// journal/peer-runtime.md has the measurements behind these values.
const (
	// maxProcessorCount is low because events are serialized: further processors add idle spinning and allocator caches.
	maxProcessorCount = 2
	// A peer is busy for busyDuration after it has run burstEventCount events within burstDuration.
	burstEventCount = 64
	burstDuration   = 500 * time.Millisecond
	busyDuration    = 5 * time.Second
)

// processorTuner gives a quiet peer one processor, because with two the Go scheduler wakes a second thread
// for every event. A busy peer gets both, so that a system call or a long event does not delay the network.
// Its methods must be called inside an event.
type processorTuner struct {
	clock             reactor.Clock
	setProcessorCount func(int)
	busyCount         int // Of processors.

	eventCount  int // Since windowStart.
	windowStart reactor.Instant
	busyUntil   reactor.Instant
	isQuiet     bool
}

func limitProcessors() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxProcessorCount))
	}
}

// newProcessorTuner returns a tuner that has no effect if the environment sets GOMAXPROCS.
func newProcessorTuner(clock reactor.Clock) *processorTuner {
	tuner := &processorTuner{clock: clock, busyCount: runtime.GOMAXPROCS(0), setProcessorCount: func(int) {}}
	if os.Getenv("GOMAXPROCS") == "" {
		tuner.setProcessorCount = func(count int) { runtime.GOMAXPROCS(count) }
	}
	return tuner
}

// recordEvent restores the processors during the first burst of a load.
func (t *processorTuner) recordEvent() {
	if t.eventCount++; t.eventCount < burstEventCount {
		return
	}
	now := t.clock.GetMonotonicTime()
	if now-t.windowStart <= burstDuration {
		t.busyUntil = now + busyDuration
		if t.isQuiet {
			t.isQuiet = false
			t.setProcessorCount(t.busyCount)
		}
	}
	t.eventCount, t.windowStart = 0, now
}

// releaseIdleProcessors must be called periodically.
func (t *processorTuner) releaseIdleProcessors() {
	if !t.isQuiet && t.clock.GetMonotonicTime() >= t.busyUntil {
		t.isQuiet = true
		t.setProcessorCount(1)
	}
}
