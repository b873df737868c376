package ledger

import (
	"bytes"
	"iter"
	"slices"

	"custody/internal/protocol"
)

const (
	// A page ends at whichever limit it reaches first, which bounds both its size and the time to build it.
	// A caller repeats its request if the page is late, so a busy home link must send one within seconds.
	maxPageSize      = 256 << 10
	maxPageScanCount = 65536
)

// GetApplied returns the position of the last applied entry.
func (l *Ledger) GetApplied() protocol.Position { return l.applied }

// GetLastOutcome returns the position of the last entry that may have made a version obsolete, or zero if none followed the snapshot.
func (l *Ledger) GetLastOutcome() protocol.Position { return l.lastOutcome }

// GetRoute returns the last applied configuration.
func (l *Ledger) GetRoute() protocol.Route { return l.route }

// GetObjectCount returns the number of records.
func (l *Ledger) GetObjectCount() int { return l.index.Len() }

// GetMeanObjectSize returns the mean size of the current copies, and at least 1.
func (l *Ledger) GetMeanObjectSize() int64 { return max(1, l.byteCount/int64(max(1, l.index.Len()))) }

// GetUnconfirmedWipes returns a slice that is valid until the next Apply.
func (l *Ledger) GetUnconfirmedWipes() []protocol.UnconfirmedWipe { return l.wipes }

// GetDroppedWipes has the holders of the wipes that this replica has seen drop off that list. The leader may delete elements.
func (l *Ledger) GetDroppedWipes() map[protocol.PeerID]DroppedWipe { return l.droppedWipes }

// IterateRecords yields the records in object ID order. The caller must not modify or retain them.
func (l *Ledger) IterateRecords() iter.Seq[*protocol.Record] {
	return func(yield func(*protocol.Record) bool) {
		var record protocol.Record
		l.ascendObjects(protocol.ObjectID{}, func(current *object) bool {
			record = l.buildRecord(current)
			return yield(&record)
		})
	}
}

// IterateTransfers yields the pending transfers in ID order. The caller must not modify or retain them.
func (l *Ledger) IterateTransfers() iter.Seq[*protocol.PendingTransfer] {
	return func(yield func(*protocol.PendingTransfer) bool) {
		for _, pending := range l.transfers {
			if !yield(&pending.PendingTransfer) {
				return
			}
		}
	}
}

// IsPending reports whether a transfer is pending.
func (l *Ledger) IsPending(id protocol.TransferID) bool { return l.findTransfer(id) != nil }

// IsPendingStore reports whether a transfer is a pending store that includes an object.
func (l *Ledger) IsPendingStore(id protocol.TransferID, object protocol.ObjectID) bool {
	pending := l.findTransfer(id)
	return pending != nil && pending.isStore() && slices.Contains(pending.Objects, object)
}

// GetRecord returns a copy of an object's record, or an error with CodeNotFound or CodeUnrecovered.
func (l *Ledger) GetRecord(id protocol.ObjectID) (protocol.Record, *protocol.Error) {
	found := l.findObject(id)
	switch {
	case l.recovery.isClosed:
		return protocol.Record{}, protocol.NewError(protocol.CodeUnrecovered,
			"group %d is being rebuilt, and waits for peers that may have a newer version of object %s", l.route.Group, id)
	case l.isUnrecovered(id, found):
		return protocol.Record{}, protocol.NewError(protocol.CodeUnrecovered,
			"group %d was rebuilt and has not found a copy of object %s", l.route.Group, id)
	case l.isVersionUndecided(id):
		return protocol.Record{}, protocol.NewError(protocol.CodeUnrecovered,
			"group %d keeps a copy of object %s whose store it may have lost: see --save and --discard of 'custody recover-group'", l.route.Group, id)
	case found == nil:
		return protocol.Record{}, protocol.NewError(protocol.CodeNotFound, "object %s does not exist", id)
	default:
		return l.buildRecord(found), nil
	}
}

// FindRecordedCopy returns the recorded copy of an object and its holder, or zero values.
// Unlike GetRecord it also answers in a closed group, so a read must not use it.
func (l *Ledger) FindRecordedCopy(id protocol.ObjectID) (recorded protocol.CopyRef, holder protocol.PeerID) {
	if found := l.findObject(id); found != nil {
		return found.Label.GetRef(), l.getHolder(found)
	}
	return protocol.CopyRef{}, 0
}

// CheckCopies returns the status of each copy.
func (l *Ledger) CheckCopies(copies []protocol.CopyRef) *protocol.CopyStatuses {
	reply := &protocol.CopyStatuses{CopyStatuses: make([]protocol.CopyStatus, len(copies))}
	cursor := objectCursor{ledger: l}
	for index, ref := range copies {
		current := cursor.findObject(ref.Object)
		reply.CopyStatuses[index] = l.getCopyStatus(ref, current)
		if reply.CopyStatuses[index] == protocol.CopyStatusCurrent && current.Damage != protocol.CodeOK {
			reply.MarkedIndexes = append(reply.MarkedIndexes, index)
		}
	}
	return reply
}

// getCopyStatus compares ref with its object, which is nil if it has no record.
func (l *Ledger) getCopyStatus(ref protocol.CopyRef, current *object) protocol.CopyStatus {
	if protocol.Position(ref.Transfer) > l.applied {
		return protocol.CopyStatusUnknown
	}
	if current != nil && current.Label.Transfer == ref.Transfer && (current.Label.Version == ref.Version || !l.mayHaveAlias(ref.Version)) &&
		current.Damage != protocol.CodeUnrecovered {
		if current.handoff != 0 {
			return protocol.CopyStatusLeaving
		}
		return protocol.CopyStatusCurrent
	}
	if pending := l.findTransfer(ref.Transfer); pending != nil {
		if pending.isStore() || len(pending.KeptLabels) > 0 || current != nil && current.handoff == pending.ID {
			return protocol.CopyStatusPending
		}
	}
	return l.getUnrecognizedStatus(ref, current)
}

// ListRecords returns one page of a listing.
func (l *Ledger) ListRecords(query *protocol.ListRecords) *protocol.RecordPage {
	if query.ListsKept {
		return l.listKeptPage(query.Start)
	}
	page := &protocol.RecordPage{Incomplete: l.recovery.mayLackRecords()}
	if !page.Incomplete {
		page.KeptObjectCount = l.countUndecidedObjects()
		page.Incomplete = page.KeptObjectCount > 0
	}
	directories := map[string]bool{}
	size, scanCount := 0, 0
	l.ascendObjects(query.Start, func(current *object) bool {
		if size >= maxPageSize || scanCount == maxPageScanCount {
			page.HasMore, page.Next = true, current.Label.Object
			return false
		}
		scanCount++
		if query.Holder != 0 && l.getHolder(current) != query.Holder {
			return true
		}
		record := l.buildRecord(current)
		if len(record.Name) == 0 && (len(query.Prefix) > 0 || query.Shallow) {
			// Its name may have had any prefix.
			page.Records, size = append(page.Records, record), size+record.Msgsize()
			return true
		}
		if !bytes.HasPrefix(record.Name, query.Prefix) {
			return true
		}
		if _, rest, _ := record.Name[len(query.Prefix):].CutSegment(); query.Shallow && len(rest) > 0 {
			if directory := record.Name[:len(record.Name)-len(rest)]; !directories[string(directory)] {
				directories[string(directory)] = true
				page.Directories = append(page.Directories, directory)
				size += len(directory)
			}
			return true
		}
		if l.recovery.isClosed || !query.OmitDetails && record.Damage == protocol.CodeOK && l.isVersionUndecided(current.Label.Object) {
			record.Damage = protocol.CodeUnrecovered
		}
		if query.MaxHoldDuration > 0 && l.getMeasuredHoldDuration(l.getHistory(current)) > query.MaxHoldDuration {
			page.OverdueIndexes = append(page.OverdueIndexes, len(page.Records))
		}
		if query.OmitDetails {
			record.Name, record.Attributes = nil, nil
		}
		page.Records = append(page.Records, record)
		size += record.Msgsize()
		return true
	})
	return page
}
