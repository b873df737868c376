package bandwidth

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// planningShare is the share of the uplink that start times count on. The rest covers reads, control and slow starts.
	// A nearly full peer counts on up to maxPlanningShare, because each early handoff adds to the traffic.
	planningShare    = 0.75
	maxPlanningShare = 0.93
	// The steady pace is steadyGain times the rate of the plan.
	steadyGain = 1.15
	// The required rate is requiredRateGain times what sends each batch within toleratedDelay of its deadline.
	requiredRateGain = 1.1
	toleratedDelay   = 3 * time.Second
	// batchDuration is the link time of a full batch.
	batchDuration = time.Second
	// mergeDuration is about the link time that the messages and the slow start of one more handoff cost.
	mergeDuration = 100 * time.Millisecond
	// unmeasuredBatchSize is the least size limit while the link may be fast.
	unmeasuredBatchSize = 2 << 20
)

// Urgency is the reason for which a peer hands off its copies.
type Urgency uint8

// The urgencies.
const (
	UrgencyRotation   Urgency = iota
	UrgencyEvacuation         // Every copy is due now.
	UrgencyDanger             // An evacuation that ignores the volunteer's limit.
)

// Plan queues batches behind the running transfers, in the order of their deadlines.
type Plan struct {
	link         *Link
	now          reactor.Instant
	rate         float64
	queuedBytes  int64
	requiredRate float64
}

// BeginPlan returns a plan of the running transfers. rotationRate is the mean rate that rotation needs over an epoch.
func (l *Link) BeginPlan(urgency Urgency, rotationRate float64) Plan {
	l.decayLowerBound()
	isMoreUrgent := urgency > l.urgency
	if l.urgency, l.rotationRate = urgency, rotationRate; isMoreUrgent {
		l.controller.delayLimit = unlimited // An outdated limit must not slow an evacuation.
	}
	l.updateRates()
	p := Plan{link: l, now: l.reactor.GetNow(), rate: l.getPlanningRate(), requiredRate: rotationRate}
	l.controller.isLate = len(l.transfers) > 0 && p.now-l.transfers[0].deadline > 0 || urgency != UrgencyRotation
	for _, t := range l.transfers {
		// Streams share the pace equally, so each of the others sends as much before this one ends.
		var sharedBytes int64
		for _, other := range l.transfers {
			sharedBytes += min(t.getUnsentBytes(), other.getUnsentBytes())
		}
		p.requireBytes(sharedBytes, t.deadline)
		p.queuedBytes += t.getUnsentBytes()
	}
	return p
}

func (l *Link) getPlanningRate() float64 {
	uplink := l.getExpectedRate()
	return min(max(planningShare*uplink, requiredRateGain*l.rotationRate), maxPlanningShare*uplink)
}

// AddBatch returns the time from which the link must be busy for this batch to leave by its deadline.
func (p *Plan) AddBatch(size int64, deadline reactor.Instant) (startAt reactor.Instant) {
	p.queuedBytes += size
	p.requireBytes(p.queuedBytes, deadline)
	// A large object travels as one TCP flow, which may not fill the link, or need a second attempt.
	reserveBytes := max(size-protocol.MaxBatchSize, 0) / 2
	return deadline - p.link.getSetupDuration() - time.Duration(float64(p.queuedBytes+reserveBytes)/p.rate*float64(time.Second))
}

func (p *Plan) requireBytes(byteCount int64, deadline reactor.Instant) {
	p.requiredRate = max(p.requiredRate, requiredRateGain*float64(byteCount)/max(deadline+toleratedDelay-p.now, tickInterval).Seconds())
}

// ApplyRate makes the rate that the plan needs the floor of the pace.
func (p *Plan) ApplyRate() {
	l := p.link
	if l.controller.requiredRate = p.requiredRate; l.urgency != UrgencyRotation {
		l.controller.requiredRate = unlimited
	}
	l.updateRates()
}

// GetBatchSize returns the size of a full batch.
func (l *Link) GetBatchSize() int64 {
	size := int64(l.getExpectedRate() * batchDuration.Seconds())
	if l.GetUplink() == 0 {
		size = max(size, unmeasuredBatchSize)
	}
	return min(size, protocol.MaxBatchSize)
}

// IsWorthMerging reports whether it is cheaper to send size bytes early, by epochShare of an epoch, than in a handoff of their own.
func (l *Link) IsWorthMerging(size int64, epochShare float64) bool {
	uplink := l.GetUplink()
	return uplink == 0 || float64(size)*epochShare <= float64(uplink)*mergeDuration.Seconds()
}
