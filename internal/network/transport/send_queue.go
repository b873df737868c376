package transport

import (
	"custody/internal/protocol"
)

// sendQueue holds encoded frames.
type sendQueue struct {
	frames *buffer // Nil while the queue is empty.
	// callCount is the number of requests that entered the queue and have no reply yet.
	callCount int
}

// enqueueLocked encodes the envelope into the queue, or drops it.
func (e *Endpoint) enqueueLocked(queue *sendQueue, envelope protocol.Envelope) {
	frames := queue.getFrames()
	if len(frames.bytes) >= e.config.Shaper.getMaxQueueSize() {
		e.statistics.DroppedCount++
		return
	}
	var err error
	start := len(frames.bytes)
	if frames.bytes, err = appendMessage(frames.bytes, &envelope); err != nil {
		e.statistics.DroppedCount++
		e.config.Logger.Error("message dropped", "message", protocol.GetMessageName(envelope.Body.Message), "error", err)
		return
	}
	countMessage(envelope.Body.Message, len(frames.bytes)-start)
	if envelope.Call != 0 && !envelope.IsReply {
		queue.callCount++
	}
}

func (q *sendQueue) getFrames() *buffer {
	if q.frames == nil {
		q.frames = smallBuffers.acquireBuffer()
	}
	return q.frames
}

func (q *sendQueue) isEmpty() bool { return q.frames == nil || len(q.frames.bytes) == 0 }

// moveFrom appends the contents of source, and empties source.
func (q *sendQueue) moveFrom(source *sendQueue) {
	if !source.isEmpty() {
		frames := q.getFrames()
		frames.bytes = append(frames.bytes, source.frames.bytes...)
		q.callCount += source.callCount
	}
	source.frames.releaseBuffer()
	*source = sendQueue{}
}
