package protocol

import "testing"

func TestPeerTraitsSurviveTheirText(t *testing.T) {
	for text, expected := range map[string]peerTraits{
		"":                               {},
		"0.1.0":                          {release: "0.1.0"},
		" format=1":                      {format: 1},
		"0.2.0 format=1 slow_uplink":     {release: "0.2.0", format: 1, hasSlowUplink: true},
		"0.3.0 later=7 format=2 unknown": {release: "0.3.0", format: 2},
		" format=1 long_uptime stopping": {format: 1, hasLongUptime: true, isStopping: true},
		"0.3.0 format=x":                 {release: "0.3.0"},
	} {
		for _, encoded := range []string{text, expected.encodeText()} {
			if actual := (&PeerRecord{SoftwareVersion: encoded}).getTraits(); actual != expected {
				t.Errorf("%q has the traits %+v, expected %+v", encoded, actual, expected)
			}
		}
	}
}
