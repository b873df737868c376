package holder

import (
	"time"

	"custody/internal/protocol"
)

const (
	// minReadRate is the bytes per second that each admitted read can count on, unless the link has less than minReadBudget.
	minReadRate   = 32 << 10
	minReadBudget = 4 * minReadRate
	// A body of at most smallReadSize bytes fits a socket buffer, so it does not wait for its reader.
	smallReadSize = 32 << 10
	// The last reservedBodyCount slots of slotLargeBody have reservedStallTimeout, so that stalled readers cannot keep every slot.
	// A reader whose connection is closed resumes at its offset.
	reservedBodyCount    = 32
	reservedStallTimeout = time.Second
)

// readSlot is a kind of work whose concurrency is bounded on any link, which bounds memory.
type readSlot uint8

const (
	slotRead              readSlot = iota
	slotBatch                      // So that batches take no slot from single reads.
	slotLargeBody                  // So that slow readers cannot occupy all buffers.
	slotDerivation                 // So that repair and reads cannot keep each other out.
	slotAwaitedDerivation          // So that a write does not wait for bulk parity.
)

var readSlotLimits = [...]struct {
	count       int
	description string
}{
	slotRead: {1024, "reads"}, slotBatch: {16, "read batches"}, slotLargeBody: {128, "large reads"},
	slotDerivation: {128, "derivations"}, slotAwaitedDerivation: {128, "awaited derivations"},
}

// readLimiter decides which reads a holder admits. On a link with a limit, those are as many as the
// rate that it leaves them can keep moving, and one document gets at most half of them.
type readLimiter struct {
	slotCounts [len(readSlotLimits)]int
	total      int64 // Bytes per second, as are the values of byObject.
	byObject   map[protocol.ObjectID]int64
	// unusedRate is the part of total that slow readers did not use in the last period. Further reads may have it.
	unusedRate, periodStartTotal int64
}

// acquireSlot returns the reason for a refusal, or else the caller must call releaseSlot.
func (l *readLimiter) acquireSlot(slot readSlot) error {
	if limit := readSlotLimits[slot]; l.slotCounts[slot] == limit.count {
		return protocol.NewError(protocol.CodeOverloaded, "the holder is serving its limit of %d %s", limit.count, limit.description)
	}
	l.slotCounts[slot]++
	return nil
}

func (l *readLimiter) releaseSlot(slot readSlot) { l.slotCounts[slot]-- }

// admitColumns acquires the slot of a request, or returns the reason for a refusal. A client's columns count as reads.
//
// Derivations are admitted however many reads run, or a popular holder could never be a source. Together they take turns
// as one document does, so their number is limited to what half of readRate keeps moving. An awaited one has the turn of its document instead.
func (l *readLimiter) admitColumns(request *protocol.ColumnRequest, readRate int64) (readSlot, error) {
	slot, runningCount := slotDerivation, int64(l.slotCounts[slotDerivation])
	var err error
	switch {
	case request.Transfer == 0 && len(request.Columns) == 1:
		slot, err = slotRead, l.checkRate(request.Columns[0].Object, readRate)
	case request.Transfer == 0:
		slot = slotBatch
	case request.IsAwaited:
		slot = slotAwaitedDerivation
	case readRate > 0 && runningCount >= max(readRate/2/minReadRate, 1):
		err = protocol.NewError(protocol.CodeOverloaded, "%d derivations use their share of the %d bytes per second that the holder's uplink has for reads", runningCount, readRate)
	}
	if err != nil {
		return slot, err
	}
	return slot, l.acquireSlot(slot)
}

// getStallTimeout returns ReadAnswer.StallTimeout for a body of length bytes that was just admitted.
func (l *readLimiter) getStallTimeout(length int64) time.Duration {
	if length > smallReadSize && l.slotCounts[slotLargeBody] > readSlotLimits[slotLargeBody].count-reservedBodyCount {
		return reservedStallTimeout
	}
	return 0
}

// endPeriod takes the rate at which the bodies were sent since the last call.
func (l *readLimiter) endPeriod(servedRate int64) {
	const tolerance = 2 // The pacer gives one document less than the whole rate.
	l.unusedRate, l.periodStartTotal = max(min(l.total, l.periodStartTotal)-tolerance*servedRate, 0), l.total
}

// checkRate returns the reason for which a further read of object must be refused, or nil. A readRate of 0 is unlimited.
func (l *readLimiter) checkRate(object protocol.ObjectID, readRate int64) error {
	switch budget := max(readRate, minReadBudget); {
	case readRate == 0:
		return nil
	case l.byObject[object]-l.unusedRate >= min(budget, int64(readSlotLimits[slotLargeBody].count)*minReadRate)/2:
		return protocol.NewError(protocol.CodeObjectBusy,
			"other reads of this document use its share of the %d bytes per second that the holder's uplink has for reads", readRate)
	case l.total-l.unusedRate >= budget:
		return protocol.NewError(protocol.CodeOverloaded, "other reads use the %d bytes per second that the holder's uplink has for reads", readRate)
	default:
		return nil
	}
}

// admitBody counts a body of length bytes until release is called, or returns the reason for a refusal.
func (l *readLimiter) admitBody(object protocol.ObjectID, length, readRate int64) (release func(), err error) {
	if err := l.checkRate(object, readRate); err != nil {
		return nil, protocol.NewError(protocol.CodeOverloaded, "%v", err)
	}
	if length > smallReadSize {
		if err := l.acquireSlot(slotLargeBody); err != nil {
			return nil, err
		}
	}
	if l.byObject == nil {
		l.byObject = map[protocol.ObjectID]int64{}
	}
	weight := min(length, minReadRate)
	l.total += weight
	l.byObject[object] += weight
	return func() {
		l.total -= weight
		l.byObject[object] -= weight
		if length > smallReadSize {
			l.releaseSlot(slotLargeBody)
		}
		if l.byObject[object] == 0 {
			delete(l.byObject, object)
		}
	}, nil
}
