// Package ledger is the custody state machine of one witness group.
//
// Apply is a deterministic function of the state and the log entry, so every
// replica reaches the same state. The ledger maintains these invariants:
//
//   - An object has one current copy, named by the transfer that created it.
//   - An object has at most one pending handoff or derivation. A store or delete cancels either, and a handoff cancels a derivation.
//   - An obsolete copy never becomes current or pending in the same generation.
//     A rescue is no exception: it is a handoff that makes a new copy from a spare one.
//
// The subpackages each own one part of the state. This package has the commands and queries that span several parts.
// commands.go says what a new command needs.
package ledger

import (
	"time"

	"custody/internal/core/ledger/collections"
	"custody/internal/core/ledger/disputes"
	"custody/internal/core/ledger/outcomes"
	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/recoverystate"
	"custody/internal/core/ledger/stripes"
	"custody/internal/core/ledger/timeline"
	"custody/internal/core/ledger/transfers"
	"custody/internal/core/ledger/uploads"
	"custody/internal/protocol"
)

// Ledger is the replicated state of one group. It implements statemachine.StateMachine, and is not safe for concurrent use.
type Ledger struct {
	applied  protocol.Position
	route    protocol.GroupConfig
	format   protocol.FormatVersion
	monitors protocol.MonitorSet

	records     *records.Table
	transfers   *transfers.Table
	stripes     *stripes.Table
	uploads     *uploads.Table
	collections *collections.Table
	requests    outcomes.Window // Of stores and deletes.
	keys        outcomes.Window // Of the applied store items that have a key.
	wipes       wipeList
	timeline    timeline.Timeline
	disputes    disputes.List
	recovery    *recoverystate.State // Nil in generation 0.

	handoffCount     uint64
	handoffByteCount uint64

	// These fields are not replicated state.
	entryTime   protocol.Timestamp // Of the last command.
	lastOutcome protocol.Position  // Of the last command other than a store that may have made a version obsolete.
}

// New returns an empty ledger whose applied position is that of route.
func New(route protocol.GroupConfig) *Ledger {
	l := &Ledger{applied: route.Position, route: route}
	l.transfers = transfers.NewTable(l.GetApplied)
	l.stripes, l.records = stripes.NewTables(stripes.Ledger{
		Transfers: l.transfers, GetApplied: l.GetApplied, GetEntryTime: func() protocol.Timestamp { return l.entryTime }, ReleaseCopy: l.releaseCopy,
		GetFormat: l.GetFormat, IsAwaited: func(holder protocol.PeerID) bool { return l.recovery.IsUnasked(holder) },
	})
	l.uploads = uploads.NewTable(uploads.Ledger{
		Records: l.records, Transfers: l.transfers, Stripes: l.stripes, GetApplied: l.GetApplied, GetGroupConfig: l.GetGroupConfig, GetFormat: l.GetFormat,
		GetRecovery: l.GetRecovery, GetDisputes: l.GetDisputes, NewClosedError: l.newClosedError, CheckPrecondition: l.checkPrecondition, RemoveObject: l.removeObject,
	})
	l.collections = collections.NewTable(l.records)
	l.timeline.Reset(l.applied)
	if l.applied.GetGeneration() > 0 {
		l.recovery = l.getRecoveryOrEmpty()
	}
	return l
}

// Skip advances the applied position over an entry that carries no command.
func (l *Ledger) Skip(index uint64) {
	l.applied = protocol.NewPosition(l.applied.GetGeneration(), index)
}

// SetMembers applies the configuration change at a Raft index.
func (l *Ledger) SetMembers(index uint64, members []protocol.Member) {
	l.Skip(index)
	l.route = protocol.GroupConfig{Group: l.route.Group, Position: l.applied, Members: members}
}

// AdvanceClock takes a reading of the monotonic clock. From the first call on, one must precede each Apply.
func (l *Ledger) AdvanceClock(now time.Duration) { l.records.AdvanceClock(now) }

// GetApplied returns the position of the last applied entry.
func (l *Ledger) GetApplied() protocol.Position { return l.applied }

// GetGroupConfig returns the last applied configuration.
func (l *Ledger) GetGroupConfig() protocol.GroupConfig { return l.route }

// GetMonitors returns the peers that save the committed position of the group. The caller must not modify them.
func (l *Ledger) GetMonitors() protocol.MonitorSet { return l.monitors }

// GetLastOutcome returns the position of the last entry that may have made a version obsolete, or zero if none followed the snapshot.
func (l *Ledger) GetLastOutcome() protocol.Position {
	return max(l.lastOutcome, l.transfers.GetLastStoreEnd())
}

// GetLastErasure returns the position of the last entry that has erased the key of a stripe's column, or zero.
func (l *Ledger) GetLastErasure() protocol.Position { return l.stripes.GetLastErasure() }

// The following methods return parts of the ledger for queries. Only Apply may change their replicated state.

// GetRecords returns the custody records. Unlike GetRecord, its lookups ignore whether a recovery can confirm a record.
func (l *Ledger) GetRecords() *records.Table { return l.records }

// GetTransfers returns the pending transfers.
func (l *Ledger) GetTransfers() *transfers.Table { return l.transfers }

// GetStripes returns the stripes, and the holders that are marked as missing.
func (l *Ledger) GetStripes() *stripes.Table { return l.stripes }

// GetUploads returns the open uploads and the released chunks.
func (l *Ledger) GetUploads() *uploads.Table { return l.uploads }

// GetCollections returns the states of the collections.
func (l *Ledger) GetCollections() *collections.Table { return l.collections }

// GetTimeline returns what identifies the applied entries.
func (l *Ledger) GetTimeline() *timeline.Timeline { return &l.timeline }

// GetDisputes returns the objects whose stores the log may have lost.
func (l *Ledger) GetDisputes() disputes.List { return l.disputes }

// GetRecovery returns nil in generation 0. The queries of a nil State describe a group that was never rebuilt.
func (l *Ledger) GetRecovery() *recoverystate.State { return l.recovery }
