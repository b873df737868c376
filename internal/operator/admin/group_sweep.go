package admin

import (
	"context"
	"slices"
	"sync"

	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/core/witness"
	"custody/internal/protocol"
)

// ListGroups asks every group once, and returns them in ID order.
func (a *Admin) ListGroups(ctx context.Context) ([]Group, error) {
	sweep, err := a.sweepGroups(ctx, protocol.GetGroupStatus{})
	return sweep.groups, err
}

// ListTransfers returns the pending transfers, oldest first, and the number of groups that did not answer.
func (a *Admin) ListTransfers(ctx context.Context) (transfers []Transfer, groupsWithoutMajority int, err error) {
	sweep, err := a.sweepGroups(ctx, protocol.GetGroupStatus{IncludeTransfers: true})
	return sweep.transfers, sweep.totals.GroupsWithoutMajority, err
}

// groupSweep accumulates one GroupStatus per group.
type groupSweep struct {
	mutex       sync.Mutex
	totals      Status
	groups      []Group
	loads       map[protocol.PeerID]holderLoad
	transfers   []Transfer
	leaderTimes []protocol.Timestamp

	hasProtectedDocument bool
}

func (a *Admin) sweepGroups(ctx context.Context, query protocol.GetGroupStatus) (*groupSweep, error) {
	ids := a.GetArchive().ListGroupIDs()
	sweep := &groupSweep{
		totals: Status{GroupCount: len(ids)},
		groups: make([]Group, len(ids)), loads: map[protocol.PeerID]holderLoad{},
	}
	err := concurrency.VisitItems(ctx, ids, groupConcurrency, func(ctx context.Context, _ int, id protocol.GroupID) error {
		group, status, err := a.GetGroupStatus(ctx, id, query)
		if err != nil && protocol.GetCode(err) != protocol.CodeNoMajority {
			return err
		}
		sweep.addGroup(group, status)
		return nil
	})
	sweep.totals.ToleratedFailureCount = slices.MinFunc(sweep.groups, func(left, right Group) int {
		return left.ToleratedFailureCount - right.ToleratedFailureCount
	}).ToleratedFailureCount
	slices.SortFunc(sweep.transfers, func(left, right Transfer) int { return left.PreparedAt.Compare(right.PreparedAt) })
	return sweep, err
}

// addGroup includes one group. status is nil if the group has no majority.
func (s *groupSweep) addGroup(group Group, status *protocol.GroupStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.groups[group.ID] = group
	totals := &s.totals
	totals.IsPartial = totals.IsPartial || status == nil || status.Recovering
	if status == nil {
		totals.GroupsWithoutMajority++
		return
	}
	s.leaderTimes = append(s.leaderTimes, status.Time)
	totals.ObjectCount += status.ObjectCount
	totals.ByteCount += status.ByteCount
	totals.HandoffCount += status.HandoffCount
	totals.HandoffByteCount += status.HandoffByteCount
	totals.OverdueCount += status.OverdueCount
	totals.DamagedCount += status.DamagedCount
	totals.PendingTransferCount += status.PendingTransferCount
	totals.UnconfirmedWipeCount += status.UnconfirmedWipeCount
	totals.LongestHoldDurationSeconds = max(totals.LongestHoldDurationSeconds, group.LongestHoldDurationSeconds)
	totals.DegradedGroupCount += countIf(group.IsDegraded)
	totals.RecoveringGroupCount += countIf(status.Recovering)
	s.addParity(status)
	totals.addChunks(&status.Chunks)
	for _, load := range status.Holders {
		s.loads[load.Holder] = s.loads[load.Holder].addGroupLoad(load, status.Recovering)
	}
	for _, unlisted := range status.Chunks.Unlisted {
		load := s.loads[unlisted.Holder]
		if load.unlistedChunkCount += unlisted.Count; !status.Recovering {
			load.lostCount -= unlisted.DamagedCount
		}
		s.loads[unlisted.Holder] = load
	}
	for _, holder := range status.KeptHolders {
		load := s.loads[holder]
		load.keptCount++
		s.loads[holder] = load
	}
	for _, holder := range status.DisputeHolders {
		load := s.loads[holder]
		load.disputedCount++
		s.loads[holder] = load
	}
	for _, pending := range status.Transfers {
		s.transfers = append(s.transfers, Transfer{
			Group: group.ID, ID: pending.ID, IsStore: pending.IsStore, IsDerivation: !pending.IsStore && pending.Sender == 0, Sender: pending.Sender, Receiver: pending.Receiver,
			ObjectCount: pending.ObjectCount, PreparedAt: pending.PreparedAt.GetTime(),
		})
	}
}

func (s *groupSweep) addParity(status *protocol.GroupStatus) {
	totals, parity := &s.totals, &status.Parity
	totals.UnprotectedCount += parity.UnprotectedCount
	totals.WeakCount += parity.WeakCount
	totals.UndispersedCount += parity.UndispersedCount
	totals.StripeCount += parity.StripeCount
	totals.DegradedStripeCount += parity.DegradedStripeCount
	totals.ParityCount += parity.ObjectCount
	totals.ParityByteCount += parity.ByteCount
	totals.RebuiltCount += parity.RebuiltCount
	if parity.UnprotectedCount-parity.WeakCount+parity.UndispersedCount < status.ObjectCount && (!s.hasProtectedDocument || parity.ToleratedLossCount < totals.ToleratedLossCount) {
		s.hasProtectedDocument, totals.ToleratedLossCount = true, parity.ToleratedLossCount
	}
}

// GetGroupStatus asks one group. With an error, the GroupStatus is nil and the Group still names the known witnesses.
func (a *Admin) GetGroupStatus(ctx context.Context, id protocol.GroupID, query protocol.GetGroupStatus) (Group, *protocol.GroupStatus, error) {
	status, err := callGroup[*protocol.GroupStatus](ctx, a, id, &query)
	route := a.getGroupConfig(id)
	group := Group{ID: id, Generation: route.Position.GetGeneration()}
	for _, member := range route.Members {
		if member.IsLearner {
			group.Learners = append(group.Learners, member.Peer)
		} else {
			group.Witnesses = append(group.Witnesses, member.Peer)
		}
	}
	if err != nil {
		return group, nil, err
	}
	if status.Format < protocol.FormatVersioned {
		// Such a group has no parity, and its leader may be of a release that omits these counts.
		status.Parity.UnprotectedCount = status.ObjectCount
		for index := range status.Holders {
			status.Holders[index].UndecodableCount = status.Holders[index].ObjectCount
		}
	}
	group.Leader, group.HasMajority, group.Term = new(a.session.GetLeader(id)), true, status.Term
	group.ReachableVoterCount, group.IsRecovering, group.leaderTime = status.ReachableVoterCount, status.Recovering, status.Time
	group.ObjectCount, group.OverdueCount, group.PendingTransferCount = status.ObjectCount, status.OverdueCount, status.PendingTransferCount
	group.orphanedChunkCount, group.lacksSourceReplica = status.Chunks.OrphanedCount, status.LacksSourceReplica
	group.hasKeptCopy, group.FormatVersion = len(status.KeptHolders) > 0, status.Format
	group.disputeHolders, group.parity = status.DisputeHolders, status.Parity
	if status.ObjectCount > 0 {
		group.LongestHoldDurationSeconds = max(status.Time.Sub(status.OldestHeldSince), 0).Seconds()
	}
	fullVoterCount := readTable(a, func(table *directory.Table) int {
		return witness.ChooseVoterCount(table, table.Peers.GetDialableCount(), len(group.Witnesses))
	})
	group.setFailureTolerance(a.countImpairedVoters(group.Witnesses), fullVoterCount)
	return group, status, nil
}

// votingFaults keep a witness from writing its log, or from connecting to a new leader.
var votingFaults = []protocol.RefusalReason{protocol.RefusalHungDisk, protocol.RefusalUnwritableDisk, protocol.RefusalCannotDial}

// countImpairedVoters counts the voters that may answer the present leader, but on which another majority cannot depend.
func (a *Admin) countImpairedVoters(voters []protocol.PeerID) int {
	return readTable(a, func(table *directory.Table) (count int) {
		for _, id := range voters {
			record, _ := table.Peers.GetPeer(id)
			count += countIf(table.Orders.IsRevoked(id) || table.Peers.IsOutboundOnly(id) || slices.Contains(votingFaults, record.Fault))
		}
		return count
	})
}

// setFailureTolerance compares g with a group of fullVoterCount sound voters.
func (g *Group) setFailureTolerance(impairedVoterCount, fullVoterCount int) {
	soundCount := min(g.ReachableVoterCount, len(g.Witnesses)-impairedVoterCount)
	g.ToleratedFailureCount = max(soundCount-(len(g.Witnesses)/2+1), 0)
	g.IsDegraded = soundCount < fullVoterCount || g.ToleratedFailureCount < (fullVoterCount-1)/2
}
