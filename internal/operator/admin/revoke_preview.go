package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"custody/internal/access/sealing"
	"custody/internal/base/concurrency"
	"custody/internal/protocol"
)

// RevocationPreview is what the forced revocation of one ID would give up.
type RevocationPreview struct {
	Revocation
	Documents  []RecordedCopy `json:"documents"`
	KeptCopies []RecordedCopy `json:"kept_copies"`
	// IncompleteGroups have no majority or are recovering, so a peer may hold further documents of them.
	IncompleteGroups []protocol.GroupID `json:"incomplete_groups"`
}

// PreviewRevocations changes nothing. Its results are in ID order.
func (a *Admin) PreviewRevocations(ctx context.Context, ids []protocol.PeerID) ([]RevocationPreview, error) {
	ids = sortIDs(ids)
	revocations, err := a.describeRevocations(ids)
	if err = cmp.Or(a.checkAdministrator(), err); err != nil || len(ids) == 0 {
		return nil, err
	}
	var mutex sync.Mutex
	var documents, keptCopies []RecordedCopy
	incompleteGroups := []protocol.GroupID{}
	err = concurrency.VisitItems(ctx, a.GetArchive().ListGroupIDs(), limitToCores(groupConcurrency), func(ctx context.Context, _ int, group protocol.GroupID) error {
		current, kept, isComplete, err := a.listHeldCopies(ctx, group, ids)
		mutex.Lock()
		defer mutex.Unlock()
		if documents, keptCopies = append(documents, current...), append(keptCopies, kept...); !isComplete {
			incompleteGroups = append(incompleteGroups, group)
		}
		if protocol.GetCode(err) == protocol.CodeNoMajority {
			return nil
		}
		return err
	})
	slices.Sort(incompleteGroups)
	previews, documentsByIndex, keptByIndex := make([]RevocationPreview, len(ids)), splitByHolder(documents, ids), splitByHolder(keptCopies, ids)
	for index, revocation := range revocations {
		previews[index] = RevocationPreview{revocation, documentsByIndex[index], keptByIndex[index], incompleteGroups}
	}
	return previews, err
}

// splitByHolder returns the copies of each of the sorted holders, ordered by name.
func splitByHolder(copies []RecordedCopy, holders []protocol.PeerID) [][]RecordedCopy {
	slices.SortFunc(copies, func(left, right RecordedCopy) int { return cmp.Compare(left.Name, right.Name) })
	lists := slices.Repeat([][]RecordedCopy{{}}, len(holders))
	for _, held := range copies {
		index, _ := slices.BinarySearch(holders, held.Holder)
		lists[index] = append(lists[index], held)
	}
	return lists
}

// listHeldCopies returns the copies of documents that a group records on the sorted holders.
func (a *Admin) listHeldCopies(ctx context.Context, group protocol.GroupID, holders []protocol.PeerID) (current, kept []RecordedCopy, isComplete bool, err error) {
	_, status, err := a.GetGroupStatus(ctx, group, protocol.GetGroupStatus{IncludeHolders: true})
	if err != nil {
		return nil, nil, false, err
	}
	isSelected := func(holder protocol.PeerID) bool { return containsID(holders, holder) }
	var query protocol.ListRecords
	loads := slices.DeleteFunc(status.Holders, func(load protocol.HolderLoad) bool { return !isSelected(load.Holder) })
	if len(loads) == 1 {
		query.Holder = loads[0].Holder
	}
	if len(loads) > 0 {
		current, err = a.listRecordedCopies(ctx, group, query, isSelected)
	}
	if err == nil && slices.ContainsFunc(status.KeptHolders, isSelected) {
		kept, err = a.listRecordedCopies(ctx, group, protocol.ListRecords{ListsKept: true}, isSelected)
	}
	isMarker := func(held RecordedCopy) bool { return sealing.IsBucketMarker(held.ref.Object) }
	return slices.DeleteFunc(current, isMarker), slices.DeleteFunc(kept, isMarker), err == nil && !status.Recovering, err
}
