package ledger

import (
	"cmp"
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/stripes"
	"custody/internal/protocol"
)

// ListUnreadableRecords returns one page for protocol.ListRecords.ListsUnreadable. getPresence returns Lost for a holder that cannot return, and ignores query.ExcludedHolders.
func (l *Ledger) ListUnreadableRecords(query *protocol.ListRecords, getPresence func(protocol.PeerID) stripes.Availability) *protocol.RecordPage {
	excluded := stripes.NewExclusion(query.ExcludedHolders)
	isPresent := func(shard *records.Object) bool {
		return shard.Damage == protocol.CodeOK && getPresence(l.records.GetHolder(shard)) == stripes.Available
	}
	isReadable := func(shard *records.Object) bool {
		return isPresent(shard) && !excluded.HasHolder(l.records.GetHolder(shard))
	}
	mayReturn := func(shard *records.Object) bool {
		return shard.Damage == protocol.CodeOK && getPresence(l.records.GetHolder(shard)) != stripes.Lost
	}
	wouldRemain := func(shard *records.Object) bool {
		return mayReturn(shard) && !excluded.HasHolder(l.records.GetHolder(shard))
	}
	page, size, scanCount := &protocol.RecordPage{Incomplete: l.recovery.MayLackRecords()}, 0, 0
	for document := range l.records.IterateDocuments(query.Start) {
		if !query.Scope.HasObject(document.Label.Object) {
			continue
		}
		if size >= maxPageSize || scanCount >= maxPageScanCount {
			page.HasMore, page.Next = true, document.Label.Object
			break
		}
		parts, isComplete := l.records.ListParts(document)
		scanCount += len(parts)
		if isComplete && l.isSupplied(parts, isReadable) {
			continue
		}
		if query.ListsDependent && (!isComplete || !l.isSupplied(parts, isPresent) && (!l.isSupplied(parts, mayReturn) || l.isSupplied(parts, wouldRemain))) {
			continue
		}
		record := l.records.BuildRecord(document)
		if (isComplete || l.recovery.IsRunning()) && l.isSupplied(parts, mayReturn) { // An unasked peer may have the absent chunks.
			page.RecoverableIndexes = append(page.RecoverableIndexes, len(page.Records))
		} else { // A manifest may be intact itself.
			record.Damage = cmp.Or(record.Damage, protocol.CodeMissing)
		}
		page.Records, size = append(page.Records, record), size+record.Msgsize()
	}
	return page
}

// isSupplied reports whether isUsable accepts each of parts, or enough other shards to decode it.
func (l *Ledger) isSupplied(parts []*records.Object, isUsable func(shard *records.Object) bool) bool {
	return !slices.ContainsFunc(parts, func(part *records.Object) bool { return !isUsable(part) && !l.stripes.IsDecodableFrom(part, isUsable) })
}
