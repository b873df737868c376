package directory

import "custody/internal/protocol"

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
	// ExtendsAbsence is set if the record of Peer reports an absence that began before any in the previous record.
	ExtendsAbsence bool
}

// changeFeed gets each change from the parts of a Table. It keeps the digests that gossip compares, and runs the observers.
type changeFeed struct {
	digests    [bucketCount]digest
	rootDigest digest

	observers []func(Change)
	// entryObserver lets the gossip push each change.
	entryObserver func(key entryKey, class pushClass)
}

// replaceDigest accounts for an entry's new contents. previous is zero for a new entry, and next for a removed one.
func (f *changeFeed) replaceDigest(bucketIndex int, previous, next digest) {
	f.digests[bucketIndex] ^= previous ^ next
	f.rootDigest ^= previous ^ next
}

func (f *changeFeed) computeRouteRoot() (root digest) {
	for _, bucketDigest := range f.digests[firstRouteBucket:] {
		root ^= bucketDigest
	}
	return root
}

func (f *changeFeed) publishChange(change Change, key entryKey, class pushClass) {
	f.entryObserver(key, class)
	f.notifyObservers(change)
}

// notifyObservers alone suffices for a change that leaves the digests as they are.
func (f *changeFeed) notifyObservers(change Change) {
	for _, observer := range f.observers {
		observer(change)
	}
}
