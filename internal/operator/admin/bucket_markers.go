package admin

import (
	"context"

	"custody/client"
	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

// subtractBucketMarkers removes the records that are not documents from the counts of sweep. They are the first ones of the first group.
func (a *Admin) subtractBucketMarkers(ctx context.Context, sweep *groupSweep) {
	group := sweep.groups[0]
	if group.ObjectCount == 0 {
		return
	}
	maxHoldDuration := a.GetSettings().GetEpoch() + protocol.GracePeriod
	for page, err := range a.listRecords(ctx, group.ID, protocol.ListRecords{OmitDetails: true, MaxHoldDuration: maxHoldDuration}) {
		for index := 0; err == nil && index < len(page.Records); index++ {
			record := &page.Records[index]
			if !sealing.IsBucketMarker(record.Label.Object) {
				return
			}
			sweep.subtractRecord(record, group, isRecordOverdue(page, index, group.leaderTime, maxHoldDuration))
		}
	}
}

// subtractRecord keeps each count at or above zero, because the record may have changed since the sweep.
func (s *groupSweep) subtractRecord(record *protocol.Record, group Group, isOverdue bool) {
	decrementCounts := func(isCounted bool, counts ...*int64) {
		for _, count := range counts {
			*count = max(*count-int64(countIf(isCounted)), 0)
		}
	}
	load, isDamaged := s.loads[record.GetHolder()], record.Damage != protocol.CodeOK
	decrementCounts(true, &s.totals.ObjectCount, &load.objectCount)
	decrementCounts(isOverdue, &s.totals.OverdueCount, &load.overdueCount)
	decrementCounts(isOverdue && !isDamaged && !isOverwrittenOnHolder(record), &load.unchangedOverdueCount)
	decrementCounts(isDamaged, &s.totals.DamagedCount, &load.damagedCount)
	decrementCounts(isDamaged && !group.IsRecovering, &load.lostCount)
	s.loads[record.GetHolder()] = load
}

// repairBucketMarkers keeps a lost marker, which can never move, from blocking an evacuation. After a failure its holder still counts as not empty.
func (a *Admin) repairBucketMarkers(ctx context.Context) {
	if writer, err := client.NewFromSession(a.session, a.profile.SealingKey, client.Options{}); err == nil {
		defer writer.Close()
		_ = writer.RepairBuckets(ctx)
	}
}

// collectEvacuationStatuses is collectPeerStatuses, followed by repairBucketMarkers if a peer reports damage.
func (a *Admin) collectEvacuationStatuses(ctx context.Context, ids []protocol.PeerID) (map[protocol.PeerID]*protocol.PeerStatus, error) {
	statuses, err := a.collectPeerStatuses(ctx, ids)
	for _, status := range statuses {
		if status.Holder.DamagedCount > 0 {
			a.repairBucketMarkers(ctx)
			break
		}
	}
	return statuses, err
}
