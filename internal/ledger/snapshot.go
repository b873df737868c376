package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"custody/internal/protocol"
)

// EncodeSnapshot returns the complete state. Equal states have equal encodings.
func (l *Ledger) EncodeSnapshot() []byte {
	snapshot := protocol.LedgerSnapshot{
		Applied: l.applied, Route: l.route, Records: make([]protocol.Record, 0, l.objects.Len()),
		Outcomes: l.outcomes.listOutcomes(), OutcomeHorizon: l.outcomes.horizon,
		KeyOutcomes: l.keys.listOutcomes(), KeyHorizon: l.keys.horizon, Wipes: l.wipes,
		HandoffCount: l.handoffCount, HandoffByteCount: l.handoffByteCount,
		Recovering: l.recovery.isActive, RecoveryBase: l.recovery.base,
	}
	for id, version := range l.recovery.tombstones {
		snapshot.Tombstones = append(snapshot.Tombstones, protocol.Tombstone{Object: id, MinVersion: version})
	}
	slices.SortFunc(snapshot.Tombstones, func(left, right protocol.Tombstone) int { return bytes.Compare(left.Object[:], right.Object[:]) })
	for record := range l.IterateRecords() {
		snapshot.Records = append(snapshot.Records, *record)
	}
	for pending := range l.IterateTransfers() {
		snapshot.Transfers = append(snapshot.Transfers, *pending)
	}
	return protocol.Encode(&snapshot)
}

// DecodeSnapshot rebuilds a ledger from the result of EncodeSnapshot.
func DecodeSnapshot(encoded []byte) (*Ledger, error) {
	var snapshot protocol.LedgerSnapshot
	if err := protocol.Decode(encoded, &snapshot); err != nil {
		return nil, err
	}
	l := New(snapshot.Route)
	l.applied, l.wipes = snapshot.Applied, snapshot.Wipes
	l.handoffCount, l.handoffByteCount = snapshot.HandoffCount, snapshot.HandoffByteCount
	for _, record := range snapshot.Records {
		l.insertObject(record)
	}
	for _, pending := range snapshot.Transfers {
		if err := l.restoreTransfer(pending); err != nil {
			return nil, err
		}
	}
	l.outcomes = restoreOutcomeWindow(snapshot.Outcomes, snapshot.OutcomeHorizon)
	l.keys = restoreOutcomeWindow(snapshot.KeyOutcomes, snapshot.KeyHorizon)
	if snapshot.Recovering {
		l.recovery = newRecoveryState(snapshot.RecoveryBase)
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
