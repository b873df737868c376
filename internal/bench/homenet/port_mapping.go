package homenet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// PortMapping is a set of protocols with which a host asks its router to forward a port.
type PortMapping int

// The protocols.
const (
	MappingUPnP PortMapping = 1 << iota
	MappingNATPMP
)

// mappingTables are the nftables chains to which miniupnpd adds its rules.
const mappingTables = `table inet filter {
	chain miniupnpd {}
	chain prerouting_miniupnpd {}
	chain postrouting_miniupnpd {}
	chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
	chain postrouting { type nat hook postrouting priority 99; jump postrouting_miniupnpd; }
}
`

// mappingDaemon is a running miniupnpd.
type mappingDaemon struct {
	directory string
	cancel    context.CancelFunc
	exited    chan struct{}
}

func (d *mappingDaemon) getLeasePath() string { return filepath.Join(d.directory, "leases") }

func (h *Home) startMappingDaemon() error {
	if h.spec.PortMapping == 0 {
		return nil
	}
	program, err := exec.LookPath("miniupnpd")
	if err != nil {
		return err
	}
	if err := h.router.runProgram(mappingTables, "nft", "-f", "-"); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "homenet-")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	daemon := &mappingDaemon{directory: directory, cancel: cancel, exited: make(chan struct{})}
	h.mappingDaemon = daemon
	formatSwitch := func(protocol PortMapping) string {
		return map[bool]string{true: "yes", false: "no"}[h.spec.PortMapping&protocol != 0]
	}
	command := exec.CommandContext(ctx, program, "-d", "-f", "/dev/stdin", "-P", filepath.Join(directory, "pid"))
	command.Stdin = strings.NewReader(fmt.Sprintf(
		"ext_ifname=wan\nlistening_ip=lan\nipv6_disable=yes\nsecure_mode=yes\nenable_upnp=%s\nenable_natpmp=%s\nlease_file=%s\n",
		formatSwitch(MappingUPnP), formatSwitch(MappingNATPMP), daemon.getLeasePath()))
	go func() {
		defer close(daemon.exited)
		err := h.router.runCommand(command)
		if ctx.Err() == nil {
			h.network.recordFailure(fmt.Errorf("miniupnpd of home %d exited: %w", h.index, err))
		}
	}()
	return nil
}

// ListPortMappings returns miniupnpd's leases, each as PROTOCOL:EXTERNAL_PORT:HOST:PORT:EXPIRY:DESCRIPTION.
func (h *Home) ListPortMappings() []string {
	leases, _ := os.ReadFile(h.mappingDaemon.getLeasePath()) // The file appears with the first lease.
	return strings.FieldsFunc(string(leases), func(character rune) bool { return character == '\n' })
}

// stop accepts a nil receiver.
func (d *mappingDaemon) stop() {
	if d != nil {
		d.cancel()
		<-d.exited
		_ = os.RemoveAll(d.directory)
	}
}
