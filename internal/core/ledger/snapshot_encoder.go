package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

// SnapshotEncoder encodes the state that a ledger had at BeginSnapshot, in parts, while commands
// continue to apply. A record that may be about to change is encoded at once, out of ID order.
type SnapshotEncoder struct {
	ledger    *Ledger
	records   recordEncoder
	pending   []byte                     // Starts the next part.
	trailer   []byte                     // Follows the last record.
	nextID    protocol.ObjectID          // Every record with a lower ID is encoded.
	preserved map[protocol.ObjectID]bool // IDs from nextID on that are encoded, or had no record at BeginSnapshot.
}

// EncodeSnapshot returns the complete state. Equal states have equal encodings.
func (l *Ledger) EncodeSnapshot() []byte {
	encoder := l.BeginSnapshot()
	encoded, _ := encoder.AppendPart(make([]byte, 0, encoder.EstimateSize()), math.MaxInt)
	return encoded
}

// EstimateSize returns a capacity that usually suffices for the whole snapshot.
func (e *SnapshotEncoder) EstimateSize() int {
	const fixedFieldsSize = 56
	return len(e.pending) + e.ledger.index.Len()*fixedFieldsSize + e.ledger.details.liveSize + 1 + len(e.trailer)
}

// BeginSnapshot returns an encoder of the current state. The caller must read its last part or cancel it,
// and must not use it after BeginGeneration.
func (l *Ledger) BeginSnapshot() statemachine.SnapshotEncoder {
	encoder := &SnapshotEncoder{
		ledger: l, records: newRecordEncoder(), preserved: map[protocol.ObjectID]bool{},
		pending: []byte{baseSnapshotVersion + byte(l.format)}, trailer: l.encodeWithoutRecords(),
	}
	l.encoders = append(l.encoders, encoder)
	return encoder
}

// AppendPart appends the next part of the snapshot to buffer. It appends no record in ID order once buffer has sizeLimit bytes.
func (e *SnapshotEncoder) AppendPart(buffer []byte, sizeLimit int) (extended []byte, isLast bool) {
	buffer, e.pending, isLast = append(buffer, e.pending...), nil, true
	e.ledger.ascendObjects(e.nextID, func(current *object) bool {
		if len(buffer) >= sizeLimit {
			e.nextID, isLast = current.Label.Object, false
		} else if !e.preserved[current.Label.Object] {
			buffer = e.records.appendRecord(buffer, e.ledger.buildRecord(current))
		}
		return isLast
	})
	if isLast {
		e.Cancel()
		buffer = append(append(buffer, 0), e.trailer...)
	}
	return buffer, isLast
}

// Cancel detaches the encoder from its ledger.
func (e *SnapshotEncoder) Cancel() {
	e.ledger.encoders = slices.DeleteFunc(e.ledger.encoders, func(other *SnapshotEncoder) bool { return other == e })
}

// preserveObject must run before the record of id is inserted, changed or removed. current is nil if there is none.
func (l *Ledger) preserveObject(id protocol.ObjectID, current *object) {
	for _, encoder := range l.encoders {
		if id.IsLess(encoder.nextID) || encoder.preserved[id] {
			continue
		}
		encoder.preserved[id] = true
		if current != nil {
			encoder.pending = encoder.records.appendRecord(encoder.pending, l.buildRecord(current))
		}
	}
}

func (l *Ledger) encodeWithoutRecords() []byte {
	snapshot := protocol.LedgerSnapshot{
		Applied: l.applied, Route: l.route,
		Outcomes: l.outcomes.listOutcomes(), OutcomeHorizon: l.outcomes.horizon,
		KeyOutcomes: l.keys.listOutcomes(), KeyHorizon: l.keys.horizon, Wipes: l.wipes,
		HandoffCount: l.handoffCount, HandoffByteCount: l.handoffByteCount,
		Recovering: l.recovery.isActive, RecoveryBase: l.recovery.base, IsComplete: l.recovery.isComplete,
		IsClosed: l.recovery.isClosed, AskedPeers: l.recovery.askedPeers, RecoveryHorizons: l.recovery.horizons,
		RetainsEvidence: l.recovery.retainsEvidence, WithheldBelow: l.recovery.withheldBelow, UnprovenBelow: l.recovery.unprovenBelow,
		KeepsVersions: l.KeepsVersions(), KeptVersions: l.listKnownVersions(),
		AwaitedPeers: l.recovery.awaitedPeers, ConfirmsAbsence: l.recovery.confirmsAbsence, AcceptedLossCount: l.recovery.acceptedLossCount,
		AwaitedWitnesses: l.recovery.awaitedWitnesses, MergingReplica: l.recovery.mergingReplica, MergeCursor: l.recovery.mergeCursor,
		UndecidedCopies: listSortedRefs(l.recovery.undecided), DoubtedVersions: listSortedRefs(l.recovery.doubts),
		HasExtendedEvidence: l.recovery.isExtended, ReplacedGeneration: l.recovery.replaced, Logs: l.recovery.logs,
		Forks: l.recovery.forks, UncomparedBelow: l.recovery.uncomparedBelow,
		HistorySpanEnds: l.logHistory.spanEnds, ForeignTransfers: l.logHistory.foreignTransfers,
	}
	snapshot.Tombstones = slices.Collect(maps.Values(l.recovery.tombstones))
	slices.SortFunc(snapshot.Tombstones, func(left, right protocol.Tombstone) int { return bytes.Compare(left.Object[:], right.Object[:]) })
	for pending := range l.IterateTransfers() {
		snapshot.Transfers = append(snapshot.Transfers, *pending)
	}
	return protocol.Encode(&snapshot)
}

func listSortedRefs(refs map[protocol.CopyRef]bool) []protocol.CopyRef {
	return slices.SortedFunc(maps.Keys(refs), func(left, right protocol.CopyRef) int {
		return cmp.Or(cmp.Compare(left.Transfer, right.Transfer), compareObjectIDs(left.Object, right.Object), cmp.Compare(left.Version, right.Version))
	})
}
