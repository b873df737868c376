package witness

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	pingInterval = 250 * time.Millisecond
	pingTimeout  = 10 * time.Second
	// The mean of pingSampleCount round trips counts a longer or failed one as maxPingDelay, so that one stall decides nothing.
	pingSampleCount = 32
	maxPingDelay    = time.Second
	// retainedPingCount includes the latest pings, whose delay is not yet known.
	retainedPingCount = pingSampleCount + int(maxPingDelay/pingInterval)
	// probeLifetime is how long a peer is pinged after the last request for its delay.
	probeLifetime = 15 * time.Second
	// demotionPeriod is how long a peer avoids leadership after it has given one up for its link.
	demotionPeriod = 5 * time.Minute
)

// linkProber measures round trips on demand. It pings a peer at the same rate however many groups the two share.
type linkProber struct {
	reactor *reactor.Reactor
	probes  map[protocol.PeerID]*linkProbe
	samples map[protocol.PeerID][]func() // The callbacks of sampleRoundTrip in this event.

	// Until demotedUntil the peer reports at least demotedDelay, at which it gave up a leadership. If the load
	// of leading caused that delay, the leadership would otherwise circulate.
	demotedUntil reactor.Instant
	demotedDelay time.Duration
}

type linkProbe struct {
	delays    [retainedPingCount]time.Duration // A ring, indexed by ping number.
	pingCount int
	expiresAt reactor.Instant
}

// sampleRoundTrip runs handleSlow unless peer answers a ping within slowLinkDelay. The calls of one event share that ping.
func (p *linkProber) sampleRoundTrip(peer protocol.PeerID, handleSlow func()) {
	if p.samples[peer] = append(p.samples[peer], handleSlow); len(p.samples[peer]) > 1 {
		return
	}
	p.reactor.Defer(func() {
		callbacks := p.samples[peer]
		delete(p.samples, peer)
		timer := p.reactor.RunAfter(slowLinkDelay, func() {
			for _, callback := range callbacks {
				callback()
			}
		})
		reactor.Call(p.reactor, peer, &protocol.Ping{}, pingTimeout, func(*protocol.Done, error) { timer.Stop() })
	})
}

// measureMajorityDelay starts or extends the probes of the voters of route. isKnown is false until each has enough samples.
func (p *linkProber) measureMajorityDelay(route protocol.Route) (delay time.Duration, isKnown bool) {
	var delays []time.Duration
	for _, member := range route.Members {
		switch {
		case member.IsLearner:
		case member.Peer == p.reactor.Self:
			delays = append(delays, 0)
		default:
			if probe := p.extendProbe(member.Peer); probe.pingCount >= retainedPingCount {
				delays = append(delays, probe.getMeanDelay())
			}
		}
	}
	if len(delays) < route.CountVoters() {
		return 0, false
	}
	slices.Sort(delays)
	return delays[len(delays)/2], true
}

func (p *linkProber) extendProbe(peer protocol.PeerID) *linkProbe {
	probe := p.probes[peer]
	if probe == nil {
		probe = &linkProbe{}
		p.probes[peer] = probe
		p.reactor.Defer(func() { p.sendPings(peer, probe) })
	}
	probe.expiresAt = p.reactor.GetNow() + probeLifetime
	return probe
}

func (p *linkProber) sendPings(peer protocol.PeerID, probe *linkProbe) {
	sentAt, number := p.reactor.GetNow(), probe.pingCount
	if sentAt >= probe.expiresAt {
		delete(p.probes, peer)
		return
	}
	probe.delays[number%retainedPingCount] = maxPingDelay
	probe.pingCount++
	reactor.Call(p.reactor, peer, &protocol.Ping{}, pingTimeout, func(_ *protocol.Done, err error) {
		if delay := p.reactor.GetNow() - sentAt; err == nil && delay < maxPingDelay {
			probe.delays[number%retainedPingCount] = delay
		}
	})
	p.reactor.RunAfter(pingInterval, func() { p.sendPings(peer, probe) })
}

// getMeanDelay averages the oldest pingSampleCount delays.
func (p *linkProbe) getMeanDelay() time.Duration {
	var sum time.Duration
	for offset := range pingSampleCount {
		sum += p.delays[(p.pingCount+offset)%retainedPingCount]
	}
	return sum / pingSampleCount
}

func (p *linkProber) recordDemotion(delay time.Duration) {
	p.demotedUntil, p.demotedDelay = p.reactor.GetNow()+demotionPeriod, delay
}

// reportMajorityDelay returns the reply to MeasureMajorityDelay.
func (p *linkProber) reportMajorityDelay(route protocol.Route) protocol.Message {
	delay, isKnown := p.measureMajorityDelay(route)
	if !isKnown {
		return protocol.NewError(protocol.CodeIneligible, "witness %s is still measuring its link", p.reactor.Self)
	}
	if p.reactor.GetNow() < p.demotedUntil {
		delay = max(delay, p.demotedDelay)
	}
	return &protocol.MajorityDelay{Delay: delay}
}

func (s *Service) handleMeasureMajorityDelay(request reactor.Request, message *protocol.MeasureMajorityDelay) {
	if applied := s.GetLedger(message.Group); applied != nil && applied.GetRoute().HasPeer(request.Caller.ID) {
		request.Reply(s.prober.reportMajorityDelay(applied.GetRoute()))
	} else {
		request.Reply(protocol.NewError(protocol.CodeNotWitness,
			"peers %s and %s are not both witnesses of group %d", s.reactor.Self, request.Caller.ID, message.Group))
	}
}
