package ledger

import (
	"bytes"
	"iter"
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/stripes"
	"custody/internal/protocol"
)

const (
	// A page ends at whichever limit it reaches first, which bounds both its size and the time to build it.
	// A caller repeats its request if the page is late, so a busy home link must send one within seconds.
	maxPageSize      = 256 << 10
	maxPageScanCount = 65536
	// Each page of an indexed listing sorts all remaining matches. Above maxIndexedCount, a scan in ID order finds a page sooner.
	maxIndexedCount = 1024
)

// ListRecords returns one page of a listing.
func (l *Ledger) ListRecords(query *protocol.ListRecords) *protocol.RecordPage {
	if query.ListsKept {
		return l.listQuarantinedPage(query.Start)
	}
	page := l.newRecordPage()
	directoryIndexes, excluded := map[string]int{}, stripes.NewExclusion(query.ExcludedHolders)
	size, scanCount := 0, 0
	for current := range l.iterateCandidates(query) {
		if !query.Scope.HasObject(current.Label.Object) { // Not even Next may name it.
			continue
		}
		if size >= maxPageSize || scanCount == maxPageScanCount || query.MaxRecordCount > 0 && len(page.Records) == query.MaxRecordCount {
			page.HasMore, page.Next = true, current.Label.Object
			break
		}
		scanCount++
		isHeld, isDecodable := true, false
		if query.Holder != 0 {
			isHeld, isDecodable = l.uploads.DescribeHolder(current, query.Holder, excluded)
		}
		if !isHeld {
			continue
		}
		name, _ := l.records.GetDetails(current)
		if len(name) == 0 && (hasNameFilter(query) || query.Shallow) {
			// Its name may have had any prefix.
			record := l.records.BuildRecord(current)
			page.Records, size = append(page.Records, record), size+record.Msgsize()
			continue
		}
		if !isNameSelected(query, name) {
			continue
		}
		if _, rest, _ := name[len(query.Prefix):].CutSegment(); query.Shallow && len(rest) > 0 {
			directory := name[:len(name)-len(rest)]
			index, isListed := directoryIndexes[string(directory)]
			if !isListed {
				index, size = len(page.Directories), size+len(directory)
				directoryIndexes[string(directory)] = index
				page.Directories, page.DocumentCounts = append(page.Directories, directory), append(page.DocumentCounts, 0)
			}
			page.DocumentCounts[index]++
			continue
		}
		record := l.records.BuildRecord(current)
		if l.recovery.IsClosed() || !query.OmitDetails && record.Damage == protocol.CodeOK && l.recovery.IsVersionUndecided(current.Label.Object) {
			record.Damage = protocol.CodeUnrecovered
		}
		l.uploads.DescribeProtection(current, &record, excluded)
		if query.Holder != 0 && l.records.GetManifestLink(current).IsManifest() {
			record.IsDecodable = isDecodable && record.Damage != protocol.CodeUnrecovered
		}
		if query.MaxHoldDuration > 0 && !current.Label.Object.IsParity() && l.records.ExceedsHold(current, query.MaxHoldDuration) {
			page.OverdueIndexes = append(page.OverdueIndexes, len(page.Records))
		}
		if query.OmitDetails {
			record.Name, record.Attributes = nil, nil
		}
		page.Records, size = append(page.Records, record), size+record.Msgsize()
	}
	return page
}

// newRecordPage returns an empty page that says whether the listing may lack documents.
func (l *Ledger) newRecordPage() *protocol.RecordPage {
	page := &protocol.RecordPage{Incomplete: l.recovery.MayLackRecords()}
	if !page.Incomplete {
		page.KeptObjectCount = l.recovery.CountUndecidedObjects()
		for _, dispute := range l.disputes {
			if l.records.FindObject(dispute.Object) == nil {
				page.KeptObjectCount++
			}
		}
		page.Incomplete = page.KeptObjectCount > 0
	}
	return page
}

// iterateCandidates yields, in ID order, at least the objects that query selects.
func (l *Ledger) iterateCandidates(query *protocol.ListRecords) iter.Seq[*records.Object] {
	if hasNameFilter(query) {
		directories := query.Subdirectories
		if len(directories) == 0 {
			directories = []protocol.SegmentHash{query.Prefix.HashLastSegment()}
		}
		isSelected := func(name protocol.SealedName) bool { return isNameSelected(query, name) }
		if found, isComplete := l.records.FindNamedObjects(directories, query.Start, maxIndexedCount, isSelected); isComplete {
			return slices.Values(found)
		}
	} else if query.IncludesParity {
		return l.records.IterateObjects(query.Start)
	}
	return l.records.IterateDocuments(query.Start)
}

func hasNameFilter(query *protocol.ListRecords) bool {
	return len(query.Prefix) > 0 || len(query.Subdirectories) > 0
}

// isNameSelected reports whether name is below the directories of query.
func isNameSelected(query *protocol.ListRecords, name protocol.SealedName) bool {
	below, hasPrefix := bytes.CutPrefix(name, query.Prefix)
	if !hasPrefix || len(query.Subdirectories) == 0 {
		return hasPrefix && (len(below) > 0 || len(query.Prefix) == 0)
	}
	segment, rest, _ := protocol.SealedName(below).CutSegment()
	_, isFound := slices.BinarySearch(query.Subdirectories, protocol.HashSegment(segment))
	return isFound && len(rest) > 0
}

// listQuarantinedPage keeps all versions of an object on one page, because the next page starts at an object ID.
func (l *Ledger) listQuarantinedPage(start protocol.ObjectID) *protocol.RecordPage {
	page, size := &protocol.RecordPage{}, 0
	for _, record := range l.recovery.ListQuarantinedRecords() {
		id := record.Label.Object
		if size >= maxPageSize && id != page.Records[len(page.Records)-1].Label.Object {
			page.HasMore, page.Next = true, id
			break
		}
		if current := l.records.FindObject(id); current != nil && len(record.Name) == 0 {
			record.Name, _ = l.records.GetDetails(current)
		}
		if !id.IsLess(start) {
			page.Records, size = append(page.Records, record), size+record.Msgsize()
		}
	}
	return page
}
