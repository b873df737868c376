package records

import (
	"time"

	"custody/internal/core/ledger/slab"
	"custody/internal/protocol"
)

// history is the part of a record that is equal for objects that have moved together.
type history struct {
	epochs    [protocol.HistoryLength]protocol.EpochRecord
	heldSince protocol.Timestamp
}

func (h *history) getHolder() protocol.PeerID { return h.epochs[0].Holder }

// addEpoch returns the history that follows commit.
func (h *history) addEpoch(commit protocol.EpochRecord) history {
	next := history{heldSince: h.heldSince}
	if h.getHolder() != commit.Holder {
		next.heldSince = commit.CommittedAt
	}
	next.epochs[0] = commit
	copy(next.epochs[1:], h.epochs[:])
	return next
}

// AddEpoch returns the History and HeldSince that follow those of previous after commit.
func AddEpoch(previous *protocol.Record, commit protocol.EpochRecord) ([protocol.HistoryLength]protocol.EpochRecord, protocol.Timestamp) {
	next := (&history{epochs: previous.History, heldSince: previous.HeldSince}).addEpoch(commit)
	return next.epochs, next.heldSince
}

// sharedHistory is a history with the totals of the objects that refer to it.
type sharedHistory struct {
	history
	byteCount    int64
	objectCount  int32
	damagedCount int32
	knownSince   time.Duration // When this replica learned of the hold, on holdClock. It is not replicated state.
}

type historyIndex uint32

// historyTable stores a history once for each batch. Replicas may differ in which equal histories they share.
type historyTable struct {
	slab.Slab[historyIndex, sharedHistory]
	recent map[historyKey]historyIndex // Allocated by the current entry or snapshot.
	// collections has the histories of the objects of a collection, which share none with others. A field would enlarge every history.
	collections map[*sharedHistory]protocol.CollectionID
	latest      historyIndex
	clock       holdClock
}

type historyKey struct {
	history
	collection protocol.CollectionID
}

// holdClock gives a lower bound of each hold duration that needs no wall clock, because that of the leader
// which dated a record may have been ahead.
type holdClock struct {
	isStarted       bool
	origin, elapsed time.Duration
}

// AdvanceClock takes a reading of the monotonic clock. From the first call on, one must precede each command.
func (t *Table) AdvanceClock(now time.Duration) {
	for kind := range t.histories {
		clock := &t.histories[kind].clock
		if !clock.isStarted {
			clock.isStarted, clock.origin = true, now
		}
		clock.elapsed = now - clock.origin
	}
}

// MeasureHold returns for how long this replica has known that an object is on its holder.
func (t *Table) MeasureHold(source *Object) time.Duration {
	return t.histories[source.kind].measureHold(t.getHistory(source))
}

func (t *historyTable) measureHold(shared *sharedHistory) time.Duration {
	return t.clock.elapsed - shared.knownSince
}

// ReleaseRecentHistories frees the lookup table through which the objects of one command or snapshot share their histories.
func (t *Table) ReleaseRecentHistories() {
	for kind := range t.histories {
		t.histories[kind].recent = nil
	}
}

// internHistory returns the index of a history equal to value. The caller must add an object to its totals.
func (t *historyTable) internHistory(next *history, object protocol.ObjectID) historyIndex {
	value := &historyKey{*next, object.GetCollection()}
	if t.hasHistory(t.latest, value) {
		return t.latest
	}
	t.latest = t.recent[*value]
	if !t.hasHistory(t.latest, value) {
		if t.recent == nil {
			t.recent = map[historyKey]historyIndex{}
		}
		t.latest = t.AllocateValue()
		t.GetValue(t.latest).history, t.recent[*value] = value.history, t.latest
		if value.collection != protocol.NoCollection {
			if t.collections == nil {
				t.collections = map[*sharedHistory]protocol.CollectionID{}
			}
			t.collections[t.GetValue(t.latest)] = value.collection
		}
		t.GetValue(t.latest).knownSince = t.clock.elapsed
	}
	return t.latest
}

func (t *historyTable) hasHistory(index historyIndex, value *historyKey) bool {
	return index != 0 && t.GetValue(index).objectCount > 0 && t.GetValue(index).history == value.history && t.collections[t.GetValue(index)] == value.collection
}

func (t *historyTable) freeIfUnused(index historyIndex) {
	if t.GetValue(index).objectCount == 0 {
		delete(t.collections, t.GetValue(index))
		t.FreeValue(index)
	}
}

// iterateHistories yields each history in use, and the kind of its objects.
func (t *Table) iterateHistories(yield func(*sharedHistory, protocol.ObjectKind) bool) {
	for kind := range t.histories {
		for index := range t.histories[kind].GetLastIndex() {
			if shared := t.histories[kind].GetValue(index + 1); shared.objectCount > 0 && !yield(shared, protocol.ObjectKind(kind)) {
				return
			}
		}
	}
}
