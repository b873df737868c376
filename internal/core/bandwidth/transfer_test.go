package bandwidth

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// bufferedStream has delivered all its bytes. Its receiver reports progress once a second until reportsEndAt.
type bufferedStream struct {
	constantRateStream
	size                      int64
	reportsEndAt, cancelledAt time.Duration
}

func (s *bufferedStream) GetProgress() (int64, bool) { return s.size, false }
func (s *bufferedStream) Cancel()                    { s.cancelledAt = s.reactor.GetNow() }
func (s *bufferedStream) GetActivityCount() int64 {
	return s.size + int64(min(s.reactor.GetNow(), s.reportsEndAt)/time.Second)
}

func TestDeliveredStreamStallsOnlyAfterItsLastProgressReport(t *testing.T) {
	for _, reportsEndAt := range []time.Duration{0, 30 * time.Second} {
		world := simnet.NewWorld(1)
		process := world.StartProcess(protocol.Caller{ID: 1, Role: protocol.RolePeer}, "host:1")
		link := New(Config{Reactor: process.Reactor, Shaper: idleShaper{}, OnChange: func() {}}, time.Minute)
		stream := &bufferedStream{constantRateStream: constantRateStream{reactor: process.Reactor}, size: 1 << 20, reportsEndAt: reportsEndAt}
		process.Run(func() {
			transfer := link.StartTransfer(stream.size, 0)
			transfer.BeginStream(stream, 0)
			transfer.MarkSent()
		})
		world.RunFor(2 * time.Minute)
		if stream.cancelledAt < reportsEndAt+stallTimeouts.Min {
			t.Errorf("the stream was cancelled at %s, expected at least %s after its last report at %s", stream.cancelledAt, stallTimeouts.Min, reportsEndAt)
		}
	}
}
