package bandwidth

import (
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// constantRateStream is limited by the network to rate bytes per second. With a rate of 0 it is still connecting.
type constantRateStream struct {
	reactor *reactor.Reactor
	rate    float64
}

func (s constantRateStream) GetProgress() (int64, bool) {
	return int64(s.rate * s.reactor.GetNow().Seconds()), s.rate > 0
}
func (constantRateStream) SetRate(int64) {}
func (constantRateStream) Cancel()       {}

type idleShaper struct{}

func (idleShaper) SetCeiling(rate int64) int64 { return rate }
func (idleShaper) GetByteCounts() ByteCounts   { return ByteCounts{} }

func TestMeasurementIgnoresStreamsThatAreStillConnecting(t *testing.T) {
	const streamRate, connectedCount = 8000, 3
	world := simnet.NewWorld(1)
	process := world.StartProcess(protocol.Caller{ID: 1, Role: protocol.RolePeer}, "host:1")
	streamCount := 0
	sendPadding := func(count int, _ int64, _ func(error)) (streams []Stream) {
		for range count {
			stream := constantRateStream{reactor: process.Reactor}
			if streamCount++; streamCount <= connectedCount {
				stream.rate = streamRate
			}
			streams = append(streams, stream)
		}
		return streams
	}
	link := New(Config{Reactor: process.Reactor, Shaper: idleShaper{}, SendPadding: sendPadding, OnChange: func() {}}, time.Minute)
	process.Run(func() { link.GetOfferedUplink(4<<20, false) })
	world.RunFor(5 * time.Second)
	if uplink := link.GetUplink(); uplink < connectedCount*streamRate*0.9 || uplink > connectedCount*streamRate*1.1 {
		t.Errorf("the uplink is %d bytes per second, expected about %d", uplink, connectedCount*streamRate)
	}
}
