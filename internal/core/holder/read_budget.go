package holder

import "custody/internal/protocol"

const (
	// minReadRate is the bytes per second that each admitted read can count on, unless the link has less than minReadBudget.
	minReadRate   = 32 << 10
	minReadBudget = 4 * minReadRate
)

// readBudget admits as many reads as the rate that the link leaves them can keep moving. One document gets at most half of them.
type readBudget struct {
	total    int64 // Bytes per second, as are the values of byObject.
	byObject map[protocol.ObjectID]int64
}

// checkRead returns the reason for which a further read of object must be refused, or nil. A readRate of 0 is unlimited.
func (b *readBudget) checkRead(object protocol.ObjectID, readRate int64) error {
	switch budget := max(readRate, minReadBudget); {
	case readRate == 0:
		return nil
	case b.byObject[object] >= min(budget, maxLargeReadCount*minReadRate)/2:
		return protocol.NewError(protocol.CodeObjectBusy,
			"other reads of this document use its share of the %d bytes per second that the holder's uplink has for reads", readRate)
	case b.total >= budget:
		return protocol.NewError(protocol.CodeOverloaded, "other reads use the %d bytes per second that the holder's uplink has for reads", readRate)
	default:
		return nil
	}
}

// addRead counts a read of length bytes until removeRead is called.
func (b *readBudget) addRead(object protocol.ObjectID, length int64) (removeRead func()) {
	if b.byObject == nil {
		b.byObject = map[protocol.ObjectID]int64{}
	}
	weight := min(length, minReadRate)
	b.total += weight
	b.byObject[object] += weight
	return func() {
		b.total -= weight
		if b.byObject[object] -= weight; b.byObject[object] == 0 {
			delete(b.byObject, object)
		}
	}
}

// GetRate returns the bytes per second that reads may use now, or 0 for no limit.
func (s *ReadServer) GetRate() int64 { return s.holder.link.GetReadRate() }
