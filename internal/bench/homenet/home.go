package homenet

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"sync"
	"sync/atomic"
)

// Spec describes a home. The zero value is an outbound-only home with an unlimited link.
type Spec struct {
	Link
	Router
	// HasIPv6 gives the host a global IPv6 address beside its private IPv4 address.
	HasIPv6 bool
	// PortMapping selects the protocols with which miniupnpd, which must be installed, runs on the router.
	PortMapping PortMapping
}

// gatewayAddress is the address of every router on its own LAN.
const gatewayAddress = "10.0.0.1"

// Home is one host behind one router. It is safe for concurrent use.
type Home struct {
	PrivateAddress netip.Addr // Of the host. Other homes cannot reach it.
	PublicAddress  netip.Addr // Of the router.
	IPv6Address    netip.Addr // Of the host. It is invalid without Spec.HasIPv6.

	network      *Network
	index        int
	forwarder    *forwarder
	host, router namespace
	tunnel       *tunnel
	link         atomic.Pointer[Link]
	// Only the forwarder's goroutine uses the queues.
	uplink, downlink queue

	sentByteCount, receivedByteCount                          atomic.Uint64
	droppedPacketCount, deliveredPacketCount, latePacketCount atomic.Uint64

	mutex         sync.Mutex
	spec          Spec
	mappingDaemon *mappingDaemon
}

// Traffic counts what crossed a home's Link while shaping was on, with all headers.
type Traffic struct {
	SentByteCount, ReceivedByteCount uint64
	DroppedPacketCount               uint64 // By a full queue or Link.LossShare.
}

// GetTraffic returns the cumulative counters.
func (h *Home) GetTraffic() Traffic {
	return Traffic{h.sentByteCount.Load(), h.receivedByteCount.Load(), h.droppedPacketCount.Load()}
}

// GetSpec returns the current settings.
func (h *Home) GetSpec() Spec {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.spec
}

// UpdateLink changes the Link for the packets that are not yet queued.
func (h *Home) UpdateLink(update func(*Link)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	update(&h.spec.Link)
	link := h.spec.Link
	link.MaxQueueDelay = cmp.Or(link.MaxQueueDelay, defaultMaxQueueDelay)
	h.link.Store(&link)
}

// GetCommandPrefix returns the arguments that make the command after them run on the host, in the same process.
func (h *Home) GetCommandPrefix() []string { return h.host.getCommandPrefix() }

// WrapCommand makes a command that has not started run on the host.
func (h *Home) WrapCommand(command *exec.Cmd) { prependArguments(command, h.GetCommandPrefix()) }

// Listen opens a TCP listener on the host.
func (h *Home) Listen(address string) (listener net.Listener, err error) {
	err = h.host.runFunction(func() error {
		config := net.ListenConfig{}
		config.SetMultipathTCP(false)
		listener, err = config.Listen(context.Background(), "tcp", address)
		return err
	})
	return listener, err
}

// Dial opens a TCP connection from the host.
func (h *Home) Dial(ctx context.Context, address netip.AddrPort) (connection *net.TCPConn, err error) {
	err = h.host.runFunction(func() error {
		connection, err = new(net.Dialer).DialTCP(ctx, "tcp", netip.AddrPort{}, address)
		return err
	})
	return connection, err
}

// assignAddresses puts the home's number, which is its index plus 1, where findDestination reads it.
func (h *Home) assignAddresses() {
	high, low := byte((h.index+1)>>8), byte(h.index+1)
	h.PrivateAddress = netip.AddrFrom4([4]byte{10, 1, high, low})
	h.PublicAddress = netip.AddrFrom4([4]byte{198, 18, high, low}) // Reserved for benchmarks by RFC 2544.
	if h.spec.PortMapping != 0 {
		// miniupnpd maps no port of an address in any reserved range.
		h.PublicAddress = netip.AddrFrom4([4]byte{11, 0, high, low})
	}
	if h.spec.HasIPv6 {
		h.IPv6Address = netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, high, low, 15: 2})
	}
}

// findDestination returns nil if no home has the destination address of an IP packet.
func (n *Network) findDestination(packet []byte) *Home {
	var destination, number []byte
	switch {
	case len(packet) >= 20 && packet[0]>>4 == 4:
		destination, number = packet[16:20], packet[18:20]
	case len(packet) >= 40 && packet[0]>>4 == 6:
		destination, number = packet[24:40], packet[28:30]
	default:
		return nil
	}
	home := n.homes[(binary.BigEndian.Uint16(number)-1)%maxHomeCount].Load()
	if address, _ := netip.AddrFromSlice(destination); home == nil || address != home.PublicAddress && address != home.IPv6Address {
		return nil
	}
	return home
}

func (h *Home) createDevices(spec Spec, openHost func() (namespace, error)) (err error) {
	h.spec = spec
	h.assignAddresses()
	h.UpdateLink(func(*Link) {})
	if h.host, err = openHost(); err != nil {
		return err
	}
	if h.router, err = createNamespace(); err != nil {
		return err
	}
	err = h.router.runFunction(func() error {
		h.tunnel, err = createTunnel("wan")
		return errors.Join(err, enableSettings("ipv4/ip_forward", "ipv6/conf/all/forwarding"))
	})
	if err != nil {
		return err
	}
	routerScript := fmt.Sprintf(`link add lan type veth peer name eth0 netns %s
address add %s/8 dev lan
address add %s/32 dev wan
link set lo up
link set lan up
link set wan txqueuelen %d up
route add default dev wan
`, h.host.getPath(), gatewayAddress, h.PublicAddress, tunnelQueueLength)
	// The kernel's default congestion control may be BBR.
	hostScript := fmt.Sprintf(`address add %s/8 dev eth0
link set lo up
link set eth0 up
route add default via %s congctl cubic
`, h.PrivateAddress, gatewayAddress)
	if spec.HasIPv6 {
		gateway := h.IPv6Address.Prev()
		routerScript += fmt.Sprintf("address add %s/64 dev lan nodad\nroute add ::/0 dev wan\n", gateway)
		hostScript += fmt.Sprintf("address add %s/64 dev eth0 nodad\nroute add ::/0 via %s congctl cubic\n", h.IPv6Address, gateway)
	}
	if err := h.router.runProgram(routerScript, "ip", "-batch", "-"); err != nil {
		return err
	}
	return errors.Join(
		h.host.runProgram(hostScript, "ip", "-batch", "-"),
		h.host.runFunction(func() error { return enableSettings("ipv4/tcp_no_metrics_save") }),
		h.UpdateRouter(func(*Router) {}),
		h.startMappingDaemon(),
	)
}

func (h *Home) close() {
	h.mappingDaemon.stop()
	if h.index == 0 && h.router.File != nil {
		// The kernel frees the router's devices later, and the process's next Network needs the name.
		_ = h.router.runProgram("", "ip", "link", "delete", "lan")
	}
	h.tunnel.close()
	h.host.Close()
	h.router.Close()
}
