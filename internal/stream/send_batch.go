package stream

import (
	"context"
	"fmt"
	"io"
	"time"

	"custody/internal/protocol"
)

// replyTimeoutFactor scales the stall timeout for a reply, for which socket
// buffers must drain, and the answering peer must consult its disk and a witness group.
const replyTimeoutFactor = 2

// Batch is an outgoing transfer.
type Batch struct {
	Header *protocol.StreamHeader
	// WriteObject writes the bytes of Header.Labels[index] to destination. It is called in index
	// order. If it fails, even midway, the object is skipped and the batch continues.
	WriteObject func(destination io.Writer, index int) error
	Pace        Pacer               // Optional.
	OnWrite     func(byteCount int) // Optional. Runs after each write to the socket.
}

// SkippedObject is an object of a Batch whose source failed.
type SkippedObject struct {
	Index int
	Err   error
}

// BatchResult reports a transfer. Skipped and Rejected are valid even if the transfer failed.
type BatchResult struct {
	Outcome  *protocol.Outcome // Nil if the transfer failed.
	Skipped  []SkippedObject
	Rejected []int // Indexes of the objects that were sent whole and failed the receiver's digest check.
}

type batchReply struct {
	outcome  *protocol.Outcome
	rejected []int
	err      error
	isFinal  bool // Whether the receiver's final message arrived.
}

// SendBatch streams a batch and waits for the receiver's reply. If the receiver
// refuses, it stops sending at once and returns the receiver's Error.
func (c *Conn) SendBatch(ctx context.Context, batch Batch) (BatchResult, error) {
	defer c.watchContext(ctx)()
	c.isBusy = true
	c.setDeadline(c.socket.SetReadDeadline, time.Time{})
	writeCtx, cancelWrites := context.WithCancel(ctx)
	defer cancelWrites()
	stopInterrupt := context.AfterFunc(writeCtx, c.interrupt)
	replies := make(chan batchReply, 1)
	go func() {
		reply := c.readBatchReply(len(batch.Header.Labels))
		replies <- reply
		if reply.err != nil {
			cancelWrites()
		}
	}()

	skipped, writeErr := c.writeBatch(writeCtx, batch)
	if !stopInterrupt() || writeErr != nil {
		c.interrupt()
	}
	c.setReadTimeout(replyTimeoutFactor * c.stallTimeout)
	reply := <-replies
	c.isBusy = false
	result := BatchResult{Outcome: reply.outcome, Skipped: skipped, Rejected: reply.rejected}
	if !reply.isFinal && ctx.Err() != nil {
		return result, fmt.Errorf("%w: %w", reply.err, context.Cause(ctx))
	}
	return result, reply.err
}

func (c *Conn) writeBatch(ctx context.Context, batch Batch) (skipped []SkippedObject, err error) {
	writer := c.newBodyWriter(ctx, batch.Header, batch.Pace)
	writer.onWrite = batch.OnWrite
	defer writer.releaseBuffer()
	for index := 0; index < len(batch.Header.Labels) && writer.err == nil; index++ {
		source := func(destination io.Writer) error { return batch.WriteObject(destination, index) }
		if err := writer.writeBody(batch.Header.Labels[index].Size, source); err != nil {
			skipped = append(skipped, SkippedObject{Index: index, Err: err})
		}
	}
	return skipped, writer.flush()
}

func (c *Conn) readBatchReply(objectCount int) (reply batchReply) {
	message, err := c.readMessage()
	if rejection, isRejection := message.(*protocol.RejectedObjects); isRejection {
		for _, index := range rejection.Indexes {
			if index < 0 || index >= objectCount {
				return batchReply{err: c.rejectInput("rejected index is %d, expected less than %d", index, objectCount)}
			}
		}
		reply.rejected = rejection.Indexes
		message, err = c.readMessage()
	}
	reply.isFinal = err == nil
	reply.outcome, reply.err = protocol.CastReply[*protocol.Outcome](message, err)
	return reply
}
