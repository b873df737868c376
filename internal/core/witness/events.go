package witness

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// maxEventCount covers minutes of a full group, which commits about 65 epochs a second. A client that falls further behind is told of the gap.
	maxEventCount = 32768
	// eventsIdleTimeout is the longest pause between two polls that protocol.GetEvents permits.
	eventsIdleTimeout = 30 * time.Second
	// A page ends with the entry of its pageEventCount-th event. An unbounded one could outlast every timeout on a slow uplink.
	pageEventCount = 1024
)

// eventBuffer retains recent custody epochs while a client follows them.
type eventBuffer struct {
	events       []protocol.Event
	positions    []protocol.Position // Parallel to events.
	horizon      protocol.Position   // The buffer has every event after this position.
	lastPollTime reactor.Instant
}

// eventFeed answers GetEvents.
type eventFeed struct {
	leaderContext
	buffer *eventBuffer // Nil while no client polls.
}

func (f *eventFeed) getEvents(after protocol.Position) *protocol.EventPage {
	applied := f.leader.GetLedger().GetApplied()
	if f.buffer == nil {
		f.buffer = &eventBuffer{horizon: applied}
		f.leader.GetLedger().GetRecords().ObserveCommits(f.recordEvent)
	}
	f.buffer.lastPollTime = f.reactor.GetNow()
	if after == 0 {
		after = applied
	}
	first, _ := slices.BinarySearch(f.buffer.positions, after+1)
	next := max(applied, after)
	if first+pageEventCount < len(f.buffer.positions) {
		next = f.buffer.positions[first+pageEventCount-1]
	}
	end, _ := slices.BinarySearch(f.buffer.positions, next+1)
	return &protocol.EventPage{Events: slices.Clone(f.buffer.events[first:end]), Next: next, HasGap: after < f.buffer.horizon}
}

func (f *eventFeed) recordEvent(event protocol.Event) {
	buffer := f.buffer
	if len(buffer.events) == maxEventCount {
		buffer.horizon, buffer.events, buffer.positions = buffer.positions[0], buffer.events[1:], buffer.positions[1:]
	}
	buffer.events = append(buffer.events, event)
	buffer.positions = append(buffer.positions, f.leader.GetLedger().GetApplied())
}

func (f *eventFeed) expireEvents() {
	if f.buffer != nil && f.reactor.GetNow()-f.buffer.lastPollTime > eventsIdleTimeout {
		f.stopRecording()
	}
}

func (f *eventFeed) stopRecording() {
	f.buffer = nil
	f.leader.GetLedger().GetRecords().ObserveCommits(nil)
}
