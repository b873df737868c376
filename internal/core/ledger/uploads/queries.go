package uploads

import (
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/stripes"
	"custody/internal/protocol"
)

// maxPageSize is that of a listing of documents, in bytes.
const maxPageSize = 256 << 10

// DescribeProtection sets IsDecodable for the object itself, and IsProtected for all its parts.
func (t *Table) DescribeProtection(source *records.Object, record *protocol.Record, excluded stripes.Exclusion) {
	t.ledger.Stripes.DescribeProtection(source, record, excluded)
	if record.IsProtected && t.ledger.Records.GetManifestLink(source).IsManifest() {
		parts, isComplete := t.ledger.Records.ListParts(source)
		record.IsProtected = isComplete && !slices.ContainsFunc(parts, func(part *records.Object) bool { return !t.ledger.Stripes.SurvivesAnyHolder(part) })
	}
}

// ListChunks returns one page of the chunks of an upload, without the released ones.
func (t *Table) ListChunks(caller protocol.Caller, query *protocol.ListChunks) (*protocol.RecordPage, *protocol.Error) {
	if t.ledger.GetRecovery().IsClosed() {
		return nil, t.ledger.NewClosedError()
	}
	page, size, open := &protocol.RecordPage{}, 0, t.findUpload(query.Upload)
	hidesAttributes := caller.IsWriteOnly() && (open == nil || open.Client != caller.ID)
	for chunk := range t.ledger.Records.IterateChunks(query.Upload, query.Start) {
		if size >= maxPageSize {
			page.HasMore, page.Next = true, chunk.Label.Object
			break
		}
		if !t.IsReleased(chunk.Label.Object) {
			record := t.ledger.Records.BuildRecord(chunk)
			if hidesAttributes {
				record.Attributes = nil
			}
			t.ledger.Stripes.DescribeProtection(chunk, &record, nil)
			page.Records, size = append(page.Records, record), size+record.Msgsize()
		}
	}
	return page, nil
}
