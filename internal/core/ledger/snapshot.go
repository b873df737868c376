package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"custody/internal/protocol"
)

// A snapshot is a version byte, each record after its length as a varint, a zero length, and a
// protocol.LedgerSnapshot without records. Version 1 is a protocol.LedgerSnapshot alone, with the records in it.
//
// The version byte is baseSnapshotVersion plus the ledger's protocol.FormatVersion. Every release refuses
// a byte above its own, so none can load a ledger that has fields or commands which it would ignore.
const baseSnapshotVersion = 2

// SnapshotDecoder rebuilds a ledger from consecutive parts of a snapshot, which may be cut anywhere.
// It must not be used after an error.
type SnapshotDecoder struct {
	ledger         *Ledger
	records        recordDecoder
	undecoded      []byte
	hasReadVersion bool
	hasReadRecords bool
}

// NewSnapshotDecoder returns a decoder that expects the first part.
func NewSnapshotDecoder() *SnapshotDecoder { return &SnapshotDecoder{ledger: New(protocol.Route{})} }

// DecodeSnapshot rebuilds a ledger from the result of EncodeSnapshot, or from all parts of a SnapshotEncoder.
func DecodeSnapshot(encoded []byte) (*Ledger, error) {
	decoder := NewSnapshotDecoder()
	if err := decoder.DecodePart(encoded); err != nil {
		return nil, err
	}
	return decoder.FinishLedger()
}

// DecodePart inserts the records that part completes. It does not retain part.
func (d *SnapshotDecoder) DecodePart(part []byte) error {
	if d.hasReadRecords {
		d.undecoded = append(d.undecoded, part...)
		return nil
	}
	if len(d.undecoded) > 0 {
		d.undecoded = append(d.undecoded, part...)
		part = d.undecoded
	}
	switch {
	case d.hasReadVersion || len(part) == 0:
	case msgp.NextType(part) == msgp.ArrayType:
		d.hasReadRecords = true
	case part[0] < baseSnapshotVersion:
		return newInvalidError("ledger snapshot has version %d, expected at least %d", part[0], baseSnapshotVersion)
	default:
		d.ledger.format = protocol.FormatVersion(part[0] - baseSnapshotVersion)
		if err := d.ledger.format.CheckSupport(); err != nil {
			return fmt.Errorf("ledger snapshot has version %d: %w", part[0], err)
		}
		d.hasReadVersion, part = true, part[1:]
	}
	for !d.hasReadRecords {
		size, start := binary.Uvarint(part)
		if start < 0 {
			return newInvalidError("the length of snapshot record %d exceeds 64 bits", d.ledger.index.Len())
		}
		if start == 0 || size > uint64(len(part)-start) {
			break
		}
		fields := part[start : start+int(size)]
		if part, d.hasReadRecords = part[start+len(fields):], size == 0; d.hasReadRecords {
			break
		}
		record, isValid := d.records.decodeRecord(fields)
		if !isValid {
			return newInvalidError("snapshot record %d is malformed", d.ledger.index.Len())
		}
		if err := d.ledger.restoreRecord(record); err != nil {
			return err
		}
	}
	d.undecoded = append(d.undecoded[:0], part...)
	return nil
}

func (l *Ledger) restoreRecord(record protocol.Record) error {
	if len(record.Name) > protocol.MaxSealedNameSize || len(record.Attributes) > protocol.MaxAttributesSize {
		return newInvalidError("snapshot record of object %s has a name of %d bytes and attributes of %d, expected at most %d and %d",
			record.Label.Object, len(record.Name), len(record.Attributes), protocol.MaxSealedNameSize, protocol.MaxAttributesSize)
	}
	if l.findIndex(record.Label.Object) != 0 {
		return newInvalidError("snapshot has two records of object %s", record.Label.Object)
	}
	l.insertObject(record)
	return nil
}

// FinishLedger returns the ledger after the last part.
func (d *SnapshotDecoder) FinishLedger() (*Ledger, error) {
	l := d.ledger
	if !d.hasReadRecords {
		return nil, newInvalidError("snapshot is truncated after %d records", l.index.Len())
	}
	var snapshot protocol.LedgerSnapshot
	if err := protocol.Decode(d.undecoded, &snapshot); err != nil {
		return nil, err
	}
	for _, record := range snapshot.Records {
		if err := l.restoreRecord(record); err != nil {
			return nil, err
		}
	}
	l.histories.recent = nil
	l.applied, l.route, l.wipes = snapshot.Applied, snapshot.Route, snapshot.Wipes
	l.lastStore = l.applied
	if l.ResetLogHistory(); len(snapshot.HistorySpanEnds) > 0 {
		l.logHistory = logHistory{snapshot.HistorySpanEnds, snapshot.ForeignTransfers}
	}
	l.handoffCount, l.handoffByteCount = snapshot.HandoffCount, snapshot.HandoffByteCount
	for _, pending := range snapshot.Transfers {
		if err := l.restoreTransfer(pending); err != nil {
			return nil, err
		}
	}
	l.outcomes = restoreOutcomeWindow(snapshot.Outcomes, snapshot.OutcomeHorizon)
	l.keys = restoreOutcomeWindow(snapshot.KeyOutcomes, snapshot.KeyHorizon)
	if snapshot.Recovering || snapshot.RetainsEvidence {
		l.recovery = recoveryState{isActive: snapshot.Recovering, retainsEvidence: snapshot.RetainsEvidence, evidence: newEvidence(snapshot.RecoveryBase)}
		l.recovery.horizons, l.recovery.withheldBelow, l.recovery.unprovenBelow = snapshot.RecoveryHorizons, snapshot.WithheldBelow, snapshot.UnprovenBelow
		l.recovery.progressState = progressState{
			isClosed: snapshot.IsClosed, askedPeers: snapshot.AskedPeers, awaitedPeers: snapshot.AwaitedPeers,
			isComplete: snapshot.IsComplete, confirmsAbsence: snapshot.ConfirmsAbsence, acceptedLossCount: snapshot.AcceptedLossCount,
		}
		l.recovery.mergeState = mergeState{snapshot.AwaitedWitnesses, snapshot.MergingReplica, snapshot.MergeCursor}
		l.recovery.isExtended, l.recovery.replaced, l.recovery.logs = snapshot.HasExtendedEvidence, snapshot.ReplacedGeneration, snapshot.Logs
		l.recovery.forks, l.recovery.uncomparedBelow = snapshot.Forks, snapshot.UncomparedBelow
		for _, ref := range snapshot.DoubtedVersions {
			l.recovery.doubts[ref] = true
		}
		for _, ref := range snapshot.UndecidedCopies {
			l.recovery.undecided[ref] = true
		}
		for _, tombstone := range snapshot.Tombstones {
			l.recovery.tombstones[tombstone.Object] = tombstone
		}
	}
	if snapshot.KeepsVersions {
		l.recovery.kept = versionsByObject{}
		for _, known := range snapshot.KeptVersions {
			id := known.Record.Label.Object
			l.recovery.kept[id] = append(l.recovery.kept[id], known)
		}
	}
	return l, nil
}

func (l *Ledger) restoreTransfer(pending protocol.PendingTransfer) error {
	restored := &transfer{PendingTransfer: pending}
	objectCount := len(pending.Objects)
	if len(pending.Codes) != objectCount || restored.isStore() && len(pending.Items) != objectCount {
		return fmt.Errorf("snapshot transfer %d has %d objects, %d codes and %d items",
			pending.ID, objectCount, len(pending.Codes), len(pending.Items))
	}
	if last := len(l.transfers) - 1; protocol.Position(pending.ID) > l.applied || last >= 0 && pending.ID <= l.transfers[last].ID {
		return fmt.Errorf("snapshot transfer %d is out of order at position %d", pending.ID, l.applied)
	}
	l.transfers = append(l.transfers, restored)
	if restored.isStore() {
		return nil
	}
	restored.handoffObjects = make([]*object, objectCount)
	for index, id := range pending.Objects {
		if pending.Codes[index] != protocol.CodeOK || restored.movesKeptVersion(index) {
			continue
		}
		target := l.findObject(id)
		if target == nil || target.handoff != 0 {
			return fmt.Errorf("snapshot transfer %d names object %s, which has no record or another handoff", pending.ID, id)
		}
		restored.attachObject(index, target)
	}
	return nil
}
