package transport

import (
	"maps"
	"time"

	"custody/internal/protocol"
)

// sweepsPerIdleTimeout sets the precision of idle expiry. One timer serves all connections.
const sweepsPerIdleTimeout = 4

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
		timeout := e.config.IdleTimeout
		if !c.isOutbound() {
			timeout = e.getInboundIdleTimeout()
		}
		if c.evict != nil && now.Sub(c.lastUsed) >= timeout {
			c.evict()
		}
	}
	maps.DeleteFunc(e.links, func(_ protocol.PeerID, l *link) bool { return l.isUnused(now) })
	e.sweepTimer = nil
	e.scheduleSweepLocked()
}

// getInboundIdleTimeout exceeds the idle timeout of the dialler, which therefore closes first unless it has vanished.
func (e *Endpoint) getInboundIdleTimeout() time.Duration { return 2 * e.config.IdleTimeout }
