package ledger

import (
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"custody/internal/protocol"
)

// A snapshot is an encoded protocol.LedgerSnapshot. Its records are nearly all of it,
// so they are encoded and decoded one at a time, apart from the other fields.

// noRecords is the encoding of an empty LedgerSnapshot.Records.
var noRecords = msgp.AppendArrayHeader(nil, 0)

// cutAtRecords splits a snapshot before its Records field.
func cutAtRecords(encoded []byte) (header, rest []byte, err error) {
	const precedingFieldCount = 2
	_, rest, err = msgp.ReadArrayHeaderBytes(encoded)
	for index := 0; index < precedingFieldCount && err == nil; index++ {
		rest, err = msgp.Skip(rest)
	}
	return encoded[:len(encoded)-len(rest)], rest, err
}

// decodeRecords inserts the records of a snapshot, and returns the snapshot without them.
func (l *Ledger) decodeRecords(encoded []byte) ([]byte, error) {
	header, rest, err := cutAtRecords(encoded)
	if err != nil {
		return nil, err
	}
	recordCount, rest, err := msgp.ReadArrayHeaderBytes(rest)
	if err != nil {
		return nil, err
	}
	for range recordCount {
		var record protocol.Record
		if rest, err = record.UnmarshalMsg(rest); err != nil {
			return nil, err
		}
		l.insertObject(record)
	}
	return slices.Concat(header, noRecords, rest), nil
}

// DecodeSnapshot rebuilds a ledger from the result of EncodeSnapshot, or from all parts of a SnapshotEncoder.
func DecodeSnapshot(encoded []byte) (*Ledger, error) {
	l := New(protocol.Route{})
	otherFields, err := l.decodeRecords(encoded)
	if err != nil {
		return nil, protocol.NewError(protocol.CodeInvalid, "malformed snapshot records: %v", err)
	}
	var snapshot protocol.LedgerSnapshot
	if err := protocol.Decode(otherFields, &snapshot); err != nil {
		return nil, err
	}
	l.applied, l.route, l.wipes = snapshot.Applied, snapshot.Route, snapshot.Wipes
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
		l.recovery.lacksSurvivor, l.recovery.formerWitnesses = snapshot.LacksSurvivor, snapshot.FormerWitnesses
		l.recovery.isClosed, l.recovery.askedPeers, l.recovery.horizons = snapshot.IsClosed, snapshot.AskedPeers, snapshot.RecoveryHorizons
		l.recovery.isComplete = snapshot.IsComplete
		for _, ref := range snapshot.UndecidedCopies {
			l.recovery.undecided[ref] = true
		}
		for _, tombstone := range snapshot.Tombstones {
			l.recovery.tombstones[tombstone.Object] = tombstone.MinVersion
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
	l.transfers = append(l.transfers, restored)
	if restored.isStore() {
		return nil
	}
	restored.handoffObjects = make([]*object, objectCount)
	for index, id := range pending.Objects {
		if pending.Codes[index] != protocol.CodeOK {
			continue
		}
		target := l.findObject(id)
		if target == nil {
			return fmt.Errorf("snapshot transfer %d names object %s, which has no record", pending.ID, id)
		}
		restored.attachObject(index, target)
	}
	return nil
}
