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
		record.IsProtected = isComplete && !slices.ContainsFunc(parts, func(part *records.Object) bool { return !t.ledger.Stripes.SurvivesAnyHolder(part, excluded) })
	}
}

// DescribeHolder reports whether holder has source or one of its chunks, and whether parity decodes all those, and a damaged source.
func (t *Table) DescribeHolder(source *records.Object, holder protocol.PeerID, excluded stripes.Exclusion) (isHolder, isDecodable bool) {
	stored := t.ledger.Records
	if stored.GetHolder(source) != holder && (stored.GetChunkCount() == 0 || !stored.GetManifestLink(source).IsManifest()) {
		return false, false
	}
	parts, _ := stored.ListParts(source)
	isDecodable = true
	for _, part := range parts {
		if isHeld := stored.GetHolder(part) == holder; isHeld || part == source && source.Damage != protocol.CodeOK {
			described := protocol.Record{Damage: part.Damage}
			t.ledger.Stripes.DescribeProtection(part, &described, excluded)
			isHolder, isDecodable = isHolder || isHeld, isDecodable && described.IsDecodable
		}
	}
	return isHolder, isDecodable
}

// GetStatus reads every record of a group that has chunks or was rebuilt.
func (t *Table) GetStatus() (status protocol.ChunkStatus) {
	stored, recovery := t.ledger.Records, t.ledger.GetRecovery()
	status.Count = int64(stored.GetChunkCount())
	if status.Count == 0 && recovery == nil {
		return status
	}
	isUnprotected := func(part *records.Object) bool { return !t.ledger.Stripes.SurvivesAnyHolder(part, nil) }
	for current := range stored.IterateContents(protocol.ObjectID{}) {
		if current.Label.Object.IsChunk() && isUnprotected(current) {
			status.UnprotectedCount++
		}
		if !stored.GetManifestLink(current).IsManifest() {
			continue
		}
		parts, isComplete := stored.ListParts(current)
		if !isUnprotected(current) && slices.ContainsFunc(parts, isUnprotected) {
			status.UnprotectedManifestCount++
		}
		if !isComplete && !recovery.IsRunning() {
			if status.IncompleteCount++; status.IncompleteCount <= protocol.MaxBatchCount {
				status.Incomplete = append(status.Incomplete, current.Label.GetRef())
			}
		}
	}
	if !recovery.MayLackRecords() {
		status.OrphanedCount = int64(len(t.ListOrphanedChunks()))
	}
	return status
}

// AddUnlistedChunks completes the result of GetStatus.
func (t *Table) AddUnlistedChunks(status *protocol.ChunkStatus, excluded stripes.Exclusion) {
	isDecodable := func(chunk *records.Object, excluded stripes.Exclusion) bool {
		described := protocol.Record{Damage: chunk.Damage}
		t.ledger.Stripes.DescribeProtection(chunk, &described, excluded)
		return described.IsDecodable
	}
	indexes := map[protocol.PeerID]int{}
	addChunk := func(chunk *records.Object) {
		holder := t.ledger.Records.GetHolder(chunk)
		index, isListed := indexes[holder]
		if !isListed {
			index, indexes[holder] = len(status.Unlisted), len(status.Unlisted)
			status.Unlisted = append(status.Unlisted, protocol.UnlistedChunkLoad{Holder: holder})
		}
		isExcludedOrHolder := func(other protocol.PeerID) bool { return other == holder || excluded.HasHolder(other) }
		if load := &status.Unlisted[index]; !isDecodable(chunk, isExcludedOrHolder) {
			if load.Count++; chunk.Damage != protocol.CodeOK && !isDecodable(chunk, excluded) {
				load.DamagedCount++
			}
		}
	}
	for _, upload := range t.ListUploads() {
		status.OpenUploads = append(status.OpenUploads, upload.Upload)
		for chunk := range t.ledger.Records.IterateChunks(upload.Upload, 0) {
			if !t.IsReleased(chunk.Label.Object) {
				addChunk(chunk)
			}
		}
	}
	for _, id := range t.listReleased() {
		if chunk := t.ledger.Records.FindObject(id); chunk != nil {
			addChunk(chunk)
		}
	}
}

// ListChunks returns one page of the chunks of an upload, without the released ones.
// A manifest proves that its chunks have existed, so an absent one is lost only once a recovery has asked every peer.
func (t *Table) ListChunks(caller protocol.Caller, query *protocol.ListChunks) (*protocol.RecordPage, *protocol.Error) {
	if t.ledger.GetRecovery().IsClosed() {
		return nil, t.ledger.NewClosedError()
	}
	page, size, open := &protocol.RecordPage{Incomplete: t.ledger.GetRecovery().IsRunning()}, 0, t.findUpload(query.Upload)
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
