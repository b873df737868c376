package testbed

import (
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"sync/atomic"

	"custody/internal/bench/faultproxy"
)

// PacketFilterCommand runs its arguments in a new network namespace, in which Config.UsesPacketFilter works.
const PacketFilterCommand = `unshare -rn sh -c 'ip link set lo up && exec "$@"' -`

// packetFilter drops packets with nftables. Unlike the proxy it costs no file
// descriptors, and connections suffer TCP's own retransmission backoff.
type packetFilter struct {
	table   string
	failure atomic.Pointer[error]
}

// newPacketFilter refuses a namespace that has a link to anywhere, so that it never changes a real machine's firewall.
func newPacketFilter(port uint16) (*packetFilter, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	for _, link := range interfaces {
		if link.Flags&net.FlagUp != 0 && link.Flags&net.FlagLoopback == 0 {
			return nil, fmt.Errorf("the packet filter needs a network namespace with only loopback, but %s is up: prefix the command with: %s", link.Name, PacketFilterCommand)
		}
	}
	filter := &packetFilter{table: fmt.Sprintf("ip custody_%d", port)}
	filter.replaceRules("")
	return filter, filter.getFailure()
}

// blockPairs drops the packets between the pairs of hosts that isBlocked selects, and no others.
func (f *packetFilter) blockPairs(hosts []netip.Addr, isBlocked faultproxy.Rule) {
	var pairs []string
	for _, source := range hosts {
		for _, destination := range hosts {
			if isBlocked(source, destination) {
				pairs = append(pairs, fmt.Sprintf("%s . %s", source, destination))
			}
		}
	}
	if len(pairs) == 0 {
		f.replaceRules("")
		return
	}
	// The input hook drops silently. The output hook would report an error to the sender.
	f.replaceRules(fmt.Sprintf("table %s {\nchain cut {\ntype filter hook input priority 0\nip saddr . ip daddr { %s } drop\n}\n}\n", f.table, strings.Join(pairs, ", ")))
}

// replaceRules atomically replaces the table by definition, which may be empty.
func (f *packetFilter) replaceRules(definition string) {
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf("add table %s\ndelete table %s\n%s", f.table, f.table, definition))
	if output, err := command.CombinedOutput(); err != nil {
		f.failure.CompareAndSwap(nil, new(fmt.Errorf("nft: %w: %.500s", err, output)))
	}
}

func (f *packetFilter) getFailure() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
