package holder

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	monitorInterval = 4 * time.Second
	// minSampleSize is the smallest stream whose duration says more about bandwidth than about latency.
	minSampleSize = 256 << 10
	// slowReceiverRatio is how far below its share of the uplink a stream must run for the receiver to count as slow.
	slowReceiverRatio    = 4
	maxSlowReceiverCount = 16
	// maxUncalibratedAbortCount bounds the slow streams that are aborted before the uplink's rate is known.
	maxUncalibratedAbortCount = 4
)

var stallTimeouts = reactor.Backoff{Min: monitorInterval, Max: time.Minute}

// uplinkEstimate tracks how fast this peer can send. Rates are in bytes per second.
type uplinkEstimate struct {
	limit                  int64 // Configured; 0 for none.
	rate                   int64 // Measured; 0 until the first sample.
	streamCount            int
	uncalibratedAbortCount int
	slowReceivers          []protocol.PeerID // Oldest first.
}

// getRate returns the lower of the configured and the measured rate, or 0 if there is neither.
func (u *uplinkEstimate) getRate() int64 {
	if u.limit > 0 && (u.rate == 0 || u.limit < u.rate) {
		return u.limit
	}
	return u.rate
}

// estimateDuration returns the time to send size bytes, with a margin for reads and overhead.
func (u *uplinkEstimate) estimateDuration(size int64) time.Duration {
	const margin = 1.2
	if u.getRate() == 0 {
		return 0
	}
	return time.Duration(margin * float64(size) / float64(u.getRate()) * float64(time.Second))
}

// addSample follows higher rates at once and lower ones slowly, because a slow receiver also lowers a sample.
func (u *uplinkEstimate) addSample(rate int64) { u.rate = max(rate, u.rate-(u.rate-rate)/8) }

func (u *uplinkEstimate) isSlowReceiver(peer protocol.PeerID) bool {
	return slices.Contains(u.slowReceivers, peer)
}

// detectSlowReceiver reports whether a stream at the given rate is limited by its receiver, and if so avoids that receiver.
// A wrong guess corrects itself, because each one lowers the estimate.
func (u *uplinkEstimate) detectSlowReceiver(receiver protocol.PeerID, rate int64) bool {
	if u.rate == 0 && u.uncalibratedAbortCount == maxUncalibratedAbortCount {
		return false
	}
	if known := u.getRate(); known > 0 && rate*int64(u.streamCount)*slowReceiverRatio >= known {
		return false
	}
	if u.rate == 0 {
		u.uncalibratedAbortCount++
	}
	u.rate -= u.rate / 4
	u.slowReceivers = append(u.slowReceivers[max(0, len(u.slowReceivers)+1-maxSlowReceiverCount):], receiver)
	return true
}

// streamMonitor measures one outgoing stream, and cancels it if its receiver would make it miss the deadline.
type streamMonitor struct {
	holder    *Holder
	handoff   *handoff
	handle    SendHandle
	timer     *reactor.Timer
	startedAt reactor.Instant
	// startStreamCount is the number of streams, including this one, that shared the uplink at its start.
	startStreamCount int
	// sentBytes has not changed since progressAt.
	sentBytes  int64
	progressAt reactor.Instant
}

func (h *Holder) monitorStream(outgoing *handoff, handle SendHandle) *streamMonitor {
	h.uplink.streamCount++
	m := &streamMonitor{holder: h, handoff: outgoing, handle: handle, startedAt: h.reactor.GetNow(), startStreamCount: h.uplink.streamCount}
	m.timer = h.reactor.RunAfter(2*monitorInterval, m.checkProgress)
	return m
}

func (m *streamMonitor) checkProgress() {
	h, now := m.holder, m.holder.reactor.GetNow()
	sent := max(m.handle.GetSentBytes(), 1)
	rate := float64(sent) / (now - m.startedAt).Seconds()
	remainingSeconds := float64(m.handoff.size-sent) / rate
	// The other half of the grace period is left for a second attempt.
	allowedSeconds := max(m.handoff.deadline+protocol.GracePeriod/2-now, monitorInterval).Seconds()
	if remainingSeconds > allowedSeconds && h.uplink.detectSlowReceiver(m.handoff.receiver, int64(rate)) || m.detectStall(sent) {
		m.handle.Cancel()
		return
	}
	m.timer.Reset(monitorInterval)
}

// detectStall finds a receiver whose disk hangs. The timeout grows with the time that the bytes
// took, which their fsync may need too, and with each failure, so that slow disks cannot prevent a handoff.
func (m *streamMonitor) detectStall(sentBytes int64) bool {
	r := m.holder.reactor
	if sentBytes != m.sentBytes {
		m.sentBytes, m.progressAt = sentBytes, r.GetNow()
	}
	timeout := r.ScaleTimeout(stallTimeouts.GetDelay(m.handoff.copies[0].batch.failureCount)) + (m.progressAt-m.startedAt)/2
	return r.GetNow()-m.progressAt >= timeout
}

func (m *streamMonitor) finishMonitoring(result SendResult) {
	m.timer.Stop()
	uplink, sent := &m.holder.uplink, m.handle.GetSentBytes()
	if elapsed := m.holder.reactor.GetNow() - m.startedAt; result.Err == nil && sent >= minSampleSize && elapsed > 0 {
		meanStreamCount := float64(m.startStreamCount+uplink.streamCount) / 2
		uplink.addSample(int64(float64(sent) * meanStreamCount / elapsed.Seconds()))
	}
	uplink.streamCount--
}
