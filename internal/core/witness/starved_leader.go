package witness

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/timing"
)

// A decoding read waits for its leader about eight times, and a handoff or a write more often. One leader that gets little processor time thus
// makes them fail beside six idle voters. Where all are slow, a transfer would only add handshakes, so the successor must show that it is not.
// journal/tight-runs.md has the measurements.
const (
	// Messages on open connections precede handshakes, so a caller that dials waits many times starvedRoundTrip.
	starvedRoundTrip = 100 * time.Millisecond
	// A poll is evidence if even its first answer takes starvedRoundTrip, and minStarvationRatio times the latency of some voter.
	minStarvationRatio = 3
	// A transfer needs that evidence from starvedPollCount polls, none of them over maxEvidenceGap after the previous one.
	starvedPollCount       = 2
	starvationPollInterval = time.Second
	maxEvidenceGap         = 10 * time.Second
	// A leader is stalled once its late ticks outnumber the timely ones by stalledTickCount. No uplink delays a tick.
	lateTickInterval = timing.TickInterval * 3 / 2
	stalledTickCount = 10
	// minStarvedTerm bounds the transfers of a group whose load would saturate any leader.
	minStarvedTerm = 30 * time.Second
)

type starvationState struct {
	nextPollAt, lastEvidenceAt reactor.Instant
	evidenceCount              int
	lastTickAt                 reactor.Instant
	lateTickCount              int
}

func (s *starvationState) isStalled() bool { return s.lateTickCount >= stalledTickCount }

func (s *starvationState) recordTick(now reactor.Instant) {
	if now-s.lastTickAt >= lateTickInterval {
		s.lateTickCount = min(s.lateTickCount+1, 2*stalledTickCount)
	} else {
		s.lateTickCount = max(s.lateTickCount-1, 0)
	}
	s.lastTickAt = now
}

// yieldIfStarved hands over to the voter with the lowest latency, if this peer is persistently much slower.
func (r *repairer) yieldIfStarved() {
	state, now := &r.starvation, r.reactor.GetNow()
	if now-state.lastEvidenceAt > maxEvidenceGap {
		state.evidenceCount = 0
	}
	if now < state.nextPollAt || r.leader.TakeLongestReadRound() < starvedRoundTrip && state.evidenceCount == 0 && !state.isStalled() {
		return
	}
	state.nextPollAt = now + starvationPollInterval
	// Encoding a bulk load would slow any leader, and each successor would begin its wait and its plan again.
	if r.runsParity() && r.getStripes().GetUnstripedCount() > maxEarlyDocumentCount {
		return
	}
	r.pollSuccessors(func(answers []successorAnswer) {
		roundTrip := answers[0].roundTrip
		if state.isStalled() { // A poll can fit between two stalls, unlike the round trips of a write.
			roundTrip = max(roundTrip, starvedRoundTrip)
		}
		answers = slices.DeleteFunc(answers, func(answer successorAnswer) bool {
			return answer.state.Latency == 0 || minStarvationRatio*answer.state.Latency > roundTrip || r.table.Peers.HasSlowUplink(answer.Peer)
		})
		if roundTrip < starvedRoundTrip || len(answers) == 0 {
			return
		}
		state.evidenceCount, state.lastEvidenceAt = state.evidenceCount+1, r.reactor.GetNow()
		quickest := slices.MinFunc(answers, func(left, right successorAnswer) int { return cmp.Compare(left.state.Latency, right.state.Latency) })
		if state.evidenceCount >= starvedPollCount && r.beginTransfer(quickest.Member) {
			r.reactor.Logger.Info("transferring a leadership because this peer is slow", "group", r.group, "peer", quickest.Peer, "round_trip", roundTrip)
		}
	})
}
