package bandwidth

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

func TestWindowLimitsOnlyTheRotationOfAnUnlimitedLink(t *testing.T) {
	unlimited := Estimate{IsMeasured: true}
	for name, test := range map[string]struct {
		estimate Estimate
		urgency  Urgency
		size     int64
		age      time.Duration
		isFull   bool
	}{
		"full batch":      {estimate: unlimited, size: minWindowSize, isFull: true},
		"small batch":     {estimate: unlimited, size: minWindowSize - 1},
		"stalled handoff": {estimate: unlimited, size: minWindowSize, age: maxWindowAge},
		"evacuation":      {estimate: unlimited, size: minWindowSize, urgency: UrgencyEvacuation},
		"limited link":    {estimate: Estimate{IsMeasured: true, Uplink: 10e6}, size: minWindowSize},
		"unmeasured link": {size: minWindowSize},
	} {
		world := simnet.NewWorld(1)
		process := world.StartProcess(protocol.Caller{ID: 1, Role: protocol.RolePeer}, "host:1")
		link := New(Config{Reactor: process.Reactor, Shaper: idleShaper{}, Estimate: test.estimate, OnChange: func() {}}, time.Minute)
		process.Run(func() {
			link.BeginPlan(Demand{Urgency: test.urgency, Epoch: time.Minute})
			link.StartTransfer(test.size, 0)
		})
		world.RunFor(test.age)
		if link.IsWindowFull() != test.isFull {
			t.Errorf("%s: IsWindowFull is %t, expected %t", name, !test.isFull, test.isFull)
		}
	}
}
