package holder

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

func TestAlignedHoldsShareDeadlinesWithinTheOrdinaryRange(t *testing.T) {
	const epoch, arrivalCount = 100 * time.Second, 100
	world := simnet.NewWorld(1)
	policy := &batchPolicy{localPeer: &localPeer{reactor: world.StartProcess(protocol.Caller{ID: 12345, Role: protocol.RolePeer}, "host:1").Reactor}}
	deadlines := map[time.Duration]bool{}
	for range arrivalCount {
		world.RunFor(100 * time.Millisecond)
		hold := policy.alignHoldDuration(policy.drawHoldDuration(epoch), protocol.PurposeRotation, epoch)
		if hold < minHoldPercent*time.Second || hold > maxHoldPercent*time.Second {
			t.Fatalf("a hold lasts %s, expected %d to %d s", hold, minHoldPercent, maxHoldPercent)
		}
		deadlines[policy.reactor.GetNow()+hold] = true
	}
	if len(deadlines) < 5 || len(deadlines) > 6 {
		t.Errorf("the arrivals of 10 s have %d deadlines, expected one for each step of 2 s", len(deadlines))
	}
}
