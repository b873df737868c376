package bandwidth

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

func TestLoadWithoutAnEstimateFitsInTheGracePeriod(t *testing.T) {
	const uplink, epoch = 32_000, 2 * time.Minute
	process := simnet.NewWorld(1).StartProcess(protocol.Caller{ID: 1, Role: protocol.RolePeer}, "host:1")
	link := New(Config{Reactor: process.Reactor}, epoch)
	// The padding of a failed measurement has shown the rate of the link.
	link.estimator.hasFailed, link.estimator.allowedAt = true, time.Hour
	link.meter.peakSendRate, link.meter.windowStart = uplink, process.Reactor.GetNow()
	for _, isStore := range []bool{false, true} {
		capacity := float64(link.GetOfferedUplink(4<<20, isStore)) * epoch.Seconds()
		if duration := getDuration(capacity, uplink); duration > protocol.GracePeriod {
			t.Errorf("isStore %t: the offered capacity needs %s of the uplink, expected at most %s", isStore, duration, protocol.GracePeriod)
		}
	}
}
