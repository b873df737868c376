// Package uploads has the rules and the state of chunks beyond their records. A recorded chunk is in one of four states:
//
//   - Open: its upload is in the table, and may still be published.
//   - Published: the attributes of a recorded or quarantined manifest name its upload. The table does not list it.
//   - Released: its upload or document has ended. It is not served, and stays only while a stripe needs it as a shard.
//   - Orphaned: none of these. Each generation starts with an empty table, because its source replicas may have missed a manifest.
package uploads

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"custody/internal/core/ledger/disputes"
	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/recoverystate"
	"custody/internal/core/ledger/stripes"
	"custody/internal/core/ledger/transfers"
	"custody/internal/protocol"
)

// maxOpenCount bounds the open uploads of a group.
const maxOpenCount = 4096

// Ledger is what a Table uses of the ledger that owns it.
type Ledger struct {
	Records   *records.Table
	Transfers *transfers.Table
	Stripes   *stripes.Table

	GetApplied        func() protocol.Position
	GetGroupConfig    func() protocol.GroupConfig
	GetFormat         func() protocol.FormatVersion
	GetRecovery       func() *recoverystate.State
	GetDisputes       func() disputes.List
	NewClosedError    func() *protocol.Error
	CheckPrecondition func(id protocol.ObjectID, current *records.Object, precondition protocol.Precondition) protocol.Code
	// RemoveObject applies a delete that needs no further check.
	RemoveObject func(*protocol.Delete, *records.Object)
}

// Table is the set of a ledger's open uploads and released chunks.
type Table struct {
	ledger   Ledger
	open     []protocol.StoredUpload // In the order of their prefixes.
	released map[protocol.ObjectID]bool
}

// NewTable returns an empty table.
func NewTable(ledger Ledger) *Table { return &Table{ledger: ledger} }

// BeginGeneration leaves every chunk without a manifest orphaned.
func (t *Table) BeginGeneration() { t.open, t.released = nil, nil }

func (t *Table) findIndex(upload protocol.ChunkPrefix) (index int, isOpen bool) {
	return slices.BinarySearchFunc(t.open, upload, func(stored protocol.StoredUpload, upload protocol.ChunkPrefix) int {
		return bytes.Compare(stored.Upload[:], upload[:])
	})
}

// findUpload returns nil unless the upload is open. The result is valid until an upload opens or closes.
func (t *Table) findUpload(upload protocol.ChunkPrefix) *protocol.StoredUpload {
	if index, isOpen := t.findIndex(upload); isOpen {
		return &t.open[index]
	}
	return nil
}

// findRequested returns the open upload that a command of client repeats or resumes, or nil.
func (t *Table) findRequested(client protocol.PeerID, command *protocol.OpenUpload) *protocol.StoredUpload {
	for index := range t.open {
		stored := &t.open[index]
		isResumed := command.ResumeKey != protocol.RequestID{} && stored.ResumeKey == command.ResumeKey && !command.IsRenewal
		if stored.Client == client && stored.Object == command.Object && (stored.Upload == command.Upload || isResumed) {
			return stored
		}
	}
	return nil
}

// ListUploads returns the open uploads. The caller must not modify them.
func (t *Table) ListUploads() []protocol.StoredUpload { return t.open }

// addUpload requires that the upload is not open.
func (t *Table) addUpload(client protocol.PeerID, command *protocol.OpenUpload) {
	index, _ := t.findIndex(command.Upload)
	t.open = slices.Insert(t.open, index, protocol.StoredUpload{
		Upload: command.Upload, Object: command.Object, Client: client, ResumeKey: command.ResumeKey, IdleTimeout: command.IdleTimeout, WasActive: true,
	})
}

// recordActivity restarts the idle timeout of an open upload.
func (t *Table) recordActivity(upload protocol.ChunkPrefix) {
	if stored := t.findUpload(upload); stored != nil {
		stored.IdleDuration, stored.WasActive = 0, true
	}
}

// closeUpload removes an upload, and leaves its chunks to the caller.
func (t *Table) closeUpload(upload protocol.ChunkPrefix) {
	if index, isOpen := t.findIndex(upload); isOpen {
		t.open = slices.Delete(t.open, index, index+1)
	}
}

// addIdleTime returns the uploads whose idle timeout has passed.
func (t *Table) addIdleTime(elapsed time.Duration) (expired []protocol.StoredUpload) {
	for index := range t.open {
		stored := &t.open[index]
		if !stored.WasActive {
			stored.IdleDuration += elapsed
		}
		stored.WasActive = false
		if stored.IdleDuration >= stored.IdleTimeout {
			expired = append(expired, *stored)
		}
	}
	return expired
}

// releaseChunk marks a recorded chunk for removal.
func (t *Table) releaseChunk(id protocol.ObjectID) {
	if t.released == nil {
		t.released = map[protocol.ObjectID]bool{}
	}
	t.released[id] = true
}

// forgetChunk follows the removal of a released chunk.
func (t *Table) forgetChunk(id protocol.ObjectID) {
	if delete(t.released, id); len(t.released) == 0 {
		t.released = nil // A map keeps the memory of its largest size.
	}
}

// IsReleased reports whether an object is a chunk that awaits its removal.
func (t *Table) IsReleased(id protocol.ObjectID) bool { return t.released[id] }

// CountReleased returns the number of chunks that await their removal.
func (t *Table) CountReleased() int { return len(t.released) }

// listReleased returns those chunks in ID order.
func (t *Table) listReleased() []protocol.ObjectID {
	return slices.SortedFunc(maps.Keys(t.released), func(left, right protocol.ObjectID) int { return bytes.Compare(left[:], right[:]) })
}

// WriteSnapshot sets the table's fields of snapshot.
func (t *Table) WriteSnapshot(snapshot *protocol.LedgerSnapshot) {
	snapshot.Uploads, snapshot.ReleasedChunks = t.open, t.listReleased()
}

// ReadSnapshot is the inverse of WriteSnapshot, for an empty table.
func (t *Table) ReadSnapshot(snapshot *protocol.LedgerSnapshot) {
	t.open = snapshot.Uploads
	for _, id := range snapshot.ReleasedChunks {
		t.releaseChunk(id)
	}
}
