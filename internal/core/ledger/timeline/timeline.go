// Package timeline identifies the entries of a ledger's log, also after the log has been compacted.
//
// Witnesses that are all restored from backups reuse the positions that they have lost, so one position can have two commands.
// Each leader numbers its proposals from a random start. The high bits of that number are its protocol.TimelineID, and tell
// the two commands apart. A span is the consecutive commands with one such ID, and a Timeline stores the last command of each span.
//
// A snapshot of an old release lacks this state, so replicas may differ in it. A command may therefore depend on it
// only in a generation that has extended metadata, which no such release has joined.
package timeline

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// Both limits keep a snapshot small. The oldest spans become unknown, and further divergent transfers are not recorded.
const (
	MaxSpanCount              = 1024
	maxDivergentTransferCount = 4096
)

// Spans has the last command of each span, oldest first. An element with a zero History ends a span of unknown
// commands. The first element of each generation is such a one.
type Spans []protocol.HistoryPoint

// findSpan returns the index of the span that includes position, or len(s).
func (s Spans) findSpan(position protocol.Position) int {
	index, _ := slices.BinarySearchFunc(s, position, func(end protocol.HistoryPoint, position protocol.Position) int {
		return cmp.Compare(end.Position, position)
	})
	return index
}

// Contradicts reports whether the log has another command at the position of point, or its generation ends before that position.
func (s Spans) Contradicts(point protocol.HistoryPoint) bool {
	isInGeneration := func(index int) bool {
		return 0 <= index && index < len(s) && s[index].Position.GetGeneration() == point.Position.GetGeneration()
	}
	switch index := s.findSpan(point.Position); {
	case point.History == 0:
		return false
	case isInGeneration(index):
		return s[index].History != 0 && s[index].History != point.History
	default:
		return isInGeneration(index - 1)
	}
}

// Timeline is the spans of one ledger, and the transfers that its log has been found to lack.
type Timeline struct {
	spans Spans // Never empty. The last is of the ledger's own generation.
	// divergentTransfers have copies although this log has not prepared them. Sorted by compareTransfers.
	divergentTransfers []protocol.HeldTransfer
}

// Reset leaves a timeline that can identify no entry up to applied. It must precede any other use.
func (t *Timeline) Reset(applied protocol.Position) { *t = Timeline{spans: Spans{{Position: applied}}} }

// RecordCommand takes the position and the proposal number of the next applied command.
func (t *Timeline) RecordCommand(position protocol.Position, proposal uint64) {
	point := protocol.HistoryPoint{Position: position, History: 1 + protocol.TimelineID(proposal>>32)%protocol.MaxTimelineID}
	if last := &t.spans[len(t.spans)-1]; last.History == point.History {
		*last = point
		return
	}
	t.spans = append(t.spans, point)
	if len(t.spans) > 1+MaxSpanCount {
		t.spans = t.spans[1:]
		t.spans[0].History = 0
	}
}

// GetSpans returns a slice that the caller must not modify.
func (t *Timeline) GetSpans() Spans { return t.spans }

// GetLastCommand returns the last applied command. Its History is zero if it is unknown.
func (t *Timeline) GetLastCommand() protocol.HistoryPoint { return t.spans[len(t.spans)-1] }

func (t *Timeline) getGeneration() protocol.Generation {
	return t.GetLastCommand().Position.GetGeneration()
}

// GetTimelineID returns the TimelineID of the command at position, or zero if it is unknown.
func (t *Timeline) GetTimelineID(position protocol.Position) protocol.TimelineID {
	if index := t.spans.findSpan(position); index < len(t.spans) {
		return t.spans[index].History
	}
	return 0
}

// LacksCommand reports whether point is a command of the ledger's generation that the ledger is known not to have applied.
func (t *Timeline) LacksCommand(point protocol.HistoryPoint) bool {
	return point.Position.GetGeneration() == t.getGeneration() && t.spans.Contradicts(point)
}

// InheritSpans replaces the spans of each earlier generation that isSelected accepts by those in inherited.
func (t *Timeline) InheritSpans(inherited Spans, isSelected func(protocol.Generation) bool) {
	isReplaced := func(end protocol.HistoryPoint) bool {
		return end.Position.GetGeneration() < t.getGeneration() && isSelected(end.Position.GetGeneration())
	}
	merged := slices.DeleteFunc(slices.Clone(t.spans), isReplaced)
	for _, end := range inherited {
		if isReplaced(end) {
			merged = append(merged, end)
		}
	}
	slices.SortStableFunc(merged, func(left, right protocol.HistoryPoint) int { return cmp.Compare(left.Position, right.Position) })
	t.spans = merged[max(0, len(merged)-1-MaxSpanCount):]
	t.spans[0].History = 0
}

// SplitSpans ends a span at each of commands that the timeline includes, so that a later merge compares those commands too.
// It changes no result of GetTimelineID.
func (t *Timeline) SplitSpans(commands ...protocol.HistoryPoint) {
	for _, command := range commands {
		if index := t.spans.findSpan(command.Position); command.History != 0 && t.GetTimelineID(command.Position) == command.History && t.spans[index] != command {
			t.spans = slices.Insert(slices.Clone(t.spans), index, command)
		}
	}
}

// HasDivergentTransfers reports whether this generation is known to have had another timeline.
func (t *Timeline) HasDivergentTransfers() bool { return len(t.divergentTransfers) > 0 }

// IsDivergentTransfer reports whether AddDivergentTransfers has recorded transfer in this generation.
func (t *Timeline) IsDivergentTransfer(transfer protocol.HeldTransfer) bool {
	_, isListed := slices.BinarySearchFunc(t.divergentTransfers, transfer, compareTransfers)
	return isListed
}

// AcceptsDivergentTransfer reports whether transfer is not yet recorded, and the list has capacity for it.
func (t *Timeline) AcceptsDivergentTransfer(transfer protocol.HeldTransfer) bool {
	return len(t.divergentTransfers) < maxDivergentTransferCount && !t.IsDivergentTransfer(transfer)
}

// AddDivergentTransfers retains what a leader has found in its log, so that the finding outlasts a compaction.
func (t *Timeline) AddDivergentTransfers(transfers []protocol.HeldTransfer) {
	for _, transfer := range transfers {
		if t.AcceptsDivergentTransfer(transfer) {
			index, _ := slices.BinarySearchFunc(t.divergentTransfers, transfer, compareTransfers)
			t.divergentTransfers = slices.Insert(t.divergentTransfers, index, transfer)
		}
	}
}

func compareTransfers(left, right protocol.HeldTransfer) int {
	return cmp.Or(cmp.Compare(left.Transfer, right.Transfer), cmp.Compare(left.Holder, right.Holder))
}

// WriteSnapshot sets the timeline's fields of snapshot.
func (t *Timeline) WriteSnapshot(snapshot *protocol.LedgerSnapshot) {
	snapshot.HistorySpanEnds, snapshot.ForeignTransfers = t.spans, t.divergentTransfers
}

// ReadSnapshot is the inverse of WriteSnapshot.
func (t *Timeline) ReadSnapshot(snapshot *protocol.LedgerSnapshot) {
	*t = Timeline{snapshot.HistorySpanEnds, snapshot.ForeignTransfers}
	if len(t.spans) == 0 {
		t.Reset(snapshot.Applied)
	}
}
