package admin

import (
	"context"
	"slices"

	"custody/internal/access/sealing"
	"custody/internal/base/concurrency"
	"custody/internal/protocol"
)

// Losses describes the documents after the loss of some peers.
type Losses struct {
	// ExposedCount documents have a sealed copy on those peers, whether or not parity has rebuilt them elsewhere.
	ExposedCount int64 `json:"exposed_count"`
	// RebuildingCount documents of those peers are read through parity, until the groups have rebuilt them.
	RebuildingCount  int64             `json:"rebuilding_count"`
	UnreachablePeers []protocol.PeerID `json:"unreachable_peers"` // They are not retired, and may return.
	// UncheckedGroups have no majority, so no count or list covers their documents.
	UncheckedGroups []protocol.GroupID `json:"unchecked_groups"`
	// GroupsWithoutLedger were last rebuilt without a surviving witness, so no count or list has their lost documents.
	GroupsWithoutLedger []protocol.GroupID `json:"groups_without_ledger"`
	// Waiting documents cannot be read now, but UnreachablePeers have, or may have, their current or former copies, or enough shards.
	Waiting []RecordedCopy `json:"waiting"`
	// Lost documents cannot be read even if all UnreachablePeers return.
	Lost []RecordedCopy `json:"lost"`
}

// ListLosses asks every peer and group. lostPeers must be revoked. Any document of incompleteGroups may be found on a peer that their recoveries have not asked.
func (a *Admin) ListLosses(ctx context.Context, lostPeers []protocol.PeerID, incompleteGroups []protocol.GroupID) (*Losses, error) {
	a.repairBucketMarkers(ctx)
	survey, err := a.SurveyArchive(ctx)
	if err != nil {
		return nil, err
	}
	losses := &Losses{UnreachablePeers: []protocol.PeerID{}, UncheckedGroups: []protocol.GroupID{}, GroupsWithoutLedger: []protocol.GroupID{}}
	for _, group := range survey.Groups {
		if group.lacksSourceReplica {
			losses.GroupsWithoutLedger = append(losses.GroupsWithoutLedger, group.ID)
		}
	}
	for index := range survey.Peers {
		switch peer := &survey.Peers[index]; {
		case containsID(lostPeers, peer.ID):
			losses.ExposedCount, losses.RebuildingCount = losses.ExposedCount+peer.ObjectCount+peer.RebuiltCopyCount, losses.RebuildingCount+peer.DecodableCount
		case !peer.IsReachable && !peer.State.IsRetired():
			losses.UnreachablePeers = append(losses.UnreachablePeers, peer.ID)
		}
	}
	query := protocol.ListRecords{ListsUnreadable: true, ExcludedHolders: listSilentPeers(survey.Peers)}
	groupLosses := make([]Losses, len(survey.Groups))
	err = concurrency.VisitItems(ctx, survey.Groups, groupConcurrency, func(ctx context.Context, index int, group Group) (err error) {
		if group.HasMajority {
			groupLosses[index], err = a.listGroupLosses(ctx, group.ID, query, losses.UnreachablePeers, slices.Contains(incompleteGroups, group.ID))
		}
		if !group.HasMajority || protocol.GetCode(err) == protocol.CodeNoMajority {
			groupLosses[index], err = Losses{UncheckedGroups: []protocol.GroupID{group.ID}}, nil
		}
		return err
	})
	for _, found := range groupLosses {
		losses.UncheckedGroups = append(losses.UncheckedGroups, found.UncheckedGroups...)
		losses.Waiting, losses.Lost = append(losses.Waiting, found.Waiting...), append(losses.Lost, found.Lost...)
	}
	losses.Waiting, losses.Lost = sortByName(losses.Waiting), sortByName(losses.Lost)
	return losses, err
}

// listGroupLosses sets only Waiting and Lost. A leader of an earlier release ignores query.ListsUnreadable, and has no parity.
func (a *Admin) listGroupLosses(
	ctx context.Context, group protocol.GroupID, query protocol.ListRecords, unreachablePeers []protocol.PeerID, isIncomplete bool,
) (losses Losses, err error) {
	var waiting, lost []protocol.Record
	for page, err := range a.listRecords(ctx, group, query) {
		if err != nil {
			return losses, err
		}
		for index, record := range page.Records {
			isGone := record.Damage != protocol.CodeOK || a.isRetiredPeer(record.GetHolder())
			_, isRecoverable := slices.BinarySearch(page.RecoverableIndexes, index)
			switch {
			case sealing.IsBucketMarker(record.Label.Object):
			case isRecoverable, isGone && isIncomplete, !isGone && containsID(unreachablePeers, record.GetHolder()):
				waiting = append(waiting, record)
			case isGone:
				lost = append(lost, record)
			}
		}
	}
	if len(lost) > 0 {
		bound, err := a.fetchFormerCopyBound(ctx, group)
		if err != nil {
			return losses, err
		}
		lost = slices.DeleteFunc(lost, func(record protocol.Record) bool {
			mayHaveFormerCopy := bound.MayHaveFormerCopy(record.Label.Version)
			if mayHaveFormerCopy {
				waiting = append(waiting, record)
			}
			return mayHaveFormerCopy
		})
	}
	if losses.Waiting, err = a.DescribeRecords(waiting); err == nil {
		losses.Lost, err = a.DescribeRecords(lost)
	}
	return losses, err
}

// fetchFormerCopyBound also works with a leader of an earlier release, which applies no such bound itself.
func (a *Admin) fetchFormerCopyBound(ctx context.Context, group protocol.GroupID) (protocol.FormerCopyBound, error) {
	_, status, err := a.GetGroupStatus(ctx, group, protocol.GetGroupStatus{IncludeHolders: true})
	if err != nil {
		return 0, err
	}
	var formerHolders []protocol.FormerHolder
	for _, load := range status.Holders {
		formerHolders = append(formerHolders, protocol.FormerHolder{Holder: load.Holder, RebuiltCount: load.RebuiltCount, LastRebuild: load.LastRebuild})
	}
	return protocol.FindFormerCopyBound(formerHolders, a.isRetiredPeer), nil
}
