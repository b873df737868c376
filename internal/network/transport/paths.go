package transport

import (
	"context"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

var errNoAddress = protocol.NewError(protocol.CodeUnreachable, "the directory has no address for the peer")

// connectByAnyPath prefers a direct connection, then one that a relay only arranges, and last one that it carries.
func (e *Endpoint) connectByAnyPath(ctx context.Context, target identity.Target) (*connection, error) {
	record := e.config.GetRecord(target.Peer)
	var paths []attempt[*connection]
	if len(listDirectAddresses(record)) > 0 {
		paths = append(paths, func(ctx context.Context) (*connection, error) { return e.connectDirectly(ctx, target) })
	}
	if record.Reachability.IsOutboundOnly {
		connect := e.chooseIndirectPath(target, record)
		for _, relay := range record.Reachability.Relays {
			if relay != 0 && connect != nil {
				paths = append(paths, func(ctx context.Context) (*connection, error) { return connect(ctx, target, relay) })
			}
		}
	}
	switch {
	case len(paths) > 0:
		return raceAttempts(ctx, paths, e.config.NextPathDelay, func(c *connection) { _ = c.close(errClosed) })
	case record.Reachability.IsOutboundOnly:
		return nil, protocol.NewError(protocol.CodeUnreachable, "the peer cannot be dialled, and no relay can arrange this connection")
	default:
		return nil, errNoAddress
	}
}

// chooseIndirectPath returns nil if there is no way for a handoff, which never passes through a relay.
func (e *Endpoint) chooseIndirectPath(target identity.Target, record protocol.PeerRecord) func(context.Context, identity.Target, protocol.PeerID) (*connection, error) {
	e.mutex.Lock()
	isServing := e.listener != nil
	e.mutex.Unlock()
	if !isServing {
		return e.connectThroughRelay
	}
	switch self := e.config.GetRecord(e.config.Identity.ID); {
	case !self.Reachability.IsOutboundOnly:
		return e.connectByReversal
	case target.Channel != identity.ChannelData:
		return e.connectThroughRelay
	case protocol.CanOpenSimultaneously(self, record):
		return e.connectBySimultaneousOpen
	default:
		return nil
	}
}

// indirectRoute is the route of every connection to an outbound-only peer.
const indirectRoute = "an outbound-only peer"

// getGroupConfig returns a name for the way to a peer, which changes when earlier connections and failures no longer count.
func getGroupConfig(record protocol.PeerRecord) string {
	if record.Reachability.IsOutboundOnly {
		return indirectRoute
	}
	return record.Address
}

func listDirectAddresses(record protocol.PeerRecord) (addresses []string) {
	if record.Address != "" && !record.Reachability.IsOutboundOnly {
		addresses = append(addresses, record.Address)
	}
	if second := record.Reachability.SecondAddress; second != "" {
		addresses = append(addresses, second)
	}
	return addresses
}
