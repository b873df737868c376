package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"custody/internal/protocol"
)

// SnapshotEncoder encodes the state that a ledger had at BeginSnapshot, in parts, while commands
// continue to apply. A record that may be about to change is encoded at once, out of ID order.
type SnapshotEncoder struct {
	ledger    *Ledger
	pending   []byte                     // Starts the next part.
	trailer   []byte                     // Follows the last record.
	nextID    protocol.ObjectID          // Every record with a lower ID is encoded.
	preserved map[protocol.ObjectID]bool // IDs from nextID on that are encoded, or had no record at BeginSnapshot.
}

// EncodeSnapshot returns the complete state. Equal states have equal encodings.
func (l *Ledger) EncodeSnapshot() []byte {
	encoder := l.BeginSnapshot()
	estimatedSize := len(encoder.pending) + len(encoder.trailer)
	if first, found := l.objects.Min(); found {
		estimatedSize += l.objects.Len() * first.object.Msgsize()
	}
	encoded, _ := encoder.AppendPart(make([]byte, 0, estimatedSize), math.MaxInt)
	return encoded
}

// BeginSnapshot returns an encoder of the current state. The caller must read its last part or cancel it,
// and must not use it after BeginGeneration.
func (l *Ledger) BeginSnapshot() *SnapshotEncoder {
	header, rest, err := cutAtRecords(l.encodeWithoutRecords())
	if err != nil {
		panic(fmt.Sprintf("ledger invariant violated: %v", err))
	}
	encoder := &SnapshotEncoder{
		ledger: l, preserved: map[protocol.ObjectID]bool{},
		pending: msgp.AppendArrayHeader(slices.Clip(header), uint32(l.objects.Len())), trailer: rest[len(noRecords):],
	}
	l.encoders = append(l.encoders, encoder)
	return encoder
}

// AppendPart appends the next part of the snapshot to buffer. It appends no record in ID order once buffer has sizeLimit bytes.
func (e *SnapshotEncoder) AppendPart(buffer []byte, sizeLimit int) (extended []byte, isLast bool) {
	buffer, e.pending, isLast = append(buffer, e.pending...), nil, true
	e.ledger.objects.Ascend(indexEntry{id: e.nextID}, func(entry indexEntry) bool {
		if len(buffer) >= sizeLimit {
			e.nextID, isLast = entry.id, false
		} else if !e.preserved[entry.id] {
			buffer = appendRecord(buffer, &entry.object.Record)
		}
		return isLast
	})
	if isLast {
		e.Cancel()
		buffer = append(buffer, e.trailer...)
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
			encoder.pending = appendRecord(encoder.pending, &current.Record)
		}
	}
}

func appendRecord(buffer []byte, record *protocol.Record) []byte {
	extended, err := record.MarshalMsg(buffer)
	if err != nil {
		panic(fmt.Sprintf("encode the record of object %s: %v", record.Label.Object, err))
	}
	return extended
}

func (l *Ledger) encodeWithoutRecords() []byte {
	snapshot := protocol.LedgerSnapshot{
		Applied: l.applied, Route: l.route,
		Outcomes: l.outcomes.listOutcomes(), OutcomeHorizon: l.outcomes.horizon,
		KeyOutcomes: l.keys.listOutcomes(), KeyHorizon: l.keys.horizon, Wipes: l.wipes,
		HandoffCount: l.handoffCount, HandoffByteCount: l.handoffByteCount,
		Recovering: l.recovery.isActive, RecoveryBase: l.recovery.base, IsComplete: l.recovery.isComplete,
		IsClosed: l.recovery.isClosed, AskedPeers: l.recovery.askedPeers, RecoveryHorizons: l.recovery.horizons,
		RetainsEvidence: l.recovery.retainsEvidence, LacksSurvivor: l.recovery.lacksSurvivor, FormerWitnesses: l.recovery.formerWitnesses,
		UndecidedCopies: slices.SortedFunc(maps.Keys(l.recovery.undecided), func(left, right protocol.CopyRef) int {
			return cmp.Or(cmp.Compare(left.Transfer, right.Transfer), bytes.Compare(left.Object[:], right.Object[:]))
		}),
	}
	for id, version := range l.recovery.tombstones {
		snapshot.Tombstones = append(snapshot.Tombstones, protocol.Tombstone{Object: id, MinVersion: version})
	}
	slices.SortFunc(snapshot.Tombstones, func(left, right protocol.Tombstone) int { return bytes.Compare(left.Object[:], right.Object[:]) })
	for pending := range l.IterateTransfers() {
		snapshot.Transfers = append(snapshot.Transfers, *pending)
	}
	return protocol.Encode(&snapshot)
}
