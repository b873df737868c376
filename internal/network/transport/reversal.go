package transport

import (
	"context"
	"io"
	"slices"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

// In a reversal the outbound-only peer dials the caller with identity.ChannelReversed. The caller answers
// with one byte, the channel that it needs. From then on each side acts as if the caller had dialled.

func (e *Endpoint) connectByReversal(ctx context.Context, target identity.Target, relay protocol.PeerID) (c *connection, err error) {
	arrival := make(chan *connection, 1)
	e.mutex.Lock()
	e.reversalWaiters[target.Peer] = append(e.reversalWaiters[target.Peer], arrival)
	e.mutex.Unlock()
	defer e.removeReversalWaiter(target.Peer, arrival)
	if err := e.requestIntroduction(ctx, relay, &protocol.Introduce{Target: target.Peer}); err != nil {
		return nil, err
	}
	select {
	case c = <-arrival:
	case <-ctx.Done():
		return nil, protocol.NewError(protocol.CodeUnreachable, "the peer did not connect back at the request of relay %s", relay)
	}
	if c.remote.IsRestricted() && !target.AcceptsRestricted {
		return nil, c.close(protocol.NewError(protocol.CodeUnreachable, "the certificate of %s is %s", target.Peer, c.remote.Standing))
	}
	c.socket.setRetransmissionTimeout(RetransmissionTimeout)
	if err := c.transmitBytes([]byte{byte(target.Channel)}, maxRecordSize); err != nil {
		return nil, c.close(err)
	}
	return c, nil
}

func (e *Endpoint) removeReversalWaiter(peer protocol.PeerID, arrival chan *connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.removeReversalWaiterLocked(peer, arrival)
	if len(arrival) > 0 {
		// Connections are interchangeable, so this one may be the answer to another waiter's request.
		e.passToReversalWaiterLocked(<-arrival)
	}
}

func (e *Endpoint) removeReversalWaiterLocked(peer protocol.PeerID, arrival chan *connection) {
	e.reversalWaiters[peer] = slices.DeleteFunc(e.reversalWaiters[peer], func(other chan *connection) bool { return other == arrival })
	if len(e.reversalWaiters[peer]) == 0 {
		delete(e.reversalWaiters, peer)
	}
}

// acceptReversalLocked turns an accepted connection into an outbound one.
func (e *Endpoint) acceptReversalLocked(c *connection) {
	if c.closeCause == nil {
		c.dialledAddress = indirectRoute
		e.statistics.InboundCount--
		e.statistics.OutboundCount++
		e.passToReversalWaiterLocked(c)
	}
}

func (e *Endpoint) passToReversalWaiterLocked(c *connection) {
	if len(e.reversalWaiters[c.remote.ID]) == 0 {
		c.closeLocked(errClosed)
		return
	}
	arrival := e.reversalWaiters[c.remote.ID][0]
	e.removeReversalWaiterLocked(c.remote.ID, arrival)
	arrival <- c
}

// reverseConnection dials a caller, and serves the connection as an inbound one.
func (e *Endpoint) reverseConnection(ctx context.Context, caller protocol.PeerID) error {
	ctx, cancel := context.WithTimeout(ctx, e.config.DialTimeout)
	defer cancel()
	// The request shows that the caller is dialable, which this peer's directory may not yet say.
	record := e.config.GetRecord(caller)
	record.Reachability.IsOutboundOnly = false
	c, err := e.dialAddresses(ctx, identity.Target{Peer: caller, Channel: identity.ChannelReversed}, FamilyAny, listDirectAddresses(record)...)
	if err != nil {
		return err
	}
	var channel [1]byte
	stopClosing := context.AfterFunc(ctx, func() { _ = c.close(errClosed) })
	_, err = io.ReadFull(c.tls, channel[:])
	if stopClosing(); err != nil {
		return c.close(err)
	}
	c.socket.setRetransmissionTimeout(0)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if c.closeCause == nil {
		c.dialledAddress = ""
		e.statistics.OutboundCount--
		e.statistics.InboundCount++
		if err := e.checkCallerLimitLocked(c); err != nil {
			c.closeLocked(err)
			return err
		}
		e.serveChannelLocked(c, identity.Channel(channel[0]))
	}
	return nil
}
