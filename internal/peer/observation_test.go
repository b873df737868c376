package peer

import (
	"net/netip"
	"testing"
)

func TestDialBackStaysInTheCallersScope(t *testing.T) {
	for _, c := range []struct {
		origin, address string
		isAllowed       bool
	}{
		{"203.0.113.5", "198.51.100.7:7400", true},
		{"203.0.113.5", "192.168.1.1:80", false},
		{"203.0.113.5", "[::ffff:10.0.0.1]:80", false},
		{"203.0.113.5", "[fe80::1]:80", false},
		{"203.0.113.5", "localhost:22", false},
		{"192.168.1.9", "192.168.1.20:7400", true},
		{"192.168.1.9", "127.0.0.1:22", false},
		{"192.168.1.9", "0.0.0.0:22", false},
		{"127.0.0.1", "localhost:7400", true},
	} {
		if err := checkDialBackScope(t.Context(), netip.MustParseAddr(c.origin), c.address); (err == nil) != c.isAllowed {
			t.Errorf("origin %s, address %s: error %v, expected isAllowed %t", c.origin, c.address, err, c.isAllowed)
		}
	}
}
