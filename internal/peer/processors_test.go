package peer

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/reactor"
)

type manualClock struct {
	reactor.Clock
	now reactor.Instant
}

func (c *manualClock) GetMonotonicTime() reactor.Instant { return c.now }

func TestProcessorCountFollowsEventRate(t *testing.T) {
	t.Parallel()
	var changes []int
	clock := &manualClock{}
	tuner := &processorTuner{clock: clock, busyCount: 2, setProcessorCount: func(count int) { changes = append(changes, count) }}
	for _, phase := range []struct {
		name            string
		eventCount      int
		eventInterval   time.Duration
		expectedChanges []int
	}{
		{"quiet", 1000, 50 * time.Millisecond, []int{1}},
		{"start of a load", 2 * burstEventCount, time.Millisecond, []int{2}},
		{"sustained load", 20000, time.Millisecond, nil},
		{"short pause", 4, time.Second, nil},
		{"quiet again", 1000, 50 * time.Millisecond, []int{1}},
	} {
		changes = nil
		for range phase.eventCount {
			clock.now += phase.eventInterval
			tuner.recordEvent()
			tuner.releaseIdleProcessors()
		}
		if !slices.Equal(changes, phase.expectedChanges) {
			t.Errorf("%s: processor count changed to %v, expected %v", phase.name, changes, phase.expectedChanges)
		}
	}
}
