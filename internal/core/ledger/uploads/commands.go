package uploads

import (
	"cmp"
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/stripes"
	"custody/internal/protocol"
)

// The record of a chunk is written once, while its upload is open, and ends only after a release.

// OpenUpload applies a command of client.
func (t *Table) OpenUpload(client protocol.PeerID, command *protocol.OpenUpload) protocol.Message {
	if stored := t.findRequested(client, command); stored != nil {
		stored.IdleTimeout = command.IdleTimeout
		t.recordActivity(stored.Upload)
		return &protocol.OpenedUpload{Upload: stored.Upload}
	}
	isInUse := t.findUpload(command.Upload) != nil
	for range t.ledger.Records.IterateChunks(command.Upload, 0) {
		isInUse = true
		break
	}
	switch count := len(t.ListUploads()); {
	case command.IsRenewal:
		return protocol.NewError(protocol.CodeMissing, "the upload has ended: it was idle for over %s, or group %d was rebuilt", command.IdleTimeout, t.ledger.GetGroupConfig().Group)
	case t.ledger.GetRecovery().IsClosed():
		return t.ledger.NewClosedError()
	case isInUse:
		return protocol.NewError(protocol.CodeSuperseded, "upload %x belongs to another document or client", command.Upload)
	case count >= maxOpenCount:
		return protocol.NewError(protocol.CodeOverloaded, "group %d has %d unfinished uploads of large documents", t.ledger.GetGroupConfig().Group, count)
	}
	t.addUpload(client, command)
	return &protocol.OpenedUpload{Upload: command.Upload}
}

// EndUpload applies a command of client.
func (t *Table) EndUpload(client protocol.PeerID, command *protocol.EndUpload) protocol.Message {
	if stored := t.findUpload(command.Upload); stored != nil && stored.Client != client {
		return protocol.NewError(protocol.CodeDenied, "upload %x belongs to client %s", command.Upload, stored.Client)
	} else if stored != nil {
		t.abortUpload(command.Upload)
	}
	return &protocol.Done{}
}

// abortUpload cancels a pending manifest, which a recovery could otherwise serve without its chunks.
func (t *Table) abortUpload(upload protocol.ChunkPrefix) {
	t.ledger.Transfers.CancelItems(protocol.TransferID(t.ledger.GetApplied()), func(item *protocol.StoreItem) bool {
		link, _ := protocol.CutManifestLink(item.Attributes)
		return link.IsManifest() && link.Upload == upload
	})
	t.releaseUpload(upload, nil)
}

// releaseUpload releases each chunk whose index is not in the sorted retained.
func (t *Table) releaseUpload(upload protocol.ChunkPrefix, retained []protocol.ChunkIndex) {
	t.closeUpload(upload)
	for chunk := range t.ledger.Records.IterateChunks(upload, 0) {
		if _, isRetained := slices.BinarySearch(retained, chunk.Label.Object.GetChunkIndex()); !isRetained {
			t.releaseChunk(chunk.Label.Object)
		}
	}
}

// CollectUploads applies command.
func (t *Table) CollectUploads(command *protocol.CollectUploads) protocol.Message {
	for _, expired := range t.addIdleTime(command.Elapsed) {
		if t.ledger.GetDisputes().FindHolder(expired.Object) == 0 { // Restored witnesses may have lost the commit of its manifest.
			t.abortUpload(expired.Upload)
		}
	}
	t.removeReleasedChunks()
	return &protocol.Done{}
}

// CheckItem returns the result that the commit of an item of client would have now. current is the record of its object, or nil.
func (t *Table) CheckItem(client protocol.PeerID, item *protocol.StoreItem, current *records.Object) protocol.Code {
	if !t.IsChunked(item) {
		return t.ledger.CheckPrecondition(item.Object, current, item.Precondition)
	}
	if !item.Object.IsChunk() {
		return cmp.Or(t.ledger.CheckPrecondition(item.Object, current, item.Precondition), t.checkManifest(client, item))
	}
	switch upload := t.findUpload(item.Object.GetChunkPrefix()); {
	case upload == nil || upload.Client != client:
		return protocol.CodeMissing
	case current != nil:
		return protocol.CodePreconditionFailed
	default:
		return protocol.CodeOK
	}
}

// IsChunked reports whether an item is a chunk or a manifest. A witness of FormatBase takes either for an ordinary document.
func (t *Table) IsChunked(item *protocol.StoreItem) bool {
	return t.ledger.GetFormat() >= protocol.FormatVersioned && isChunkOrManifest(item)
}

func isChunkOrManifest(item *protocol.StoreItem) bool {
	link, _ := protocol.CutManifestLink(item.Attributes)
	return item.Object.IsChunk() || link.IsManifest()
}

// checkManifest keeps a document that is known to be incomplete from replacing an intact one.
func (t *Table) checkManifest(client protocol.PeerID, item *protocol.StoreItem) protocol.Code {
	link, _ := protocol.CutManifestLink(item.Attributes)
	if upload := t.findUpload(link.Upload); upload == nil || upload.Client != client || upload.Object != item.Object {
		return protocol.CodeMissing
	}
	cursor := t.ledger.Records.NewCursor()
	for _, index := range item.Chunks {
		if chunk := cursor.FindObject(link.Upload.GetChunkID(index)); chunk == nil || t.isLost(chunk) {
			return protocol.CodeMissing
		}
	}
	return protocol.CodeOK
}

func (t *Table) isLost(chunk *records.Object) bool {
	return t.ledger.Stripes.GetAvailability(chunk) == stripes.Lost && !t.ledger.Stripes.IsDecodable(chunk)
}

// UpdateUpload follows the commit of an item.
func (t *Table) UpdateUpload(item *protocol.StoreItem) {
	switch link, _ := protocol.CutManifestLink(item.Attributes); {
	case !t.IsChunked(item):
	case item.Object.IsChunk():
		t.recordActivity(item.Object.GetChunkPrefix())
	default:
		t.releaseUpload(link.Upload, item.Chunks)
	}
}

// ReleaseChunks precedes the delete or overwrite of a document.
func (t *Table) ReleaseChunks(document *records.Object) {
	t.releaseUnlistedChunks(document, nil)
}

// TrimUpload applies command. Only the count of a manifest's chunks is recorded, so a surplus one would hide the loss of another.
func (t *Table) TrimUpload(command *protocol.TrimUpload) protocol.Message {
	document := t.ledger.Records.FindObject(command.Object)
	if document != nil && document.Label.Version == command.Version && t.ledger.Records.GetManifestLink(document).ChunkCount == len(command.Chunks) {
		t.releaseUnlistedChunks(document, command.Chunks)
	}
	return &protocol.Done{}
}

// releaseUnlistedChunks releases each chunk of a document whose index is not in the sorted listed.
func (t *Table) releaseUnlistedChunks(document *records.Object, listed []protocol.ChunkIndex) {
	link := t.ledger.Records.GetManifestLink(document)
	if !link.IsManifest() || t.ledger.GetFormat() < protocol.FormatVersioned || t.findUpload(link.Upload) != nil {
		return
	}
	// A recovery takes the link from the object's header, in which the client may have named the chunks of another document.
	isInherited := protocol.Position(document.Label.Version).GetGeneration() < t.ledger.GetApplied().GetGeneration()
	if !isInherited || !t.collectPublishedUploads(document.Label.Object)[link.Upload] {
		t.releaseUpload(link.Upload, listed)
	}
}

// collectPublishedUploads reads every record, and returns the uploads that a listed version of any object but excluded names.
func (t *Table) collectPublishedUploads(excluded ...protocol.ObjectID) map[protocol.ChunkPrefix]bool {
	published := map[protocol.ChunkPrefix]bool{}
	for document := range t.ledger.Records.IterateDocuments(protocol.ObjectID{}) {
		if link := t.ledger.Records.GetManifestLink(document); link.IsManifest() && !slices.Contains(excluded, document.Label.Object) {
			published[link.Upload] = true
		}
	}
	for _, kept := range t.ledger.GetRecovery().ListQuarantinedRecords() {
		if link, _ := protocol.CutManifestLink(kept.Attributes); link.IsManifest() && !slices.Contains(excluded, kept.Label.Object) {
			published[link.Upload] = true
		}
	}
	return published
}

// ListRemovableChunks returns the released chunks whose end leaves the other members of their stripes protected. It asks the planner to fill the slots of the rest.
func (t *Table) ListRemovableChunks() []protocol.ObjectID {
	released := t.listReleased()
	for _, index := range t.ledger.Stripes.ListBlockedWrites(released...) {
		released[index] = protocol.ObjectID{}
	}
	return slices.DeleteFunc(released, func(id protocol.ObjectID) bool { return id == protocol.ObjectID{} })
}

// FinishEntry removes the chunks that an entry has released. It comes last, because a stripe cannot count on a member
// that a later item of the entry overwrites. previousCount is the result of CountReleased before the entry.
func (t *Table) FinishEntry(previousCount int) {
	if t.CountReleased() > previousCount {
		t.removeReleasedChunks()
	}
}

func (t *Table) removeReleasedChunks() {
	for _, id := range t.ListRemovableChunks() {
		t.forgetChunk(id)
		if chunk := t.ledger.Records.FindObject(id); chunk != nil { // A merge may have removed it.
			t.ledger.RemoveObject(&protocol.Delete{Object: id}, chunk)
		}
	}
}

// ListOrphanedChunks reads every record of a rebuilt group that has chunks.
func (t *Table) ListOrphanedChunks() (orphaned []protocol.ObjectID) {
	if t.ledger.GetRecovery() == nil || t.ledger.Records.GetChunkCount() == 0 {
		return nil
	}
	published := t.collectPublishedUploads()
	for current := range t.ledger.Records.IterateContents(protocol.ObjectID{}) {
		id := current.Label.Object
		if id.IsChunk() && !published[id.GetChunkPrefix()] && t.findUpload(id.GetChunkPrefix()) == nil && !t.IsReleased(id) {
			orphaned = append(orphaned, id)
		}
	}
	return orphaned
}

// DiscardOrphanedChunks requires the attributes of every version that could be their manifest.
func (t *Table) DiscardOrphanedChunks() protocol.Message {
	namelessCount := t.ledger.Records.GetNamelessCount()
	for _, kept := range t.ledger.GetRecovery().ListQuarantinedRecords() {
		if len(kept.Name) == 0 && !kept.Label.Object.IsChunk() {
			namelessCount++
		}
	}
	switch {
	case t.ledger.GetRecovery().IsRunning():
		return protocol.NewError(protocol.CodeUnrecovered,
			"the recovery of group %d has not finished, so a peer may still have a document that needs those chunks", t.ledger.GetGroupConfig().Group)
	case namelessCount > 0:
		return protocol.NewError(protocol.CodeUnrecovered, "group %d has %d documents or kept copies without a name, which may need those chunks: "+
			"first restore the names with 'custody recover-group', and save and discard the kept copies", t.ledger.GetGroupConfig().Group, namelessCount)
	}
	for _, id := range t.ListOrphanedChunks() {
		t.releaseChunk(id)
	}
	return &protocol.Done{}
}
