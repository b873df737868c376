package peer

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"custody/internal/network/stream"
	"custody/internal/network/transport"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
)

// Reads share no queue with handoffs, and the upload limiter serves all streams in turn, so handoffs cannot starve them.
const (
	maxReadCount = 1024
	// maxLargeReadCount bounds the buffers that slow readers can occupy. A read of at most
	// smallReadSize bytes fits a socket buffer, so it neither waits for its reader nor counts here.
	maxLargeReadCount = 128
	smallReadSize     = 32 << 10
	// maxConfirmationCount bounds how often one read follows a copy that is wiped after its confirmation.
	maxConfirmationCount = 3
)

type readService struct {
	activeCount, largeCount, batchCount atomic.Int64
	servedCount, refusedCount           atomic.Uint64
}

type confirmedCopy struct {
	location              protocol.Location
	label                 protocol.Label
	remainingHoldDuration time.Duration
}

func (p *Peer) serveRead(exchange *transport.Stream, request *protocol.ReadRequest) {
	if err := p.answerRead(exchange, request); err != nil {
		p.refuseRead(exchange, err)
	}
}

func (p *Peer) refuseRead(exchange stream.Exchange, cause error) {
	p.reads.refusedCount.Add(1)
	stream.Reply(exchange, protocol.ConvertError(cause))
}

// answerRead sends the copy or a redirect, or returns the reason for a refusal.
func (p *Peer) answerRead(exchange *transport.Stream, request *protocol.ReadRequest) error {
	defer p.reads.activeCount.Add(-1)
	if p.reads.activeCount.Add(1) > maxReadCount {
		return protocol.NewError(protocol.CodeOverloaded, "peer %s is serving its limit of %d reads", p.GetID(), maxReadCount)
	}
	for attempt := 1; ; attempt++ {
		confirmed, err := p.confirmRead(request.Object)
		if err != nil {
			return err
		}
		if err := p.sendConfirmed(exchange, request, confirmed); !errors.Is(err, blobstore.ErrWiped) || attempt == maxConfirmationCount {
			return err
		}
	}
}

func (p *Peer) confirmRead(object protocol.ObjectID) (confirmedCopy, error) {
	return awaitResult(p, func(deliver func(confirmedCopy, error)) { p.startConfirmation(object, deliver) })
}

// startConfirmation must run inside an event.
func (p *Peer) startConfirmation(object protocol.ObjectID, done func(confirmedCopy, error)) {
	p.node.Holder.ConfirmRead(object, func(location protocol.Location, label protocol.Label, err error) {
		done(confirmedCopy{location, label, p.node.Holder.GetRemainingHoldDuration(location.Copy)}, err)
	})
}

// sendConfirmed sends the copy or a redirect. It returns an error only if it has sent nothing.
func (p *Peer) sendConfirmed(exchange stream.Exchange, request *protocol.ReadRequest, confirmed confirmedCopy) error {
	if confirmed.location.Holder != p.GetID() {
		stream.Reply(exchange, &protocol.ReadHeader{Location: confirmed.location})
		return nil
	}
	offset, length := clampRange(request, confirmed.label.Size)
	if length > smallReadSize {
		defer p.reads.largeCount.Add(-1)
		if p.reads.largeCount.Add(1) > maxLargeReadCount {
			return protocol.NewError(protocol.CodeOverloaded, "peer %s is serving its limit of %d large reads", p.GetID(), maxLargeReadCount)
		}
	}
	ref, group := confirmed.label.GetRef(), p.getGroup(request.Object)
	header := &protocol.ReadHeader{Location: confirmed.location, Size: confirmed.label.Size, Length: length, RemainingHoldDuration: confirmed.remainingHoldDuration}
	isAnswered, err := stream.ServeRead(exchange, header, func(destination io.Writer) error {
		return p.disk.store.CopyRange(destination, group, ref, offset, length)
	})
	if errors.Is(err, blobstore.ErrMissing) || errors.Is(err, blobstore.ErrCorrupt) {
		p.host.Run(func() { p.node.Holder.ReportDamage(group, protocol.GetCode(err), []protocol.CopyRef{ref}) })
	}
	if !isAnswered {
		return err
	}
	p.reads.servedCount.Add(1)
	return nil
}

func clampRange(request *protocol.ReadRequest, size int64) (offset, length int64) {
	offset = min(max(request.Offset, 0), size)
	if request.Length < 0 {
		return offset, size - offset
	}
	return offset, min(request.Length, size-offset)
}

func (p *Peer) getGroup(object protocol.ObjectID) protocol.GroupID {
	return object.GetGroup(p.disk.Invitation.Archive.GroupCount)
}
