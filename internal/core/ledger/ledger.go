// Package ledger is the custody state machine of one witness group.
//
// Apply is a deterministic function of the state and the log entry, so every
// replica reaches the same state. The ledger maintains these invariants:
//
//   - An object has one current copy, named by the transfer that created it.
//   - An object has at most one pending handoff. A store or delete cancels it.
//   - An obsolete copy never becomes current or pending in the same generation.
//     A rescue is no exception: it is a handoff that makes a new copy from a spare one.
package ledger

import (
	"slices"

	"github.com/tidwall/btree"

	"custody/internal/protocol"
)

const (
	maxPendingTransferCount = 1024
	maxOutcomeCount         = 4096
	maxUnconfirmedWipeCount = 4096
)

// Ledger is the replicated state of one group. It is not safe for concurrent use.
type Ledger struct {
	applied protocol.Position
	route   protocol.Route
	format  protocol.FormatVersion

	// A record is an object, the history that it shares with its batch, and its details.
	index     *btree.BTreeG[indexEntry]
	objects   slab[objectIndex, object]
	histories historyTable
	details   detailsArena

	transfers []*transfer // Pending, in ID order.
	outcomes  outcomeWindow
	keys      outcomeWindow              // Of the applied store items that have a key.
	wipes     []protocol.UnconfirmedWipe // Oldest first.
	recovery  recoveryState

	logHistory logHistory

	byteCount        int64 // Sum of the current copies' sizes.
	namedCount       int
	unrecoveredCount int64
	handoffCount     uint64
	handoffByteCount uint64

	// These fields are not replicated state.
	commitObserver func(protocol.Event)
	encoders       []*SnapshotEncoder
	searchedID     protocol.ObjectID
	lastOutcome    protocol.Position
	entryTime      protocol.Timestamp
	droppedWipes   map[protocol.PeerID]DroppedWipe
	// lastStore bounds the versions that this log has created: it is the position of its last PrepareStore, or else of its snapshot.
	lastStore     protocol.Position
	abortedStores abortedStoreWindow
}

// DroppedWipe is the last entry that removed a copy of some holder from the full list of unconfirmed wipes.
type DroppedWipe struct {
	Position protocol.Position
	Time     protocol.Timestamp
}

// New returns an empty ledger whose applied position is that of route.
func New(route protocol.Route) *Ledger {
	l := &Ledger{applied: route.Position, route: route, lastStore: route.Position}
	l.ResetLogHistory()
	l.index = btree.NewBTreeGOptions(l.isEntryLess, btree.Options{NoLocks: true})
	return l
}

// Apply executes the committed entry at a Raft index and returns the command's reply.
func (l *Ledger) Apply(index uint64, entry *protocol.LogEntry) protocol.Message {
	l.Skip(index)
	l.histories.recent, l.entryTime = nil, entry.Time
	l.logHistory.recordCommand(l.applied, entry)
	if !l.KeepsVersions() {
		if reply := l.replayLegacyEntry(entry); reply != nil {
			return reply
		}
	}
	switch command := entry.Command.Message.(type) {
	case *protocol.PrepareHandoff:
		return l.prepareHandoff(entry, command)
	case *protocol.PrepareStore:
		return l.prepareStore(entry, command)
	case *protocol.Commit:
		return l.commitTransfer(entry, command)
	case *protocol.Abort:
		return l.abortTransfer(entry.Caller.ID, command)
	case *protocol.Delete:
		return l.deleteObject(command)
	case *protocol.ReportDamage:
		return l.recordDamage(entry.Caller.ID, command)
	case *protocol.ConfirmWipes:
		return l.confirmWipes(command)
	case *protocol.Adopt:
		return l.adoptCopies(entry.Time, command)
	case *protocol.RecordProgress:
		return l.recordProgress(command)
	case *protocol.MergeSurvivor:
		return l.mergeSurvivor(command, l.mergeVersions)
	case *protocol.DiscardVersions:
		return l.discardVersions(command)
	case *protocol.Describe:
		return l.describeObject(command)
	case *protocol.FinishRecovery:
		return l.finishRecovery()
	case *protocol.RaiseFormat:
		l.RaiseFormat(command.Version)
		return &protocol.Done{}
	default:
		return protocol.NewError(protocol.CodeInvalid, "%s is not a command", protocol.GetMessageName(command))
	}
}

// Skip advances the applied position over an entry that carries no command.
func (l *Ledger) Skip(index uint64) {
	l.applied = protocol.NewPosition(l.applied.GetGeneration(), index)
}

// SetMembers applies the configuration change at a Raft index.
func (l *Ledger) SetMembers(index uint64, members []protocol.Member) {
	l.Skip(index)
	l.route = protocol.Route{Group: l.route.Group, Position: l.applied, Members: members}
}

// ObserveCommits sets a callback, or nil, that Apply runs for each new custody epoch.
func (l *Ledger) ObserveCommits(observer func(protocol.Event)) { l.commitObserver = observer }

// releaseCopy cancels the handoff of a copy that is about to be replaced or deleted, and lists it for wiping.
func (l *Ledger) releaseCopy(target *object) {
	l.cancelHandoff(target)
	if len(l.wipes) == maxUnconfirmedWipeCount {
		if l.droppedWipes == nil {
			l.droppedWipes = map[protocol.PeerID]DroppedWipe{}
		}
		l.droppedWipes[l.wipes[0].Holder] = DroppedWipe{l.applied, l.entryTime}
		l.wipes = l.wipes[1:]
	}
	l.wipes = append(l.wipes, protocol.UnconfirmedWipe{Holder: l.getHolder(target), Copy: target.Label.GetRef()})
}

func (l *Ledger) confirmWipes(command *protocol.ConfirmWipes) protocol.Message {
	confirmed := make(map[protocol.CopyRef]bool, len(command.Copies))
	for _, ref := range command.Copies {
		confirmed[ref] = true
	}
	l.wipes = slices.DeleteFunc(l.wipes, func(wipe protocol.UnconfirmedWipe) bool { return confirmed[wipe.Copy] })
	l.addForeignTransfers(command.ForeignTransfers)
	if command.AssumesFork {
		l.AssumeFork()
	}
	return &protocol.Done{}
}

func (l *Ledger) recordDamage(holder protocol.PeerID, command *protocol.ReportDamage) protocol.Message {
	for _, ref := range command.Copies {
		if held := l.findObject(ref.Object); l.isHeld(held, holder, ref) {
			l.setDamage(held, command.Damage)
		} else if kept := findVersion(l.recovery.kept[ref.Object], ref.Version); kept != nil && kept.Record.Label.Transfer == ref.Transfer && kept.Record.GetHolder() == holder {
			kept.Record.Damage = command.Damage
		}
	}
	return l.CheckCopies(command.Copies)
}
