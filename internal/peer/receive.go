package peer

import (
	"cmp"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"custody/internal/network/stream"
	"custody/internal/network/transport"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
)

// interruptTimeout is how long an interrupted transfer may wait for input before its connection is closed without a reply.
const interruptTimeout = time.Second

var errInterrupted = errors.New("the transfer was interrupted")

// interruptibleExchange fails every read after an interruption, but can still send the reply.
type interruptibleExchange struct {
	*transport.Stream
	isInterrupted atomic.Bool
}

func (e *interruptibleExchange) Read(destination []byte) (int, error) {
	if e.isInterrupted.Load() {
		return 0, errInterrupted
	}
	return e.Stream.Read(destination)
}

// batchSteps stores one transfer. The holder's calls queue steps, which one goroutine runs.
type batchSteps struct {
	peer       *Peer
	steps      chan func()            // Never full: the holder requests a step only after the previous one has reported.
	writer     *blobstore.BatchWriter // Nil until a step has reserved space.
	isFinished bool
}

func (p *Peer) newBatchSteps() batchSteps { return batchSteps{peer: p, steps: make(chan func(), 1)} }

// runSteps returns after the last step, or when the peer stops. It frees the batch unless its keys were written.
func (b *batchSteps) runSteps() {
	for !b.isFinished {
		select {
		case runStep := <-b.steps:
			runStep()
		case <-b.peer.host.GetStopSignal():
			b.isFinished = true
		}
	}
	if b.writer != nil {
		b.writer.Discard()
	}
}

func (b *batchSteps) WriteKeys(history protocol.TimelineID, done func(error)) {
	b.steps <- func() {
		b.writer.SetHistory(history)
		err := b.writer.WriteKeys(protocol.NewTimestamp(time.Now()))
		if err == nil {
			// Writes to files that were removed succeed, but must not be committed.
			err = b.peer.checkDisk()
		}
		b.peer.host.Run(func() { done(b.peer.handleWriteResult(err)) })
	}
}

// incomingTransfer implements holder.IncomingStream, on the goroutine of its connection.
type incomingTransfer struct {
	batchSteps
	header   *protocol.StreamHeader
	exchange *interruptibleExchange
	input    *stream.BatchReader
	rejected []int
}

func (p *Peer) receiveTransfer(exchange *transport.Stream, header *protocol.StreamHeader) {
	if header.AcceptsProgressReports {
		exchange.EnableProgressReports()
	}
	t := &incomingTransfer{batchSteps: p.newBatchSteps(), header: header, exchange: &interruptibleExchange{Stream: exchange}}
	t.input = stream.ReceiveBatch(t.exchange, header)
	if p.limitMonitor.limits.AllowsPadding(header.PaddingSize) {
		p.host.Run(func() { p.node.Holder.Receiver.AcceptStream(exchange.GetRemote().Caller, header, t) })
	} else {
		t.Finish(protocol.NewError(protocol.CodeIneligible, "the monthly traffic of peer %s is too low for %d bytes of padding", p.GetID(), header.PaddingSize))
	}
	t.runSteps()
}

func (t *incomingTransfer) ReceiveBytes(done func([]protocol.Label, error)) {
	var objectBytes int64
	for index := range t.header.Labels {
		objectBytes += t.header.Labels[index].Size
	}
	t.peer.limitMonitor.unallocatedBytes.Add(objectBytes)
	t.steps <- func() {
		verified, err := t.receiveObjects(objectBytes)
		t.peer.host.Run(func() { done(verified, t.peer.handleWriteResult(err)) })
	}
}

func (t *incomingTransfer) Interrupt() {
	if !t.exchange.isInterrupted.Swap(true) {
		time.AfterFunc(interruptTimeout, t.exchange.Close)
	}
}

func (t *incomingTransfer) ReportProgress(done func()) {
	t.steps <- func() {
		if t.header.AcceptsProgressReports {
			t.exchange.SendProgressReport()
		}
		t.peer.host.Run(done)
	}
}

func (t *incomingTransfer) Finish(reply protocol.Message) {
	t.steps <- func() {
		t.isFinished = true
		t.input.Finish(reply, t.rejected)
	}
}

func (t *incomingTransfer) receiveObjects(objectBytes int64) (verified []protocol.Label, err error) {
	t.exchange.ExpectBytes(max(t.header.PaddingSize, 0) + objectBytes)
	defer t.exchange.ExpectBytes(0)
	if t.header.PaddingSize > 0 {
		t.peer.limitMonitor.unallocatedBytes.Add(-objectBytes)
		_, err := io.Copy(io.Discard, t.input.NextObject())
		return nil, err
	}
	t.writer, err = t.peer.disk.store.CreateBatch(t.header.Group, t.header.Transfer, t.header.Labels)
	if t.peer.limitMonitor.unallocatedBytes.Add(-objectBytes); err != nil {
		return nil, err
	}
	for index := range t.header.Labels {
		writeErr := t.writer.WriteObject(index, t.input.NextObject())
		if errors.Is(writeErr, blobstore.ErrDigestMismatch) {
			t.rejected = append(t.rejected, index)
		} else if writeErr != nil && !errors.Is(writeErr, stream.ErrAborted) {
			return t.keepArrivedObjects(index, writeErr)
		}
	}
	return t.writer.SyncBytes()
}

// keepArrivedObjects makes the first arrivedCount objects of a stream that failed with cause durable.
func (t *incomingTransfer) keepArrivedObjects(arrivedCount int, cause error) ([]protocol.Label, error) {
	if arrivedCount == 0 || t.exchange.isInterrupted.Load() {
		return nil, cause
	}
	verified, err := t.writer.SyncBytes()
	return verified, cmp.Or(err, cause)
}
