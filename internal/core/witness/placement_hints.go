package witness

import (
	"slices"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// minBatchesPerPeer caps a batch at this fraction of a peer's fair load, so that batching cannot concentrate objects.
const minBatchesPerPeer = 8

// collector is the receiver of the group's last small batch of one class. Later small batches
// of that class go to it too, and then leave it together as one full batch.
type collector struct {
	class     protocol.BatchClass
	peer      protocol.PeerID
	count     int
	expiresAt reactor.Instant
	// Until trustedUntil a store goes to the collector without an offer, because it has just accepted one.
	trustedUntil reactor.Instant
}

// estimateLoads returns the hints without collectors.
func (p *placer) estimateLoads() *protocol.PlacementHints {
	table, settings, stored := p.table, p.table.Orders.GetSettings(), p.leader.GetLedger().GetRecords()
	// The IDs of documents are uniform, so this group stands for every other in the estimate of a peer's fair load.
	// The chunks of a document are all in one group, so their bytes and their share of the parity count once. Holders correct that from their samples.
	eligibleCount, groupCount := table.Peers.GetEligibleCount(), table.GetArchive().GroupCount
	fairLoad := stored.GetDocumentCount() * groupCount / max(1, eligibleCount)
	documentBytes, chunkBytes := int64(stored.GetDocumentCount())*stored.GetMeanDocumentSize(), stored.GetChunkByteCount()
	movedBytes := documentBytes + chunkBytes - stored.GetRestingByteCount(settings.Epoch) + settings.GetLoad(protocol.BatchClass{Kind: protocol.KindParity}, stored.GetParityByteCount())
	movedChunkBytes := int64(float64(movedBytes) * float64(chunkBytes) / float64(max(1, documentBytes+chunkBytes)))
	// The margin keeps most batches of uneven objects below MaxBatchSize.
	sizeLimit := int(protocol.MaxBatchSize * 3 / 4 / stored.GetMeanDocumentSize())
	return &protocol.PlacementHints{
		// A stopping peer averages FairLoad over the groups.
		FairLoad:      (stored.GetDocumentCount() + stored.GetChunkCount()) * groupCount / max(1, eligibleCount),
		FairByteCount: ((movedBytes-movedChunkBytes)*int64(groupCount) + movedChunkBytes) / int64(max(1, eligibleCount)),
		EligibleCount: eligibleCount, BatchLimit: max(1, min(fairLoad/minBatchesPerPeer, sizeLimit, protocol.MaxBatchCount)),
	}
}

func (p *placer) getHints() *protocol.PlacementHints {
	hints := p.estimateLoads()
	for _, known := range p.collectors {
		switch freeSlotCount := hints.BatchLimit - known.count; {
		case !p.isCollecting(known, hints.BatchLimit):
		case known.class.Slots == 0:
			hints.Collector, hints.CollectorRoom = known.peer, freeSlotCount
		default:
			hints.ClassCollectors = append(hints.ClassCollectors, protocol.ClassCollector{Class: known.class, Peer: known.peer, Room: freeSlotCount})
		}
	}
	return hints
}

func (p *placer) isCollecting(c *collector, batchLimit int) bool {
	return p.reactor.GetNow() < c.expiresAt && c.count < batchLimit && p.table.Peers.IsEligible(c.peer) && !p.leader.GetGroupConfig().HasPeer(c.peer)
}

// getCollector adds an expired collector if class has none. Without placement classes, one collector serves both kinds.
func (p *placer) getCollector(class protocol.BatchClass) *collector {
	if class.Slots == 0 {
		class = protocol.BatchClass{}
	}
	index := slices.IndexFunc(p.collectors, func(known *collector) bool { return known.class == class })
	if index < 0 {
		index, p.collectors = len(p.collectors), append(p.collectors, &collector{class: class})
	}
	return p.collectors[index]
}

// recordBatch takes a transfer of count objects, of which first is one.
func (p *placer) recordBatch(receiver protocol.PeerID, first protocol.ObjectID, count int) {
	settings, batchLimit := p.table.Orders.GetSettings(), p.estimateLoads().BatchLimit
	switch current := p.getCollector(settings.GetBatchClass(first)); {
	case receiver == current.peer && p.isCollecting(current, batchLimit):
		current.count += count
	case count <= batchLimit*3/4: // Of two batches that fit together, either may then move first.
		// The collector passes its first batch on after one epoch, so later batches would not join it.
		lifetime := settings.GetEpochOf(settings.GetBatchClass(first)) * 3 / 4
		*current = collector{class: current.class, peer: receiver, count: count, expiresAt: p.reactor.GetNow() + lifetime}
	}
}
