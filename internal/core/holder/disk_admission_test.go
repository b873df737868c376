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
