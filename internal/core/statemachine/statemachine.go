// Package statemachine declares what package multiraft needs of the state that it replicates. Package ledger implements it.
//
// A command is a non-empty byte string that only the state machine can read. The package is separate
// so that neither side imports the other.
package statemachine

import (
	"time"

	"custody/internal/protocol"
)

// StateMachine is the applied state of one replica. Each entry of the log is passed to exactly one of
// ApplyCommand, Skip and SetMembers, in index order. Their effects must depend only on the state and the entry.
type StateMachine interface {
	// GetApplied returns the position of the last applied entry.
	GetApplied() protocol.Position
	// GetGroupConfig returns the last applied configuration.
	GetGroupConfig() protocol.GroupConfig
	// GetFormat returns the version that a release needs to read the state and apply its entries.
	GetFormat() protocol.FormatVersion
	// GetMonitors returns the peers outside the group that save its committed position.
	GetMonitors() protocol.MonitorSet
	// GetLastOutcome returns the position of the last entry whose commit a replica must still know after a restart, or zero.
	GetLastOutcome() protocol.Position
	// GetLastErasure returns the position of the last entry that has erased a secret which earlier entries or snapshots contain, or zero.
	GetLastErasure() protocol.Position

	// ApplyCommand executes a command. It returns the number under which its leader proposed it, and the reply for that leader.
	// It fails only for a command that Decoder.CheckCommand rejects, and then changes nothing.
	ApplyCommand(index uint64, command []byte) (proposal uint64, reply protocol.Message, err error)
	// Skip applies an empty entry.
	Skip(index uint64)
	// SetMembers applies a configuration change.
	SetMembers(index uint64, members []protocol.Member)
	// AdvanceClock takes a reading of the monotonic clock, which must not affect the replicated state.
	AdvanceClock(now time.Duration)

	// DecodeConflictTest returns the test for an unapplied command, or nil if the command can change no record.
	DecodeConflictTest(command []byte) (ConflictTest, error)

	// EncodeSnapshot returns the whole state at once.
	EncodeSnapshot() []byte
	// BeginSnapshot returns an encoder of the current state. Entries may apply while it is in use.
	BeginSnapshot() SnapshotEncoder
}

// ConflictTest reports whether a command can change the record of id, if it is applied in the current or any later state.
type ConflictTest func(id protocol.ObjectID) bool

// SnapshotEncoder encodes a snapshot in parts, so that no event takes long. The caller must read its last part or cancel it.
type SnapshotEncoder interface {
	// EstimateSize returns a capacity in bytes that usually suffices for the whole snapshot.
	EstimateSize() int
	// AppendPart extends buffer to about sizeLimit bytes, or to the end of the snapshot.
	AppendPart(buffer []byte, sizeLimit int) (extended []byte, isLast bool)
	// Cancel releases the encoder. It may be repeated, and may follow the last part.
	Cancel()
}

// SnapshotDecoder rebuilds a state machine from consecutive parts of a snapshot, which may be cut anywhere.
// It must not be used after an error.
type SnapshotDecoder interface {
	DecodePart(part []byte) error
	// FinishMachine follows the last part.
	FinishMachine() (StateMachine, error)
}

// Decoder reads commands and snapshots for a replica that may have no state machine yet.
type Decoder interface {
	// CheckCommand returns an error if no state machine could apply command.
	CheckCommand(command []byte) error
	NewSnapshotDecoder() SnapshotDecoder
}
