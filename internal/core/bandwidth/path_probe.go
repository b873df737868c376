package bandwidth

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// A stream that stalls or breaks does not show whose link has failed. A ping on the open control connection to its receiver does.

const (
	// pathProbeTimeout is for a link without load, because the stream carries nothing.
	pathProbeTimeout = time.Second
	// A stall is probed after stallProbeShare of its timeout. TCP doubles its pauses, so after an outage
	// that has ended by then, the stream resumes before that timeout.
	stallProbeShare = 0.35
)

// pathProbe is the ping of the stall that began at stalledAt.
type pathProbe struct {
	isStarted, isAnswered bool
	stalledAt             reactor.Instant
}

// SetReceiver enables the pings of CheckPath.
func (t *Transfer) SetReceiver(receiver protocol.PeerID) { t.receiver = receiver }

func (t *Transfer) isStallProbed() bool {
	return t.probe.isStarted && t.probe.stalledAt == t.progressAt
}

// probeStall sends one ping for each stall that lasts long enough.
func (t *Transfer) probeStall(stallTimeout time.Duration) {
	stalledAt := t.progressAt
	if t.isStallProbed() || float64(t.link.reactor.GetNow()-stalledAt) < stallProbeShare*float64(stallTimeout) {
		return
	}
	t.probe = pathProbe{isStarted: true, stalledAt: stalledAt}
	t.pingReceiver(func(isAnswered bool) {
		if t.probe.stalledAt == stalledAt {
			t.probe.isAnswered = isAnswered
		}
	})
}

// CheckPath passes done whether the receiver answered while the stream was stalled, or else answers now. done may run at once.
// After a stall only the former counts, because an outage may have ended since.
func (t *Transfer) CheckPath(done func(isAnswered bool)) {
	if t.isStallProbed() {
		done(t.probe.isAnswered)
	} else {
		t.pingReceiver(done)
	}
}

func (t *Transfer) pingReceiver(done func(isAnswered bool)) {
	r := t.link.reactor
	if t.receiver == 0 || !r.IsConnected(t.receiver) {
		done(false)
		return
	}
	reactor.CallInBackground(r, t.receiver, &protocol.Ping{}, r.ScaleTimeout(pathProbeTimeout), func(_ *protocol.Done, err error) { done(err == nil) })
}
