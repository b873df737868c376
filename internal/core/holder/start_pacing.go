package holder

import (
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// In a saturated archive more handoffs at a time finish no sooner, and delay reads and heartbeats. Even one for each
// peer can be too many. A holder therefore spreads its load over a multiple of the latency of replies beyond
// toleratedLatency. The limits bound the delay on a slow path. journal/start-pacing.md has the measurements.
const (
	toleratedLatency = 50 * time.Millisecond
	evacuationGain   = 150
	rotationGain     = 400

	// With maxRotationPeriod a whole overdue load still leaves within the grace period.
	maxRotationPeriod   = protocol.GracePeriod * 3 / 4
	maxEvacuationPeriod = 10 * time.Second
	// maxAlertPeriod is longer, because an alert may evacuate more peers at once than their machines can serve.
	// They then finish no later than with a shorter limit, and reads still get answers.
	maxAlertPeriod = 60 * time.Second
	// minEvacuationPeriod lets the delay of a storm show before all its handoffs have started.
	minEvacuationPeriod = 3 * time.Second
	// All peers of an alert start together, and the first slow reply arrives only seconds after they have saturated their machines.
	// The shortest period of an alert therefore begins at firstAlertPeriod, and halves in each alertHalvingPeriod.
	firstAlertPeriod   = 24 * time.Second
	alertHalvingPeriod = time.Second

	// minPacedLoad is the design load in objects. A smaller one costs less CPU, and takes a part of the period.
	minPacedLoad = 3333
)

// urgencyCause is the most urgent reason for which copies leave the peer.
type urgencyCause uint8

const (
	causeRotation urgencyCause = iota
	causeEvacuation
	causeAlert
	causeDanger // The volunteer has reported it.
)

var urgencies = [...]bandwidth.Urgency{
	causeRotation: bandwidth.UrgencyRotation, causeEvacuation: bandwidth.UrgencyEvacuation,
	causeAlert: bandwidth.UrgencyDanger, causeDanger: bandwidth.UrgencyDanger,
}

// startPacer spreads the starts of handoffs while replies are slow.
type startPacer struct {
	// The last handoff started at lastStartAt, with lastLoadShare of pacedLoad, the peak object count since pacing began.
	lastStartAt     reactor.Instant
	lastLoadShare   float64
	pacedLoad       int
	usualLatency    time.Duration // Of replies, when the evacuation began.
	wasEvacuating   bool
	evacuatingSince reactor.Instant
}

func (p *startPacer) trackLatency(now reactor.Instant, cause urgencyCause, latency time.Duration) {
	if cause == causeRotation || !p.wasEvacuating {
		p.usualLatency, p.wasEvacuating, p.evacuatingSince = latency, cause != causeRotation, now
	}
}

// getPeriod returns the time over which the holder spreads a fair load, or 0 if it need not.
func (p *startPacer) getPeriod(now reactor.Instant, cause urgencyCause, latency time.Duration) time.Duration {
	// A path that was slow before an evacuation is no sign that the evacuation saturates anything. An idle holder has
	// few samples, so the error of usualLatency grows with it.
	period := max(evacuationGain*(latency-max(toleratedLatency, p.usualLatency*3/2)), minEvacuationPeriod)
	switch cause {
	case causeDanger:
		return 0
	case causeAlert:
		return min(max(period, firstAlertPeriod>>((now-p.evacuatingSince)/alertHalvingPeriod)), maxAlertPeriod)
	case causeEvacuation:
		return min(period, maxEvacuationPeriod)
	default:
		return min(rotationGain*max(latency-toleratedLatency, 0), maxRotationPeriod)
	}
}

// getInterval returns the least time from the start of the last handoff to that of the next.
func (p *startPacer) getInterval(period time.Duration) time.Duration {
	return time.Duration(p.lastLoadShare * float64(period))
}

func (p *startPacer) getNextStart(period time.Duration) reactor.Instant {
	return p.lastStartAt + p.getInterval(period)
}

// recordStart takes a handoff of objectCount of the peer's heldCount objects.
func (p *startPacer) recordStart(now reactor.Instant, period time.Duration, objectCount, heldCount int) {
	if period == 0 {
		p.pacedLoad = 0
	}
	p.pacedLoad = max(p.pacedLoad, heldCount, minPacedLoad)
	p.lastStartAt, p.lastLoadShare = now, float64(objectCount)/float64(p.pacedLoad)
}
