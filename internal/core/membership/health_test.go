package membership

import (
	"errors"
	"testing"
	"time"

	"custody/internal/protocol"
)

// passingProber lets every probe succeed.
type passingProber struct{ *testPeer }

func (p passingProber) ProbeDisk(done func(error)) { p.reactor.Defer(func() { done(nil) }) }

func (p passingProber) ProbeDial(_ protocol.PeerRecord, done func(error)) { p.ProbeDisk(done) }

func TestFailedHandoffsAreFaultOnlyIfSeveralReceiversAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1+failedReceiverCount)
	sender, receivers, broken := c.peers[0], c.peers[1:], protocol.NewError(protocol.CodeUnreachable, "stream broke")
	var health *Health
	sender.process.Run(func() {
		health = NewHealth(sender.reactor, sender.table, sender.gossip, passingProber{sender}, passingProber{sender})
	})
	expectFaultAfter := func(expected protocol.RefusalReason, result error, receivers ...*testPeer) {
		t.Helper()
		for _, receiver := range receivers {
			sender.process.Run(func() { health.RecordHandoff(receiver.reactor.Self, sender.reactor.GetNow(), result) })
			c.RunFor(5 * time.Second)
		}
		if actual := health.GetFault(); actual != expected {
			t.Fatalf("fault = %q, expected %q", actual, expected)
		}
	}
	c.splitNetwork(1)
	expectFaultAfter(protocol.RefusalNone, broken, receivers...)
	c.splitNetwork(0)
	expectFaultAfter(protocol.RefusalNone, protocol.NewError(protocol.CodeIneligible, "refused"), receivers...)
	expectFaultAfter(protocol.RefusalNone, broken, receivers[0], receivers[1], receivers[0], receivers[1])
	expectFaultAfter(protocol.RefusalFailingHandoffs, broken, receivers...)
	expectFaultAfter(protocol.RefusalNone, nil, receivers[0])
	expectFaultAfter(protocol.RefusalFailingHandoffs, broken, receivers...)
	c.RunFor(handoffFaultLifetime)
	expectFaultAfter(protocol.RefusalNone, nil)

	// The streams that one split interrupted fail together, possibly after its end.
	for _, receiver := range receivers {
		sender.process.Run(func() { health.RecordHandoff(receiver.reactor.Self, sender.reactor.GetNow()-time.Second, broken) })
	}
	c.RunFor(5 * time.Second)
	expectFaultAfter(protocol.RefusalNone, nil)
}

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
		starved.process.Run(func() {
			health.RecordHandoff(c.peers[1+index%7].reactor.Self, starved.reactor.GetNow(), protocol.NewError(protocol.CodeUnreachable, "stream stalled"))
		})
		if fault := health.GetFault(); fault != protocol.RefusalNone {
			t.Fatalf("fault = %q after %d delays, expected none", fault, index+1)
		}
	}
	c.waitUntil(3*time.Minute, "the same failures are faults without the delays", func() bool {
		return health.causes[protocol.RefusalHungDisk] != nil && health.causes[protocol.RefusalCannotDial] != nil
	})
}
