package peer

import (
	"errors"
	"time"

	"custody/internal/network/stream"
	"custody/internal/network/transport"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
)

// incomingTransfer implements holder.IncomingStream. The holder's calls queue
// steps, which the goroutine of the connection runs.
type incomingTransfer struct {
	peer   *Peer
	header *protocol.StreamHeader
	input  *stream.BatchReader
	steps  chan func() // Never full: the holder requests a step only after the previous one has reported.

	writer     *blobstore.BatchWriter // Nil until receiveObjects has reserved space.
	rejected   []int
	isFinished bool
}

func (p *Peer) receiveTransfer(exchange *transport.Stream, header *protocol.StreamHeader) {
	t := &incomingTransfer{peer: p, header: header, input: stream.ReceiveBatch(exchange, header), steps: make(chan func(), 1)}
	defer t.discardBytes()
	p.host.Run(func() { p.node.Holder.AcceptStream(exchange.GetRemote().Caller, header, t) })
	for !t.isFinished {
		select {
		case runStep := <-t.steps:
			runStep()
		case <-p.host.GetStopSignal():
			return
		}
	}
}

func (t *incomingTransfer) ReceiveBytes(done func([]protocol.Label, error)) {
	t.steps <- func() {
		verified, err := t.receiveObjects()
		t.peer.host.Run(func() {
			if errors.Is(err, blobstore.ErrReadBackFailed) {
				t.peer.node.Holder.ReportDamagedWrite()
			}
			done(verified, t.peer.stopIfVanished(err))
		})
	}
}

func (t *incomingTransfer) WriteKeys(done func(error)) {
	t.steps <- func() {
		err := t.writer.WriteKeys(protocol.NewTimestamp(time.Now()))
		if err == nil {
			// Writes to files that were removed succeed, but must not be committed.
			err = t.peer.checkDisk()
		}
		t.peer.host.Run(func() { done(t.peer.stopIfVanished(err)) })
	}
}

func (t *incomingTransfer) Finish(reply protocol.Message) {
	t.steps <- func() {
		t.isFinished = true
		t.input.Finish(reply, t.rejected)
	}
}

func (t *incomingTransfer) receiveObjects() (verified []protocol.Label, err error) {
	if t.writer, err = t.peer.disk.store.CreateBatch(t.header.Group, t.header.Transfer, t.header.Labels); err != nil {
		return nil, err
	}
	for index := range t.header.Labels {
		writeErr := t.writer.WriteObject(index, t.input.NextObject())
		if errors.Is(writeErr, blobstore.ErrDigestMismatch) {
			t.rejected = append(t.rejected, index)
		} else if writeErr != nil && !errors.Is(writeErr, stream.ErrAborted) {
			return nil, writeErr
		}
	}
	return t.writer.SyncBytes()
}

// discardBytes frees the batch unless its keys were written.
func (t *incomingTransfer) discardBytes() {
	if t.writer != nil {
		t.writer.Discard()
	}
}
