package transport

import (
	"context"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

const (
	// simultaneousDialPeriod is the age up to which a connection may result from the two sides dialling at once.
	simultaneousDialPeriod = 2 * time.Second
	// retainedKeepAliveDelay is the idle time after which a retained connection carries a Ping.
	// With the pause between two calls of RetainConnection, it stays below a router's idle timeout of 4 minutes.
	retainedKeepAliveDelay = 3 * time.Minute
)

// link is the control path to one peer.
type link struct {
	current    *controlConnection // Carries new requests. Nil if there is no connection.
	queue      sendQueue          // Envelopes that wait for a connection.
	isDialling bool
	failure    dialFailure
	offers     []queuedOffer // Those that need a data connection. The first is being sent.
}

// dialFailure is the backoff state after a failed dial.
type dialFailure struct {
	cause        error
	address      string
	reachability protocol.Reachability
	count        int
	retryAt      time.Time
	lackedRelay  bool // See lacksHairpinRelay. The first connection then ends the backoff.
}

func (l *link) isUnused(now time.Time) bool {
	return l.current == nil && !l.isDialling && len(l.offers) == 0 && now.Sub(l.failure.retryAt) > RedialBackoff.Max
}

// provesDirectPath reports whether an answer on the link would show that a handoff can connect too.
func (l *link) provesDirectPath() bool {
	return l.current != nil && !l.current.isRelayed() || l.current == nil && l.isDialling
}

// Send queues an envelope for a peer, and dials if there is no connection. It never blocks.
// The caller must call Flush afterwards. An envelope that meets a full queue is dropped.
func (e *Endpoint) Send(peer protocol.PeerID, envelope protocol.Envelope) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	l := e.getLinkLocked(peer)
	if l.applyReusePeriodLocked(envelope.Body.Message); !l.provesDirectPath() && IsHandoffOffer(envelope.Body.Message) {
		e.queueOfferLocked(peer, l, envelope)
	} else {
		e.sendOnLinkLocked(peer, l, envelope)
	}
}

// IsConnected implements reactor.Network.
func (e *Endpoint) IsConnected(peer protocol.PeerID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.links[peer] != nil && e.links[peer].current != nil
}

// RetainConnection implements reactor.Network. A Ping without a reply keeps the connection in the tables of routers.
// TCP keepalive cannot serve: RetransmissionTimeout would close the connection after one lost probe.
func (e *Endpoint) RetainConnection(peer protocol.PeerID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	l := e.links[peer]
	if l == nil || l.current == nil {
		return
	}
	c := l.current
	c.lastUsed = time.Now()
	c.retainedAt = c.lastUsed
	if c.lastUsed.Sub(c.lastTrafficAt) >= retainedKeepAliveDelay {
		c.lastTrafficAt = c.lastUsed
		c.sendLocked(protocol.Envelope{Body: protocol.Payload{Message: &protocol.Ping{}}})
	}
}

func (e *Endpoint) sendOnLinkLocked(peer protocol.PeerID, l *link, envelope protocol.Envelope) {
	if l.current != nil && l.current.isRelayed() {
		l.current.checkSpliceLocked(envelope)
	}
	if l.current != nil {
		l.current.sendLocked(envelope)
		return
	}
	e.enqueueLocked(&l.queue, envelope)
	if !l.isDialling {
		l.isDialling = true
		ctx, failure := addDialCause(e.lifetime, envelope.Body.Message), l.failure
		e.startLocked(func() { e.connectLink(ctx, peer, l, failure) })
	}
}

// checkSpliceLocked runs before envelope is sent. It drains c if nothing has arrived since a call, for its timeout and for StallTimeout.
// RetransmissionTimeout cannot detect the failure of the remote leg, because the relay acknowledges the bytes.
func (c *controlConnection) checkSpliceLocked(envelope protocol.Envelope) {
	now := time.Now()
	if !c.arrivalDeadline.IsZero() && !now.Before(c.arrivalDeadline) {
		c.drainLocked()
	} else if envelope.Call != 0 {
		deadline := now.Add(max(envelope.Timeout, c.endpoint.config.StallTimeout))
		if c.arrivalDeadline.IsZero() || deadline.Before(c.arrivalDeadline) {
			c.arrivalDeadline = deadline
		}
	}
}

func (e *Endpoint) getLinkLocked(peer protocol.PeerID) *link {
	l := e.links[peer]
	if l == nil {
		l = &link{}
		e.links[peer] = l
		e.scheduleSweepLocked()
	}
	return l
}

// connectLink dials the peer, or fails at once during the backoff after the previous failure.
func (e *Endpoint) connectLink(ctx context.Context, peer protocol.PeerID, l *link, failure dialFailure) {
	if record := e.config.GetRecord(peer); record.Address != failure.address || record.Reachability != failure.reachability {
		failure = dialFailure{address: record.Address, reachability: record.Reachability}
	}
	if lacksRelay := e.lacksHairpinRelay(); time.Now().After(failure.retryAt) || failure.lackedRelay && !lacksRelay {
		c, err := e.dialPeer(ctx, identity.Target{Peer: peer, Channel: identity.ChannelControl})
		if err == nil {
			e.finishDial(l, c)
			return
		}
		failure.cause, failure.lackedRelay = err, lacksRelay
		failure.retryAt = time.Now().Add(RedialBackoff.GetDelay(failure.count))
		failure.count++
	}
	e.mutex.Lock()
	// The peer may have connected in the meantime, and then has received the queue.
	isDisconnected := l.current == nil
	l.isDialling, l.failure, l.queue = false, failure, sendQueue{}
	e.mutex.Unlock()
	if isDisconnected {
		e.config.ReportDisconnect(peer, failure.cause)
	}
}

func (e *Endpoint) finishDial(l *link, c *connection) {
	defer e.Flush()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	l.isDialling = false
	control := startControlLocked(c)
	if e.listener != nil {
		control.sendSignalLocked(frameServing)
	}
	l.adoptLocked(control)
}

// adoptLocked makes c carry the link's requests, and drains the connection that is then redundant.
func (l *link) adoptLocked(c *controlConnection) {
	previous := l.current
	if previous != nil && previous.isPreferredTo(c) {
		c.drainLocked()
		return
	}
	if previous != nil {
		previous.drainLocked()
	}
	l.current, l.failure = c, dialFailure{}
	c.queue.moveFrom(&l.queue)
	c.scheduleFlushLocked()
}

// isPreferredTo makes both sides of a simultaneous dial keep the connection that the lower ID dialled.
// In any other case the newer connection wins, because its dialler has lost the older one.
func (c *controlConnection) isPreferredTo(newer *controlConnection) bool {
	isSimultaneous := c.isOutbound() != newer.isOutbound() && time.Since(c.startedAt) < simultaneousDialPeriod
	return isSimultaneous && c.isOutbound() == (c.endpoint.config.Identity.ID < c.remote.ID)
}
