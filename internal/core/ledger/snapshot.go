package ledger

import (
	"fmt"
	"math"

	"github.com/tinylib/msgp/msgp"

	"custody/internal/core/ledger/records"
	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

// A snapshot is a version byte, the records as package records encodes them, and a protocol.LedgerSnapshot
// with one section for each other part of the state. Version 1 is a protocol.LedgerSnapshot alone, with the records in it.
//
// The version byte is baseSnapshotVersion plus the ledger's protocol.FormatVersion. Every release refuses
// a byte above its own, so none can load a ledger that has fields or commands which it would ignore.
const baseSnapshotVersion = 2

// EncodeSnapshot returns the complete state. Equal states have equal encodings.
func (l *Ledger) EncodeSnapshot() []byte {
	encoder := l.BeginSnapshot()
	encoded, _ := encoder.AppendPart(make([]byte, 0, encoder.EstimateSize()), math.MaxInt)
	return encoded
}

// BeginSnapshot returns an encoder of the current state, which must not be used after BeginGeneration.
func (l *Ledger) BeginSnapshot() statemachine.SnapshotEncoder {
	return l.records.BeginSnapshot([]byte{baseSnapshotVersion + byte(l.format)}, l.encodeSections())
}

func (l *Ledger) encodeSections() []byte {
	snapshot := &protocol.LedgerSnapshot{
		Applied: l.applied, Route: l.route, HandoffCount: l.handoffCount, HandoffByteCount: l.handoffByteCount,
		Outcomes: l.requests.ListOutcomes(), OutcomeHorizon: l.requests.GetHorizon(),
		KeyOutcomes: l.keys.ListOutcomes(), KeyHorizon: l.keys.GetHorizon(),
		Wipes: l.wipes.unconfirmed, Monitors: l.monitors, Collections: l.collections.GetStates(),
	}
	l.timeline.WriteSnapshot(snapshot)
	snapshot.Disputes = l.disputes
	if l.recovery != nil {
		l.recovery.WriteSnapshot(snapshot)
	}
	l.transfers.WriteSnapshot(snapshot)
	l.uploads.WriteSnapshot(snapshot)
	snapshot.Parity = l.stripes.CreateSnapshot()
	return protocol.Encode(snapshot)
}

// readSections is the inverse of encodeSections, for a ledger that has only its records.
func (l *Ledger) readSections(snapshot *protocol.LedgerSnapshot) error {
	l.applied, l.route, l.handoffCount, l.handoffByteCount = snapshot.Applied, snapshot.Route, snapshot.HandoffCount, snapshot.HandoffByteCount
	l.requests.Restore(snapshot.Outcomes, snapshot.OutcomeHorizon)
	l.keys.Restore(snapshot.KeyOutcomes, snapshot.KeyHorizon)
	l.wipes.unconfirmed = snapshot.Wipes
	l.timeline.ReadSnapshot(snapshot)
	l.uploads.ReadSnapshot(snapshot)
	l.disputes, l.monitors = snapshot.Disputes, snapshot.Monitors
	l.collections.SetCollections(snapshot.Collections...)
	if l.applied.GetGeneration() > 0 {
		l.recovery = l.getRecoveryOrEmpty()
		l.recovery.ReadSnapshot(snapshot)
	}
	if err := l.transfers.ReadSnapshot(snapshot, l.records); err != nil {
		return err
	}
	return l.stripes.ReadSnapshot(&snapshot.Parity)
}

// DecodeSnapshot rebuilds a ledger from the result of EncodeSnapshot, or from all parts of an encoder.
func DecodeSnapshot(encoded []byte) (*Ledger, error) {
	decoder := snapshotDecoder{ledger: New(protocol.GroupConfig{})}
	if err := decoder.DecodePart(encoded); err != nil {
		return nil, err
	}
	if _, err := decoder.FinishMachine(); err != nil {
		return nil, err
	}
	return decoder.ledger, nil
}

// snapshotDecoder implements statemachine.SnapshotDecoder.
type snapshotDecoder struct {
	ledger         *Ledger
	records        records.Decoder
	undecoded      []byte
	hasReadVersion bool
	hasReadRecords bool
}

// DecodePart inserts the records that part completes. It does not retain part.
func (d *snapshotDecoder) DecodePart(part []byte) (err error) {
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
	if !d.hasReadRecords {
		part, d.hasReadRecords, err = d.ledger.records.RestoreRecords(&d.records, part)
	}
	d.undecoded = append(d.undecoded[:0], part...)
	return err
}

// FinishMachine returns the ledger after the last part.
func (d *snapshotDecoder) FinishMachine() (statemachine.StateMachine, error) {
	l := d.ledger
	if !d.hasReadRecords {
		return nil, newInvalidError("snapshot is truncated after %d records", l.records.GetObjectCount())
	}
	var snapshot protocol.LedgerSnapshot
	if err := protocol.Decode(d.undecoded, &snapshot); err != nil {
		return nil, err
	}
	for _, record := range snapshot.Records {
		if err := l.records.RestoreRecord(record); err != nil {
			return nil, err
		}
	}
	l.records.ReleaseRecentHistories()
	if err := l.readSections(&snapshot); err != nil {
		return nil, err
	}
	return l, nil
}
