package bandwidth

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	reflectorCount  = 3
	routeReplyCount = 8
	// reflectorLifetime bounds how long a route that has grown in one direction passes for a queue.
	reflectorLifetime = 5 * time.Minute
	probeTimeout      = 3 * time.Second
)

// queueDelays is the time that packets wait in each direction of the link.
type queueDelays struct{ uplink, downlink time.Duration }

// reflector is a peer that answers probes.
type reflector struct {
	id           protocol.PeerID
	expiresAt    reactor.Instant
	minRoundTrip time.Duration // Zero until the first reply.
	// baseOffset is the arrival time on its clock minus the departure time on the local one, without a queue.
	baseOffset time.Duration
	// commonDelay is the least delay in either direction over the last replyCount replies.
	commonDelay time.Duration
	replyCount  int
}

// addReply splits the excess of a round trip between the two directions. Neither part
// can be negative, so whatever would make it so is a drift of the clocks, and moves baseOffset.
func (r *reflector) addReply(roundTrip, offset time.Duration) queueDelays {
	if r.minRoundTrip == 0 || roundTrip < r.minRoundTrip {
		r.minRoundTrip = roundTrip
	}
	excess := roundTrip - r.minRoundTrip
	uplink := min(max(offset-r.baseOffset, 0), excess)
	r.baseOffset = offset - uplink
	r.followRoute(min(uplink, excess-uplink))
	return queueDelays{uplink: uplink, downlink: excess - uplink}
}

// followRoute takes a lasting delay of both directions for a longer route, because a queue seldom has that effect.
func (r *reflector) followRoute(commonDelay time.Duration) {
	if r.replyCount == 0 || commonDelay < r.commonDelay {
		r.commonDelay = commonDelay
	}
	if r.replyCount++; r.replyCount == routeReplyCount {
		r.minRoundTrip, r.baseOffset, r.replyCount = r.minRoundTrip+2*r.commonDelay, r.baseOffset+r.commonDelay, 0
	}
}

// prober measures the queues of the local link, as the delay that the paths to several peers have in common.
type prober struct {
	reactor    *reactor.Reactor
	isDialable func(protocol.PeerID) bool
	reflectors []*reflector // The one that last showed the shortest queue first.
}

// measureDelays passes the shortest delays of up to count reflectors to done, or zero delays if none answers.
// It does not wait for the others once one shows that the uplink has no queue.
func (p *prober) measureDelays(count int, done func(queueDelays)) {
	p.replaceReflectors()
	// A new reflector is asked too, so that its base delay is known before it is needed.
	asked := slices.Clone(p.reflectors)
	asked = slices.DeleteFunc(asked, func(r *reflector) bool { return slices.Index(p.reflectors, r) >= count && r.minRoundTrip != 0 })
	var shortest *queueDelays
	sentAt, pendingCount := p.reactor.GetNow(), len(asked)
	timer := p.reactor.NewTimer(func() {
		if pendingCount = -1; shortest == nil {
			shortest = &queueDelays{}
		}
		done(*shortest)
	})
	if pendingCount == 0 {
		timer.Reset(0)
	}
	for _, r := range asked {
		reactor.Call(p.reactor, r.id, &protocol.ProbeDelay{}, probeTimeout, func(arrival *protocol.ProbeArrival, err error) {
			hasBase, delays := r.minRoundTrip != 0, queueDelays{}
			if err != nil {
				r.expiresAt = 0
			} else {
				delays = r.addReply(p.reactor.GetNow()-sentAt, arrival.Time-sentAt)
			}
			if pendingCount--; pendingCount < 0 {
				return
			}
			if err == nil && hasBase {
				if shortest == nil || delays.uplink < shortest.uplink {
					p.preferReflector(r)
				}
				if shortest != nil {
					delays = queueDelays{min(delays.uplink, shortest.uplink), min(delays.downlink, shortest.downlink)}
				}
				shortest = &delays
				timer.RunWithin(tickInterval)
			}
			if pendingCount == 0 || shortest != nil && shortest.uplink <= maxQueueDelay {
				timer.RunWithin(0)
			}
		})
	}
}

func (p *prober) preferReflector(preferred *reflector) {
	if index := slices.Index(p.reflectors, preferred); index > 0 {
		p.reflectors[0], p.reflectors[index] = preferred, p.reflectors[0]
	}
}

// replaceReflectors chooses peers that have just sent a message, and so are likely to be connected.
func (p *prober) replaceReflectors() {
	now := p.reactor.GetNow()
	if p.reflectors = slices.DeleteFunc(p.reflectors, func(r *reflector) bool { return r.expiresAt <= now }); len(p.reflectors) == reflectorCount {
		return
	}
	for _, id := range p.reactor.ListRecentSenders() {
		isKnown := slices.ContainsFunc(p.reflectors, func(r *reflector) bool { return r.id == id })
		if len(p.reflectors) < reflectorCount && !isKnown && !p.reactor.IsSuspect(id) && p.isDialable(id) {
			p.reflectors = append(p.reflectors, &reflector{id: id, expiresAt: now + p.reactor.AddJitter(reflectorLifetime)})
		}
	}
}
