// Package directory keeps the table of peers, group routes and signed orders
// that every process has, and spreads it by gossip.
//
// The table is a join semilattice: merging the same entries in any order gives
// the same table. Peer records and routes are hints and never decide custody.
// The package is deterministic, performs no I/O and is not safe for concurrent use.
package directory

import (
	"crypto/ed25519"
	"errors"
	"time"

	"custody/internal/protocol"
)

// Archive holds the parameters that are fixed when an archive is created.
type Archive struct {
	GroupCount   int
	WitnessCount int
	Epoch        time.Duration // Applies until the first settings order.
	OrderKey     ed25519.PublicKey
	AuthorityKey ed25519.PublicKey
}

// Settings holds the parameters that the administrator may change.
type Settings struct {
	Epoch          time.Duration
	RotationPaused bool
}

// ChangeKind tells which part of a Table changed.
type ChangeKind uint8

// The kinds of change.
const (
	ChangePeer  ChangeKind = iota // The record of Change.Peer.
	ChangeRoute                   // The route of Change.Group.
	ChangeOrder                   // The settings, or the status of any number of peers.
)

// Change describes one accepted entry.
type Change struct {
	Kind  ChangeKind
	Peer  protocol.PeerID
	Group protocol.GroupID
	// MayHaveRestarted is set if the record of Peer may be the first of a new process.
	MayHaveRestarted bool
}

// Table is one process's copy of the directory.
type Table struct {
	archive Archive

	peers           peerStore
	owner           protocol.PeerID // The peer that gossips this table, or zero. No order removes its record.
	delaysAbsences  bool
	eligibleCount   int
	routes          []protocol.Route // Indexed by group.
	replicaCounts   map[protocol.PeerID]int32
	recordedHolders map[protocol.PeerID]bool // See SetRecordedHolders.
	orders          []storedOrder            // In order of arrival.
	effects         orderEffects
	claims          []protocol.GenerationClaim // In group order. They are local, and outside the digests.
	// encodedContacts are the other peers in the last result of EncodeWithContacts.
	encodedContacts []protocol.PeerID
	// preferredContacts are the last arguments of PreferContact, newest first.
	preferredContacts []protocol.PeerID
	contactObserver   func()

	buckets    [bucketCount]bucket
	rootDigest digest

	observers []func(Change)
	// entryObserver is the gossip's view of each change.
	entryObserver func(key entryKey, class pushClass)
}

// NewTable returns a table without entries.
func NewTable(archive Archive) *Table {
	t := &Table{
		archive:       archive,
		routes:        make([]protocol.Route, archive.GroupCount),
		replicaCounts: map[protocol.PeerID]int32{},
		effects:       newOrderEffects(Settings{Epoch: archive.Epoch}),
		entryObserver: func(entryKey, pushClass) {},
	}
	for group := range t.routes {
		t.routes[group].Group = protocol.GroupID(group)
	}
	return t
}

// GetArchive returns the fixed parameters.
func (t *Table) GetArchive() Archive { return t.archive }

// GetSettings returns the settings of the newest settings order, or the initial ones.
func (t *Table) GetSettings() Settings { return t.effects.settings }

// Observe registers a callback that runs synchronously after each change. It may modify the table.
func (t *Table) Observe(observer func(Change)) { t.observers = append(t.observers, observer) }

func (t *Table) publishChange(change Change, key entryKey, class pushClass) {
	t.entryObserver(key, class)
	t.notifyObservers(change)
}

func (t *Table) notifyObservers(change Change) {
	for _, observer := range t.observers {
		observer(change)
	}
}

// mergeEntries merges every acceptable entry, and returns the error of the first rejected order.
// A void order is no error, because its sender may not yet know of the revocation.
func (t *Table) mergeEntries(entries *protocol.DirectoryEntries) (firstErr error) {
	for _, order := range entries.Orders {
		if _, err := t.MergeOrder(order); firstErr == nil && !errors.Is(err, errVoidOrder) {
			firstErr = err
		}
	}
	for _, record := range entries.Peers {
		t.MergePeer(record)
	}
	for _, route := range entries.Routes {
		t.MergeRoute(route)
	}
	return firstErr
}
