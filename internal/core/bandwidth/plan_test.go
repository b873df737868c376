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

func TestBatchesGrowWithTheEpochUnlessTheUplinkIsFull(t *testing.T) {
	const uplink = 2_500_000
	for _, test := range []struct {
		epoch        time.Duration
		loadShare    float64
		expectedSize int64
	}{{time.Minute, 0.5, 2 << 20}, {4 * time.Minute, 0.5, 4 << 20}, {time.Hour, 0.5, 8 << 20}, {time.Hour, 0.8, 2 << 20}} {
		r := reactor.New(reactor.Config{Clock: idleHost{}, Random: rand.New(rand.NewPCG(1, 1))})
		link := New(Config{Reactor: r, Shaper: idleHost{}, Estimate: Estimate{IsMeasured: true, Uplink: uplink}}, test.epoch)
		link.BeginPlan(Demand{HeldBytes: int64(test.loadShare * uplink * test.epoch.Seconds()), Epoch: test.epoch})
		if size, rate := link.GetBatchSize(), link.getPacedRate(); size != test.expectedSize || rate != 512<<10 {
			t.Errorf("%+v: a batch has %d bytes and a pace of %.0f bytes/s, expected the pace of 524288", test, size, rate)
		}
	}
}
