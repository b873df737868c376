package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"custody/client"
	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

// markerGroup has the bucket markers, as its first records.
const markerGroup protocol.GroupID = 0

// MarkerEpochs has the epoch of each bucket marker. While the version of a marker is unchanged, each handoff adds one to its epoch.
type MarkerEpochs map[MarkerVersion]uint64

// MarkerVersion identifies one version of a bucket marker.
type MarkerVersion struct {
	Object  protocol.ObjectID
	Version protocol.Version
}

// CountHandoffsSince returns the part of the growth of Status.HandoffCount since an earlier survey that moved no document.
func (m MarkerEpochs) CountHandoffsSince(earlier MarkerEpochs) (handoffCount uint64) {
	for marker, epoch := range m {
		if earlierEpoch, isKnown := earlier[marker]; isKnown && epoch > earlierEpoch {
			handoffCount += epoch - earlierEpoch
		}
	}
	return handoffCount
}

// sweepDocuments is sweepPeerUse without the bucket markers in its object counts.
// It reads the markers at the start of the sweep, when their group is asked too, so that both answers describe the same moment.
func (a *Admin) sweepDocuments(ctx context.Context, excluded []protocol.PeerID) (*groupSweep, MarkerEpochs, error) {
	maxHoldDuration := a.GetSettings().GetEpoch() + protocol.GracePeriod
	var pages []*protocol.RecordPage
	var reader sync.WaitGroup
	reader.Go(func() { pages = a.readMarkerPages(ctx, maxHoldDuration, excluded) })
	sweep, err := a.sweepGroups(ctx, protocol.GetGroupStatus{IncludeHolders: true, IncludeTransfers: true, ExcludedHolders: excluded})
	reader.Wait()
	epochs := MarkerEpochs{}
	if err != nil || !sweep.groups[markerGroup].HasMajority {
		return sweep, epochs, err
	}
	group := sweep.groups[markerGroup]
	for _, page := range pages {
		for index := range page.Records {
			record := &page.Records[index]
			epochs[MarkerVersion{record.Label.Object, record.Label.Version}] = record.Epoch
			sweep.subtractRecord(record, group, isRecordOverdue(page, index, group.leaderTime, maxHoldDuration))
		}
	}
	return sweep, epochs, nil
}

// readMarkerPages returns pages that have only markers. After a failure it returns those that it has, and the other markers count as documents.
func (a *Admin) readMarkerPages(ctx context.Context, maxHoldDuration time.Duration, excluded []protocol.PeerID) (pages []*protocol.RecordPage) {
	// A shallow page has one directory for each bucket in place of its documents, so it is small enough for a slow link.
	for page, err := range a.listRecords(ctx, markerGroup, protocol.ListRecords{Shallow: true, OmitDetails: true, MaxHoldDuration: maxHoldDuration, ExcludedHolders: excluded}) {
		if err != nil {
			break
		}
		if end := slices.IndexFunc(page.Records, func(record protocol.Record) bool { return !sealing.IsBucketMarker(record.Label.Object) }); end >= 0 {
			page.Records = page.Records[:end]
		}
		pages = append(pages, page)
		if !sealing.IsBucketMarker(page.Next) {
			break
		}
	}
	return pages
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
	decrementCounts(isDamaged && !group.IsRecovering && !record.IsDecodable, &load.lostCount)
	decrementCounts(isDamaged && record.IsDecodable, &load.decodableDamagedCount)
	decrementCounts(record.IsDecodable, &load.decodableCount)
	decrementCounts(!record.IsProtected, &s.totals.UnprotectedCount)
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
