package bandwidth

import (
	"math"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// A peer needs no measurement to hold maxUnmeasuredSize bytes, which even 150 kbit/s send within the grace period.
	// Handoffs, for which no client waits, fill only half of that, and leave time for padding and repeated streams.
	maxUnmeasuredSize        = 1 << 20
	maxUnmeasuredHandoffSize = maxUnmeasuredSize / 2
	// During its first measurement it accepts stores up to what assumedUplink sends in an epoch, or minProvisionalLimit bytes.
	assumedUplink       = 1e6 / 8
	minProvisionalLimit = 8 << 20
	// A measurement sends trialSize bytes to each of paddingStreamCount peers. Only if the network limits one of
	// those streams, or has done so before, does it go on, for measurementDuration or protocol.MaxPaddingSize bytes in all.
	// Several streams keep one slow receiver from passing for the uplink. trialSize is just beyond slow start, so an unlimited link pays little.
	// trialTimeout allows for handshakes on a slow link, and measurementDuration gives 30 samples, of which the second half counts.
	paddingStreamCount  = 4
	trialSize           = 256 << 10
	measurementDuration = 3 * time.Second
	trialTimeout        = 8 * time.Second
	samplingInterval    = 100 * time.Millisecond
	minSampleCount      = 3
	// maxStoreDelay bounds a store's wait for the first measurement, which begins with handshakes.
	maxStoreDelay = measurementDuration + time.Second
	// maxOfferAge bounds the time from the offer of a store to its stream.
	maxOfferAge = 10 * time.Second
	// Any rate limit keeps the kernel's queue short, so that little padding follows the end of a measurement.
	maxPaddingRate = 10e9 / 8
	// A result within unchangedShare of the previous one confirms it, and is valid for estimateLifetime.
	// Household traffic causes smaller differences, and a link's plan seldom changes.
	unchangedShare   = 0.8
	estimateLifetime = time.Hour
	// A rate below an earlier one needs confirmationCount confirmations, because its cause may end.
	confirmationCount = 8
	// The acknowledgements of a large store use the uplink for about storeDuration, and would lower a result.
	// A measurement waits for stores for at most maxRenewalDelay, so that an import cannot postpone it for ever.
	storeDuration   = 5 * time.Second
	maxRenewalDelay = time.Minute
)

// measurementBackoff is the least pause after a measurement, by the number of those since a settled estimate changed.
var measurementBackoff = reactor.Backoff{Min: 8 * time.Second, Max: 2 * time.Minute}

// Estimate is what a peer knows about its uplink.
type Estimate struct {
	IsMeasured bool
	Uplink     int64 // The goodput, or 0 if the network was not the limit.
}

// estimator decides when to measure the uplink. Only a measurement lowers its Estimate.
type estimator struct {
	Estimate
	link    *Link
	timer   *reactor.Timer
	running *measurement

	allowedAt, dueAt reactor.Instant
	provisionalUntil reactor.Instant // Until then a store that was offered without an estimate may arrive.
	repeatCount      int
	isSettled        bool    // The estimate needs no confirmation.
	hasFailed        bool    // The last measurement found a limit of the network, but no rate.
	usualRate        float64 // The highest result since the last confirmed one.
}

func (e *estimator) restoreEstimate(l *Link, saved Estimate) {
	e.Estimate, e.link, e.timer = saved, l, l.reactor.NewTimer(e.renewEstimate)
	if saved.IsMeasured {
		e.usualRate, e.isSettled = getRateOrInfinity(saved.Uplink), true
		e.scheduleRenewal(estimateLifetime)
	}
}

func getRateOrInfinity(uplink int64) float64 {
	if uplink == 0 {
		return math.Inf(1)
	}
	return float64(uplink)
}

// getProvisionalLimit returns the bytes that a peer without an estimate may hold. Only a store may exceed maxUnmeasuredSize, because a client waits for it.
func (l *Link) getProvisionalLimit(isStore bool) int64 {
	if !isStore {
		return maxUnmeasuredHandoffSize
	}
	if l.estimator.hasFailed {
		return maxUnmeasuredSize
	}
	return max(int64(assumedUplink*l.epoch.Seconds()), minProvisionalLimit)
}

func (l *Link) needsMeasurement(byteCount, unmeasuredLimit int64) bool {
	return byteCount > unmeasuredLimit && (l.ceiling == 0 || l.ceiling > assumedUplink)
}

// ScheduleStore runs receive when a store of size bytes may arrive. That waits briefly for the first
// measurement, or a fast import would be placed before any share is known. A later measurement waits for the store.
// isProvisional tells that the store may have been placed without an estimate.
func (l *Link) ScheduleStore(size int64, receive func(isProvisional bool)) {
	e := &l.estimator
	if e.running != nil && !e.IsMeasured && e.repeatCount == 0 {
		e.running.waitingStores = append(e.running.waitingStores, l.reactor.RunAfter(maxStoreDelay, func() { receive(true) }))
		return
	}
	if delay := l.reactor.GetNow() + storeDuration - e.dueAt; size >= defaultBatchSize && e.IsMeasured && delay > 0 && delay < maxRenewalDelay {
		e.timer.Reset(storeDuration)
	}
	receive(l.reactor.GetNow() < e.provisionalUntil)
}

// CanSendInTime reports whether the uplink sends byteCount bytes within an epoch plus half the grace period. An unknown one does.
func (l *Link) CanSendInTime(byteCount int64) bool {
	return float64(byteCount) <= getRateOrInfinity(l.GetUplink())*(l.epoch+protocol.GracePeriod/2).Seconds()
}

func (e *estimator) scheduleRenewal(delay time.Duration) {
	delay = e.link.reactor.AddJitter(delay)
	e.dueAt = e.link.reactor.GetNow() + delay
	e.timer.Reset(delay)
}

// renewEstimate measures again, or forgets an estimate that the load does not need.
func (e *estimator) renewEstimate() {
	if l := e.link; l.needsMeasurement(l.heldBytes, maxUnmeasuredSize) || e.Uplink > 0 && !e.isSettled {
		e.allowedAt = 0
		e.scheduleRenewal(measurementBackoff.Max)
		e.requestMeasurement()
	} else {
		e.Estimate, e.usualRate, e.repeatCount = Estimate{}, 0, 0
	}
}

// requestMeasurement has no effect in an evacuation, unless only a measurement can tell a slow receiver from a slow uplink.
func (e *estimator) requestMeasurement() {
	l := e.link
	isUseful := l.urgency == UrgencyRotation || !e.IsMeasured && slices.ContainsFunc(l.transfers, (*Transfer).isHeldByNetwork)
	if isUseful {
		e.startMeasurement()
	}
}

// startMeasurement reports whether a measurement runs. It starts none during the pause after the last.
func (e *estimator) startMeasurement() bool {
	if l := e.link; e.running == nil && l.reactor.GetNow() >= e.allowedAt {
		e.running = &measurement{link: l, urgency: l.urgency}
		e.running.timer = l.reactor.RunAfter(samplingInterval, e.running.takeSample)
		e.running.sendPadding(trialSize)
	}
	return e.running != nil
}

func (e *estimator) raiseEstimate(provenRate float64) {
	// Acknowledgements arrive in bursts, so a window's rate can exceed the link's.
	const maxWindowError, maxBurstSize = 1.05, 128 << 10
	if e.Uplink > 0 {
		e.Uplink = max(e.Uplink, int64(min(provenRate/maxWindowError, provenRate-maxBurstSize/windowDuration.Seconds())))
	}
}

// recordResult takes the result of a measurement, which has failed unless result.IsMeasured.
func (e *estimator) recordResult(result Estimate) {
	e.running = nil
	e.repeatCount++
	wasSettled := e.isSettled
	e.isSettled = false
	if result.IsMeasured {
		previous, rate := getRateOrInfinity(e.Uplink), getRateOrInfinity(result.Uplink)
		isChanged := min(previous, rate) < unchangedShare*max(previous, rate)
		if isChanged && (wasSettled || !e.IsMeasured) {
			e.repeatCount = 0
		} else if !isChanged {
			// Most disturbances lower a result.
			result.Uplink = max(result.Uplink, (result.Uplink+3*e.Uplink)/4)
		}
		e.Estimate = result
		if rate > e.usualRate || e.repeatCount >= confirmationCount {
			e.usualRate = rate
		}
		e.isSettled = !isChanged && rate >= unchangedShare*e.usualRate || e.repeatCount >= confirmationCount
		e.link.reactor.Logger.Info("uplink measured", "bytes_per_second", result.Uplink)
	}
	pause := measurementBackoff.GetDelay(e.repeatCount)
	e.allowedAt = e.link.reactor.GetNow() + pause
	if e.isSettled {
		pause = estimateLifetime
	}
	e.scheduleRenewal(pause)
	e.link.updateStreamRates()
	e.link.config.OnChange()
}

// measurement fills the uplink with padding to several peers. The kernel tells whether the network limits
// a stream, so a busy processor on either side cannot pass for a slow link.
type measurement struct {
	link    *Link
	timer   *reactor.Timer
	urgency Urgency // At its start.

	streams                    []streamProgress
	pendingCount, successCount int
	isPastTrial                bool
	startedAt                  reactor.Instant // Of the trial, and then of the rest.
	samples                    []sample
	waitingStores              []*reactor.Timer
}

type sample struct {
	time                   reactor.Instant
	sentBytes, servedBytes int64
	isNetworkLimited       bool
}

func (m *measurement) sendPadding(size int64) {
	m.startedAt = m.link.reactor.GetNow()
	// Running handoffs have no rate limit meanwhile, and replace some of the padding.
	count := max(paddingStreamCount-len(m.link.listStreaming())/2, paddingStreamCount/2)
	streams := m.link.config.SendPadding(count, size, func(err error) {
		m.pendingCount--
		if err == nil {
			m.successCount++
		}
		if m.pendingCount == 0 && m.timer.IsRunning() {
			m.timer.Reset(0)
		}
	})
	for _, stream := range streams {
		stream.SetRate(maxPaddingRate)
		m.streams, m.pendingCount = append(m.streams, streamProgress{stream: stream}), m.pendingCount+1
	}
}

func (m *measurement) takeSample() {
	l, limitedCount, startedCount := m.link, 0, 0
	l.meter.hasPadding = true
	l.pollTransfers()
	for index := range m.streams {
		l.pollStream(&m.streams[index])
		if m.streams[index].isNetworkLimited {
			limitedCount++
		}
		if m.streams[index].isNetworkLimited || m.streams[index].sentBytes > 0 {
			startedCount++
		}
	}
	// On a slow uplink the first streams delay the handshakes of the others for the whole measurement.
	sendingCount := min(m.pendingCount, startedCount-m.successCount)
	latest := sample{
		time: l.reactor.GetNow(), sentBytes: l.deliveredBytes, servedBytes: int64(l.config.Shaper.GetByteCounts().Served),
		isNetworkLimited: limitedCount > 0 && 2*limitedCount >= sendingCount,
	}
	if (limitedCount > 0 || l.estimator.Uplink > 0) && !m.isPastTrial {
		m.isPastTrial, m.samples = true, nil
		m.sendPadding(protocol.MaxPaddingSize)
	}
	m.samples = append(m.samples, latest)
	timeout := trialTimeout
	if m.isPastTrial {
		timeout = measurementDuration
	}
	switch {
	case l.urgency > m.urgency:
		m.finishMeasurement(Estimate{})
	case m.pendingCount == 0 || latest.time-m.startedAt >= timeout || m.hasSentAll():
		m.finishMeasurement(m.computeResult())
	default:
		m.timer.Reset(samplingInterval)
	}
}

func (m *measurement) hasSentAll() bool {
	return m.samples[len(m.samples)-1].sentBytes-m.samples[0].sentBytes >= protocol.MaxPaddingSize
}

func (m *measurement) finishMeasurement(result Estimate) {
	for _, padding := range m.streams {
		padding.stream.Cancel()
	}
	for _, timer := range m.waitingStores {
		if timer.IsRunning() {
			timer.Reset(0)
		}
	}
	m.link.estimator.hasFailed = m.isPastTrial && !result.IsMeasured
	m.link.estimator.recordResult(result)
}

// computeResult evaluates the second half of the samples, because the first has the handshakes and TCP's slow start.
func (m *measurement) computeResult() Estimate {
	samples := m.samples[len(m.samples)/2:]
	first, middle, last := samples[0], samples[len(samples)/2], samples[len(samples)-1]
	limitedCount := len(slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return !s.isNetworkLimited }))
	switch {
	case !m.isPastTrial:
		return Estimate{IsMeasured: m.successCount > 0}
	case m.pendingCount == 0 && !m.hasSentAll():
		return Estimate{}
	case limitedCount < max(minSampleCount, len(samples)*2/3):
		// After any sign of a limit, only a high rate shows that there is none.
		return Estimate{IsMeasured: m.hasSentAll() && (limitedCount == 0 || len(samples) < minSampleCount)}
	case middle.sentBytes == first.sentBytes || middle.sentBytes == last.sentBytes:
		return Estimate{} // A stall is no rate.
	default:
		// A burst of served bytes may still be in the kernel's buffers, so only their sustained rate counts.
		servedRate := 2 * float64(min(middle.servedBytes-first.servedBytes, last.servedBytes-middle.servedBytes)) / (last.time - first.time).Seconds()
		return Estimate{IsMeasured: true, Uplink: int64(m.findPeakRate(len(samples)*2/3) + servedRate)}
	}
}

// findPeakRate returns the highest rate over intervalCount consecutive intervals between samples.
func (m *measurement) findPeakRate(intervalCount int) (peakRate float64) {
	for index, last := range m.samples[intervalCount:] {
		first := m.samples[index]
		peakRate = max(peakRate, float64(last.sentBytes-first.sentBytes)/(last.time-first.time).Seconds())
	}
	return peakRate
}
