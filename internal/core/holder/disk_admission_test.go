package holder

import (
	"testing"
	"time"

	"custody/internal/core/writemeter"
	"custody/internal/protocol"
)

func TestSlowSyncsOfWritesPauseRotationButLeaveItTurns(t *testing.T) {
	const start, step, stepCount = time.Minute, 100 * time.Millisecond, 600
	countAdmissions := func(syncDuration time.Duration, offer protocol.Offer) (count int) {
		var admission diskAdmission
		for now := start; now < start+stepCount*step; now += step {
			admission.recordAwaitedSync(now, syncDuration)
			if !admission.isBusy(now, writemeter.Load{Rate: 1e6}, nil, &offer) {
				count++
			}
		}
		return count
	}
	rotation := protocol.Offer{Purpose: protocol.PurposeRotation}
	expectEqual(t, "rotation beside quick syncs", countAdmissions(50*time.Millisecond, rotation), stepCount)
	expectEqual(t, "rotation beside slow syncs", countAdmissions(time.Second, rotation), stepCount/6)
	for name, offer := range map[string]protocol.Offer{
		"stores": {Purpose: protocol.PurposeStore}, "evacuations": {Purpose: protocol.PurposeEvacuation}, "derivations": {Purpose: protocol.PurposeDerivation},
		"new parity": {Purpose: protocol.PurposeBacklog, Kind: protocol.KindParity, IsUrgent: true},
	} {
		expectEqual(t, name+" beside slow syncs", countAdmissions(time.Second, offer), stepCount)
	}
}

func TestLargeStoresYieldToEvacuationsButNotToEachOtherOnAFastDisk(t *testing.T) {
	const now = time.Minute
	large := protocol.Offer{Purpose: protocol.PurposeStore, ByteCount: 3_000_000}
	small := protocol.Offer{Purpose: protocol.PurposeStore, ByteCount: minThrottledStoreSize - 1}
	isBusyAfter := func(rate float64, earlier, offer protocol.Offer) bool {
		var admission diskAdmission
		admission.recordStream(now, writemeter.Load{Rate: rate}, earlier.Purpose, earlier.ByteCount)
		admission.recordAwaitedSync(now, time.Second)
		return admission.isBusy(now, writemeter.Load{Rate: rate}, nil, &offer)
	}
	evacuation := protocol.Offer{Purpose: protocol.PurposeEvacuation, ByteCount: 500_000}
	expectEqual(t, "a large store after another on a slow disk", isBusyAfter(1e6, large, large), true)
	expectEqual(t, "a small store after a large one on a slow disk", isBusyAfter(1e6, large, small), false)
	expectEqual(t, "a large store after an evacuation on a slow disk", isBusyAfter(1e6, evacuation, large), true)
	expectEqual(t, "an evacuation after another on a slow disk", isBusyAfter(1e6, evacuation, evacuation), false)
	expectEqual(t, "a large store after another and a slow sync on a fast disk", isBusyAfter(1e8, large, large), false)
}
