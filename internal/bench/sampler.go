package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// pollConcurrency bounds the status calls in progress, to peers and to groups each.
const pollConcurrency = 2048

// sampler turns the cumulative counters of one shard's peers and groups into Intervals.
// What a peer or group does while it does not answer is counted when it answers again.
type sampler struct {
	admin     *admin.Admin
	shard     Shard
	createdAt protocol.Timestamp

	mutex  sync.Mutex
	peers  map[protocol.PeerID]*protocol.PeerStatus   // The latest replies.
	groups map[protocol.GroupID]*protocol.GroupStatus // The latest replies.
}

func newSampler(archive *admin.Admin, shard Shard) *sampler {
	return &sampler{
		admin: archive, shard: shard, createdAt: protocol.NewTimestamp(time.Now()),
		peers: map[protocol.PeerID]*protocol.PeerStatus{}, groups: map[protocol.GroupID]*protocol.GroupStatus{},
	}
}

// fillInterval adds what changed since the previous call. It returns within the interval's length.
func (s *sampler) fillInterval(ctx context.Context, interval *Interval) {
	callContext, cancel := context.WithTimeout(ctx, interval.Length*9/10)
	defer cancel()
	peers := slices.DeleteFunc(s.admin.ListKnownPeers(), func(peer admin.Peer) bool {
		return !s.shard.containsNumber(uint64(peer.ID)) || peer.State.IsRetired()
	})
	epoch := s.admin.GetSettings().GetEpoch()
	var sweeps sync.WaitGroup
	// A session also refreshes itself about every 10 s. Each refresh costs five peers a check, so many shards add none of their own.
	if s.shard == WholeArchive {
		sweeps.Go(func() { _ = s.admin.RefreshDirectory(callContext) }) // After a failure, new peers are found one Interval later.
	}
	sweeps.Go(func() {
		concurrency.VisitIndexes(ctx, len(peers), pollConcurrency, func(index int) {
			status, _ := s.admin.GetPeerStatus(callContext, peers[index].ID, protocol.GetPeerStatus{IncludeHistograms: true})
			s.addPeerStatus(interval, peers[index].ID, status)
		})
	})
	concurrency.VisitIndexes(ctx, s.shard.countShare(s.admin.GetArchive().GroupCount), pollConcurrency, func(rank int) {
		group := protocol.GroupID(s.shard.getIndex(rank))
		_, status, _ := s.admin.GetGroupStatus(callContext, group, protocol.GetGroupStatus{})
		s.addGroupStatus(interval, group, status, epoch)
	})
	sweeps.Wait()
}

// addGroupStatus takes a nil status for a group that did not answer.
func (s *sampler) addGroupStatus(interval *Interval, group protocol.GroupID, status *protocol.GroupStatus, epoch time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.groups[group]
	if previous != nil {
		interval.Flows.DueHandoffCount += float64(previous.ObjectCount) * computeRatio(interval.Length, epoch)
	}
	if status == nil {
		interval.Levels.GroupsWithoutMajority++
		return
	}
	s.groups[group] = status
	// The counters of a group that was recovered from an old replica go backwards.
	if previous != nil && status.HandoffCount >= previous.HandoffCount && status.HandoffByteCount >= previous.HandoffByteCount {
		interval.Flows.HandoffCount += status.HandoffCount - previous.HandoffCount
		interval.Flows.HandoffByteCount += status.HandoffByteCount - previous.HandoffByteCount
	}
	parity := &status.Parity
	if previous != nil {
		interval.Flows.DerivedByteCount += max(parity.DerivedByteCount, previous.Parity.DerivedByteCount) - previous.Parity.DerivedByteCount
		interval.Flows.RebuiltCount += max(parity.RebuiltCount, previous.Parity.RebuiltCount) - previous.Parity.RebuiltCount
	}
	levels := Levels{
		ObjectCount: status.ObjectCount, OverdueCount: status.OverdueCount, PendingTransferCount: status.PendingTransferCount,
		DocumentByteCount: status.ByteCount, ParityByteCount: parity.ByteCount, UnprotectedCount: parity.UnprotectedCount, DegradedStripeCount: parity.DegradedStripeCount,
	}
	if status.ObjectCount > 0 {
		levels.OldestHoldDuration = status.Time.Sub(status.OldestHeldSince)
	}
	interval.Levels.addTotals(&levels)
}

// addPeerStatus takes a nil status for a peer that did not answer.
func (s *sampler) addPeerStatus(interval *Interval, peer protocol.PeerID, status *protocol.PeerStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if status == nil {
		interval.Levels.UnreachablePeerCount++
		return
	}
	previous := s.peers[peer]
	s.peers[peer] = status
	switch {
	case previous == nil && status.StartedAt < s.createdAt:
		previous = status // Part of its counters predates the run.
	case previous == nil:
		previous = new(protocol.PeerStatus)
	case previous.StartedAt != status.StartedAt:
		previous = new(protocol.PeerStatus)
		interval.Flows.PeerRestartCount++
	}
	interval.Flows.addTotals(getPeerFlows(previous, status))
	interval.Levels.addTotals(getPeerLevels(status))
}

func getPeerFlows(previous, current *protocol.PeerStatus) *Flows {
	flows := &Flows{
		FailedHandoffCount: current.Holder.FailedHandoffCount - previous.Holder.FailedHandoffCount,
		ElectionCount:      current.Witness.ElectionCount - previous.Witness.ElectionCount,
		ReplacementCount:   current.Witness.ReplacementCount - previous.Witness.ReplacementCount,
		CPUTime:            current.Process.CPUTime - previous.Process.CPUTime,
		NetworkByteCount:   current.Process.NetworkSentByteCount - previous.Process.NetworkSentByteCount,
		ReadByteCount:      current.Holder.ReadByteCount - previous.Holder.ReadByteCount,
		DiskByteCount:      current.Process.DiskWrittenByteCount - previous.Process.DiskWrittenByteCount,
		Usage:              subtractUsage(previous.Process.Usage, current.Process.Usage),
		HoldDuration:       current.HoldDuration.Clone(),
		Overlap:            current.Overlap.Clone(),
	}
	flows.HoldDuration.Subtract(previous.HoldDuration)
	flows.Overlap.Subtract(previous.Overlap)
	return flows
}

func getPeerLevels(status *protocol.PeerStatus) *Levels {
	resident, connectionCount := status.Process.ResidentByteCount, int64(status.Process.ConnectionCount)
	levels := &Levels{
		ReachablePeerCount: 1, ResidentByteCount: resident, MaxResidentByteCount: resident,
		ConnectionCount: connectionCount, MaxConnectionCount: connectionCount, OldestRunningHoldDuration: status.Holder.OldestHoldDuration,
	}
	if status.Witness.ReplicaCount == 0 {
		levels.MaxHolderConnectionCount = connectionCount
	}
	if copyCount := int64(status.Holder.CopyCount); !status.IsEvacuating {
		levels.ActivePeerCount, levels.CopyCount, levels.MaxCopyCount = 1, copyCount, copyCount
		levels.HeldByteCount = status.Holder.ByteCount
		if status.Record.Reachability.IsOutboundOnly {
			levels.OutboundOnlyByteCount = status.Holder.ByteCount
		}
	} else if !status.IsEmpty {
		levels.EvacuatingPeerCount = 1
	}
	return levels
}
