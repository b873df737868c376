package witness

import (
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// minBatchesPerPeer caps a batch at this fraction of a peer's fair load, so that batching cannot concentrate objects.
const minBatchesPerPeer = 12

// collector is the receiver of the group's last small batch. Later small batches
// go to it too, and then leave it together as one full batch.
type collector struct {
	peer      protocol.PeerID
	count     int
	expiresAt reactor.Instant
	// Until trustedUntil a store goes to the collector without an offer, because it has just accepted one.
	trustedUntil reactor.Instant
}

func (l *leadership) getHints() *protocol.PlacementHints {
	table := l.service.table
	fairLoad := l.ledger.GetObjectCount() * table.GetArchive().GroupCount / max(1, table.GetEligibleCount())
	// The margin keeps most batches of uneven objects below MaxBatchSize.
	sizeLimit := int(protocol.MaxBatchSize * 3 / 4 / l.ledger.GetMeanObjectSize())
	hints := &protocol.PlacementHints{FairLoad: fairLoad, BatchLimit: max(1, min(fairLoad/minBatchesPerPeer, sizeLimit, protocol.MaxBatchCount))}
	isWitness := l.getRoute().HasPeer(l.collector.peer)
	if l.reactor.GetNow() < l.collector.expiresAt && l.collector.count < hints.BatchLimit && table.IsEligible(l.collector.peer) && !isWitness {
		hints.Collector, hints.CollectorRoom = l.collector.peer, hints.BatchLimit-l.collector.count
	}
	return hints
}

func (l *leadership) recordBatch(receiver protocol.PeerID, count int) {
	hints := l.getHints()
	switch {
	case receiver == hints.Collector:
		l.collector.count += count
	case count <= hints.BatchLimit/2:
		// The collector passes its first batch on after one epoch, so later batches would not join it.
		lifetime := l.service.table.GetSettings().Epoch * 3 / 4
		l.collector = collector{peer: receiver, count: count, expiresAt: l.reactor.GetNow() + lifetime}
	}
}
