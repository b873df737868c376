package ledger

import (
	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

// The command of a Raft entry is an encoded protocol.LogEntry.

// DecodeCommand returns the contents of a Raft entry. An empty command gives the zero value.
func DecodeCommand(command []byte) (*protocol.LogEntry, error) {
	entry := &protocol.LogEntry{}
	if len(command) == 0 {
		return entry, nil
	}
	return entry, protocol.Decode(command, entry)
}

// ApplyCommand implements statemachine.StateMachine.
func (l *Ledger) ApplyCommand(index uint64, command []byte) (proposal uint64, reply protocol.Message, err error) {
	entry, err := DecodeCommand(command)
	if err != nil {
		return 0, nil, err
	}
	return entry.Proposal, l.Apply(index, entry), nil
}

// DecodeConflictTest implements statemachine.StateMachine.
func (l *Ledger) DecodeConflictTest(command []byte) (statemachine.ConflictTest, error) {
	entry, err := DecodeCommand(command)
	if err != nil || !MayChangeRecords(entry.Command.Message) {
		return nil, err
	}
	return func(id protocol.ObjectID) bool { return l.MayChangeRecord(entry.Command.Message, id) }, nil
}

// Decoder implements statemachine.Decoder for ledgers.
type Decoder struct{}

// CheckCommand implements statemachine.Decoder.
func (Decoder) CheckCommand(command []byte) error {
	_, err := DecodeCommand(command)
	return err
}

// NewSnapshotDecoder implements statemachine.Decoder.
func (Decoder) NewSnapshotDecoder() statemachine.SnapshotDecoder { return NewSnapshotDecoder() }

// FinishMachine implements statemachine.SnapshotDecoder.
func (d *SnapshotDecoder) FinishMachine() (statemachine.StateMachine, error) {
	decoded, err := d.FinishLedger()
	if err != nil {
		return nil, err
	}
	return decoded, nil
}
