package holder

import (
	"time"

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
	maxAlertPeriod = 25 * time.Second
	// minEvacuationPeriod lets the delay of a storm show before all its handoffs have started.
	minEvacuationPeriod = 3 * time.Second

	// minPacedLoad is the design load in objects. A smaller one costs less CPU, and takes a part of the period.
	minPacedLoad = 3333
)

// getPacingPeriod returns the time over which the holder spreads a fair load, or 0 if it need not.
func (h *Holder) getPacingPeriod() time.Duration {
	// A path that was slow before an evacuation is no sign that the evacuation saturates anything. An idle holder has
	// few samples, so the error of usualLatency grows with it.
	latency := h.reactor.GetLatency()
	period := max(evacuationGain*(latency-max(toleratedLatency, h.scheduler.usualLatency*3/2)), minEvacuationPeriod)
	switch self, _ := h.table.GetPeer(h.reactor.Self); {
	case self.State == protocol.PeerDanger:
		return 0
	case h.table.IsAlerted(h.reactor.Self):
		return min(period, maxAlertPeriod)
	case h.isEvacuating():
		return min(period, maxEvacuationPeriod)
	default:
		return min(rotationGain*max(latency-toleratedLatency, 0), maxRotationPeriod)
	}
}

// getPacingInterval returns the least time from the start of the last handoff to that of the next.
func (h *Holder) getPacingInterval() time.Duration {
	return time.Duration(h.scheduler.lastLoadShare * float64(h.getPacingPeriod()))
}

// recordHandoffStart takes a handoff of objectCount objects.
func (h *Holder) recordHandoffStart(objectCount int) {
	s := &h.scheduler
	if h.getPacingPeriod() == 0 {
		s.pacedLoad = 0
	}
	s.pacedLoad = max(s.pacedLoad, h.inventory.copyCount, minPacedLoad)
	s.lastStartAt, s.lastLoadShare = h.reactor.GetNow(), float64(objectCount)/float64(s.pacedLoad)
}

// isPacingDue reports whether the next handoff may start. Otherwise it schedules that start.
func (h *Holder) isPacingDue() bool {
	s := &h.scheduler
	delay := s.lastStartAt + h.getPacingInterval() - h.reactor.GetNow()
	if delay > 0 {
		s.timer.RunWithin(delay)
	}
	return delay <= 0
}

// isMoreCongested reports whether this peer's replies are slow, and much slower than a sender's. Such a peer
// counts as behind, so that load leaves a saturated machine. Where all peers are slow, none does.
func (h *Holder) isMoreCongested(senderLatency time.Duration) bool {
	const minRatio = 3
	return senderLatency > 0 && h.reactor.IsCongested() && h.reactor.GetLatency() > minRatio*senderLatency
}
