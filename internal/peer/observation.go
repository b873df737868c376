package peer

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/peer/control"
	"custody/internal/peer/reachability"
	"custody/internal/protocol"
)

// handleDialBack dials a private address only if the request came from it, or if it is the announced one of a caller in a private network.
func (p *Peer) handleDialBack(request reactor.Request, query *protocol.DialBack) {
	if request.Caller.Role != protocol.RolePeer {
		query = &protocol.DialBack{} // A client only learns its public address.
	}
	origin, address := p.host.GetRemoteAddress(), query.DialAddress
	reply := &protocol.DialBackResult{Host: origin.Addr().String(), Port: origin.Port(), Time: p.host.Reactor.Clock.GetWallTime()}
	switch record, _ := p.table.Peers.GetPeer(request.Caller.ID); {
	case query.DialPort != 0:
		address = netip.AddrPortFrom(origin.Addr(), query.DialPort).String()
	case address == "":
		request.Reply(reply)
		return
	case address != record.Address && !reachability.IsPublicAddress(address):
		request.Reply(protocol.NewError(protocol.CodeInvalid, "DialAddress is neither public nor the address of peer %s in this directory", request.Caller.ID))
		return
	}
	p.answerInBackground(request, func() (protocol.Message, error) {
		if err := p.dialBack(request.Caller.ID, origin.Addr(), address, query.SkipsHandshake); err != nil {
			reply.DialError = err.Error()
		}
		reply.Time = protocol.NewTimestamp(time.Now())
		return reply, nil
	})
}

// checkDialBackScope keeps a caller from probing the ports of this peer's machine or home network from outside it.
func checkDialBackScope(ctx context.Context, origin netip.Addr, address string) error {
	origin = origin.Unmap()
	isOriginPublic := reachability.IsPublicAddress(netip.AddrPortFrom(origin, 1).String())
	targets, _ := reachability.ResolveAddress(ctx, address) // The dial reports a failed lookup.
	for _, target := range targets {
		isLocal := target.Addr().IsLoopback() || target.Addr().IsUnspecified()
		if isLocal && !origin.IsLoopback() || isOriginPublic && !reachability.IsPublicAddress(target.String()) {
			return errors.New("the address is in a private network that the request does not come from")
		}
	}
	return nil
}

func (p *Peer) dialBack(caller protocol.PeerID, origin netip.Addr, address string, skipsHandshake bool) error {
	ctx, cancel := context.WithTimeout(p.lifetime, reachability.DialBackTimeout)
	defer cancel()
	if err := checkDialBackScope(ctx, origin, address); err != nil {
		return err
	}
	if skipsHandshake {
		return p.host.Endpoint.ProbePort(ctx, address)
	}
	return p.host.Endpoint.Probe(ctx, caller, address)
}

// collectObservations passes the answers of the peers that replied to done. It must be called inside an event.
func (p *Peer) collectObservations(done func([]control.Observation)) {
	var observations []control.Observation
	p.runInBackground(func() error {
		for _, observed := range p.reachability.CollectObservations(p.lifetime) {
			observations = append(observations,
				control.Observation{Host: observed.Source.Addr().String(), DialError: observed.DialError, ClockOffset: observed.ClockOffset})
		}
		return nil
	}, func(error) { done(observations) })
}
