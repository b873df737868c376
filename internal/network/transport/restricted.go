package transport

import (
	"context"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

// maxRestrictedCount bounds the inbound connections of one expired or revoked ID, which may be in hostile hands.
const maxRestrictedCount = 16

// CallRestricted sends one control request to a peer whose certificate may have expired or be revoked, on a
// connection that carries nothing else. The reply is no evidence about custody. It may be a *protocol.Error; see protocol.CastReply.
func (e *Endpoint) CallRestricted(ctx context.Context, peer protocol.PeerID, request protocol.Message) (protocol.Message, error) {
	return e.CallAddress(ctx, peer, e.config.ResolveAddress(peer), request)
}

// CallAddress is CallRestricted for an address that may differ from the directory's.
func (e *Endpoint) CallAddress(ctx context.Context, peer protocol.PeerID, address string, request protocol.Message) (protocol.Message, error) {
	frame, err := appendMessage(nil, &protocol.Envelope{Call: 1, Body: protocol.Payload{Message: request}})
	if err != nil {
		return nil, err
	}
	target := identity.Target{Peer: peer, Channel: identity.ChannelControl, AcceptsRestricted: true}
	c, err := e.dialAddress(ctx, target, func() string { return address })
	if err != nil {
		return nil, wrapPeerError(peer, err)
	}
	defer context.AfterFunc(ctx, func() { _ = c.close(context.Cause(ctx)) })()
	var reply protocol.Envelope
	for err = c.transmitBytes(frame, controlRecordSize); err == nil && !reply.IsReply; {
		_, err = readFrame(c.tls, &reply)
	}
	if err != nil {
		return nil, wrapPeerError(peer, c.close(err))
	}
	_ = c.close(errClosed)
	return reply.Body.Message, nil
}

func (e *Endpoint) checkRestrictedLimitLocked(c *connection) error {
	if !c.remote.IsRestricted() || c.isOutbound() {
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

// RetireConnections gracefully closes every connection without a running Stream, so that
// later requests present the current certificate. The caller must call Flush afterwards.
func (e *Endpoint) RetireConnections() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for c := range e.connections {
		if c.evict != nil {
			c.evict()
		}
	}
}
