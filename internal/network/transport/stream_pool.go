package transport

import (
	"context"
	"slices"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

// OpenStream starts an exchange with a peer, on an idle data connection or a new one. The first
// write must be the request, by WriteMessage. The exchange is aborted when ctx ends.
//
// If an idle connection proves stale, the Stream repeats its bytes once on a new
// connection, so a handler may see a request twice.
func (e *Endpoint) OpenStream(ctx context.Context, peer protocol.PeerID) (*Stream, error) {
	c := e.takeIdleConnection(peer, getGroupConfig(e.config.GetRecord(peer)))
	isReused := c != nil
	if !isReused {
		var err error
		if c, err = e.dialData(ctx, peer); err != nil {
			return nil, err
		}
	}
	stream := newStream(ctx, c)
	stream.mayBeStale = isReused
	return stream, nil
}

func (e *Endpoint) dialData(ctx context.Context, peer protocol.PeerID) (*connection, error) {
	c, err := e.dialPeer(ctx, identity.Target{Peer: peer, Channel: identity.ChannelData})
	if err != nil {
		return nil, wrapPeerError(peer, err)
	}
	c.socket.limitUnsentBytes(defaultUnsentSize)
	return c, nil
}

// takeIdleConnection returns the most recently used idle connection to the peer's current address, or nil.
func (e *Endpoint) takeIdleConnection(peer protocol.PeerID, address string) *connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for pool := e.idlePools[peer]; len(pool) > 0; pool = e.idlePools[peer] {
		c := pool[len(pool)-1]
		if c.dialledAddress == address && !c.exceedsReusePeriod() {
			c.evict = nil
			e.removeIdleLocked(c)
			return c
		}
		c.closeLocked(errClosed)
	}
	return nil
}

// addIdleConnection makes a data connection evictable after an exchange. The acceptor may close it
// at any moment until it has read the next frame, because the dialler then repeats that exchange.
func (e *Endpoint) addIdleConnection(c *connection) {
	defer e.Flush()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if c.closeCause != nil {
		return
	}
	c.lastUsed, c.evict = time.Now(), func() { c.closeLocked(errClosed) }
	if c.isOutbound() {
		// The dialler has read the last reply, so no byte is in flight.
		c.evict = func() {
			c.socket.skipShutdown()
			c.closeLocked(errClosed)
		}
		e.idlePools[c.remote.ID] = append(e.idlePools[c.remote.ID], c)
		e.enforceOutboundLimitLocked()
	}
}

// closeIdleSplices makes the retry of an exchange that has failed on a splice dial again, which tries each relay.
// The kernel of a stopped relay keeps its idle splices open.
func (e *Endpoint) closeIdleSplices(failed *connection) {
	if !failed.isRelayed() {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, c := range slices.Clone(e.idlePools[failed.remote.ID]) {
		if c.isRelayed() {
			c.closeLocked(errClosed)
		}
	}
}

func (e *Endpoint) removeIdleLocked(c *connection) {
	pool := slices.DeleteFunc(e.idlePools[c.remote.ID], func(other *connection) bool { return other == c })
	if len(pool) == 0 {
		delete(e.idlePools, c.remote.ID)
	} else {
		e.idlePools[c.remote.ID] = pool
	}
}
