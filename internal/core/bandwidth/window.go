package bandwidth

import "time"

// An unlimited link delivers every batch at once, so the batches beyond a few only wait in the queues of the receivers' disks,
// where they delay each store, wipe and witness log. journal/dense-peak.md has the measurements behind these values.
const (
	// Handoffs start while the running ones have less than minWindowSize bytes. Twice as many only doubled the wait of each fsync.
	minWindowSize = defaultBatchSize
	// On a path whose replies take longer than localLatency, the window also covers the rotation of windowRoundTripCount round trips.
	// That is twice what a handoff needs with its handshakes and slow start, so that a backlog shrinks.
	localLatency         = 10 * time.Millisecond
	windowRoundTripCount = 32
	// A handoff leaves the window after maxWindowAge, so that stalled receivers and groups cannot stop the others.
	maxWindowAge = time.Second
)

// IsWindowFull reports whether rotation must wait for a running handoff, although MayStartTransfer may be true.
func (l *Link) IsWindowFull() bool {
	if !l.isUnlimited() || l.urgency != UrgencyRotation {
		return false
	}
	var byteCount int64
	for _, t := range l.transfers {
		if l.reactor.GetNow()-t.createdAt < maxWindowAge && !t.isBackground() {
			byteCount += t.size
		}
	}
	pathDuration := windowRoundTripCount * max(l.reactor.GetPeerLatency()-localLatency, 0)
	return float64(byteCount) >= l.getBatchFactor()*minWindowSize+l.rotationRate*pathDuration.Seconds()
}
