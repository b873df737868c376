package reachability

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"custody/internal/core/membership"
	"custody/internal/core/reactor"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

const (
	observerCount = 3
	// DialBackTimeout is how long an observer tries to connect.
	DialBackTimeout    = 4 * time.Second
	observationTimeout = 2 * DialBackTimeout
)

// Observation is what one other peer reports about this one.
type Observation struct {
	Local, Source netip.AddrPort // The two ends' views of where the request came from.
	Observer      netip.AddrPort // The address at which the other was reached.
	DialPort      uint16
	DialError     string        // Empty if the other could connect to this peer.
	ClockOffset   time.Duration // This peer's clock minus the other's.
}

// isFromProxy reports whether Source is that of a proxy in front of the observer, such as a container runtime.
// No connection to a public address arrives from a private one that is not this machine's, unless a dial-back proves it.
func (o Observation) isFromProxy() bool {
	return o.DialPort != 0 && o.DialError != "" && o.Source.Addr() != o.Local.Addr() &&
		IsPublicAddress(o.Observer.String()) && !IsPublicAddress(o.Source.String())
}

// CollectObservations asks a few peers to connect to the announced port, at the IP address from which they see this peer.
// If the announced address is not an IPv6 one and nobody answers over IPv4, it returns the answers over IPv6.
func (m *Monitor) CollectObservations(ctx context.Context) []Observation {
	announced := m.getSelf().Address
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ipv6Observations := make(chan []Observation, 1)
	go func() { ipv6Observations <- m.observeFamily(ctx, transport.FamilyIPv6, getPort(announced)) }()
	if getFamily(announced) == transport.FamilyIPv4 {
		if observations := m.observeFamily(ctx, transport.FamilyIPv4, getPort(announced)); len(observations) > 0 {
			return observations
		}
	}
	return <-ipv6Observations
}

func (m *Monitor) observeFamily(ctx context.Context, family transport.Family, port uint16) []Observation {
	return slices.DeleteFunc(m.askObservers(ctx, family, &protocol.DialBack{DialPort: port}), Observation.isFromProxy)
}

// IsPublicAddress reports whether address is a globally routable IP address with a port.
func IsPublicAddress(address string) bool {
	literal, err := netip.ParseAddrPort(address)
	return err == nil && literal.Addr().IsGlobalUnicast() && !literal.Addr().IsPrivate()
}

// checkInterfaceAddress asks observers of any family to dial a public address of this machine.
// Without it, no peer could be the first of an archive to announce an address of its second family.
func (m *Monitor) checkInterfaceAddress(ctx context.Context, family transport.Family) finding {
	if address := m.findInterfaceAddress(family); address.IsValid() {
		observations := m.askObservers(ctx, transport.FamilyAny, &protocol.DialBack{DialAddress: address.String()})
		if slices.ContainsFunc(observations, func(observation Observation) bool { return observation.DialError == "" }) {
			return finding{address: address, isReached: true}
		}
	}
	return finding{}
}

// findInterfaceAddress returns the first public address of this machine in family, or the zero value.
func (m *Monitor) findInterfaceAddress(family transport.Family) netip.AddrPort {
	interfaceAddresses, _ := net.InterfaceAddrs() // Without them there is nothing to check.
	for _, interfaceAddress := range interfaceAddresses {
		prefix, _ := netip.ParsePrefix(interfaceAddress.String()) // An invalid one is not public.
		if address := netip.AddrPortFrom(prefix.Addr(), m.ListenPort); IsPublicAddress(address.String()) && hasFamily(address.String(), family) {
			return address
		}
	}
	return netip.AddrPort{}
}

// askObservers returns the answers of those that replied.
func (m *Monitor) askObservers(ctx context.Context, family transport.Family, query *protocol.DialBack) (observations []Observation) {
	ctx, cancel := context.WithTimeout(ctx, observationTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, observer := range m.chooseObservers(observerCount, family) {
		calls.Go(func() {
			reply, ends, err := m.Host.Endpoint.RequestDialBack(ctx, observer, family, query)
			if err != nil {
				return
			}
			m.hasObservation.Store(true)
			host, _ := netip.ParseAddr(reply.Host) // An invalid one gets no vote.
			mutex.Lock()
			defer mutex.Unlock()
			observations = append(observations, Observation{
				Local: ends.Local, Observer: ends.Remote, Source: netip.AddrPortFrom(host, reply.Port), DialPort: query.DialPort, DialError: reply.DialError,
				ClockOffset: protocol.NewTimestamp(time.Now()).Sub(reply.Time),
			})
		})
	}
	calls.Wait()
	return observations
}

// hasFamily is true for a host name, whose families are unknown.
func hasFamily(address string, family transport.Family) bool {
	literal, err := netip.ParseAddrPort(address)
	return address != "" && (err != nil || family == transport.FamilyAny || literal.Addr().Is4() == (family == transport.FamilyIPv4))
}

// getFamily returns FamilyIPv4 for a host name.
func getFamily(address string) transport.Family {
	if hasFamily(address, transport.FamilyIPv4) {
		return transport.FamilyIPv4
	}
	return transport.FamilyIPv6
}

// chooseObservers falls back to outbound-only peers, so that an archive recovers if all have failed their checks at once.
func (m *Monitor) chooseObservers(count int, family transport.Family) []protocol.PeerRecord {
	observers := m.choosePeers(count, func(record protocol.PeerRecord) bool {
		return !record.Reachability.IsOutboundOnly && hasFamily(record.Address, family) || hasFamily(record.Reachability.SecondAddress, family)
	})
	if len(observers) > 0 {
		return observers
	}
	return m.choosePeers(count, func(record protocol.PeerRecord) bool { return hasFamily(record.Address, family) })
}

// choosePeers returns up to count random other peers that isAllowed accepts, which runs inside an event.
// It prefers eligible ones that have not failed recently. After a change of address all may have.
func (m *Monitor) choosePeers(count int, isAllowed func(protocol.PeerRecord) bool) []protocol.PeerRecord {
	var preferred, others []protocol.PeerRecord
	m.Host.Run(func() {
		r := m.Host.Reactor
		for id := range membership.DrawPeers(r.Random, m.Table) {
			switch record, _ := m.Table.Peers.GetPeer(id); {
			case len(preferred) == count:
				return
			case record.ID == r.Self || m.Table.Peers.IsRetired(record.ID) || !isAllowed(record):
			case m.Table.Peers.IsEligible(record.ID) && !r.IsSuspect(record.ID):
				preferred = append(preferred, record)
			default:
				others = append(others, record)
			}
		}
	})
	chosen := slices.Concat(preferred, others)
	return chosen[:min(len(chosen), count)]
}

// isPortClosed is the cheap check of an announced address.
func (m *Monitor) isPortClosed(ctx context.Context, address string, family transport.Family) bool {
	return m.contradictsRecord(ctx, address, family, true)
}

// hasPortOpened is the cheap check of an outbound-only peer. It needs a handshake, because a router may forward the port to another machine.
func (m *Monitor) hasPortOpened(ctx context.Context, address string) bool {
	return m.contradictsRecord(ctx, address, transport.FamilyAny, false)
}

// contradictsRecord reports whether the result of one dial to address differs from isDialable.
// It keeps its observer of family for as long as that answers and agrees.
func (m *Monitor) contradictsRecord(ctx context.Context, address string, family transport.Family, isDialable bool) bool {
	if m.portObservers[family] == 0 {
		observers := m.chooseObservers(1, family)
		if len(observers) == 0 {
			return false
		}
		m.portObservers[family] = observers[0].ID
	}
	reply := m.probeAddress(address, family, isDialable, func(query *protocol.DialBack) *protocol.DialBackResult {
		return m.callObserver(ctx, m.portObservers[family], query)
	})
	isContradicted := reply != nil && (reply.DialError == "") != isDialable
	if reply == nil || isContradicted {
		delete(m.portObservers, family)
	}
	return isContradicted
}

// probeAddress omits the handshake with a dialable address only while the observer sees the source of the last successful one.
// With another source this machine may have lost address, and the open port may be that of its new owner.
func (m *Monitor) probeAddress(address string, family transport.Family, isDialable bool, call func(*protocol.DialBack) *protocol.DialBackResult) *protocol.DialBackResult {
	reply := call(&protocol.DialBack{DialAddress: address, SkipsHandshake: isDialable})
	if isDialable && reply != nil && reply.DialError == "" && reply.Host != m.verifiedHosts[family] {
		if reply = call(&protocol.DialBack{DialAddress: address}); reply != nil && reply.DialError == "" {
			m.verifiedHosts[family] = reply.Host
		}
	}
	return reply
}

// callObserver returns nil if the call fails.
func (m *Monitor) callObserver(ctx context.Context, observer protocol.PeerID, query *protocol.DialBack) *protocol.DialBackResult {
	replies := make(chan *protocol.DialBackResult, 1)
	m.Host.Run(func() {
		reactor.Call(m.Host.Reactor, observer, query, observationTimeout, func(reply *protocol.DialBackResult, _ error) { replies <- reply })
	})
	select {
	case reply := <-replies:
		return reply
	case <-ctx.Done():
		return nil
	}
}
