package membership

import (
	"errors"
	"testing"
	"time"

	"custody/internal/protocol"
)

// delayedProber finishes a write after writeDuration, and fails every dial, as on a machine whose CPU is overloaded.
type delayedProber struct {
	*testPeer
	writeDuration time.Duration
}

func (p delayedProber) ProbeDisk(done func(error)) {
	p.reactor.RunAfter(p.writeDuration, func() { done(nil) })
}

func (p delayedProber) ProbeDial(_ protocol.PeerRecord, done func(error)) {
	p.reactor.RunAfter(DialProbeTimeout, func() { done(errors.New("dial timeout")) })
}

func TestStarvedPeerDeclaresNoFault(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 8)
	starved, health := c.peers[0], (*Health)(nil)
	prober := delayedProber{starved, 30 * time.Second}
	starved.process.Run(func() { health = NewHealth(starved.reactor, starved.table, starved.gossip, prober, prober) })
	for index := range 100 {
		starved.process.Pause()
		c.RunFor(1500 * time.Millisecond)
		starved.process.Resume()
		c.RunFor(time.Millisecond)
		if fault := health.GetFault(); fault != protocol.RefusalNone {
			t.Fatalf("fault = %q after %d delays, expected none", fault, index+1)
		}
	}
	c.waitUntil(3*time.Minute, "the same failures are faults without the delays", func() bool {
		return health.causes[protocol.RefusalHungDisk] != nil && health.causes[protocol.RefusalCannotDial] != nil
	})
}
