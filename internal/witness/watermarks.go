package witness

import (
	"slices"

	"custody/internal/protocol"
	"custody/internal/reactor"
)

const (
	maxWatermarkCount = 16
	// A leader reports to reportedMonitorCount peers outside the group. A restarted replica
	// asks more of them, in case its directory differs from the leader's.
	reportedMonitorCount = 3
	polledMonitorCount   = 5
)

// watermarkSet has the highest known watermark of each replica, least recently added first.
type watermarkSet []protocol.Watermark

func (s *watermarkSet) mergeMarks(marks []protocol.Watermark) {
	for _, mark := range marks {
		if index := slices.IndexFunc(*s, func(known protocol.Watermark) bool { return known.Replica == mark.Replica }); index >= 0 {
			(*s)[index].Sequence = max((*s)[index].Sequence, mark.Sequence)
		} else {
			*s = append(*s, mark)
		}
	}
	if excess := len(*s) - maxWatermarkCount; excess > 0 {
		*s = slices.Delete(*s, 0, excess)
	}
}

// getWatermarks returns the replica's own watermark and those that it knows of the other members.
// Every vote and acknowledgement carries them, so whoever counts one also has evidence of the write behind it.
func (r *replica) getWatermarks() []protocol.Watermark {
	route := r.getRoute()
	marks := append(make([]protocol.Watermark, 0, 1+len(route.Members)), protocol.Watermark{Replica: r.id, Sequence: r.durableSequence})
	for _, mark := range r.watermarks {
		if _, isMember := route.FindReplica(mark.Replica); isMember && mark.Replica != r.id {
			marks = append(marks, mark)
		}
	}
	return marks
}

// mergeWatermarks records what another peer knows, and retires the replica if that proves a rollback.
func (r *replica) mergeWatermarks(marks []protocol.Watermark) {
	for _, mark := range marks {
		if mark.Replica == r.id && mark.Sequence > r.durableSequence {
			r.retireReplica("another peer remembers a write that the local log lacks")
		}
	}
	r.watermarks.mergeMarks(marks)
}

func (s *Service) handleRecordWatermarks(request reactor.Request, message *protocol.RecordWatermarks) {
	switch seat := s.replicas[message.Group]; {
	case seat != nil && seat.acceptsPeer(request.Caller.ID):
		seat.mergeWatermarks(message.Watermarks)
	case seat == nil && s.isValidGroup(message.Group):
		// A monitor accepts any peer: its route may be stale, and refused evidence could hide a rollback.
		known := s.monitored[message.Group]
		known.mergeMarks(message.Watermarks)
		s.monitored[message.Group] = known
	}
}

// reportWatermarks copies the watermarks to the group's monitors while some voter is not receiving them.
// Without that, a rollback could go unnoticed whenever the few witnesses that saw a write are unreachable.
func (l *leadership) reportWatermarks() {
	isDegraded := slices.ContainsFunc(l.getRoute().Members, func(member protocol.Member) bool {
		return !member.IsLearner && l.getSilence(member) > 2*tickInterval
	})
	marks := l.getWatermarks()
	if !isDegraded || slices.Equal(marks, l.reportedWatermarks) {
		return
	}
	l.reportedWatermarks = marks
	for _, monitor := range l.service.table.GetMonitors(l.group, reportedMonitorCount) {
		l.reactor.Notify(monitor, &protocol.RecordWatermarks{Group: l.group, Watermarks: marks})
	}
}
