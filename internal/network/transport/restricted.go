package transport

import (
	"context"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

// maxRestrictedCount bounds the inbound connections of one expired or revoked ID, which may be in hostile hands.
// A salvage needs one for each of bandwidth.MaxTransferCount handoffs, the control connection, and a few that are opening or closing.
const maxRestrictedCount = 24

// CallRestricted sends one control request to a peer whose certificate may have expired or be revoked, on a
// connection that carries nothing else. The reply is no evidence about custody. It may be a *protocol.Error; see protocol.CastReply.
func (e *Endpoint) CallRestricted(ctx context.Context, peer protocol.PeerID, request protocol.Message) (protocol.Message, error) {
	c, err := e.dialPeer(ctx, getRestrictedTarget(peer))
	if err != nil {
		return nil, wrapPeerError(peer, err)
	}
	return c.callOnce(ctx, request)
}

// CallAddress is CallRestricted for an address that may differ from the directory's.
func (e *Endpoint) CallAddress(ctx context.Context, peer protocol.PeerID, address string, request protocol.Message) (protocol.Message, error) {
	c, err := e.dialAddresses(ctx, getRestrictedTarget(peer), FamilyAny, address)
	if err != nil {
		return nil, wrapPeerError(peer, err)
	}
	return c.callOnce(ctx, request)
}

func getRestrictedTarget(peer protocol.PeerID) identity.Target {
	return identity.Target{Peer: peer, Channel: identity.ChannelControl, AcceptsRestricted: true}
}

// callOnce runs one call on a new control connection, and closes it.
func (c *connection) callOnce(ctx context.Context, request protocol.Message) (protocol.Message, error) {
	defer context.AfterFunc(ctx, func() { _ = c.close(context.Cause(ctx)) })()
	frame, err := appendMessage(nil, &protocol.Envelope{Call: 1, Body: protocol.Payload{Message: request}})
	if err == nil {
		err = c.transmitBytes(frame, controlRecordSize)
	}
	var reply protocol.Envelope
	for err == nil && !reply.IsReply {
		_, err = readFrame(c.tls, &reply)
	}
	if err != nil {
		return nil, wrapPeerError(c.remote.ID, c.close(err))
	}
	_ = c.close(errClosed)
	return reply.Body.Message, nil
}

// checkCallerLimitLocked applies maxRestrictedCount to a new inbound connection. That of a valid ID is limited only once
// three quarters of MaxInboundCount are in use, so that a seized key cannot take the rest from the other callers.
func (e *Endpoint) checkCallerLimitLocked(c *connection) error {
	if c.isOutbound() || !c.remote.IsRestricted() && 4*e.statistics.InboundCount < 3*e.config.MaxInboundCount {
		return nil
	}
	connectionCount := 0
	for other := range e.connections {
		if other.remote.Caller == c.remote.Caller {
			connectionCount++
		}
	}
	if connectionCount >= maxRestrictedCount {
		return protocol.NewError(protocol.CodeOverloaded, "%s is %s and has its limit of %d connections", c.remote.ID, c.remote.Standing, maxRestrictedCount)
	}
	return nil
}

// DrainConnections gracefully closes every connection without a running Stream, so that
// later requests present the current certificate. The caller must call Flush afterwards.
func (e *Endpoint) DrainConnections() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for c := range e.connections {
		if c.evict != nil {
			c.evict()
		}
	}
}
