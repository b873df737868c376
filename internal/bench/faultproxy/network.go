// Package faultproxy relays TCP connections between hosts on one machine, and
// cuts or limits them on request. Unlike package homenet it needs no namespaces, but it hides
// what TCP does on a slow link.
//
// A host is identified by an IP address: the source address of the connections
// that it opens, and the target address of the listener that forwards to it.
package faultproxy

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// Rule reports whether traffic from the first host to the second is blocked.
type Rule func(first, second netip.Addr) bool

// activeRule is a Rule and a channel that is closed when the rule is replaced.
type activeRule struct {
	isBlocked Rule
	replaced  chan struct{}
}

// Network is a set of forwarding listeners that share one Rule. It is safe for concurrent use.
type Network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	rule    atomic.Pointer[activeRule]
	failure atomic.Pointer[error]

	mutex   sync.Mutex
	uplinks map[netip.Addr]*rate.Limiter
}

// New returns a Network that blocks and limits nothing.
func New() *Network {
	ctx, cancel := context.WithCancel(context.Background())
	network := &Network{ctx: ctx, cancel: cancel, uplinks: map[netip.Addr]*rate.Limiter{}}
	network.Heal()
	return network
}

// Forward relays the connections that arrive at address to target, until Close.
// It returns the bound address, which differs from address if that has port 0.
func (n *Network) Forward(address, target netip.AddrPort) (netip.AddrPort, error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("start proxy for %s: %w", target, err)
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	n.tasks.Go(func() {
		for {
			connection, err := listener.AcceptTCP()
			if err != nil {
				n.recordFailure(fmt.Errorf("proxy for %s stopped: %w", target, err))
				return
			}
			n.tasks.Go(func() { n.relayConnection(connection, target) })
		}
	})
	return listener.Addr().(*net.TCPAddr).AddrPort(), nil
}

// Block replaces the Rule. Blocked traffic is delayed silently, as by packet
// loss: an open connection delivers neither bytes nor its end until it is unblocked.
func (n *Network) Block(isBlocked Rule) {
	if previous := n.rule.Swap(&activeRule{isBlocked: isBlocked, replaced: make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// Heal unblocks all traffic.
func (n *Network) Heal() { n.Block(func(_, _ netip.Addr) bool { return false }) }

// LimitUplink caps the bytes per second that host sends over all its connections. Zero removes the cap.
func (n *Network) LimitUplink(host netip.Addr, bytesPerSecond int64) {
	limit := rate.Limit(bytesPerSecond)
	if bytesPerSecond == 0 {
		limit = rate.Inf
	}
	n.getUplink(host).SetLimit(limit)
}

// Close ends all listeners and connections.
func (n *Network) Close() {
	n.cancel()
	n.tasks.Wait()
}

// GetFailure returns the first failure of a listener, such as a lack of file descriptors.
func (n *Network) GetFailure() error {
	if failure := n.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (n *Network) recordFailure(err error) {
	if n.ctx.Err() == nil {
		n.failure.CompareAndSwap(nil, &err)
	}
}

func (n *Network) getUplink(host netip.Addr) *rate.Limiter {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.uplinks[host] == nil {
		n.uplinks[host] = rate.NewLimiter(rate.Inf, uplinkBurstSize)
	}
	return n.uplinks[host]
}

// waitUntilUnblocked returns nil once traffic may pass from first to second, or the error of ctx.
func (n *Network) waitUntilUnblocked(ctx context.Context, first, second netip.Addr) error {
	for {
		rule := n.rule.Load()
		if !rule.isBlocked(first, second) {
			return nil
		}
		select {
		case <-rule.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
