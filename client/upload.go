package client

import (
	"errors"
	"io"
	"sync/atomic"

	"custody/internal/core/operation"
	"custody/internal/network/stream"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

// The states of one object of an upload. The event loop and the sending goroutine compete for the first transition.
const (
	objectUnsent uint32 = iota
	objectStarted
	objectWithheld
)

var errWithheld = errors.New("the write was abandoned")

// uploader implements operation.Uploader with one goroutine for each stream.
type uploader struct{ client *Client }

type upload struct {
	*exchangeHandle
	objectStates []atomic.Uint32
	pacer        transport.Pacer // It has no limit, and only observes.
}

func (u uploader) SendObjects(receiver PeerID, header *protocol.StreamHeader, bodies []io.WriterTo, done func(*protocol.Outcome, error)) operation.Upload {
	started := &upload{exchangeHandle: newExchangeHandle(u.client.lifetime), objectStates: make([]atomic.Uint32, len(bodies))}
	header.AcceptsProgressReports = true
	go func() {
		defer started.Cancel()
		outcome, err := u.client.sendBatch(started.ctx, receiver, &started.pacer, stream.Batch{
			Header: header,
			WriteObject: func(destination io.Writer, index int) error {
				if bodies[index] == nil || !started.objectStates[index].CompareAndSwap(objectUnsent, objectStarted) {
					return errWithheld
				}
				_, err := bodies[index].WriteTo(destination)
				return err
			},
		})
		u.client.session.RunEvent(func() { done(outcome, err) })
	}()
	return started
}

// GetByteCount counts acknowledged bytes and the receiver's progress reports, because on a slow path a write can block for many seconds.
func (u *upload) GetByteCount() int64 { return u.pacer.GetActivityCount() }

func (u *upload) WithholdObject(index int) bool {
	u.objectStates[index].CompareAndSwap(objectUnsent, objectWithheld)
	return u.objectStates[index].Load() == objectWithheld
}
