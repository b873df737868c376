package bandwidth

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

type cancellableStream struct {
	constantRateStream
	isCancelled bool
}

func (s *cancellableStream) Cancel() { s.isCancelled = true }

func TestStalledStreamIsCancelledUnlessItHasASoleReceiver(t *testing.T) {
	for _, hasSoleReceiver := range []bool{false, true} {
		world := simnet.NewWorld(1)
		process := world.StartProcess(protocol.Caller{ID: 1, Role: protocol.RolePeer}, "host:1")
		link := New(Config{Reactor: process.Reactor, Shaper: idleShaper{}, OnChange: func() {}}, time.Minute)
		stream := &cancellableStream{constantRateStream: constantRateStream{reactor: process.Reactor}}
		process.Run(func() {
			transfer := link.StartTransfer(1<<20, 0)
			if hasSoleReceiver {
				transfer.MarkSoleReceiver()
			}
			transfer.BeginStream(stream, 0)
		})
		world.RunFor(2 * stallTimeouts.Max)
		if stream.isCancelled == hasSoleReceiver {
			t.Errorf("hasSoleReceiver %t: isCancelled is %t, expected the opposite", hasSoleReceiver, stream.isCancelled)
		}
	}
}
