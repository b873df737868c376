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

func (p *placer) getHints() *protocol.PlacementHints {
	table, stored := p.table, p.leader.GetLedger().GetRecords()
	// Object IDs are uniform, so this group stands for every other in the estimate of a peer's fair load.
	eligibleCount, archiveObjectCount := table.Peers.GetEligibleCount(), stored.GetObjectCount()*table.GetArchive().GroupCount
	fairLoad := archiveObjectCount / max(1, eligibleCount)
	// The margin keeps most batches of uneven objects below MaxBatchSize.
	sizeLimit := int(protocol.MaxBatchSize * 3 / 4 / stored.GetMeanObjectSize())
	hints := &protocol.PlacementHints{
		FairLoad: fairLoad, FairByteCount: int64(archiveObjectCount) * stored.GetMeanObjectSize() / int64(max(1, eligibleCount)),
		EligibleCount: eligibleCount, BatchLimit: max(1, min(fairLoad/minBatchesPerPeer, sizeLimit, protocol.MaxBatchCount)),
	}
	isWitness := p.leader.GetGroupConfig().HasPeer(p.collector.peer)
	if p.reactor.GetNow() < p.collector.expiresAt && p.collector.count < hints.BatchLimit && table.Peers.IsEligible(p.collector.peer) && !isWitness {
		hints.Collector, hints.CollectorRoom = p.collector.peer, hints.BatchLimit-p.collector.count
	}
	return hints
}

func (p *placer) recordBatch(receiver protocol.PeerID, count int) {
	hints := p.getHints()
	switch {
	case receiver == hints.Collector:
		p.collector.count += count
	case count <= hints.BatchLimit/2:
		// The collector passes its first batch on after one epoch, so later batches would not join it.
		lifetime := p.table.Orders.GetSettings().Epoch * 3 / 4
		p.collector = collector{peer: receiver, count: count, expiresAt: p.reactor.GetNow() + lifetime}
	}
}
