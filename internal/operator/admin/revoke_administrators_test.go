package admin

import (
	"testing"

	"custody/internal/protocol"
)

func TestUnstartedPeerIsNoEarlierRelease(t *testing.T) {
	for version, expected := range map[string]bool{"": false, "upgraded": false, "other": true} {
		record := protocol.PeerRecord{ID: 1, Address: "192.0.2.1:7100", SoftwareVersion: version}
		if actual := mayRunEarlierRelease(record, map[string]bool{"upgraded": true}); actual != expected {
			t.Errorf("version %q: %t, expected %t", version, actual, expected)
		}
	}
}
