package testbed

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

// The ports of archives are below the ephemeral range of every supported system.
const (
	firstPort = 25000
	portCount = 4000
)

// The second bytes of the loopback addresses of peers and of their proxies.
const (
	peerSubnet  = 1
	proxySubnet = 2
)

const (
	// hostsPerBlock avoids the last bytes 0 and 255, which some systems reserve.
	hostsPerBlock = 254
	maxHostCount  = 256 * hostsPerBlock
)

// addressPlan gives every peer of one archive the same port on its own loopback address.
// A listener on that port of 127.0.0.1 keeps other archives from choosing it, even while all peers are stopped.
type addressPlan struct {
	reservation net.Listener
	port        uint16
}

func reservePort() (plan addressPlan, err error) {
	for _, offset := range rand.Perm(portCount) {
		plan.port = uint16(firstPort + offset)
		if plan.reservation, err = net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", plan.port)); err == nil {
			return plan, nil
		}
	}
	return plan, fmt.Errorf("no port from %d to %d is free: %w", firstPort, firstPort+portCount-1, err)
}

func (p addressPlan) getAddress(subnet byte, index int) netip.AddrPort {
	host := netip.AddrFrom4([4]byte{127, subnet, byte(index / hostsPerBlock), byte(1 + index%hostsPerBlock)})
	return netip.AddrPortFrom(host, p.port)
}
