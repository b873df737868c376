package multiraft

import (
	"maps"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// On a slow uplink, the heartbeats of all groups wait behind a large batch for longer than the election timeout.
// A notice therefore precedes such a batch on its connection, and both sides extend their timeouts until it has arrived.

const (
	// Small batches are signs of life themselves, however many wait.
	minLargeBatchSize = 16 << 10
	// minAnnouncedDuration and one tick are within the election timeout.
	minAnnouncedDuration = timing.ElectionTimeout - 2*timing.TickInterval
)

// sentBacklog describes the large batches that may still be on their way to one peer.
type sentBacklog struct {
	endsAt      reactor.Instant
	maxDuration time.Duration   // Of one batch.
	progressAt  reactor.Instant // Its start, or the peer's last batch since.
}

// largeBatches tracks the announced batches in both directions.
type largeBatches struct {
	reactor  *reactor.Reactor
	sent     map[protocol.PeerID]sentBacklog
	expected map[protocol.PeerID]reactor.Instant // The time by which the batch must have arrived.
}

func newLargeBatches(r *reactor.Reactor) *largeBatches {
	return &largeBatches{reactor: r, sent: map[protocol.PeerID]sentBacklog{}, expected: map[protocol.PeerID]reactor.Instant{}}
}

// estimateSendDuration returns the longest time that the large batches of outbox may need together. Other traffic may have half of uplink.
func estimateSendDuration(outbox []outgoingBatch, uplink int64) time.Duration {
	var byteCount int
	for _, outgoing := range outbox {
		if outgoing.size >= minLargeBatchSize {
			byteCount += outgoing.size
		}
	}
	return min(time.Duration(byteCount)*time.Second/time.Duration(max(uplink/2, protocol.MinWitnessUplink)), maxElectionDelay)
}

// announceBatch must precede a large batch to peer. duration is the result of estimateSendDuration.
func (b *largeBatches) announceBatch(peer protocol.PeerID, duration time.Duration) {
	if duration < minAnnouncedDuration {
		return
	}
	now := b.reactor.GetNow()
	maps.DeleteFunc(b.sent, func(_ protocol.PeerID, backlog sentBacklog) bool { return backlog.endsAt <= now })
	backlog, isRunning := b.sent[peer]
	if !isRunning {
		backlog = sentBacklog{endsAt: now, progressAt: now}
	}
	backlog.endsAt, backlog.maxDuration = min(backlog.endsAt+duration, now+protocol.GracePeriod), max(backlog.maxDuration, duration)
	b.sent[peer] = backlog
	b.reactor.Notify(peer, &protocol.RaftBatch{NextBatchDelay: duration})
}

// recordBatch takes every batch from peer.
func (b *largeBatches) recordBatch(peer protocol.PeerID, batch *protocol.RaftBatch) {
	now := b.reactor.GetNow()
	if backlog, isRunning := b.sent[peer]; isRunning {
		backlog.progressAt = now
		b.sent[peer] = backlog
	}
	delete(b.expected, peer)
	if batch.NextBatchDelay > 0 {
		maps.DeleteFunc(b.expected, func(_ protocol.PeerID, deadline reactor.Instant) bool { return deadline <= now })
		b.expected[peer] = now + min(batch.NextBatchDelay, maxElectionDelay)
	}
}

// isReceiving reports whether an announced batch explains the silence of peer.
func (b *largeBatches) isReceiving(peer protocol.PeerID) bool {
	return b.reactor.GetNow() < b.expected[peer]
}

// isSending reports whether peer may be silent only because a large batch has not reached it yet.
func (b *largeBatches) isSending(peer protocol.PeerID) bool {
	backlog := b.sent[peer]
	return b.reactor.GetNow() < min(backlog.endsAt, backlog.progressAt+backlog.maxDuration)
}
