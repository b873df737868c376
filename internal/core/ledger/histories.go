package ledger

import (
	"iter"
	"time"

	"custody/internal/protocol"
)

// history is the part of a record that is equal for objects that have moved together.
type history struct {
	epochs    [protocol.HistoryLength]protocol.EpochRecord
	heldSince protocol.Timestamp
}

func (h *history) getHolder() protocol.PeerID { return h.epochs[0].Holder }

// addEpoch returns the history that follows a commit to holder.
func (h *history) addEpoch(holder protocol.PeerID, now protocol.Timestamp) history {
	next := history{heldSince: h.heldSince}
	if h.getHolder() != holder {
		next.heldSince = now
	}
	next.epochs[0] = protocol.EpochRecord{Holder: holder, CommittedAt: now}
	copy(next.epochs[1:], h.epochs[:])
	return next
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
	slab[historyIndex, sharedHistory]
	recent map[history]historyIndex // Allocated by the current entry or snapshot.
	latest historyIndex
	clock  holdClock
}

// internHistory returns the index of a history equal to value. The caller must add an object to its totals.
func (t *historyTable) internHistory(value *history) historyIndex {
	if t.hasHistory(t.latest, value) {
		return t.latest
	}
	if t.latest = t.recent[*value]; !t.hasHistory(t.latest, value) {
		if t.recent == nil {
			t.recent = map[history]historyIndex{}
		}
		t.latest = t.allocateValue()
		t.getValue(t.latest).history, t.recent[*value] = *value, t.latest
		t.getValue(t.latest).knownSince = t.clock.elapsed
	}
	return t.latest
}

func (t *historyTable) hasHistory(index historyIndex, value *history) bool {
	return index != 0 && t.getValue(index).objectCount > 0 && t.getValue(index).history == *value
}

func (t *historyTable) freeIfUnused(index historyIndex) {
	if t.getValue(index).objectCount == 0 {
		t.freeValue(index)
	}
}

func (t *historyTable) iterateHistories() iter.Seq[*sharedHistory] {
	return func(yield func(*sharedHistory) bool) {
		for index := range t.lastIndex {
			if shared := t.getValue(index + 1); shared.objectCount > 0 && !yield(shared) {
				return
			}
		}
	}
}
