package holder

import "custody/internal/core/reactor"

// minImportObjectCount objects in stores of several are a bulk load. Concurrent writes also share a store now and then.
const minImportObjectCount = 16

// importDetector tells a bulk load from ordinary writes. The zero value has seen no store.
type importDetector struct {
	arrivalTimes []reactor.Instant // Of the last minImportObjectCount objects that shared a store, the oldest first.
}

func (d *importDetector) recordStore(now reactor.Instant, objectCount int) {
	if objectCount < 2 {
		return
	}
	for range min(objectCount, minImportObjectCount) {
		d.arrivalTimes = append(d.arrivalTimes, now)
	}
	d.arrivalTimes = d.arrivalTimes[max(len(d.arrivalTimes)-minImportObjectCount, 0):]
}

func (d *importDetector) hasImportSince(start reactor.Instant) bool {
	return len(d.arrivalTimes) == minImportObjectCount && d.arrivalTimes[0] > start
}
