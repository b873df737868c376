package stream

import (
	"io"

	"custody/internal/protocol"
)

// Batch is an outgoing transfer.
type Batch struct {
	Header *protocol.StreamHeader
	// WriteObject writes the bytes of Header.Labels[index] to destination. It is called in index
	// order. If it fails, even midway, the object is skipped and the batch continues.
	WriteObject func(destination io.Writer, index int) error
	OnWrite     func(byteCount int) // Optional. Runs whenever the connection has accepted object bytes.
	OnLastByte  func()              // Optional. Runs after the last object is written, before the wait for the reply.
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

// SendBatch streams a batch and waits for the receiver's reply.
// If the receiver refuses, even before the batch is sent, the error is the receiver's.
func SendBatch(exchange Exchange, batch Batch) (result BatchResult, err error) {
	defer exchange.Close()
	if err := exchange.WriteMessage(batch.Header); err != nil {
		return result, err
	}
	writer, bodies := bodyWriter{output: exchange, onWrite: batch.OnWrite}, listBodies(batch.Header)
	for index := 0; index < len(bodies) && writer.err == nil; index++ {
		source := func(destination io.Writer) error { return batch.WriteObject(destination, index) }
		if err := writer.writeBody(bodies[index].Size, source); err != nil {
			result.Skipped = append(result.Skipped, SkippedObject{Index: index, Err: err})
		}
	}
	if writer.err == nil && batch.OnLastByte != nil {
		batch.OnLastByte()
	}
	// A write fails when the receiver refuses and closes, so its reply is read even then.
	result.Outcome, result.Rejected, err = readBatchReply(exchange, len(batch.Header.Labels))
	if err == nil {
		exchange.Release()
	}
	return result, err
}

func readBatchReply(exchange Exchange, objectCount int) (outcome *protocol.Outcome, rejected []int, err error) {
	message, err := exchange.ReadMessage()
	if rejection, isRejection := message.(*protocol.RejectedObjects); isRejection {
		for _, index := range rejection.Indexes {
			if index < 0 || index >= objectCount {
				return nil, nil, protocol.NewError(protocol.CodeInvalid, "rejected index is %d, expected 0 to %d", index, objectCount-1)
			}
		}
		rejected = rejection.Indexes
		message, err = exchange.ReadMessage()
	}
	outcome, err = protocol.CastReply[*protocol.Outcome](message, err)
	return outcome, rejected, err
}
