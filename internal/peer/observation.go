package peer

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/peer/control"
	"custody/internal/protocol"
)

const (
	observerCount      = 3
	dialBackTimeout    = 4 * time.Second
	observationTimeout = 2 * dialBackTimeout
	// observerDrawCount bounds the random draws for one choice of observers.
	observerDrawCount = 64
)

// handleObserveAddress dials only the IP address from which the request came, so it cannot be aimed at a third party.
func (p *Peer) handleObserveAddress(request reactor.Request, query *protocol.ObserveAddress) {
	origin := p.host.GetRemoteAddress().Addr().Unmap()
	reply := &protocol.ObservedAddress{Host: origin.String(), Time: p.host.Reactor.Clock.GetWallTime()}
	if query.DialPort == 0 {
		request.Reply(reply)
		return
	}
	p.answerInBackground(request, func() (protocol.Message, error) {
		ctx, cancel := context.WithTimeout(p.lifetime, dialBackTimeout)
		defer cancel()
		if err := p.host.Endpoint.Probe(ctx, request.Caller.ID, netip.AddrPortFrom(origin, query.DialPort).String()); err != nil {
			reply.DialError = err.Error()
		}
		reply.Time = protocol.NewTimestamp(time.Now())
		return reply, nil
	})
}

// collectObservations asks up to count random peers, and passes the answers of those that replied to done.
func (p *Peer) collectObservations(count int, requestsDialBack bool, done func([]control.Observation)) {
	query := &protocol.ObserveAddress{}
	if requestsDialBack {
		_, portText, _ := net.SplitHostPort(p.node.Gossip.GetSelf().Address)
		port, _ := strconv.ParseUint(portText, 10, 16)
		query.DialPort = uint16(port)
	}
	r, observers := p.host.Reactor, p.chooseObservers(count)
	pendingCount := len(observers)
	if pendingCount == 0 {
		done(nil)
	}
	var observations []control.Observation
	for _, observer := range observers {
		reactor.Call(r, observer, query, observationTimeout, func(reply *protocol.ObservedAddress, err error) {
			if err == nil {
				observations = append(observations,
					control.Observation{Host: reply.Host, DialError: reply.DialError, ClockOffset: r.Clock.GetWallTime().Sub(reply.Time)})
			}
			if pendingCount--; pendingCount == 0 {
				done(observations)
			}
		})
	}
}

// chooseObservers prefers peers that have not failed recently. After a change of address all may have.
func (p *Peer) chooseObservers(count int) (observers []protocol.PeerID) {
	r := p.host.Reactor
	for draw := 0; draw < observerDrawCount && len(observers) < count; draw++ {
		id := p.table.GetPeerAt(r.Random.IntN(p.table.GetPeerCount())).ID
		isAcceptable := !r.IsSuspect(id) || draw >= observerDrawCount/2
		if id != r.Self && !p.table.IsRetired(id) && isAcceptable && !slices.Contains(observers, id) {
			observers = append(observers, id)
		}
	}
	return observers
}
