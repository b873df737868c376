package peer

import (
	"custody/internal/base/usage"
	"custody/internal/core/holder"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

func (p *Peer) recordHandoff(handoff holder.CompletedHandoff) {
	p.holdDuration.Record(handoff.HoldDuration, handoff.Count)
	p.overlap.Record(handoff.Overlap, handoff.Count)
}

func (p *Peer) handleGetPeerStatus(request reactor.Request, query *protocol.GetPeerStatus) {
	if p.tableSaver.isReductionDue() {
		p.answerAfterSave(request, func() { p.handleGetPeerStatus(request, query) })
		return
	}
	status := p.collectStatus(query.IncludeHistograms)
	p.recordStatusReport(&status)
	for _, id := range query.AbsentPeers {
		status.ObservedAbsenceStarts = append(status.ObservedAbsenceStarts, p.table.Peers.GetObservedAbsenceStart(id))
	}
	p.answerInBackground(request, func() (protocol.Message, error) {
		p.addProcessCounters(&status)
		if query.IncludeHistograms {
			status.Process.Usage = listUsageCounters()
		}
		return &status, nil
	})
}

// collectStatus returns the part of the status that is in memory. It must be called inside an event.
func (p *Peer) collectStatus(includeHistograms bool) protocol.PeerStatus {
	copies, replicas := p.node.Holder.GetStatus(), p.node.Witness.GetStatus()
	status := protocol.PeerStatus{
		Record:            p.node.Gossip.GetSelf(),
		IsEvacuating:      p.node.IsEvacuating(),
		IsEmpty:           p.isSafe(),
		RefusalReason:     p.node.Holder.GetRefusalReason(),
		StateSince:        p.stateSince,
		Time:              p.host.Reactor.Clock.GetWallTime(),
		StartedAt:         p.startedAt,
		CertificateExpiry: protocol.NewTimestamp(p.disk.Identity.GetExpiry()),
		Witness: protocol.WitnessCounters{
			ReplicaCount: replicas.ReplicaCount, LeaderCount: replicas.LeaderCount,
			ElectionCount: replicas.ElectionCount, ReplacementCount: replicas.ReplacementCount, RetiredCount: replicas.RetiredCount,
			WaitingCount: replicas.WaitingCount, AwaitedPeers: replicas.AwaitedPeers, UntrustedCount: replicas.UntrustedCount,
			DisqualifiedCount: replicas.DisqualifiedCount,
		},
		Holder: protocol.HolderCounters{
			CopyCount: copies.CopyCount, ByteCount: copies.ByteCount, AvailableByteCount: p.getAvailableBytes(),
			ParityCount: copies.ParityCount, ParityByteCount: copies.ParityByteCount,
			UnconfirmedCount: copies.UnconfirmedCount, DamagedCount: len(copies.Damaged),
			ActiveHandoffCount: copies.ActiveHandoffCount, BlockedGroupCount: copies.BlockedGroupCount,
			LacksReceiver: copies.LacksReceiver, UploadRate: copies.UploadRate, OldestHoldDuration: copies.OldestHoldDuration,
			SentCount: copies.SentCount, ReceivedCount: copies.ReceivedCount, SentByteCount: copies.SentByteCount,
			WipedCount: copies.WipedCount, FailedHandoffCount: copies.FailedHandoffCount, FailureCounts: copies.FailureCounts[:],
			DownloadRate: copies.DownloadRate, HandoffPace: copies.HandoffPace, UplinkLimit: copies.UplinkLimit,
			ReadCount: p.node.Reads.GetCounters().ServedCount, RefusedReadCount: p.node.Reads.GetCounters().RefusedCount,
			ReadByteCount: p.node.Reads.GetCounters().ServedByteCount, OverdueCount: copies.OverdueCount,
			UnreadableCount: p.countUnreadableCopies(), BlockedOverdueCount: copies.BlockedOverdueCount, SpreadOverdueCount: copies.SpreadOverdueCount,
		},
	}
	if includeHistograms {
		status.HoldDuration, status.Overlap = p.holdDuration.Clone(), p.overlap.Clone()
	}
	return status
}

// addProcessCounters completes a status. It reads files, so it must be called outside an event.
func (p *Peer) addProcessCounters(status *protocol.PeerStatus) {
	network := p.host.Endpoint.GetStatistics()
	status.Process = getProcessUsage()
	status.Process.ConnectionCount = network.InboundCount + network.OutboundCount
	status.Process.NetworkSentByteCount = network.SentByteCount
	status.Process.NetworkReceivedByteCount = network.ReceivedByteCount
}

func listUsageCounters() (counters []protocol.UsageCounter) {
	for _, resource := range usage.Resources {
		for cause, count := range usage.GetCounts(resource) {
			counters = append(counters, protocol.UsageCounter{Resource: string(resource), Cause: cause, Count: count})
		}
	}
	return counters
}
