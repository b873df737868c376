package reachability

import (
	"cmp"
	"net/netip"
	"slices"

	"custody/internal/protocol"
)

// finding is what the observers of one IP family agree on.
type finding struct {
	address      netip.AddrPort // The observed host and the port that they dialled. It is invalid if they do not agree.
	isReached    bool
	isTranslated bool // There is a NAT in between.
	keepsPorts   bool
}

func (f finding) isObserved() bool { return f.address.IsValid() }

// summarizeObservations takes the host that most observers see, because one on the same LAN sees another.
// That host is reached if at least half of them connected: a success is a proof, but a failure may be the observer's own.
func summarizeObservations(observations []Observation) finding {
	for _, candidate := range observations {
		host := candidate.Source.Addr()
		found := finding{address: netip.AddrPortFrom(host, candidate.DialPort), keepsPorts: true}
		voteCount, reachedCount := 0, 0
		for _, observation := range observations {
			if observation.Source.Addr() != host {
				continue
			}
			if voteCount++; observation.DialError == "" {
				reachedCount++
			}
			found.keepsPorts = found.keepsPorts && observation.Source.Port() == observation.Local.Port()
		}
		if 2*voteCount > len(observations) {
			found.isReached, found.isTranslated = 2*reachedCount >= voteCount, host.IsGlobalUnicast() && host != candidate.Local.Addr()
			return found
		}
	}
	return finding{}
}

// findings is the result of a full check.
type findings struct {
	announced   string
	resolved    []netip.AddrPort // Of announced.
	lookupError error
	ipv4, ipv6  finding
	isFixed     bool
	fixed       finding // Of dials to announced, if isFixed.
}

func (f findings) isAnnounced(found finding) bool { return slices.Contains(f.resolved, found.address) }

// isConclusive requires IPv4 observers for an IPv4 address, so that their absence does not move the peer to IPv6.
// After a failed lookup a working host name would seem to denote another address, and be replaced for good.
func (f findings) isConclusive() bool {
	if f.isFixed {
		return f.fixed.isObserved()
	}
	// A new peer announces loopback if it finds no route.
	isLoopback := len(f.resolved) > 0 && f.resolved[0].Addr().IsLoopback()
	return f.lookupError == nil && (f.ipv4.isObserved() || f.ipv6.isObserved() && (isLoopback || !f.announcesIPv4()))
}

func (f findings) announcesIPv4() bool {
	return slices.ContainsFunc(f.resolved, func(address netip.AddrPort) bool { return address.Addr().Is4() })
}

// decideReachability leaves Relays empty. A peer that has IPv4 is dialable only if it can be dialled with it, because many callers have nothing else.
func (f findings) decideReachability() (address string, next protocol.Reachability) {
	first, second := f.ipv4, f.ipv6
	isIPv6 := len(f.resolved) > 0 && !f.announcesIPv4()
	if f.isFixed && isIPv6 {
		second = finding{address: f.resolved[0], isReached: f.fixed.isReached}
	} else if f.isFixed {
		first = finding{address: cmp.Or(first.address, f.fixed.address), isReached: f.fixed.isReached, keepsPorts: first.keepsPorts && f.isAnnounced(first)}
	}
	if !first.isObserved() || first.isReached && second.isReached && f.isAnnounced(second) {
		first, second = second, first
	}
	address = first.address.String()
	if f.isAnnounced(first) || f.isFixed {
		address = f.announced // It may be a host name.
	}
	if f.isFixed && isIPv6 && !f.isAnnounced(first) {
		first = finding{}
	}
	next.IsOutboundOnly, next.KeepsPorts = !first.isReached, !first.isReached && first.keepsPorts
	if isCovered := first.isReached && address == f.announced && f.isAnnounced(second); second.isReached && !isCovered {
		next.SecondAddress = second.address.String()
	}
	return address, next
}
