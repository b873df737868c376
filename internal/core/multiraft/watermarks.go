package multiraft

import (
	"math"
	"slices"

	"custody/internal/core/multiraft/restart"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	maxWatermarkCount = 16
	// rolledBackSequence records proof of a rollback. No replica catches up with it.
	rolledBackSequence = math.MaxUint64
)

// joinWatermarks returns the higher of two watermarks of one replica. On an intact disk each boot begins
// where the previous one ended, so two boots whose ranges of writes overlap prove a rollback.
func joinWatermarks(known, mark protocol.Watermark) protocol.Watermark {
	switch {
	case known.Boot != mark.Boot && min(known.Boot, mark.Boot) != 0 && known.BootSequence < mark.Sequence && mark.BootSequence < known.Sequence:
		return protocol.Watermark{Replica: known.Replica, Sequence: rolledBackSequence}
	case mark.Sequence > known.Sequence, mark.Sequence == known.Sequence && known.Boot == 0:
		return mark
	default:
		return known
	}
}

// watermarkSet has the highest known watermark of each replica, least recently added first.
type watermarkSet []protocol.Watermark

func (s *watermarkSet) mergeMarks(marks []protocol.Watermark) {
	for _, mark := range marks {
		if index := slices.IndexFunc(*s, func(known protocol.Watermark) bool { return known.Replica == mark.Replica }); index >= 0 {
			(*s)[index] = joinWatermarks((*s)[index], mark)
		} else {
			*s = append(*s, mark)
		}
	}
	if excess := len(*s) - maxWatermarkCount; excess > 0 {
		*s = slices.Delete(*s, 0, excess)
	}
}

func (r *Replica) getOwnWatermark() protocol.Watermark {
	return protocol.Watermark{Replica: r.id, Sequence: r.durableSequence, Boot: r.boot, BootSequence: r.bootSequence}
}

// getWatermarks returns the replica's own watermark and those that it knows of the other members.
// Every vote and acknowledgement carries them, so whoever counts one also has evidence of the write behind it.
func (r *Replica) getWatermarks() []protocol.Watermark {
	return r.appendWatermarks(make([]protocol.Watermark, 0, 1+len(r.getGroupConfig().Members)))
}

func (r *Replica) appendWatermarks(marks []protocol.Watermark) []protocol.Watermark {
	route := r.getGroupConfig()
	marks = append(marks, r.getOwnWatermark())
	for _, mark := range r.watermarks {
		if _, isMember := route.FindReplica(mark.Replica); isMember && mark.Replica != r.id {
			marks = append(marks, mark)
		}
	}
	return marks
}

// mergeWatermarks records what another peer knows, and disqualifies the replica if that proves a rollback.
func (r *Replica) mergeWatermarks(marks []protocol.Watermark) {
	for _, mark := range marks {
		if mark.Replica == r.id && joinWatermarks(r.getOwnWatermark(), mark).Sequence > r.durableSequence {
			r.hasFailedCheck = r.hasFailedCheck || r.getPhase() == restart.PhaseChecking
			r.disqualifyReplica("another peer remembers a write that the local log lacks")
		}
		if mark.Replica != r.id && mark.BootSequence > 0 && mark.Sequence > mark.BootSequence && !slices.ContainsFunc(r.watermarks, func(known protocol.Watermark) bool {
			return known.Replica == mark.Replica && known.Sequence > mark.BootSequence
		}) {
			r.hasUnwrittenBoot = true
		}
	}
	r.watermarks.mergeMarks(marks)
}

// mergePolledWatermarks limits what a peer outside the route can cause: only an untrusted replica takes its evidence, and only that about itself.
func (r *Replica) mergePolledWatermarks(peer protocol.PeerID, marks []protocol.Watermark) {
	switch {
	case r.acceptsPeer(peer):
		r.mergeWatermarks(marks)
	case !r.check.IsTrusted():
		r.mergeWatermarks(slices.DeleteFunc(slices.Clone(marks), func(mark protocol.Watermark) bool { return mark.Replica != r.id }))
	}
}

// sendWatermarks gives the other members evidence of a rollback.
func (r *Replica) sendWatermarks(marks []protocol.Watermark) {
	for _, member := range r.getGroupConfig().Members {
		if member.Replica != r.id {
			r.host.reactor.Notify(member.Peer, &protocol.RecordWatermarks{Group: r.group, Watermarks: marks})
		}
	}
}

func (h *Host) handleRecordWatermarks(request reactor.Request, message *protocol.RecordWatermarks) {
	if replica := h.replicas[message.Group]; replica != nil && replica.acceptsPeer(request.Caller.ID) {
		replica.mergeWatermarks(message.Watermarks)
	}
}
