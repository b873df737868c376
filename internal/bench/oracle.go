package bench

import (
	"fmt"
	"slices"
	"sync"
)

// writeOutcome is what the writer knows about one write.
type writeOutcome uint8

// The numeric values are part of the state file format.
const (
	outcomeAcknowledged writeOutcome = iota
	outcomePending
	outcomeRefused
	outcomeUnknown // The write may take effect at any later time.
)

type writeRecord struct {
	IsDelete bool         `json:"is_delete,omitempty"`
	Outcome  writeOutcome `json:"outcome,omitempty"`
	wasRead  bool
}

// objectHistory lists the writes of one object by write number. They never overlap.
type objectHistory struct {
	Writes []writeRecord `json:"writes"`
	// Floor is the newest write that was acknowledged or returned by a read.
	Floor int `json:"floor"`
}

// isReadable reports whether a read that began when the Floor was floor may return a write.
func (h *objectHistory) isReadable(writeNumber, floor int) bool {
	outcome := h.Writes[writeNumber].Outcome
	return outcome == outcomeUnknown || outcome != outcomeRefused && writeNumber >= floor
}

// oracle decides whether the answer to a read is right. It is safe for concurrent use.
// It stores a history only for objects that were written after the initial load.
type oracle struct {
	mutex     sync.Mutex
	histories map[int]*objectHistory
}

func newOracle() *oracle { return &oracle{histories: map[int]*objectHistory{}} }

// getHistory returns a temporary value for an object that has only its initial write.
func (o *oracle) getHistory(index int) *objectHistory {
	if history := o.histories[index]; history != nil {
		return history
	}
	return &objectHistory{Writes: []writeRecord{{Outcome: outcomeAcknowledged}}}
}

// beginWrite returns the number of a new write. It refuses while another write of the object is pending.
func (o *oracle) beginWrite(index int, isDelete bool) (writeNumber int, isAccepted bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	history := o.getHistory(index)
	if history.Writes[len(history.Writes)-1].Outcome == outcomePending {
		return 0, false
	}
	history.Writes = append(history.Writes, writeRecord{IsDelete: isDelete, Outcome: outcomePending})
	o.histories[index] = history
	return len(history.Writes) - 1, true
}

// finishWrite records the outcome of a write. It fails if a read has returned a write that is now refused.
func (o *oracle) finishWrite(index, writeNumber int, outcome writeOutcome) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	history := o.histories[index]
	history.Writes[writeNumber].Outcome = outcome
	if outcome == outcomeAcknowledged {
		history.Floor = writeNumber
	}
	if outcome == outcomeRefused && history.Writes[writeNumber].wasRead {
		return fmt.Errorf("write %d was refused, but a read returned it", writeNumber)
	}
	return nil
}

// getFloor returns the oldest write that a read beginning now may return, and whether it is a delete.
func (o *oracle) getFloor(index int) (floor int, isDeleted bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	history := o.getHistory(index)
	return history.Floor, history.Writes[history.Floor].IsDelete
}

// checkContents checks a read that began at floor and returned the contents of a write.
func (o *oracle) checkContents(index, floor, writeNumber int) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	history := o.getHistory(index)
	switch {
	case writeNumber >= len(history.Writes) || history.Writes[writeNumber].IsDelete:
		return fmt.Errorf("read returned write %d, which stored nothing", writeNumber)
	case history.Writes[writeNumber].Outcome == outcomeRefused:
		return fmt.Errorf("read returned write %d, which was refused", writeNumber)
	case !history.isReadable(writeNumber, floor):
		return fmt.Errorf("read returned write %d, but write %d took effect before the read began", writeNumber, floor)
	}
	history.Writes[writeNumber].wasRead = true
	history.Floor = max(history.Floor, writeNumber)
	return nil
}

// checkAbsence checks a read that began at floor and found no object.
func (o *oracle) checkAbsence(index, floor int) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	history := o.getHistory(index)
	for writeNumber, write := range slices.Backward(history.Writes) {
		if write.IsDelete && history.isReadable(writeNumber, floor) {
			return nil
		}
	}
	return fmt.Errorf("not found, but write %d took effect and was not deleted", floor)
}

// hasWrites reports whether an object was written after the initial load.
func (o *oracle) hasWrites(index int) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.histories[index] != nil
}

// savedState carries the histories of one shard from one phase to the next.
type savedState struct {
	Dataset   Dataset                `json:"dataset"`
	Shard     Shard                  `json:"shard"`
	Histories map[int]*objectHistory `json:"histories"`
}

// saveState must not run concurrently with a write.
func (o *oracle) saveState(path string, dataset Dataset, shard Shard) error {
	return writeVersionedFile(path, stateFile, &savedState{Dataset: dataset, Shard: shard, Histories: o.histories})
}

func loadOracle(path string, dataset Dataset, shard Shard) (*oracle, error) {
	var state savedState
	if err := readVersionedFile(path, stateFile, &state); err != nil {
		return nil, err
	}
	if state.Dataset != dataset || state.Shard != shard {
		return nil, fmt.Errorf("%s describes dataset %+v and shard %s, expected %+v and %s", path, state.Dataset, state.Shard, dataset, shard)
	}
	loaded := newOracle()
	for index, history := range state.Histories {
		if history == nil || history.Floor < 0 || history.Floor >= len(history.Writes) {
			return nil, fmt.Errorf("%s has a malformed history for object %d", path, index)
		}
		loaded.histories[index] = history
	}
	return loaded, nil
}
