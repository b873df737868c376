package transport

import (
	"maps"
	"slices"
	"time"

	"custody/internal/protocol"
)

// sweepsPerIdleTimeout sets the precision of idle expiry. One timer serves all connections.
const sweepsPerIdleTimeout = 4

// retainedIdleTimeoutCount idle timeouts cover the default epoch, for which a dialler may retain a control connection.
const retainedIdleTimeoutCount = 11

// enforceOutboundLimitLocked evicts the least recently used outbound connections above the limit.
func (e *Endpoint) enforceOutboundLimitLocked() {
	for e.statistics.OutboundCount-e.retiringOutboundCount > e.config.MaxOutboundCount {
		var oldest *connection
		for c := range e.connections {
			if c.isOutbound() && c.evict != nil && (oldest == nil || c.lastUsed.Before(oldest.lastUsed)) {
				oldest = c
			}
		}
		if oldest == nil {
			return
		}
		oldest.evict()
	}
}

// SetConnectionLimit makes the Endpoint close its least recently used idle connections, inbound too, while it has
// more than limit. Zero removes the limit. A connection is idle if it has no running Stream, no unanswered call,
// and no traffic for MinIdlePeriod. The caller must call Flush afterwards.
func (e *Endpoint) SetConnectionLimit(limit int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if limit != e.connectionLimit {
		e.connectionLimit = limit
		e.enforceConnectionLimitLocked()
	}
}

func (e *Endpoint) enforceConnectionLimitLocked() {
	excessCount := len(e.connections) - e.retiringCount - e.connectionLimit
	if e.connectionLimit == 0 || excessCount <= 0 {
		return
	}
	idle := e.listIdleConnectionsLocked()
	for _, c := range idle[:min(excessCount, len(idle))] {
		c.evict()
	}
	if excessCount > len(idle) && e.limitTimer == nil {
		e.limitTimer = time.AfterFunc(e.config.MinIdlePeriod, func() {
			defer e.Flush()
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.limitTimer = nil
			e.enforceConnectionLimitLocked()
		})
	}
}

// listIdleConnectionsLocked returns the least recently used connection first.
func (e *Endpoint) listIdleConnectionsLocked() []*connection {
	idle, now := make([]*connection, 0, len(e.connections)), time.Now()
	for c := range e.connections {
		if c.evict != nil && now.Sub(c.lastUsed) >= e.config.MinIdlePeriod && (c.hasOpenCalls == nil || !c.hasOpenCalls()) {
			idle = append(idle, c)
		}
	}
	slices.SortFunc(idle, func(left, right *connection) int { return left.lastUsed.Compare(right.lastUsed) })
	return idle
}

func (e *Endpoint) scheduleSweepLocked() {
	if e.sweepTimer == nil && e.lifetime.Err() == nil && len(e.connections)+len(e.links) > 0 {
		e.sweepTimer = time.AfterFunc(e.config.IdleTimeout/sweepsPerIdleTimeout, e.sweepIdleConnections)
	}
}

func (e *Endpoint) sweepIdleConnections() {
	defer e.Flush()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Now()
	for c := range e.connections {
		if c.remote.Standing != protocol.CredentialRevoked && c.hasRemoteExpired(now) != c.remote.IsRestricted() {
			c.closeLocked(protocol.NewError(protocol.CodeUnreachable, "the certificate of %s has expired, or the clock was set back", c.remote.ID))
		} else if c.evict != nil && now.Sub(c.lastUsed) >= c.getIdleTimeout() {
			c.evict()
		}
	}
	maps.DeleteFunc(e.links, func(_ protocol.PeerID, l *link) bool { return l.isUnused(now) })
	e.sweepTimer = nil
	e.scheduleSweepLocked()
}

// getIdleTimeout is longer for the acceptor, so that the dialler closes first unless it has vanished.
func (c *connection) getIdleTimeout() time.Duration {
	switch timeout := c.endpoint.config.IdleTimeout; {
	case c.isOutbound():
		return timeout
	case c.hasOpenCalls == nil:
		return 2 * timeout
	default:
		return retainedIdleTimeoutCount * timeout
	}
}
