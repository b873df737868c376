package reachability

import (
	"net/netip"
	"time"

	"custody/internal/network/transport"
)

// maxCallerAge bounds the delay that a skipped check adds to the detection of a closed port.
const maxCallerAge = 5 * time.Second

// hasRecentCaller reports whether ordinary traffic shows that address can be dialled.
// That needs IPv4, because the IPv6 addresses within a home are public too.
func (m *Monitor) hasRecentCaller(address string) bool {
	caller, age := m.Host.Endpoint.GetLastCaller()
	return age < maxCallerAge && getFamily(address) == transport.FamilyIPv4 && isOutsideCaller(caller, m.observedIPv4)
}

// isOutsideCaller reports whether caller took the same way as the observers that see this peer at observed.
func isOutsideCaller(caller, observed netip.AddrPort) bool {
	return caller.Addr().Is4() && observed.IsValid() && caller.Addr() != observed.Addr() &&
		IsPublicAddress(caller.String()) == IsPublicAddress(observed.String())
}
