package bandwidth

import (
	"math"
	"slices"
	"time"

	"custody/internal/core/reactor"
)

const (
	// windowDuration is the shortest time over which a rate is taken. Bursts of acknowledgements distort a shorter one.
	windowDuration = 2 * time.Second
	// A peak lasts for two default epochs, so that it outlives the pauses between a small holder's handoffs.
	peakHalfLife = 20 * time.Minute
	// The relayed rate follows within two windows, because it is subtracted from the uplink.
	relayHalfLife = 2 * windowDuration
	// The uplink is measured again after the network has held most streams, and their sum, below slowShare of the expected rate for
	// slowDuration. One lost packet lowers a TCP flow to 0.7 of its rate for less time.
	slowShare    = 0.6
	slowDuration = 2 * windowDuration
	// The link counts as congested for congestionLifetime after a late or evacuating stream has waited for the network, which bridges the setup of the next.
	congestionLifetime = 10 * time.Second
)

// meter holds the rates of the peer's traffic.
type meter struct {
	sendRate, deliveryRate        float64 // In the last window. The latter omits served bytes.
	relayRate                     float64 // A moving average.
	peakSendRate, peakReceiveRate float64

	windowStart         reactor.Instant
	startCounts         ByteCounts
	startDeliveredBytes int64
	hasPadding          bool // A measurement has run in the current window.
	slowTickCount       int
}

// closeWindow updates the rates if windowDuration has passed. A rate above the estimate of the uplink replaces it.
func (l *Link) closeWindow() {
	m, now := &l.meter, l.reactor.GetNow()
	if now-m.windowStart < windowDuration {
		return
	}
	l.pollTransfers()
	counts, seconds := l.config.Shaper.GetByteCounts(), (now - m.windowStart).Seconds()
	// Served bytes may still be in the kernel's buffers, so they prove no rate.
	deliveryRate, peakDecay := float64(l.deliveredBytes-m.startDeliveredBytes)/seconds, math.Exp2(-seconds/peakHalfLife.Seconds())
	m.deliveryRate, m.sendRate = deliveryRate, deliveryRate+float64(counts.Served-m.startCounts.Served)/seconds
	m.relayRate += (float64(counts.Relayed-m.startCounts.Relayed)/seconds - m.relayRate) * (1 - math.Exp2(-seconds/relayHalfLife.Seconds()))
	m.peakSendRate = max(m.peakSendRate*peakDecay, deliveryRate)
	m.peakReceiveRate = max(m.peakReceiveRate*peakDecay, float64(counts.Received-m.startCounts.Received)/seconds)
	m.windowStart, m.startCounts, m.startDeliveredBytes = now, counts, l.deliveredBytes
	if !m.hasPadding {
		l.contention.recordWindow(now, deliveryRate, m.sendRate-deliveryRate, float64(l.GetUplink()))
	}
	m.hasPadding = false
	l.estimator.raiseEstimate(deliveryRate)
}

// checkEstimate requests a measurement if the streams contradict the estimate. Their receivers may be the cause, so they never lower it.
func (l *Link) checkEstimate() {
	l.closeWindow()
	if l.isUnlimited() {
		l.checkUnlimitedEstimate()
		return
	}
	var slowCount, otherCount int
	for _, t := range l.transfers {
		switch {
		case !t.hasRate():
		case t.isNetworkLimited && t.rate > 0 && t.rate < slowShare*l.getStreamRate():
			slowCount++
		default:
			otherCount++
		}
	}
	uplink := float64(l.GetUplink())
	l.meter.slowTickCount++
	if slowCount <= otherCount || uplink > 0 && l.meter.sendRate >= slowShare*uplink {
		l.meter.slowTickCount = 0
	}
	if l.meter.isSlow() {
		l.estimator.requestMeasurement()
	}
}

// isSlow reports whether the streams have contradicted the estimate for slowDuration.
func (m *meter) isSlow() bool { return m.slowTickCount >= int(slowDuration/tickInterval) }

// checkUnlimitedEstimate drops the estimate if the network has limited streams in most samples. Unpaced streams may be too short to have a rate.
func (l *Link) checkUnlimitedEstimate() {
	const contradictingTickCount = 4
	if streaming := l.listStreaming(); slices.ContainsFunc(streaming, func(t *Transfer) bool { return t.isNetworkLimited && t.rate > 0 }) {
		l.meter.slowTickCount++
	} else if len(streaming) > 0 {
		l.meter.slowTickCount = max(l.meter.slowTickCount-1, 0)
	}
	if e := &l.estimator; l.meter.slowTickCount >= contradictingTickCount && l.reactor.GetNow() >= e.allowedAt {
		e.Estimate, l.meter.slowTickCount = Estimate{}, 0
		e.requestMeasurement()
	}
}
