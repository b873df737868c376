package reachability

import (
	"context"
	"net/netip"
	"testing"

	"custody/internal/protocol"
)

func TestObserversMustAgreeOnTheHost(t *testing.T) {
	observe := func(source, dialError string) Observation {
		return Observation{Local: netip.MustParseAddrPort("10.0.0.2:500"), Source: netip.MustParseAddrPort(source), DialPort: 7, DialError: dialError}
	}
	public := netip.MustParseAddrPort("192.0.2.1:7")
	reached, dropped, onLAN := observe("192.0.2.1:500", ""), observe("192.0.2.1:500", "timeout"), observe("10.0.0.2:500", "")
	for name, testCase := range map[string]struct {
		observations []Observation
		expected     finding
	}{
		"no answer":            {nil, finding{}},
		"tie":                  {[]Observation{reached, onLAN}, finding{}},
		"one failed observer":  {[]Observation{reached, dropped, reached}, finding{public, true, true, true}},
		"only the LAN reaches": {[]Observation{onLAN, dropped, dropped}, finding{public, false, true, true}},
		"symmetric NAT":        {[]Observation{dropped, observe("192.0.2.1:501", "timeout")}, finding{public, false, true, false}},
		// Port mapping needs isTranslated, so these two send nothing to the local network.
		"firewall without NAT": {[]Observation{observe("10.0.0.2:500", "timeout")}, finding{netip.MustParseAddrPort("10.0.0.2:7"), false, false, true}},
		"observer on loopback": {[]Observation{observe("127.0.0.1:500", "refused")}, finding{netip.MustParseAddrPort("127.0.0.1:7"), false, false, true}},
	} {
		if actual := summarizeObservations(testCase.observations); actual != testCase.expected {
			t.Errorf("%s: the finding is %+v, expected %+v", name, actual, testCase.expected)
		}
	}
}

func TestReachabilityFollowsFromBothFamilies(t *testing.T) {
	const ipv4, ipv6, name = "192.0.2.1:7", "[2001:db8::1]:7", "peer.example:7"
	open4, open6 := finding{address: netip.MustParseAddrPort(ipv4), isReached: true}, finding{address: netip.MustParseAddrPort(ipv6), isReached: true}
	closed4, closed6 := finding{address: open4.address, keepsPorts: true}, finding{address: open6.address}
	resolved4, resolved6 := []netip.AddrPort{open4.address}, []netip.AddrPort{open6.address}
	for description, testCase := range map[string]struct {
		found           findings
		expectedAddress string
		expected        protocol.Reachability
	}{
		"moved":           {findings{announced: "192.0.2.9:7", ipv4: open4, ipv6: closed6}, ipv4, protocol.Reachability{}},
		"host name":       {findings{announced: name, resolved: resolved4, ipv4: open4, ipv6: open6}, name, protocol.Reachability{SecondAddress: ipv6}},
		"listed by IPv6":  {findings{announced: ipv6, resolved: resolved6, ipv4: open4, ipv6: open6}, ipv6, protocol.Reachability{SecondAddress: ipv4}},
		"IPv6 only":       {findings{announced: ipv6, resolved: resolved6, ipv6: open6}, ipv6, protocol.Reachability{}},
		"fixed address":   {findings{announced: name, isFixed: true, fixed: open4, ipv4: closed4}, name, protocol.Reachability{}},
		"fixed, filtered": {findings{announced: name, isFixed: true, fixed: closed4, ipv4: open4}, name, protocol.Reachability{IsOutboundOnly: true}},
		"only IPv6 is open": {
			findings{announced: ipv6, resolved: resolved6, ipv4: closed4, ipv6: open6}, ipv4,
			protocol.Reachability{IsOutboundOnly: true, KeepsPorts: true, SecondAddress: ipv6},
		},
	} {
		address, actual := testCase.found.decideReachability()
		if !testCase.found.isConclusive() || address != testCase.expectedAddress || actual != testCase.expected {
			t.Errorf("%s: the result is %s with %+v, expected %s with %+v", description, address, actual, testCase.expectedAddress, testCase.expected)
		}
	}
	if (findings{announced: name, lookupError: context.DeadlineExceeded, ipv4: open4}).isConclusive() {
		t.Error("a check whose lookup timed out would replace a host name")
	}
	if (findings{announced: ipv4, resolved: resolved4, ipv6: open6}).isConclusive() {
		t.Error("a check without IPv4 observers would replace an IPv4 address")
	}
}

func TestPrivateSourceFromAPublicObserverIsAProxy(t *testing.T) {
	for name, testCase := range map[string]struct {
		observer, source, dialError string
		expected                    bool
	}{
		"container runtime":     {"192.0.2.9:7", "172.17.0.1:500", "refused", true},
		"proxy on loopback":     {"192.0.2.9:7", "127.0.0.1:500", "refused", true},
		"NAT":                   {"192.0.2.9:7", "192.0.2.1:500", "timeout", false},
		"routed private source": {"192.0.2.9:7", "10.0.0.2:500", "timeout", false},
		"proved by a dial-back": {"192.0.2.9:7", "10.1.0.2:500", "", false},
		"private network":       {"10.1.0.9:7", "10.1.0.2:500", "timeout", false},
	} {
		observation := Observation{
			Local: netip.MustParseAddrPort("10.0.0.2:500"), Source: netip.MustParseAddrPort(testCase.source),
			Observer: netip.MustParseAddrPort(testCase.observer), DialPort: 7, DialError: testCase.dialError,
		}
		if actual := observation.isFromProxy(); actual != testCase.expected {
			t.Errorf("%s: isFromProxy is %t, expected %t", name, actual, testCase.expected)
		}
	}
}

func TestIPv6ObserversReplaceALoopbackAddress(t *testing.T) {
	const loopback, expected = "127.0.0.1:7", "[2001:db8::1]:7"
	found := findings{announced: loopback, resolved: []netip.AddrPort{netip.MustParseAddrPort(loopback)}, ipv6: finding{address: netip.MustParseAddrPort(expected), isReached: true}}
	if address, _ := found.decideReachability(); !found.isConclusive() || address != expected {
		t.Errorf("the address is %s and isConclusive is %t, expected %s and true", address, found.isConclusive(), expected)
	}
}
