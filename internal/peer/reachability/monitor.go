// Package reachability keeps a peer reachable with no setup by its volunteer. It finds out by dial-back at which
// addresses the peer can be dialled, asks the router for a port, and otherwise keeps the peer attached to relays.
package reachability

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"custody/internal/access/identity"
	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/network/eventloop"
	"custody/internal/network/portmap"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

const (
	// portCheckInterval is the period of the cheap check of each announced address, which one observer answers on an open connection.
	portCheckInterval = 20 * time.Second
	// fullCheckInterval is the mean interval of the full check, which also renews the port mapping.
	fullCheckInterval = 10 * time.Minute
	// demotionFailureCount checks in a row must fail, so that a moment of overload does not replace a witness.
	demotionFailureCount = 2

	mappingTimeout = 8 * time.Second
	// minRenewalPeriod bounds the requests to a router that grants a very short lifetime.
	minRenewalPeriod = 5 * time.Second
	// A mapping has a random port, because the default one would identify the program.
	firstMappedPort = 49152
	mappedPortCount = 16384
)

// checkBackoff follows a full check that decides nothing.
var checkBackoff = reactor.Backoff{Min: time.Second, Max: 15 * time.Second}

// secondFamilyBackoff shortens the first intervals of a peer whose public IPv6 address is not announced, or that has just become outbound-only.
// A check is conclusive with one family, although the observers of the other may have been unreachable.
var secondFamilyBackoff = reactor.Backoff{Min: portCheckInterval, Max: fullCheckInterval}

// Config holds the dependencies of a Monitor. Table and Gossip are used only inside Host.Run.
type Config struct {
	Identity   *identity.Identity
	Host       *eventloop.Host
	Table      *directory.Table
	Gossip     *directory.Gossip
	Logger     *slog.Logger
	ListenPort uint16
	// HasFixedAddress means that the announced address is a setting. It is checked, but never replaced.
	HasFixedAddress   bool
	AllowsPortMapping bool
	// HasDefaultDomain means that the failure domain is the host of the announced address.
	HasDefaultDomain bool
}

// Monitor maintains the Address and the Reachability in a peer's own record.
type Monitor struct {
	Config
	// checkRequests and relayRequests wake the two goroutines of Run.
	checkRequests, relayRequests chan struct{}
	// firstCheckDone is closed after the first check that an observer has answered. Behind some NATs none is ever conclusive.
	firstCheckDone chan struct{}
	hasObservation atomic.Bool

	// The following fields belong to the goroutine that checks.
	mapping *portmap.Mapping
	// staleMapping is no longer renewed, but the router has not confirmed its removal. Some routers grant only permanent leases.
	staleMapping  *portmap.Mapping
	nextMappingAt time.Time
	failureCount  int
	// demotedCheckCount counts the full checks since the peer ceased to be dialable. The cheap check cannot restore a port mapping.
	demotedCheckCount int
	observedIPv4      netip.AddrPort // In the last conclusive check.
	portObservers     map[transport.Family]protocol.PeerID
	// verifiedHosts has the source that a port observer saw when it last completed a handshake with this peer.
	verifiedHosts map[transport.Family]string
}

// NewMonitor returns a Monitor that only answers CollectObservations until Run is called.
func NewMonitor(config Config) *Monitor {
	return &Monitor{
		Config: config, checkRequests: make(chan struct{}, 1), relayRequests: make(chan struct{}, 1),
		portObservers: map[transport.Family]protocol.PeerID{}, verifiedHosts: map[transport.Family]string{}, firstCheckDone: make(chan struct{}),
	}
}

// Run returns when ctx has ended and the port mapping is removed.
func (m *Monitor) Run(ctx context.Context) {
	m.Host.Endpoint.SetBlackHoleObserver(func() { sendSignal(m.checkRequests) })
	var relays sync.WaitGroup
	defer relays.Wait()
	relays.Go(func() { m.maintainRelays(ctx) })
	defer m.removeMapping(context.WithoutCancel(ctx))
	finishFirstCheck := sync.OnceFunc(func() { close(m.firstCheckDone) })
	for retryCount, checkCount := 0, 0; ctx.Err() == nil; {
		isConclusive := m.checkAddresses(ctx)
		if m.hasObservation.Load() {
			finishFirstCheck()
		}
		if isConclusive {
			m.waitForChange(ctx, m.getCheckInterval(checkCount))
			retryCount, checkCount = 0, checkCount+1
		} else {
			waitForSignal(ctx, nil, checkBackoff.GetDelay(retryCount))
			retryCount++
		}
	}
}

func (m *Monitor) getCheckInterval(checkCount int) time.Duration {
	if m.demotedCheckCount > 0 {
		return secondFamilyBackoff.GetDelay(m.demotedCheckCount - 1)
	}
	if m.getSelf().Reachability.SecondAddress == "" && m.findInterfaceAddress(transport.FamilyIPv6).IsValid() {
		return secondFamilyBackoff.GetDelay(checkCount)
	}
	return drawFullCheckInterval()
}

// drawFullCheckInterval separates the checks of peers that have started together, each of which needs six handshakes.
// The random pauses between the cheap checks nearly cancel out, and would leave them all within a minute.
func drawFullCheckInterval() time.Duration { return fullCheckInterval/2 + rand.N(fullCheckInterval) }

// waitForChange returns when a full check is due, after about interval at the latest.
func (m *Monitor) waitForChange(ctx context.Context, interval time.Duration) {
	period := portCheckInterval
	if m.mapping != nil {
		period = min(period, max(m.mapping.Lifetime/4, minRenewalPeriod))
	}
	for range interval / period {
		if waitForSignal(ctx, m.checkRequests, period) {
			return
		}
		if m.mapping != nil && m.mapping.IsRenewalDue(time.Now()) {
			m.renewMapping(ctx)
		}
		self := m.getSelf()
		if !self.Reachability.IsOutboundOnly && !m.hasRecentCaller(self.Address) && m.isPortClosed(ctx, self.Address, transport.FamilyAny) {
			m.failureCount++
			return
		}
		if self.Reachability.IsOutboundOnly && m.hasPortOpened(ctx, self.Address) {
			return
		}
		if second := self.Reachability.SecondAddress; second != "" && m.isPortClosed(ctx, second, getFamily(second)) {
			return
		}
	}
}

// waitForSignal returns false if about timeout passes before a signal or the end of ctx.
func waitForSignal(ctx context.Context, signals <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-time.After(timeout*3/4 + rand.N(timeout/2)):
		return false
	case <-signals:
	case <-ctx.Done():
	}
	return true
}

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

func (m *Monitor) getSelf() (self protocol.PeerRecord) {
	m.Host.Run(func() { self = m.Gossip.GetSelf() })
	return self
}

// checkAddresses is the full check. It returns false if it must be repeated soon.
func (m *Monitor) checkAddresses(ctx context.Context) bool {
	self := m.getSelf()
	m.renewMapping(ctx)
	found := m.collectFindings(ctx, self.Address)
	if !found.isConclusive() {
		if found.ipv6.isObserved() && found.announcesIPv4() && !found.isAnnounced(found.ipv6) {
			m.publishIPv6Finding(ctx, self, found.ipv6)
		}
		return false
	}
	// Only a peer that others see behind a NAT sends anything to its local network.
	if found.ipv4.isTranslated && !found.ipv4.isReached && m.createMapping(ctx, self.Address) {
		if mapped := summarizeObservations(m.observeFamily(ctx, transport.FamilyIPv4, m.mapping.ExternalPort)); mapped.isReached {
			found.ipv4 = mapped
		}
	}
	if found.ipv4.isObserved() && !found.ipv4.isReached && (m.failureCount > 0 || self.Reachability.IsOutboundOnly) && (m.mapping != nil || self.Reachability.IsOutboundOnly) {
		// The removal of only a stale mapping would delay the announcement of relays.
		m.removeMapping(ctx)
	}
	m.observedIPv4 = found.ipv4.address
	address, next := found.decideReachability()
	if !next.IsOutboundOnly {
		m.failureCount, m.demotedCheckCount = 0, 0
	} else if m.failureCount++; m.failureCount < demotionFailureCount && !self.Reachability.IsOutboundOnly {
		return false
	} else if m.demotedCheckCount > 0 || !self.Reachability.IsOutboundOnly {
		m.demotedCheckCount++
		m.nextMappingAt = time.Time{}
	}
	m.publishReachability(address, next)
	return true
}

// publishIPv6Finding keeps a peer reachable while its IPv4 observers decide nothing. Its IPv4 address stays, but may be dead.
func (m *Monitor) publishIPv6Finding(ctx context.Context, self protocol.PeerRecord, ipv6 finding) {
	next := self.Reachability
	next.SecondAddress = ""
	if ipv6.isReached {
		next.SecondAddress = ipv6.address.String()
	} else if !next.IsOutboundOnly {
		announced := summarizeObservations(m.askObservers(ctx, transport.FamilyIPv6, &protocol.DialBack{DialAddress: self.Address}))
		if announced.isReached {
			m.failureCount = 0
		} else if announced.isObserved() {
			m.failureCount++
		}
		next.IsOutboundOnly = announced.isObserved() && m.failureCount >= demotionFailureCount
		if next.IsOutboundOnly {
			m.demotedCheckCount, m.nextMappingAt = 1, time.Time{}
		}
	}
	m.publishReachability(self.Address, next)
}

func (m *Monitor) collectFindings(ctx context.Context, announced string) findings {
	found := findings{announced: announced, isFixed: m.HasFixedAddress}
	ipv4Port := m.ListenPort
	if m.mapping != nil {
		ipv4Port = m.mapping.ExternalPort
	}
	var checks sync.WaitGroup
	checks.Go(func() { found.ipv4 = summarizeObservations(m.observeFamily(ctx, transport.FamilyIPv4, ipv4Port)) })
	checks.Go(func() { found.ipv6 = summarizeObservations(m.observeFamily(ctx, transport.FamilyIPv6, m.ListenPort)) })
	found.resolved, found.lookupError = ResolveAddress(ctx, announced)
	if m.HasFixedAddress {
		found.fixed = summarizeObservations(m.askObservers(ctx, transport.FamilyAny, &protocol.DialBack{DialAddress: announced}))
	}
	checks.Wait()
	switch {
	case !found.ipv6.isObserved() && IsPublicAddress(found.ipv4.address.String()):
		found.ipv6 = m.checkInterfaceAddress(ctx, transport.FamilyIPv6)
	case !found.ipv4.isObserved() && found.isConclusive() && IsPublicAddress(found.ipv6.address.String()):
		found.ipv4 = m.checkInterfaceAddress(ctx, transport.FamilyIPv4)
	}
	return found
}

func (m *Monitor) publishReachability(address string, next protocol.Reachability) {
	m.Host.Run(func() {
		self := m.Gossip.GetSelf()
		if next.IsOutboundOnly {
			next.Relays = self.Reachability.Relays
		}
		if address != self.Address || next != self.Reachability {
			m.Gossip.UpdateSelf(func(record *protocol.PeerRecord) { record.Address, record.Reachability = address, next })
			m.Logger.Info("reachability changed", "address", address, "is_dialable", !next.IsOutboundOnly, "second_address", next.SecondAddress)
		}
	})
	sendSignal(m.relayRequests)
}

// createMapping reports whether there is a new mapping. It prefers the port that the peer announced before a restart.
func (m *Monitor) createMapping(ctx context.Context, announced string) bool {
	if !m.AllowsPortMapping || m.HasFixedAddress || m.mapping != nil || time.Now().Before(m.nextMappingAt) {
		return false
	}
	m.nextMappingAt = time.Now().Add(fullCheckInterval / 2)
	port := getPort(announced)
	if m.staleMapping != nil {
		port = m.staleMapping.ExternalPort // The new mapping then replaces it.
	} else if port == m.ListenPort {
		port = firstMappedPort + rand.N[uint16](mappedPortCount)
	}
	ctx, cancel := context.WithTimeout(ctx, mappingTimeout)
	defer cancel()
	var err error
	if m.mapping, err = portmap.Create(ctx, m.ListenPort, port); err != nil {
		m.Logger.Debug("the router maps no port", "error", err)
	} else if m.staleMapping != nil && m.staleMapping.ExternalPort == m.mapping.ExternalPort {
		m.staleMapping = nil
	}
	return err == nil
}

func (m *Monitor) renewMapping(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, mappingTimeout)
	defer cancel()
	if m.mapping != nil && m.mapping.Renew(ctx) != nil && m.failureCount > 0 {
		// A router that has restarted may serve UPnP on another port.
		m.mapping, m.staleMapping, m.nextMappingAt = nil, m.mapping, time.Time{}
	}
}

// removeMapping also removes the stale mapping. A mapping whose removal fails becomes the stale one.
func (m *Monitor) removeMapping(ctx context.Context) {
	mappings := []*portmap.Mapping{m.staleMapping, m.mapping}
	m.staleMapping, m.mapping = nil, nil
	for _, mapping := range mappings {
		if mapping == nil {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, mappingTimeout)
		if err := mapping.Remove(ctx); err != nil {
			m.Logger.Warn("removing the port mapping failed", "port", mapping.ExternalPort, "error", err)
			m.staleMapping = mapping
		}
		cancel()
	}
}

func getPort(address string) uint16 {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.ParseUint(text, 10, 16)
	return uint16(port)
}

// ResolveAddress returns the IP addresses and the port of a host:port. A name that does not exist has none, and is no error.
func ResolveAddress(ctx context.Context, address string) (resolved []netip.AddrPort, err error) {
	const lookupTimeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	host, _, _ := net.SplitHostPort(address)
	hosts, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if failure := new(net.DNSError); errors.As(err, &failure) && failure.IsNotFound {
		return nil, nil
	}
	for _, host := range hosts {
		resolved = append(resolved, netip.AddrPortFrom(host.Unmap(), getPort(address)))
	}
	return resolved, err
}
