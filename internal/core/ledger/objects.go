package ledger

import (
	"encoding/binary"

	"custody/internal/protocol"
)

// object is the fixed-size part of a record: 104 bytes without pointers. journal/compact-ledger.md has the measurements.
// Only insertObject, removeObject, beginEpoch and setDamage change the fields that addToTotals reads.
type object struct {
	Label         protocol.Label
	Epoch         uint64
	handoff       protocol.TransferID // The pending handoff, or zero.
	history       historyIndex        // Zero only in a free object.
	successor     objectIndex         // A hint for objectCursor, which is not replicated state.
	detailsBlock  blockIndex          // Zero if the record has neither a name nor attributes.
	detailsOffset uint16
	Damage        protocol.Code
}

type objectIndex uint32

// indexEntry repeats the start of the ID, so that a search rarely reads another object than its result.
type indexEntry struct {
	idPrefix uint32
	object   objectIndex // Zero in a search key, whose ID is Ledger.searchedID.
}

func (l *Ledger) isEntryLess(left, right indexEntry) bool {
	if left.idPrefix != right.idPrefix {
		return left.idPrefix < right.idPrefix
	}
	return l.getEntryID(left).IsLess(l.getEntryID(right))
}

func (l *Ledger) getEntryID(entry indexEntry) protocol.ObjectID {
	if entry.object == 0 {
		return l.searchedID
	}
	return l.objects.getValue(entry.object).Label.Object
}

// newSearchKey returns a key that is valid until the next call.
func (l *Ledger) newSearchKey(id protocol.ObjectID) indexEntry {
	l.searchedID = id
	return indexEntry{idPrefix: binary.BigEndian.Uint32(id[:])}
}

// findIndex returns zero if id has no record.
func (l *Ledger) findIndex(id protocol.ObjectID) objectIndex {
	entry, _ := l.index.Get(l.newSearchKey(id))
	return entry.object
}

// getObject returns nil for index 0.
func (l *Ledger) getObject(index objectIndex) *object {
	if index == 0 {
		return nil
	}
	return l.objects.getValue(index)
}

// findObject returns nil if id has no record. The caller may then insert one, or else change or remove the result.
func (l *Ledger) findObject(id protocol.ObjectID) *object {
	found := l.getObject(l.findIndex(id))
	l.preserveObject(id, found)
	return found
}

// ascendObjects visits the objects from start on in ID order, until visit returns false.
func (l *Ledger) ascendObjects(start protocol.ObjectID, visit func(*object) bool) {
	l.index.Ascend(l.newSearchKey(start), func(entry indexEntry) bool { return visit(l.objects.getValue(entry.object)) })
}

func (l *Ledger) getHistory(source *object) *sharedHistory {
	return l.histories.getValue(source.history)
}

func (l *Ledger) getHolder(source *object) protocol.PeerID { return l.getHistory(source).getHolder() }

// isHeld reports whether current, which may be nil, is in holder's custody with ref as its current copy.
func (l *Ledger) isHeld(current *object, holder protocol.PeerID, ref protocol.CopyRef) bool {
	return current != nil && current.Label.Transfer == ref.Transfer && l.getHolder(current) == holder && current.Damage != protocol.CodeUnrecovered
}

func (l *Ledger) buildRecord(source *object) protocol.Record {
	shared := l.getHistory(source)
	name, attributes := l.getDetails(source)
	return protocol.Record{
		Label: source.Label, Name: name, Attributes: attributes,
		Epoch: source.Epoch, History: shared.epochs, HeldSince: shared.heldSince, Damage: source.Damage,
	}
}

// addToTotals adds an object to the totals if sign is 1, and subtracts it if sign is -1.
func (l *Ledger) addToTotals(source *object, sign int32) {
	shared, size := l.getHistory(source), int64(sign)*source.Label.Size
	shared.objectCount += sign
	shared.byteCount += size
	l.byteCount += size
	if source.Damage != protocol.CodeOK {
		shared.damagedCount += sign
	}
	if source.Damage == protocol.CodeUnrecovered {
		l.unrecoveredCount += int64(sign)
	}
}

// insertObject requires that the record's ID has no record. It copies the name and the attributes.
func (l *Ledger) insertObject(record protocol.Record) *object {
	entry := l.newSearchKey(record.Label.Object)
	entry.object = l.objects.allocateValue()
	inserted := l.objects.getValue(entry.object)
	*inserted = object{
		Label: record.Label, Epoch: record.Epoch, Damage: record.Damage,
		history: l.histories.internHistory(&history{epochs: record.History, heldSince: record.HeldSince}),
	}
	l.addToTotals(inserted, 1)
	l.addDetails(entry.object, record.Name, record.Attributes)
	l.index.Load(entry)
	return inserted
}

func (l *Ledger) removeObject(removed *object) {
	l.removeDetails(removed)
	l.addToTotals(removed, -1)
	l.histories.freeIfUnused(removed.history)
	entry, _ := l.index.Delete(l.newSearchKey(removed.Label.Object))
	l.objects.freeValue(entry.object)
}

// beginEpoch makes the labelled copy on holder the current one.
func (l *Ledger) beginEpoch(target *object, label protocol.Label, holder protocol.PeerID, now protocol.Timestamp) {
	l.preserveObject(label.Object, target) // A pending handoff may have found the target before an encoder began.
	previousLabel := target.Label
	previous, next := target.history, l.getHistory(target).addEpoch(holder, now)
	l.addToTotals(target, -1)
	target.history, target.Label, target.Damage = l.histories.internHistory(&next), label, protocol.CodeOK
	target.Epoch = l.getNextEpoch(target.Epoch, protocol.Position(previousLabel.Transfer))
	l.addToTotals(target, 1)
	if replaced, current := l.histories.getValue(previous), l.getHistory(target); replaced.getHolder() == holder {
		current.knownSince = min(current.knownSince, replaced.knownSince)
	}
	l.histories.freeIfUnused(previous)
	if l.commitObserver != nil {
		l.commitObserver(protocol.Event{Object: label.Object, Epoch: target.Epoch, EpochRecord: next.epochs[0]})
	}
}

// epochsPerGeneration separates the epochs of two generations, because a recovery does not know the last epoch of the lost one.
const epochsPerGeneration = 1_000_000_000

// getNextEpoch returns the successor of an object's epoch, whose copy has the transfer at position.
func (l *Ledger) getNextEpoch(epoch uint64, position protocol.Position) uint64 {
	if l.recovery.isExtended && l.isInherited(position) {
		epoch = max(epoch, uint64(l.applied.GetGeneration())*epochsPerGeneration)
	}
	return epoch + 1
}

func (l *Ledger) setDamage(target *object, damage protocol.Code) {
	l.addToTotals(target, -1)
	target.Damage = damage
	l.addToTotals(target, 1)
}
