package bandwidth

import (
	"math/rand/v2"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// idleHost is a Clock at time zero, and a Shaper without traffic.
type idleHost struct{}

func (idleHost) GetMonotonicTime() reactor.Instant { return 0 }
func (idleHost) GetWallTime() protocol.Timestamp   { return 0 }
func (idleHost) SetCeiling(rate int64) int64       { return rate }
func (idleHost) GetByteCounts() ByteCounts         { return ByteCounts{} }

func TestWaveOfDeadlinesFitsAHomeLinkThatWasMeasuredAsUnlimited(t *testing.T) {
	const epoch, batchCount, homeUplink = 10 * time.Minute, 320, 18.7e6 / 8
	r := reactor.New(reactor.Config{Clock: idleHost{}, Random: rand.New(rand.NewPCG(1, 1))})
	link := New(Config{Reactor: r, Shaper: idleHost{}, Estimate: Estimate{IsMeasured: true}}, epoch)
	plan, startAt := link.BeginPlan(Demand{HeldBytes: batchCount * defaultBatchSize, Epoch: epoch}), epoch
	for range batchCount {
		startAt = min(startAt, plan.AddBatch(defaultBatchSize, epoch, 0))
	}
	if rate := batchCount * defaultBatchSize / (epoch - startAt).Seconds(); rate > homeUplink {
		t.Errorf("the plan needs %.0f bytes/s, expected at most %.0f", rate, homeUplink)
	}
}

func TestUploadLimitBoundsTheStreamsOfAnUnmeasuredLink(t *testing.T) {
	r := simnet.NewWorld(1).StartProcess(protocol.Caller{ID: 1, Role: protocol.RolePeer}, "host:1").Reactor
	link := New(Config{Reactor: r, Shaper: idleHost{}, MaxUploadRate: 25_000}, time.Minute)
	plan := link.BeginPlan(Demand{HeldBytes: 200_000, Epoch: time.Minute})
	plan.AddBatch(200_000, 0, 0)
	for link.MayStartTransfer() {
		link.StartTransfer(2000, 0)
	}
	if count := link.GetTransferCount(); count != minFlowCount {
		t.Errorf("%d small handoffs have started, expected %d", count, minFlowCount)
	}
}
