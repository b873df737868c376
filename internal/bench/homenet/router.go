package homenet

import (
	"fmt"
	"strings"
)

// NATKind is the way in which a router chooses the external port of an outbound connection.
type NATKind int

// The kinds of NAT. Both accept inbound packets only from the address and port that the host has dialled.
const (
	NATPortPreserving NATKind = iota // Keeps the host's source port, so simultaneous open works.
	NATSymmetric                     // Draws a random port for each connection.
)

// Router describes the NAT and the firewall of a home. The zero value silently drops every inbound connection.
type Router struct {
	NAT NATKind
	// ForwardsPort makes the host dialable at the public address and the Network's port.
	ForwardsPort bool
	// AllowsInboundIPv6 makes the host dialable at its IPv6 address.
	AllowsInboundIPv6 bool
	// BlocksDialling silently drops the connections that the host opens.
	BlocksDialling bool
	// DropsHairpin silently drops the host's connections to the public address, which the router otherwise refuses.
	DropsHairpin bool
	// DropsInbound silently drops the connections that others open to the host, also at a mapped port.
	DropsInbound bool
	// DropsMappingRequests silently drops the host's NAT-PMP requests.
	DropsMappingRequests bool
	// MaxPacketSize, if not zero, makes the router drop larger packets without an ICMP message.
	MaxPacketSize int
}

// UpdateRouter changes the Router atomically. Established connections continue.
func (h *Home) UpdateRouter(update func(*Router)) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	update(&h.spec.Router)
	if h.spec.MaxPacketSize > 0 {
		// With segmentation offload the router would see several packets as one.
		if err := h.host.runProgram("", "ip", "link", "set", "eth0", "gso_max_segs", "1"); err != nil {
			return err
		}
	}
	return h.router.runProgram(h.formatRules(h.spec.Router), "nft", "-f", "-")
}

func (h *Home) formatRules(router Router) string {
	var rules strings.Builder
	addChain := func(name, hook, rule string) {
		fmt.Fprintf(&rules, "add chain inet home %s { type %s; }\nadd rule inet home %[1]s %[3]s\n", name, hook, rule)
	}
	rules.WriteString("add table inet home\ndelete table inet home\nadd table inet home\n")
	masquerade := `meta nfproto ipv4 oifname "wan" masquerade`
	if router.NAT == NATSymmetric {
		masquerade += " fully-random"
	}
	addChain("outbound_nat", "nat hook postrouting priority 100", masquerade)
	addChain("to_router", "filter hook input priority 0", `iifname "wan" drop`)
	if router.ForwardsPort {
		addChain("inbound_nat", "nat hook prerouting priority -100",
			fmt.Sprintf(`iifname "wan" tcp dport %d dnat ip to %s`, h.network.port, h.PrivateAddress))
	}
	if h.spec.HasIPv6 && !router.AllowsInboundIPv6 {
		addChain("inbound_ipv6", "filter hook forward priority 0", `meta nfproto ipv6 iifname "wan" ct state new drop`)
	}
	if router.BlocksDialling {
		addChain("outbound", "filter hook forward priority 0", `iifname "lan" ct state new drop`)
	}
	if router.DropsHairpin {
		addChain("hairpin", "filter hook input priority 0", fmt.Sprintf("ip daddr %s drop", h.PublicAddress))
	}
	if router.DropsInbound {
		addChain("inbound", "filter hook forward priority 0", `iifname "wan" ct state new drop`)
	}
	if router.DropsMappingRequests {
		addChain("mapping_requests", "filter hook input priority 0", "udp dport 5351 drop")
	}
	if router.MaxPacketSize > 0 {
		addChain("large_packets", "filter hook forward priority 0", fmt.Sprintf("meta length > %d drop", router.MaxPacketSize))
	}
	return rules.String()
}
