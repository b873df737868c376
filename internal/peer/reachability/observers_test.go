package reachability

import (
	"testing"

	"custody/internal/network/transport"
	"custody/internal/protocol"
)

func TestCheapCheckDetectsAnotherPeerAtTheFormerAddress(t *testing.T) {
	monitor, source, handshakeCount := NewMonitor(Config{}), "192.0.2.1", 0
	isConfirmed := func() bool {
		return monitor.probeAddress("192.0.2.1:7100", transport.FamilyAny, true, func(query *protocol.DialBack) *protocol.DialBackResult {
			reply := &protocol.DialBackResult{Host: source}
			if !query.SkipsHandshake {
				if handshakeCount++; source != "192.0.2.1" {
					reply.DialError = "the address belongs to another peer"
				}
			}
			return reply
		}).DialError == ""
	}
	for range 3 {
		if !isConfirmed() || handshakeCount > 1 {
			t.Fatalf("the check of an unchanged address failed or made %d handshakes, expected at most 1", handshakeCount)
		}
	}
	source = "192.0.2.2"
	for range 2 {
		if isConfirmed() {
			t.Fatal("the port of another peer confirmed the former address")
		}
	}
}
