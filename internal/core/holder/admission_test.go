package holder

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestStreamTakesTheSmallestReservationThatCoversIt(t *testing.T) {
	reserved := reservations{{load{1, 300, 0, 0, 0}, 1, 0, 9}, {load{1, 200, 0, 0, 0}, 1, 0, 9},
		{load{1, 100, 0, 0, 0}, 1, 0, 5}, {load{1, 150, 0, 0, 0}, 2, 0, 9}, {load{1, 150, 0, 0, 0}, 1, 7, 9}}
	expectEqual(t, "the release for a larger stream", reserved.releaseSmallest(1, 0, 301), false)
	expectEqual(t, "the release", reserved.releaseSmallest(1, 0, 150), true)
	expectEqual(t, "the total", reserved.getTotal(), load{4, 700, 0, 0, 0})
	reserved.releaseExpired(5)
	expectEqual(t, "the total after an expiry", reserved.getTotal(), load{3, 600, 0, 0, 0})
}

func TestOfferIsDeclinedOnlyWithinTheLimitsThatItHas(t *testing.T) {
	const rotation, evacuation = protocol.PurposeRotation, protocol.PurposeEvacuation
	firstChoice := protocol.ShareLimit{ByteCount: 1000, UploadDuration: time.Second}
	for name, example := range map[string]struct {
		purpose    protocol.Purpose
		limit      protocol.ShareLimit
		own        protocol.LoadReport
		isDeclined bool
	}{
		"within its share":          {rotation, firstChoice, protocol.LoadReport{ByteCount: 900, Storage: 1e6}, false},
		"above its share":           {rotation, firstChoice, protocol.LoadReport{ByteCount: 901, Storage: 1e6}, true},
		"above its uplink":          {rotation, firstChoice, protocol.LoadReport{Uplink: 99, Storage: 1e6}, true},
		"behind":                    {rotation, firstChoice, protocol.LoadReport{IsBehind: true, Storage: 1e6}, true},
		"behind, as a last resort":  {rotation, protocol.ShareLimit{}, protocol.LoadReport{IsBehind: true, ByteCount: 5000, Storage: 5100}, false},
		"rotation into the reserve": {rotation, firstChoice, protocol.LoadReport{Storage: 120}, true},
		"evacuation into it":        {evacuation, firstChoice, protocol.LoadReport{Storage: 120}, false},
	} {
		expectEqual(t, name, shouldDecline(&protocol.Offer{Purpose: example.purpose, ShareLimit: example.limit, ByteCount: 100}, 100, example.own), example.isDeclined)
	}
}

func TestHeaderWithAnInvalidLabelIsRefused(t *testing.T) {
	valid := protocol.Label{Object: protocol.ObjectID{1}, Transfer: 3, Size: 10}
	total, err := validateLabels(&protocol.StreamHeader{Transfer: 3, Labels: []protocol.Label{valid, {Transfer: 3, Size: 5}}}, 2)
	expectEqual(t, "the load", total, load{2, 15, 0, 0, 0})
	expectEqual(t, "the error", err, nil)
	for name, labels := range map[string][]protocol.Label{
		"none":             nil,
		"repeated":         {valid, valid},
		"another transfer": {{Transfer: 4}},
		"another group":    {{Object: protocol.ObjectID{0xff}, Transfer: 3}},
		"negative size":    {{Transfer: 3, Size: -1}},
		"too large":        {{Transfer: 3, Size: protocol.MaxObjectSize + 1}},
	} {
		if _, err := validateLabels(&protocol.StreamHeader{Transfer: 3, Labels: labels}, 2); err == nil || err.Code != protocol.CodeInvalid {
			t.Errorf("%s: the error is %v, expected CodeInvalid", name, err)
		}
	}
}
