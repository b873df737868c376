// Package bandwidth owns a peer's link. It measures the link, and decides when handoffs start, how large they are, and how fast they send.
//
// Control messages and reads are never delayed. Handoffs get the rest of the link, at a pace that keeps
// the router's queue short, and at least the rate that their deadlines need.
//
//	probe.go       measures the queues
//	controller.go  turns them into the uplink's rate and a pace
//	plan.go        turns deadlines into start times and a required rate
//	transfer.go    admits handoffs, and ends those that are too slow
//
// The package is deterministic and performs no I/O of its own. All rates are in bytes per second.
package bandwidth

import (
	"math"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// tickInterval is the period of measurements while transfers run. A transfer that is shorter causes no probe.
	tickInterval = 200 * time.Millisecond
	// receivingTickInterval replaces it while the peer only receives.
	receivingTickInterval = 500 * time.Millisecond
	// assumedUplink is the basis of plans until the link has shown more, or is measured.
	assumedUplink      = 4e6 / 8
	lowerBoundHalfLife = 2 * time.Second
	// The least shares of the uplink that remain for reads.
	minReadShare        = 0.10
	evacuationReadShare = 0.05
)

// Shaper enforces rates on the connections of the process. Its methods must not block.
type Shaper interface {
	SetRates(Rates)
	GetByteCounts() ByteCounts
}

// Rates limits data connections. Zero means no limit.
type Rates struct {
	Ceiling int64 // Delays handoffs, reads and relayed bytes alike.
	Pace    int64 // Counts all of them, but delays only handoffs.
}

// ByteCounts totals the bytes of all connections.
type ByteCounts struct{ Sent, Received uint64 }

// Config holds the dependencies of a Link.
type Config struct {
	Reactor *reactor.Reactor
	Shaper  Shaper
	// MaxUploadRate is the volunteer's limit, or 0 for none. It does not apply in danger.
	MaxUploadRate int64
	// IsDialable reports whether messages reach a peer without a relay.
	IsDialable func(protocol.PeerID) bool
	// OnChange runs when a new Plan, or MayStartTransfer, may give another result.
	OnChange func()
}

// Link schedules the traffic of one peer.
type Link struct {
	config     Config
	reactor    *reactor.Reactor
	timer      *reactor.Timer
	prober     prober
	controller controller
	downlink   float64

	urgency       Urgency
	rotationRate  float64 // The mean over an epoch.
	rates         Rates
	latest        sample // Without its delays.
	busyPeriod    int
	transfers     []*Transfer
	decayedAt     reactor.Instant
	lastStartAt   reactor.Instant
	incomingCount int
	// preparationDuration is the mean time from the start of a handoff to that of its stream.
	preparationDuration time.Duration

	slowReceivers         []protocol.PeerID // Oldest first.
	unmeasuredCancelCount int
}

// New returns a Link that answers the probes of other peers.
func New(config Config) *Link {
	r := config.Reactor
	l := &Link{config: config, reactor: r, prober: prober{reactor: r, isDialable: config.IsDialable}, controller: controller{delayLimit: unlimited}}
	l.timer = r.NewTimer(l.takeSample)
	l.updateRates()
	reactor.Handle(r, func(request reactor.Request, _ *protocol.ProbeDelay) {
		request.Reply(&protocol.ProbeArrival{Time: r.GetNow()})
	})
	return l
}

// GetUplink returns the lower of the measured goodput and the volunteer's limit, or 0 if neither has limited the peer yet.
func (l *Link) GetUplink() int64 {
	if !l.controller.isMeasured {
		return l.rates.Ceiling
	}
	return int64(l.getExpectedRate())
}

// GetUploadRate returns the measured goodput of the uplink, or else a recent lower bound, or 0.
func (l *Link) GetUploadRate() int64 {
	if !l.controller.isMeasured && l.controller.uplink <= assumedUplink {
		return 0
	}
	return int64(l.controller.uplink)
}

// GetDownlink returns the recent peak of the receive rate, which is a lower bound of the downlink's goodput, or 0.
func (l *Link) GetDownlink() int64 { return int64(l.downlink) }

// GetPace returns Rates.Pace.
func (l *Link) GetPace() int64 { return l.rates.Pace }

// GetReadRate returns the rate that reads may use in the long run, or 0 for no limit.
func (l *Link) GetReadRate() int64 {
	uplink := float64(l.GetUplink())
	if l.urgency != UrgencyRotation {
		return int64(evacuationReadShare * uplink)
	}
	return int64(max(planningShare*uplink-l.rotationRate, minReadShare*uplink))
}

// IsDownlinkCongested reports whether the incoming transfers fill the downlink, so that a further one would only slow them.
func (l *Link) IsDownlinkCongested() bool {
	latest, previous := l.controller.recent[0], l.controller.recent[1]
	return l.incomingCount >= 2 && min(latest.downlink, previous.downlink) > maxQueueDelay && l.reactor.GetNow()-latest.time < probeTimeout
}

// SetIncomingCount records the number of transfers that the peer is receiving.
func (l *Link) SetIncomingCount(count int) {
	if l.incomingCount = count; count > 0 {
		l.timer.RunWithin(receivingTickInterval)
	}
}

// decayLowerBound keeps plans from relying on a rate that short streams reached long ago, perhaps on another link.
func (l *Link) decayLowerBound() {
	now := l.reactor.GetNow()
	if !l.controller.isMeasured {
		l.controller.uplink *= math.Exp2(-float64(now-l.decayedAt) / float64(lowerBoundHalfLife))
	}
	l.decayedAt = now
}

// getExpectedRate returns the rate that handoffs can count on.
func (l *Link) getExpectedRate() float64 {
	rate := l.controller.uplink
	if !l.controller.isMeasured {
		rate = max(rate, assumedUplink)
	}
	if l.rates.Ceiling > 0 {
		return min(max(rate, minPace), float64(l.rates.Ceiling))
	}
	return max(rate, minPace)
}

func (l *Link) takeSample() {
	switch {
	case len(l.transfers) > 0:
		l.timer.Reset(tickInterval)
		l.config.OnChange()
	case l.incomingCount > 0:
		l.timer.Reset(receivingTickInterval)
	case !l.controller.isMeasured && l.controller.uplink > assumedUplink:
		l.timer.Reset(lowerBoundHalfLife)
		l.config.OnChange()
	}
	previous := l.latest
	s := sample{ByteCounts: l.config.Shaper.GetByteCounts(), time: l.reactor.GetNow(), busyPeriod: l.busyPeriod, streamCount: l.countStreams()}
	elapsed := (s.time - previous.time).Seconds()
	s.paceBytes = previous.paceBytes + float64(l.rates.Pace)*elapsed
	s.isAtPace = isAtPace(s.Sent-previous.Sent, s.paceBytes-previous.paceBytes)
	l.latest = s
	const downlinkDecay = 0.999
	l.downlink = max(l.downlink*downlinkDecay, float64(s.Received-previous.Received)/elapsed)
	for _, t := range l.transfers {
		t.checkProgress()
	}
	if s.streamCount == 0 && l.incomingCount < 2 {
		return
	}
	probeCount := 1
	if l.controller.recent[0].isCongested() {
		probeCount = reflectorCount
	}
	l.prober.measureDelays(probeCount, func(delays queueDelays) {
		s.queueDelays = delays
		l.controller.addSample(s)
		l.updateRates()
		l.reactor.Logger.Debug("link sample", "sent_rate", int64(float64(s.Sent-previous.Sent)/elapsed), "uplink_queue", s.uplink, "downlink_queue", s.downlink,
			"stream_count", s.streamCount, "transfer_count", len(l.transfers), "uplink", l.GetUplink(), "required_rate", l.controller.requiredRate, "pace", l.rates.Pace)
	})
}

func (l *Link) updateRates() {
	var rates Rates
	steadyRate := max(steadyGain*l.getPlanningRate(), l.controller.requiredRate)
	pace := l.controller.getPace(steadyRate, l.rotationRate)
	if l.urgency != UrgencyDanger && l.config.MaxUploadRate > 0 {
		rates.Ceiling, pace = l.config.MaxUploadRate, min(pace, float64(l.config.MaxUploadRate))
	}
	if pace <= maxPace {
		rates.Pace = int64(pace)
	}
	if rates != l.rates {
		l.rates = rates
		l.config.Shaper.SetRates(rates)
	}
}
