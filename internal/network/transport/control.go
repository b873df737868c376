package transport

import (
	"bufio"
	"time"

	"custody/internal/protocol"
)

const (
	// controlReadSize is the plaintext read buffer of a control connection. The envelopes in it form one event.
	controlReadSize = 1 << 10
	// drainTimeout bounds each of the two waits of a graceful close: for replies, and for the remote frameGoAway.
	drainTimeout = MaxReplyDelay
)

// controlConnection carries envelopes. It has one goroutine, which reads.
//
// A graceful close loses no message. A side drains the connection by sending its new requests
// elsewhere, and sends frameGoAway once its calls on the connection are answered. A frameGoAway makes the
// other side drain too. Each side answers requests until it has both sent and received a frameGoAway.
type controlConnection struct {
	*connection
	startedAt     time.Time
	lastTrafficAt time.Time // The last arrival or keepalive.
	retainedAt    time.Time // The last call of RetainConnection.
	// arrivalDeadline is when the calls since the last arrival show a splice to be broken. Zero if there are none.
	arrivalDeadline time.Time

	queue          sendQueue
	owedReplyCount int  // Requests that arrived and have no reply yet.
	isFlushing     bool // The connection is in the flush queue, or a goroutine is writing to it.

	drainTimer        *time.Timer // Not nil once the connection is retired.
	hasQueuedGoAway   bool
	hasReceivedGoAway bool
}

func startControlLocked(base *connection) *controlConnection {
	c := &controlConnection{connection: base, startedAt: time.Now(), lastTrafficAt: time.Now()}
	c.evict, c.hasOpenCalls = c.drainLocked, func() bool { return c.queue.callCount+c.owedReplyCount > 0 }
	c.endpoint.startLocked(func() { c.finishReading(c.readFrames()) })
	return c
}

func (c *controlConnection) readFrames() error {
	reader := bufio.NewReaderSize(c.tls, controlReadSize)
	sendReply := c.sendReply
	var envelopes []protocol.Envelope
	for {
		envelopes = append(envelopes, protocol.Envelope{})
		kind, err := readRequestFrame(reader, c.remote.Caller, &envelopes[len(envelopes)-1])
		isMessage := err == nil && kind == frameMessage
		if !isMessage {
			envelopes = envelopes[:len(envelopes)-1]
		}
		if len(envelopes) > 0 && (!isMessage || !hasBufferedFrame(reader)) {
			c.recordArrivals(envelopes)
			c.endpoint.config.Deliver(c.remote, envelopes, sendReply)
			clear(envelopes)
			envelopes = envelopes[:0]
		}
		if err == nil && !isMessage {
			err = c.handleSignal(kind)
		}
		if err != nil {
			return err
		}
	}
}

func (c *controlConnection) recordArrivals(envelopes []protocol.Envelope) {
	c.endpoint.mutex.Lock()
	c.lastUsed = time.Now()
	c.lastTrafficAt, c.arrivalDeadline = c.lastUsed, time.Time{}
	for _, envelope := range envelopes {
		if envelope.IsReply && c.queue.callCount > 0 {
			c.queue.callCount--
		} else if !envelope.IsReply && envelope.Call != 0 {
			c.owedReplyCount++
		}
	}
	isDraining := c.isDraining()
	c.advanceCloseLocked()
	c.endpoint.mutex.Unlock()
	if isDraining {
		c.endpoint.Flush()
	}
}

func (c *controlConnection) handleSignal(kind frameKind) error {
	e := c.endpoint
	defer e.Flush()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case kind == frameGoAway:
		c.hasReceivedGoAway = true
		c.drainLocked()
	case kind != frameServing || c.isOutbound() || c.remote.Role != protocol.RolePeer:
		return newUnexpectedFrameError(kind)
	case !c.isDraining() && !c.remote.IsRestricted():
		e.getLinkLocked(c.remote.ID).adoptLocked(c)
	}
	return nil
}

func (c *controlConnection) sendReply(envelope protocol.Envelope) {
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	c.owedReplyCount = max(c.owedReplyCount-1, 0)
	c.sendLocked(envelope)
}

func (c *controlConnection) sendLocked(envelope protocol.Envelope) {
	if c.closeCause == nil {
		c.endpoint.enqueueLocked(&c.queue, envelope)
		c.scheduleFlushLocked()
	}
}

func (c *controlConnection) sendSignalLocked(kind frameKind) {
	frames := c.queue.getFrames()
	frames.bytes = appendSignal(frames.bytes, kind)
	c.scheduleFlushLocked()
}

func (c *controlConnection) isDraining() bool { return c.drainTimer != nil }

// drainLocked starts or continues the graceful close.
func (c *controlConnection) drainLocked() {
	c.evict = nil
	if !c.isDraining() && c.closeCause == nil {
		c.detachLocked()
		c.drainTimer = time.AfterFunc(drainTimeout, c.handleDrainTimeout)
		c.countRetiringLocked(1)
	}
	c.advanceCloseLocked()
}

func (c *controlConnection) countRetiringLocked(delta int) {
	c.endpoint.retiringCount += delta
	if c.isOutbound() {
		c.endpoint.retiringOutboundCount += delta
	}
}

// detachLocked stops the link from using the connection, and reports whether it did use it.
func (c *controlConnection) detachLocked() bool {
	l := c.endpoint.links[c.remote.ID]
	if l == nil || l.current != c {
		return false
	}
	l.current = nil
	return true
}

func (c *controlConnection) advanceCloseLocked() {
	if c.isDraining() && !c.hasQueuedGoAway && c.queue.callCount == 0 {
		c.hasQueuedGoAway = true
		c.sendSignalLocked(frameGoAway)
	}
	if c.hasQueuedGoAway && c.hasReceivedGoAway && !c.isFlushing {
		c.closeLocked(errClosed)
	}
}

func (c *controlConnection) handleDrainTimeout() {
	defer c.endpoint.Flush()
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	if c.hasQueuedGoAway || c.closeCause != nil {
		c.closeLocked(errClosed)
		return
	}
	c.queue.callCount = 0
	c.drainTimer.Reset(drainTimeout)
	c.advanceCloseLocked()
}

// finishReading closes the connection, and reports a disconnect if requests depended on it.
func (c *controlConnection) finishReading(err error) {
	e := c.endpoint
	e.mutex.Lock()
	c.closeLocked(err)
	if c.isDraining() {
		c.drainTimer.Stop()
		c.countRetiringLocked(-1)
	}
	isBroken := c.detachLocked() || c.queue.callCount > 0
	e.mutex.Unlock()
	if protocol.GetCode(err) == protocol.CodeInvalid {
		e.config.Logger.Warn("control connection closed", "remote_id", c.remote.ID, "error", err)
	}
	if isBroken {
		e.config.ReportDisconnect(c.remote.ID, c.closeCause)
	}
}
