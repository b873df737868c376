package transport

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// An MTU black hole is a router that drops large packets without an ICMP message. Every dial tests for one, because
// a ClientHello needs one full-size segment and one small one.

const (
	// reducedSegmentSize fits the minimum MTU of IPv6.
	reducedSegmentSize   = 1200
	segmentLimitDuration = 30 * time.Minute
	// blackHoleHostCount hosts must show the loss, which excludes that the black hole is at their end.
	blackHoleHostCount = 3
	// minBlackHoleDuration allows several retransmissions.
	minBlackHoleDuration = 2 * time.Second
	// minSuspicionInterval separates two calls of requestDials.
	minSuspicionInterval = time.Minute
)

// segmentLimit is the state of the detection. All but isActive belongs to the Endpoint's mutex.
type segmentLimit struct {
	isActive      atomic.Bool
	lastSuccessAt time.Time    // Of an outbound handshake.
	failedHosts   []netip.Addr // Of the handshakes that began after lastSuccessAt, and lost only their full-size segment.
	suspectedAt   time.Time
	requestDials  func() // Nil before SetBlackHoleObserver.
}

// SetBlackHoleObserver registers requestDials, which must cause dials to blackHoleHostCount peers, and must neither block nor call the Endpoint.
func (e *Endpoint) SetBlackHoleObserver(requestDials func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.segmentLimit.requestDials = requestDials
}

// HasSegmentLimit reports whether new connections use reducedSegmentSize because of an MTU black hole.
func (e *Endpoint) HasSegmentLimit() bool { return e.segmentLimit.isActive.Load() }

// recordHandshake takes the socket of a successful outbound handshake.
func (e *Endpoint) recordHandshake(s *socket) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if s.raw != nil {
		e.segmentLimit.lastSuccessAt, e.segmentLimit.failedHosts = time.Now(), nil
	}
}

// detectBlackHole takes the closed socket of a failed handshake. An inbound one may come from anyone, so it only causes dials.
func (e *Endpoint) detectBlackHole(s *socket, startedAt time.Time, isOutbound bool) {
	if !s.hasLostFirstSegment.Load() || time.Since(startedAt) < minBlackHoleDuration {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	limit, host := &e.segmentLimit, getRemoteAddress(s).Addr()
	if e.HasSegmentLimit() || limit.lastSuccessAt.After(startedAt) {
		return
	}
	if isOutbound && !slices.Contains(limit.failedHosts, host) {
		limit.failedHosts = append(limit.failedHosts, host)
	}
	if len(limit.failedHosts) == blackHoleHostCount {
		limit.failedHosts = nil
		e.startSegmentLimitLocked()
	} else if limit.requestDials != nil && time.Since(limit.suspectedAt) > minSuspicionInterval {
		limit.suspectedAt = time.Now()
		limit.requestDials()
	}
}

// startSegmentLimitLocked closes the connections with larger segments, because their size is fixed by the SYN.
func (e *Endpoint) startSegmentLimitLocked() {
	e.config.Logger.Warn("the network drops packets of the interface's MTU", "segment_size", reducedSegmentSize, "duration", segmentLimitDuration)
	var listener syscall.RawConn
	if conn, isServing := e.listener.(syscall.Conn); isServing {
		listener, _ = conn.SyscallConn() // It fails only for a nil listener.
	}
	e.segmentLimit.isActive.Store(true)
	setSegmentSize(listener, reducedSegmentSize)
	time.AfterFunc(segmentLimitDuration, func() {
		setSegmentSize(listener, 0)
		e.segmentLimit.isActive.Store(false)
	})
	for c := range e.connections {
		if c.socket.getSegmentSize() > reducedSegmentSize {
			c.closeLocked(errClosed)
		}
	}
}

// applySegmentLimit is a net.Dialer.Control.
func (e *Endpoint) applySegmentLimit(_, _ string, raw syscall.RawConn) error {
	if e.HasSegmentLimit() {
		setSegmentSize(raw, reducedSegmentSize)
	}
	return nil
}
