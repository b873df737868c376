package reactor

import (
	"math/rand/v2"
	"testing"
	"time"

	"custody/internal/protocol"
)

type manualClock struct{ now Instant }

func (c *manualClock) GetMonotonicTime() Instant       { return c.now }
func (c *manualClock) GetWallTime() protocol.Timestamp { return 0 }

func newTestReactor() (*Reactor, *manualClock) {
	clock := &manualClock{}
	return New(Config{Clock: clock, Random: rand.New(rand.NewPCG(1, 2))}), clock
}

func TestSlowPeerScalesOnlyItsOwnTimeouts(t *testing.T) {
	const fastPeer, slowPeer, unknownPeer = 1, 2, 3
	r, clock := newTestReactor()
	r.recordLatency(latencySource{peer: fastPeer}, 10*time.Millisecond)
	for range 100 {
		r.recordLatency(latencySource{peer: slowPeer}, 10*nominalLatency)
	}
	if timeout := r.ScalePeerTimeout(slowPeer, time.Second).Round(time.Second); timeout != 10*time.Second {
		t.Errorf("the slow peer's timeout is %s, expected 10s", timeout)
	}
	if timeout := max(r.ScaleTimeout(time.Second), r.ScalePeerTimeout(fastPeer, time.Second), r.ScalePeerTimeout(unknownPeer, time.Second)); timeout != time.Second {
		t.Errorf("the longest other timeout is %s, expected 1s", timeout)
	}
	clock.now += latencyLifetime
	if timeout := r.ScalePeerTimeout(slowPeer, time.Second); timeout != time.Second {
		t.Errorf("the timeout after latencyLifetime is %s, expected 1s", timeout)
	}
}

func TestSlowRepliesOfManyPeersReduceConcurrency(t *testing.T) {
	r, _ := newTestReactor()
	for peer := range protocol.PeerID(10 * maxLatencyCount) {
		r.recordLatency(latencySource{peer: peer}, 4*nominalLatency)
	}
	if limit := r.ScaleConcurrency(16); limit != 4 || len(r.peerLatencies) != maxLatencyCount {
		t.Errorf("the limit is %d with %d latencies, expected 4 with %d", limit, len(r.peerLatencies), maxLatencyCount)
	}
}
