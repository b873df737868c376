package witness

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	maxEventCount     = 32768
	eventsIdleTimeout = 30 * time.Second
)

// eventBuffer retains recent custody epochs while a client follows them.
type eventBuffer struct {
	events       []protocol.Event
	positions    []protocol.Position // Parallel to events.
	horizon      protocol.Position   // The buffer has every event after this position.
	lastPollTime reactor.Instant
}

func (l *leadership) getEvents(after protocol.Position) *protocol.EventPage {
	applied := l.ledger.GetApplied()
	if l.events == nil {
		l.events = &eventBuffer{horizon: applied}
		l.ledger.ObserveCommits(l.recordEvent)
	}
	l.events.lastPollTime = l.reactor.GetNow()
	if after == 0 {
		after = applied
	}
	first, _ := slices.BinarySearch(l.events.positions, after+1)
	return &protocol.EventPage{Events: slices.Clone(l.events.events[first:]), Next: max(applied, after), HasGap: after < l.events.horizon}
}

func (l *leadership) recordEvent(record *protocol.Record) {
	buffer := l.events
	if len(buffer.events) == maxEventCount {
		buffer.horizon, buffer.events, buffer.positions = buffer.positions[0], buffer.events[1:], buffer.positions[1:]
	}
	buffer.events = append(buffer.events, protocol.Event{Object: record.Label.Object, Epoch: record.Epoch, EpochRecord: record.History[0]})
	buffer.positions = append(buffer.positions, l.ledger.GetApplied())
}

func (l *leadership) expireEvents() {
	if l.events != nil && l.reactor.GetNow()-l.events.lastPollTime > eventsIdleTimeout {
		l.events = nil
		l.ledger.ObserveCommits(nil)
	}
}
