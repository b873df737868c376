package bandwidth

import (
	"math"
	"slices"
	"time"

	"custody/internal/core/reactor"
)

// journal/bandwidth-scheduler.md has the measurements behind these values.
const (
	// maxQueueDelay is the longest queue that does not count as congestion.
	maxQueueDelay = 30 * time.Millisecond
	// A congested link gets a pace that would empty its queue in drainDuration, and at least minDrainGain times what it delivers.
	drainDuration = time.Second
	minDrainGain  = 0.85
	// maxReduction bounds the effect of one sample, which may be noise.
	maxReduction = 0.75
	// The pace grows by growthStep in the first tick without a queue, by twice that in the second, and so on.
	// Far below the measured uplink it grows by recoveryGain.
	growthStep   = 0.005
	recoveryGain = 1.25
	// A pace of maxFloorGain times the uplink leaves the rate to TCP, and still keeps the kernel's send queues short.
	maxFloorGain = 4
	// Deadlines may always claim rotationGain times the mean rate of rotation.
	rotationGain = 1.25
	// After provingWindowCount consecutive windows in which TCP set the rate of provingStreamCount streams, and found no more,
	// the peak is all that the link gives. That holds until a queue outlasts maxDrainDuration at a lower pace.
	provingWindowCount = 3
	provingStreamCount = 4
	maxDrainDuration   = 4 * time.Second
	// A rate of at least fullShare times a pace or the peak uses it up. The peak decays by peakDecay in each window.
	fullShare = 0.9
	peakDecay = 0.998
	// windowDuration is the shortest time over which a rate is measured.
	windowDuration   = 1500 * time.Millisecond
	measurementCount = 9
	// An estimate of settledCount measurements needs no further one for estimateLifetime.
	settledCount     = 6
	estimateLifetime = 30 * time.Second
	// saturatingStreamCount streams to different receivers are limited by the link rather than by the receivers.
	saturatingStreamCount = 3
	// Rates in bytes per second. Above maxPace a router's queue is too short to matter.
	minPace = 256e3 / 8
	maxPace = 400e6 / 8
)

var unlimited = math.Inf(1)

// sample is the state of the link at one tick.
type sample struct {
	ByteCounts
	queueDelays
	time        reactor.Instant
	busyPeriod  int     // Equal in two samples if some stream had bytes to send all the time between them.
	streamCount int     // Streams that have bytes to send.
	isAtPace    bool    // The bytes since the previous tick used up the pace.
	paceBytes   float64 // What the pace has allowed so far. It does not grow while the pace is unlimited.
}

func (s sample) isCongested() bool { return s.uplink > maxQueueDelay }

// getDeliveryRate returns the rate at which bytes left the uplink's queue: those
// written between two probes passed the bottleneck between the probes' own passages.
func (s sample) getDeliveryRate(earlier sample) float64 {
	elapsed := s.time - earlier.time
	return float64(s.Sent-earlier.Sent) / max(elapsed+s.uplink-earlier.uplink, elapsed/2).Seconds()
}

// controller derives the uplink's rate, and the highest pace that causes no queue, from samples. Rates are in bytes per second.
type controller struct {
	uplink     float64 // A lower bound until isMeasured.
	isMeasured bool
	delayLimit float64 // It is unlimited until a queue is seen, so a fast link is used at once.

	measurements       []float64 // Oldest first.
	peak               float64   // Of uplink, which falls when the pace yields to another program.
	isLate             bool      // Set by the owner.
	saturatedAt        reactor.Instant
	unpacedWindowCount int
	uncongestedAt      reactor.Instant // Or the time at which TCP last set the rate.
	// jitter is the mean change of the downlink's delay. Wi-Fi and busy processors delay both directions, and a queue only one.
	jitter       time.Duration
	growthCount  int
	requiredRate float64   // Set by the owner.
	recent       [2]sample // The latest first.
	window       window
}

// window summarizes the consecutive samples of one busy period that follow first.
type window struct {
	first                                       sample
	sampleCount, congestedCount, minStreamCount int
}

func (c *controller) addSample(s sample) {
	previous, earliest := c.recent[0], c.recent[1]
	if s.time <= previous.time {
		return
	}
	c.jitter += ((s.downlink - previous.downlink).Abs() - c.jitter) / 8
	s.uplink = max(s.uplink-2*c.jitter, 0)
	c.recent = [2]sample{s, previous}
	if !s.isCongested() {
		c.uncongestedAt = s.time
	}
	isContinuous := s.busyPeriod == previous.busyPeriod && s.streamCount > 0
	if !isContinuous {
		c.growthCount, c.window = 0, window{first: s, minStreamCount: s.streamCount}
		return
	}
	if earliest.busyPeriod != s.busyPeriod || c.delayLimit == unlimited {
		earliest = previous
	}
	switch {
	case s.isCongested() && (c.delayLimit != unlimited || previous.isCongested()):
		c.reduceLimit(s.getDeliveryRate(earliest), s.uplink)
	// A limit that the steady rate leaves unused is untested, and must not grow.
	case !s.isCongested() && s.getDeliveryRate(previous) >= fullShare*c.delayLimit:
		c.raiseLimit()
	}
	c.extendWindow(s)
}

func (c *controller) reduceLimit(deliveryRate float64, queueDelay time.Duration) {
	limit := deliveryRate * max(1-float64(queueDelay)/float64(drainDuration), minDrainGain)
	if c.delayLimit != unlimited {
		limit = min(max(limit, c.delayLimit*maxReduction), c.delayLimit)
	}
	c.delayLimit, c.growthCount = max(limit, minPace), 0
}

func (c *controller) raiseLimit() {
	c.growthCount++
	c.delayLimit = max(c.delayLimit*(1+growthStep*float64(c.growthCount)), min(c.delayLimit*recoveryGain, c.uplink))
	if c.delayLimit > maxPace {
		c.delayLimit = unlimited
	}
}

func (c *controller) extendWindow(s sample) {
	w := &c.window
	w.sampleCount, w.minStreamCount = w.sampleCount+1, min(w.minStreamCount, s.streamCount)
	if s.isCongested() {
		w.congestedCount++
	}
	if s.time-w.first.time < windowDuration {
		return
	}
	rate := s.getDeliveryRate(w.first)
	var isSaturated bool
	if isAtPace(s.Sent-w.first.Sent, s.paceBytes-w.first.paceBytes) {
		// A pace far below the estimate is yielding to other traffic or to noise, which says nothing about the link.
		isSaturated = w.congestedCount > 0 && (rate >= fullShare*c.uplink || !c.isMeasured && w.congestedCount < w.sampleCount)
		if !c.isPeakProven() || s.time-c.uncongestedAt > maxDrainDuration {
			c.unpacedWindowCount = 0
		}
	} else {
		isSaturated = w.congestedCount == w.sampleCount || w.minStreamCount >= saturatingStreamCount && (c.delayLimit == unlimited || !c.isMeasured)
		if w.congestedCount > 0 && w.minStreamCount >= provingStreamCount && fullShare*rate < c.peak {
			c.unpacedWindowCount, c.uncongestedAt = c.unpacedWindowCount+1, s.time
		}
	}
	if isSaturated {
		c.saturatedAt = s.time
		c.addMeasurement(rate)
	} else {
		c.addLowerBound(rate)
	}
	*w = window{first: s, minStreamCount: s.streamCount}
}

// addMeasurement makes the upper quartile of the last rates the estimate. Most disturbances lower a rate, but lost packets raise it.
func (c *controller) addMeasurement(rate float64) {
	if count := len(c.measurements); count > 0 && max(rate, c.measurements[count-1]) < c.uplink/2 {
		c.measurements = c.measurements[count-1:] // The link has changed.
	}
	c.measurements = append(c.measurements[max(len(c.measurements)+1-measurementCount, 0):], rate)
	c.uplink, c.isMeasured = slices.Sorted(slices.Values(c.measurements))[(len(c.measurements)-1)*3/4], true
	if c.peak = max(c.peak*peakDecay, c.uplink); !c.isPeakProven() {
		c.peak = c.uplink
	}
}

func (c *controller) addLowerBound(rate float64) {
	switch {
	case rate <= c.uplink:
	case !c.isMeasured || rate > 2*c.uplink:
		c.uplink, c.isMeasured, c.measurements, c.unpacedWindowCount = rate, false, nil, 0
	default:
		c.addMeasurement(rate)
	}
}

// isAtPace reports whether the pace, rather than TCP or the supply of batches, limited the bytes sent.
func isAtPace(sentBytes uint64, paceBytes float64) bool {
	return paceBytes > 0 && float64(sentBytes) >= fullShare*paceBytes
}

// getPace returns the highest pace without a queue, or the floor that the deadlines set.
// A settled estimate limits the former to steadyRate, because each search for the limit causes a short queue.
func (c *controller) getPace(steadyRate, rotationRate float64) float64 {
	if !c.isMeasured {
		return max(c.delayLimit, c.requiredRate)
	}
	maxFloor := maxFloorGain * c.peak
	// A pace above the peak fills the queue, and gains only if another program has kept the peak low. That is tried when copies are late.
	if c.isPeakProven() && c.measurements[len(c.measurements)-1] >= fullShare*c.peak {
		maxFloor = fullShare * c.peak
	} else if !c.isLate {
		maxFloor = max(fullShare*c.peak, rotationGain*rotationRate)
	}
	limit := min(c.delayLimit, maxFloorGain*c.peak)
	if len(c.measurements) >= settledCount && c.delayLimit != unlimited && c.recent[0].time-c.saturatedAt < estimateLifetime {
		limit = min(limit, steadyRate)
	}
	return max(limit, min(c.requiredRate, maxFloor))
}

func (c *controller) isPeakProven() bool { return c.unpacedWindowCount >= provingWindowCount }
