package bandwidth

import (
	"math/rand/v2"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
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
