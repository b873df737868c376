package transport

import "time"

// controlRecordSize caps the TLS records of a control connection, because crypto/tls
// retains a receive buffer that fits the largest record of each connection.
const controlRecordSize = 4 << 10

// Flush transmits the queued envelopes, with one system call for each connection. It never waits for the
// network: the caller's goroutine writes what the kernel and the upload limit accept, and a temporary goroutine writes the rest.
func (e *Endpoint) Flush() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// The count is fixed, so that the envelopes of other goroutines cannot delay the caller indefinitely.
	for count := len(e.flushQueue); count > 0 && len(e.flushQueue) > 0; count-- {
		c := e.flushQueue[0]
		e.flushQueue[0] = nil
		e.flushQueue = e.flushQueue[1:]
		c.flushWithoutBlockingLocked()
	}
}

func (c *controlConnection) scheduleFlushLocked() {
	if !c.isFlushing && !c.queue.isEmpty() {
		c.isFlushing = true
		c.endpoint.flushQueue = append(c.endpoint.flushQueue, c)
	}
}

// flushWithoutBlockingLocked releases the mutex while it encrypts and writes.
func (c *controlConnection) flushWithoutBlockingLocked() {
	e := c.endpoint
	frames := c.takeFramesLocked()
	e.mutex.Unlock()
	records, err := c.encryptRecords(frames.bytes, controlRecordSize)
	frames.releaseBuffer()
	var unwritten []byte
	if err == nil {
		unwritten = records.bytes[c.socket.writeWithoutBlocking(records.bytes):]
	}
	e.mutex.Lock()
	if err == nil && (len(unwritten) > 0 || !c.queue.isEmpty()) {
		e.startLocked(func() { c.writeBacklog(records, unwritten) })
		return
	}
	records.releaseBuffer()
	c.finishFlushLocked(err)
}

// writeBacklog writes the unwritten part of records, and then the queue until it is empty.
func (c *controlConnection) writeBacklog(records *buffer, unwritten []byte) {
	e := c.endpoint
	err := c.socket.writeAll(unwritten)
	records.releaseBuffer()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for err == nil && !c.queue.isEmpty() {
		frames := c.takeFramesLocked()
		e.mutex.Unlock()
		err = c.transmitBytes(frames.bytes, controlRecordSize)
		frames.releaseBuffer()
		e.mutex.Lock()
	}
	c.finishFlushLocked(err)
}

func (c *controlConnection) takeFramesLocked() *buffer {
	frames := c.queue.frames
	c.queue.frames, c.lastUsed = nil, time.Now()
	return frames
}

func (c *controlConnection) finishFlushLocked(err error) {
	if err != nil {
		c.closeLocked(err)
		return
	}
	c.isFlushing = false
	if c.hasQueuedGoAway {
		c.advanceCloseLocked()
	}
}
