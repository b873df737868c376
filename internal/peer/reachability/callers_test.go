package reachability

import (
	"net/netip"
	"testing"
)

func TestOnlyACallerOutsideTheHomeShowsAnOpenPort(t *testing.T) {
	observed := netip.MustParseAddrPort("203.0.113.1:7100")
	for caller, expected := range map[string]bool{"198.51.100.1:1": true, "203.0.113.1:1": false, "192.168.1.2:1": false, "[2001:db8::1]:1": false} {
		if actual := isOutsideCaller(netip.MustParseAddrPort(caller), observed); actual != expected {
			t.Errorf("isOutsideCaller(%s) is %t, expected %t", caller, actual, expected)
		}
	}
}
