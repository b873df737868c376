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

// RevocationPreview is what the forced revocation of one ID would give up, in all groups.
type RevocationPreview struct {
	Revocation
	heldCopies
	// IncompleteGroups have no majority or are recovering, so a peer may hold further documents of them.
	IncompleteGroups []protocol.GroupID `json:"incomplete_groups"`
}

// heldCopies describes the copies that the groups record on one peer. Bucket markers are no documents, and are omitted.
type heldCopies struct {
	// DocumentCount and Documents have those that parity cannot decode without all previewed peers. Documents of other holders that
	// need the shards of those peers count for the first of them in their group.
	DocumentCount  int64 `json:"document_count"`
	DecodableCount int64 `json:"decodable_count"` // The other documents, which would be rebuilt.
	// RebuiltCopyCount counts the former copies of rebuilt documents. The archive does not need them, but they make the disk unsafe.
	RebuiltCopyCount int64          `json:"rebuilt_copy_count"`
	KeptCopyCount    int64          `json:"kept_copy_count"` // Includes the disputed copies, which KeptCopies omits because no group has their names.
	Documents        []RecordedCopy `json:"documents"`
	KeptCopies       []RecordedCopy `json:"kept_copies"`
}

// PreviewDetail selects how much PreviewRevocations reads.
type PreviewDetail uint8

// The values of PreviewDetail.
const (
	PreviewCounts PreviewDetail = iota // Documents and KeptCopies may be incomplete. The reply does not grow with the documents that parity decodes.
	PreviewNames                       // Documents and KeptCopies list every counted copy that has a record, ordered by name.
)

// PreviewRevocations changes nothing. Its results are in ID order.
func (a *Admin) PreviewRevocations(ctx context.Context, ids []protocol.PeerID, detail PreviewDetail) ([]RevocationPreview, error) {
	ids = sortIDs(ids)
	revocations, err := a.describeRevocations(ids)
	if err = cmp.Or(a.checkAdministrator(), err); err != nil || len(ids) == 0 {
		return nil, err
	}
	var mutex sync.Mutex
	heldByPeer, incompleteGroups := map[protocol.PeerID]heldCopies{}, []protocol.GroupID{}
	err = concurrency.VisitItems(ctx, a.GetArchive().ListGroupIDs(), groupConcurrency, func(ctx context.Context, _ int, group protocol.GroupID) error {
		heldInGroup, isComplete, err := a.findHeldCopies(ctx, group, ids, detail)
		mutex.Lock()
		defer mutex.Unlock()
		for id, held := range heldInGroup {
			heldByPeer[id] = heldByPeer[id].addCopies(*held)
		}
		if !isComplete {
			incompleteGroups = append(incompleteGroups, group)
		}
		if protocol.GetCode(err) == protocol.CodeNoMajority {
			return nil
		}
		return err
	})
	slices.Sort(incompleteGroups)
	previews := make([]RevocationPreview, len(ids))
	for index, revocation := range revocations {
		held := heldByPeer[revocation.ID]
		held.Documents, held.KeptCopies = sortByName(held.Documents), sortByName(held.KeptCopies)
		previews[index] = RevocationPreview{revocation, held, incompleteGroups}
	}
	return previews, err
}

func (h heldCopies) addCopies(other heldCopies) heldCopies {
	return heldCopies{
		DocumentCount: h.DocumentCount + other.DocumentCount, KeptCopyCount: h.KeptCopyCount + other.KeptCopyCount,
		DecodableCount: h.DecodableCount + other.DecodableCount, RebuiltCopyCount: h.RebuiltCopyCount + other.RebuiltCopyCount,
		Documents: append(h.Documents, other.Documents...), KeptCopies: append(h.KeptCopies, other.KeptCopies...),
	}
}

// sortByName never returns nil, so that JSON shows an empty list.
func sortByName(copies []RecordedCopy) []RecordedCopy {
	slices.SortFunc(copies, func(left, right RecordedCopy) int { return cmp.Compare(left.Name, right.Name) })
	return append([]RecordedCopy{}, copies...)
}

// getStatusWithout returns the status of a group as if the sorted holders were missing, and those of them that the group records.
// It names only the latter to the group, because holders can have millions of IDs.
func (a *Admin) getStatusWithout(ctx context.Context, group protocol.GroupID, holders []protocol.PeerID) (*protocol.GroupStatus, []protocol.PeerID, error) {
	query := protocol.GetGroupStatus{IncludeHolders: true}
	_, status, err := a.GetGroupStatus(ctx, group, query)
	if err != nil || status.Parity.StripeCount == 0 {
		return status, nil, err
	}
	for _, load := range status.Holders {
		if containsID(holders, load.Holder) {
			query.ExcludedHolders = append(query.ExcludedHolders, load.Holder)
		}
	}
	if len(query.ExcludedHolders) > 1 { // The load of one holder already assumes its own absence.
		_, status, err = a.GetGroupStatus(ctx, group, query)
	}
	return status, query.ExcludedHolders, err
}

// appendDependentDocuments adds the documents of other holders that need shards on the sorted excluded, unless listed has them as undecodable.
func (a *Admin) appendDependentDocuments(ctx context.Context, group protocol.GroupID, excluded []protocol.PeerID, listed []RecordedCopy) ([]RecordedCopy, error) {
	query := protocol.ListRecords{ListsUnreadable: true, ListsDependent: true, ExcludedHolders: excluded}
	dependent, err := a.listRecordedCopies(ctx, group, query, func(holder protocol.PeerID) bool { return !containsID(excluded, holder) })
	isCounted := map[protocol.ObjectID]bool{}
	for _, recorded := range listed {
		isCounted[recorded.ref.Object] = isCounted[recorded.ref.Object] || !recorded.isDecodable
	}
	for _, recorded := range dependent {
		if !isCounted[recorded.ref.Object] {
			recorded.Holder, recorded.isDecodable = excluded[0], false
			listed = append(listed, recorded)
		}
	}
	return listed, err
}

// findHeldCopies returns the copies that one group records on the sorted holders.
func (a *Admin) findHeldCopies(
	ctx context.Context, group protocol.GroupID, holders []protocol.PeerID, detail PreviewDetail,
) (heldByPeer map[protocol.PeerID]*heldCopies, isComplete bool, err error) {
	status, excluded, err := a.getStatusWithout(ctx, group, holders)
	if err != nil {
		return nil, false, err
	}
	heldByPeer = map[protocol.PeerID]*heldCopies{}
	getHeldCopies := func(holder protocol.PeerID) *heldCopies {
		heldByPeer[holder] = cmp.Or(heldByPeer[holder], &heldCopies{})
		return heldByPeer[holder]
	}
	isSelected := func(holder protocol.PeerID) bool { return containsID(holders, holder) }
	loads := slices.DeleteFunc(status.Holders, func(load protocol.HolderLoad) bool { return !isSelected(load.Holder) })
	for _, load := range loads {
		getHeldCopies(load.Holder).RebuiltCopyCount = load.RebuiltCount
	}
	var current, kept []RecordedCopy
	usesParity := a.usesParity() // Otherwise a remaining stripe may end before the revocation.
	switch {
	case detail == PreviewCounts && (usesParity || status.Parity.StripeCount == 0) && group != markerGroup && status.Chunks.Count == 0: // The loads include markers and chunks, so then only the records tell.
		for _, load := range loads {
			held := getHeldCopies(load.Holder)
			held.DocumentCount, held.DecodableCount = load.UndecodableCount, load.ObjectCount-load.UndecodableCount
		}
	case len(loads) == 1 || status.Chunks.Count > 0: // Only a listing of one holder finds the documents of its chunks.
		for index := 0; index < len(loads) && err == nil; index++ {
			var listed []RecordedCopy
			listed, err = a.listRecordedCopies(ctx, group, protocol.ListRecords{Holder: loads[index].Holder, ExcludedHolders: excluded}, func(protocol.PeerID) bool { return true })
			for _, recorded := range listed {
				recorded.Holder = loads[index].Holder
				current = append(current, recorded)
			}
		}
	case len(loads) > 1:
		current, err = a.listRecordedCopies(ctx, group, protocol.ListRecords{ExcludedHolders: excluded}, isSelected)
	}
	if err == nil && len(excluded) > 0 {
		current, err = a.appendDependentDocuments(ctx, group, excluded, current)
	}
	if err == nil && slices.ContainsFunc(status.KeptHolders, isSelected) {
		kept, err = a.listRecordedCopies(ctx, group, protocol.ListRecords{ListsKept: true}, isSelected)
	}
	isMarker := func(recorded RecordedCopy) bool { return sealing.IsBucketMarker(recorded.ref.Object) }
	for _, recorded := range slices.DeleteFunc(current, isMarker) {
		held := getHeldCopies(recorded.Holder)
		if recorded.isDecodable && usesParity {
			held.DecodableCount++
		} else {
			held.DocumentCount, held.Documents = held.DocumentCount+1, append(held.Documents, recorded)
		}
	}
	for _, recorded := range slices.DeleteFunc(kept, isMarker) {
		held := getHeldCopies(recorded.Holder)
		held.KeptCopyCount, held.KeptCopies = held.KeptCopyCount+1, append(held.KeptCopies, recorded)
	}
	for _, holder := range status.DisputeHolders {
		if isSelected(holder) {
			getHeldCopies(holder).KeptCopyCount++
		}
	}
	return heldByPeer, err == nil && !status.Recovering, err
}
