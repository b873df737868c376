package admin

import (
	"context"
	"time"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

// subtractBucketMarkers removes the records that are not documents from the counts of sweep. They are the first ones of the first group.
func (a *Admin) subtractBucketMarkers(ctx context.Context, sweep *groupSweep) {
	group := sweep.groups[0]
	if group.ObjectCount == 0 {
		return
	}
	for page, err := range a.listRecords(ctx, group.ID, protocol.ListRecords{OmitDetails: true}) {
		for index := 0; err == nil && index < len(page.Records); index++ {
			record := &page.Records[index]
			if !sealing.IsBucketMarker(record.Label.Object) {
				return
			}
			sweep.subtractRecord(record, group, a.GetSettings().GetEpoch()+protocol.GracePeriod)
		}
	}
}

// subtractRecord keeps each count at or above zero, because the record may have changed since the sweep.
func (s *groupSweep) subtractRecord(record *protocol.Record, group Group, maxHoldDuration time.Duration) {
	decrementCounts := func(isCounted bool, counts ...*int64) {
		for _, count := range counts {
			*count = max(*count-int64(countIf(isCounted)), 0)
		}
	}
	load, isDamaged := s.loads[record.GetHolder()], record.Damage != protocol.CodeOK
	decrementCounts(true, &s.totals.ObjectCount, &load.objectCount)
	isOverdue := group.leaderTime.Sub(record.HeldSince) > maxHoldDuration
	decrementCounts(isOverdue, &s.totals.OverdueCount, &load.overdueCount)
	decrementCounts(isOverdue && !isDamaged && !isOverwrittenOnHolder(record), &load.unchangedOverdueCount)
	decrementCounts(isDamaged, &s.totals.DamagedCount, &load.damagedCount)
	decrementCounts(isDamaged && !group.IsRecovering, &load.lostCount)
	s.loads[record.GetHolder()] = load
}
