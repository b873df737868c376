// Package records stores the custody records of one ledger in little memory. It has no rule about when a record may change.
//
// A record is an Object, the history that it shares with its batch, and its details: the sealed name and the attributes.
// journal/compact-ledger.md has the measurements.
package records

import (
	"encoding/binary"
	"iter"

	"github.com/tidwall/btree"

	"custody/internal/core/ledger/slab"
	"custody/internal/protocol"
)

// Object is the fixed-size part of a record: 104 bytes without pointers. Its address is stable until RemoveObject.
// Only the methods of Table may change Label, Epoch and Damage, because totals and running snapshots depend on them.
type Object struct {
	Label         protocol.Label
	Epoch         uint64
	Handoff       uint32       // Identifies the pending handoff or derivation, or is zero. Package transfers maintains it.
	Stripe        StripeIndex  // The newest stripe that has the object as a shard, or zero. Package stripes maintains it.
	history       historyIndex // Zero only in a free object.
	successor     Index        // A hint for Cursor, which is not replicated state.
	detailsBlock  blockIndex   // Zero if the record has neither a name nor attributes.
	detailsOffset uint16
	Damage        protocol.Code
	kind          protocol.ObjectKind // The rotation kind of Label.Object.
}

// Index identifies an Object within its table. Zero stands for none.
type Index uint32

// StripeIndex identifies a stripe within the memory of one ledger. Zero stands for none.
type StripeIndex uint32

// Observer learns of every change to the records but an ordinary handoff, whichever command makes it.
type Observer interface {
	// HandleNewVersion follows the insertion of a record, and a change of its version.
	HandleNewVersion(*Object)
	// HandleEndingVersion precedes the removal of a record, and a change of its version.
	HandleEndingVersion(*Object)
	// HandleCopyChange follows a change of the damage, and a handoff that has replaced a damaged copy or one on its encoder.
	HandleCopyChange(*Object)
}

// indexEntry repeats the start of the ID, so that a search rarely reads another object than its result.
type indexEntry struct {
	idPrefix uint32
	object   Index // Zero in a search key, whose ID is Table.searchedID.
}

// Table is the set of a ledger's records.
type Table struct {
	index     *btree.BTreeG[indexEntry]
	objects   slab.Slab[Index, Object]
	histories [protocol.KindParity + 1]historyTable // By rotation kind, which keeps the totals of parity apart.
	details   detailsArena
	observer  Observer

	byteCount        int64 // Sum of the current copies' sizes.
	namedCount       int
	parityCount      int
	parityByteCount  int64
	chunkCount       int
	collections      collectionTotals
	chunkByteCount   int64
	unrecoveredCount int64 // Of documents and chunks.

	// These fields are not replicated state.
	commitObserver func(protocol.Event)
	encoders       []*Encoder
	searchedID     protocol.ObjectID
}

// NewTable returns a table without records.
func NewTable(observer Observer) *Table {
	t := &Table{observer: observer}
	t.index = btree.NewBTreeGOptions(t.isEntryLess, btree.Options{NoLocks: true})
	return t
}

func (t *Table) isEntryLess(left, right indexEntry) bool {
	if left.idPrefix != right.idPrefix {
		return left.idPrefix < right.idPrefix
	}
	return t.getEntryID(left).IsLess(t.getEntryID(right))
}

func (t *Table) getEntryID(entry indexEntry) protocol.ObjectID {
	if entry.object == 0 {
		return t.searchedID
	}
	return t.objects.GetValue(entry.object).Label.Object
}

// newSearchKey returns a key that is valid until the next call.
func (t *Table) newSearchKey(id protocol.ObjectID) indexEntry {
	t.searchedID = id
	return indexEntry{idPrefix: binary.BigEndian.Uint32(id[:])}
}

// FindIndex returns zero if id has no record.
func (t *Table) FindIndex(id protocol.ObjectID) Index {
	entry, _ := t.index.Get(t.newSearchKey(id))
	return entry.object
}

// GetObject returns nil for index 0. The caller must not change the replicated fields of the result.
func (t *Table) GetObject(index Index) *Object {
	if index == 0 {
		return nil
	}
	return t.objects.GetValue(index)
}

// FindObject returns nil if id has no record. The caller may then insert one, or else change or remove the result.
func (t *Table) FindObject(id protocol.ObjectID) *Object {
	found := t.GetObject(t.FindIndex(id))
	t.preserveObject(id, found)
	return found
}

// IterateObjects yields the objects from start on, in ID order.
func (t *Table) IterateObjects(start protocol.ObjectID) iter.Seq[*Object] {
	return func(yield func(*Object) bool) {
		t.index.Ascend(t.newSearchKey(start), func(entry indexEntry) bool { return yield(t.objects.GetValue(entry.object)) })
	}
}

// IterateDocuments is IterateObjects without the parity objects and the chunks.
func (t *Table) IterateDocuments(start protocol.ObjectID) iter.Seq[*Object] {
	return t.iterateWithoutParity(start, false)
}

// IterateContents is IterateObjects without the parity objects.
func (t *Table) IterateContents(start protocol.ObjectID) iter.Seq[*Object] {
	return t.iterateWithoutParity(start, true)
}

// iterateWithoutParity skips each kind in one search, because its objects in one group have adjacent IDs.
func (t *Table) iterateWithoutParity(start protocol.ObjectID, includesChunks bool) iter.Seq[*Object] {
	return func(yield func(*Object) bool) {
		for next, hasNext := start, true; hasNext; {
			hasNext = false
			for current := range t.IterateObjects(next) {
				if current.kind == protocol.KindParity {
					next, hasNext = current.Label.Object.SkipParity(), true
					break
				}
				if !includesChunks && current.Label.Object.IsChunk() {
					next, hasNext = current.Label.Object.SkipChunks(), true
					break
				}
				if !yield(current) {
					return
				}
			}
		}
	}
}

func (t *Table) getHistory(source *Object) *sharedHistory {
	return t.histories[source.kind].GetValue(source.history)
}

// GetHolder returns the peer that has the recorded copy.
func (t *Table) GetHolder(source *Object) protocol.PeerID { return t.getHistory(source).getHolder() }

// BuildRecord returns all fields of a record. The caller must not modify its name or attributes.
func (t *Table) BuildRecord(source *Object) protocol.Record {
	shared := t.getHistory(source)
	name, attributes := t.GetDetails(source)
	return protocol.Record{
		Label: source.Label, Name: name, Attributes: attributes,
		Epoch: source.Epoch, History: shared.epochs, HeldSince: shared.heldSince, Damage: source.Damage,
	}
}

// addToTotals adds an object to the totals if sign is 1, and subtracts it if sign is -1.
func (t *Table) addToTotals(source *Object, sign int32) {
	shared, size := t.getHistory(source), int64(sign)*source.Label.Size
	shared.objectCount += sign
	shared.byteCount += size
	t.byteCount += size
	if source.Damage != protocol.CodeOK {
		shared.damagedCount += sign
	}
	t.collections.addBytes(source.Label.Object.GetCollection(), size)
	if source.Label.Object.IsChunk() {
		t.chunkCount += int(sign)
		t.chunkByteCount += size
	}
	if source.kind == protocol.KindParity {
		t.parityCount += int(sign)
		t.parityByteCount += size
	} else if source.Damage == protocol.CodeUnrecovered {
		t.unrecoveredCount += int64(sign)
	}
}

// InsertObject requires that FindObject has found no record of that ID. It copies the name and the attributes.
func (t *Table) InsertObject(record protocol.Record) *Object {
	entry := t.newSearchKey(record.Label.Object)
	entry.object = t.objects.AllocateValue()
	inserted, kind := t.objects.GetValue(entry.object), record.Label.Object.GetRotationKind()
	*inserted = Object{
		Label: record.Label, Epoch: record.Epoch, Damage: record.Damage, kind: kind,
		history: t.histories[kind].internHistory(&history{epochs: record.History, heldSince: record.HeldSince}, record.Label.Object),
	}
	t.addToTotals(inserted, 1)
	t.addDetails(entry.object, record.Name, record.Attributes)
	t.index.Load(entry)
	t.observer.HandleNewVersion(inserted)
	return inserted
}

// RemoveObject requires that the object has no pending handoff.
func (t *Table) RemoveObject(removed *Object) {
	t.observer.HandleEndingVersion(removed)
	t.removeDetails(removed)
	t.addToTotals(removed, -1)
	t.histories[removed.kind].freeIfUnused(removed.history)
	entry, _ := t.index.Delete(t.newSearchKey(removed.Label.Object))
	t.objects.FreeValue(entry.object)
}

// BeginEpoch makes the labelled copy on commit.Holder the current one, in the epoch with the given number.
func (t *Table) BeginEpoch(target *Object, label protocol.Label, epoch uint64, commit protocol.EpochRecord) {
	t.preserveObject(label.Object, target) // A pending handoff may have found the target before an encoder began.
	isNewVersion, wasImpaired := label.Version != target.Label.Version, target.Damage != protocol.CodeOK || target.Label.IsOnEncoder()
	if isNewVersion {
		t.observer.HandleEndingVersion(target)
	}
	histories, previous, next := &t.histories[target.kind], target.history, t.getHistory(target).addEpoch(commit)
	t.addToTotals(target, -1)
	target.history, target.Label, target.Epoch, target.Damage = histories.internHistory(&next, label.Object), label, epoch, protocol.CodeOK
	t.addToTotals(target, 1)
	if replaced, current := histories.GetValue(previous), t.getHistory(target); replaced.getHolder() == commit.Holder {
		current.knownSince = min(current.knownSince, replaced.knownSince)
	}
	histories.freeIfUnused(previous)
	if isNewVersion {
		t.observer.HandleNewVersion(target)
	} else if wasImpaired {
		t.observer.HandleCopyChange(target)
	}
	t.ReportCommit(protocol.Event{Object: label.Object, Epoch: epoch, EpochRecord: commit})
}

// ReplaceCopy gives a record without a pending transfer all fields of record. The observer sees no new version, so a document must keep its version and digest.
func (t *Table) ReplaceCopy(target *Object, record protocol.Record) {
	histories, previous := &t.histories[target.kind], target.history
	t.addToTotals(target, -1)
	target.Label, target.Epoch, target.Damage = record.Label, record.Epoch, record.Damage
	target.history = histories.internHistory(&history{epochs: record.History, heldSince: record.HeldSince}, record.Label.Object)
	t.addToTotals(target, 1)
	histories.freeIfUnused(previous)
	t.SetDetails(target, record.Name, record.Attributes)
	t.observer.HandleCopyChange(target)
}

// SetDamage records why the current copy cannot be read, or CodeOK.
func (t *Table) SetDamage(target *Object, damage protocol.Code) {
	t.addToTotals(target, -1)
	target.Damage = damage
	t.addToTotals(target, 1)
	t.observer.HandleCopyChange(target)
}

// ObserveCommits sets a callback, or nil, that runs for each new custody epoch of a document.
func (t *Table) ObserveCommits(observer func(protocol.Event)) { t.commitObserver = observer }

// ReportCommit is for an epoch that began with InsertObject instead of BeginEpoch.
func (t *Table) ReportCommit(event protocol.Event) {
	if t.commitObserver != nil && !event.Object.IsParity() {
		t.commitObserver(event)
	}
}
