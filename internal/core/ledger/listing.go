package ledger

import (
	"bytes"

	"custody/internal/core/ledger/stripes"
	"custody/internal/protocol"
)

const (
	// A page ends at whichever limit it reaches first, which bounds both its size and the time to build it.
	// A caller repeats its request if the page is late, so a busy home link must send one within seconds.
	maxPageSize      = 256 << 10
	maxPageScanCount = 65536
)

// ListRecords returns one page of a listing.
func (l *Ledger) ListRecords(query *protocol.ListRecords) *protocol.RecordPage {
	if query.ListsKept {
		return l.listQuarantinedPage(query.Start)
	}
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
	directories, excluded := map[string]bool{}, stripes.NewExclusion(query.ExcludedHolders)
	size, scanCount := 0, 0
	objects := l.records.IterateDocuments(query.Start)
	if query.IncludesParity && len(query.Prefix) == 0 {
		objects = l.records.IterateObjects(query.Start)
	}
	for current := range objects {
		if size >= maxPageSize || scanCount == maxPageScanCount {
			page.HasMore, page.Next = true, current.Label.Object
			break
		}
		scanCount++
		if query.Holder != 0 && l.records.GetHolder(current) != query.Holder {
			continue
		}
		record := l.records.BuildRecord(current)
		if len(record.Name) == 0 && (len(query.Prefix) > 0 || query.Shallow) {
			// Its name may have had any prefix.
			page.Records, size = append(page.Records, record), size+record.Msgsize()
			continue
		}
		if !bytes.HasPrefix(record.Name, query.Prefix) {
			continue
		}
		if _, rest, _ := record.Name[len(query.Prefix):].CutSegment(); query.Shallow && len(rest) > 0 {
			if directory := record.Name[:len(record.Name)-len(rest)]; !directories[string(directory)] {
				directories[string(directory)] = true
				page.Directories, size = append(page.Directories, directory), size+len(directory)
			}
			continue
		}
		if l.recovery.IsClosed() || !query.OmitDetails && record.Damage == protocol.CodeOK && l.recovery.IsVersionUndecided(current.Label.Object) {
			record.Damage = protocol.CodeUnrecovered
		}
		l.stripes.DescribeProtection(current, &record, excluded)
		if query.MaxHoldDuration > 0 && !current.Label.Object.IsParity() && l.records.MeasureHold(current) > query.MaxHoldDuration {
			page.OverdueIndexes = append(page.OverdueIndexes, len(page.Records))
		}
		if query.OmitDetails {
			record.Name, record.Attributes = nil, nil
		}
		page.Records, size = append(page.Records, record), size+record.Msgsize()
	}
	return page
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
