package writemeter

import (
	"math"
	"testing"
	"time"
)

func TestSyncsThatEndTogetherDoNotOverstateTheRate(t *testing.T) {
	const syncCount, byteCount, period = 4, 1 << 20, 6 * time.Second
	var meter Meter
	for now := time.Duration(0); now < 10*period; now += period {
		var endSyncs []func(time.Duration)
		for range syncCount {
			endSyncs = append(endSyncs, meter.BeginSync(now, byteCount))
		}
		for _, endSync := range endSyncs {
			endSync(now + period)
		}
	}
	load, expected := meter.GetLoad(time.Hour), syncCount*GetCost(byteCount)/period.Seconds()
	if math.Abs(load.Rate/expected-1) > 0.01 || load.Delay != 0 {
		t.Errorf("the load is %+v, expected the rate %.0f and no delay", load, expected)
	}
}

func TestStallShowsAtOnceAndTheNextSyncReplacesItsRate(t *testing.T) {
	var meter Meter
	endSync := meter.BeginSync(0, 4096)
	if delay := meter.GetLoad(20 * time.Second).Delay; delay != 20*time.Second {
		t.Errorf("the delay during the stall is %s, expected 20s", delay)
	}
	endSync(20 * time.Second)
	meter.BeginSync(time.Minute, 1<<20)(time.Minute + 10*time.Millisecond)
	if rate := meter.GetLoad(2 * time.Minute).Rate; rate < 100e6 {
		t.Errorf("the rate after the stall is %.0f, expected at least 100e6", rate)
	}
}
