package peer

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"custody/internal/blobstore"
	"custody/internal/protocol"
	"custody/internal/stream"
	"custody/internal/transport"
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
	activeCount, largeCount   atomic.Int64
	servedCount, refusedCount atomic.Uint64
}

type confirmedCopy struct {
	location        protocol.Location
	label           protocol.Label
	remainingTenure time.Duration
}

func (p *Peer) serveRead(exchange *transport.Stream, request *protocol.ReadRequest) {
	if err := p.answerRead(exchange, request); err != nil {
		p.reads.refusedCount.Add(1)
		stream.Reply(exchange, protocol.ConvertError(err))
	}
}

// answerRead sends the copy or a redirect, or returns the reason for a refusal.
func (p *Peer) answerRead(exchange *transport.Stream, request *protocol.ReadRequest) error {
	defer p.reads.activeCount.Add(-1)
	if p.reads.activeCount.Add(1) > maxReadCount {
		return protocol.NewError(protocol.CodeOverloaded, "peer %s is serving its limit of %d reads", p.GetID(), maxReadCount)
	}
	for attempt := 1; ; attempt++ {
		confirmed, err := p.confirmRead(exchange.GetRemote().ID, request)
		if err != nil {
			return err
		}
		if confirmed.location.Holder != p.GetID() {
			stream.Reply(exchange, &protocol.ReadHeader{Location: confirmed.location})
			return nil
		}
		if err := p.sendCopy(exchange, request, confirmed); !errors.Is(err, blobstore.ErrWiped) || attempt == maxConfirmationCount {
			return err
		}
	}
}

func (p *Peer) confirmRead(reader protocol.PeerID, request *protocol.ReadRequest) (confirmedCopy, error) {
	return awaitResult(p, func(deliver func(confirmedCopy, error)) {
		if label, isGranted := p.node.Holder.RedeemGrant(reader, request); isGranted {
			deliver(confirmedCopy{protocol.Location{Holder: p.GetID(), Copy: label.GetRef()}, label, 0}, nil)
			return
		}
		p.node.Holder.ConfirmRead(request.Object, func(location protocol.Location, label protocol.Label, err error) {
			deliver(confirmedCopy{location, label, 0}, err)
		})
	})
}

// sendCopy returns an error only if it has sent nothing.
func (p *Peer) sendCopy(exchange *transport.Stream, request *protocol.ReadRequest, confirmed confirmedCopy) error {
	offset, length := clampRange(request, confirmed.label.Size)
	if length > smallReadSize {
		defer p.reads.largeCount.Add(-1)
		if p.reads.largeCount.Add(1) > maxLargeReadCount {
			return protocol.NewError(protocol.CodeOverloaded, "peer %s is serving its limit of %d large reads", p.GetID(), maxLargeReadCount)
		}
	}
	ref, group := confirmed.label.GetRef(), p.getGroup(request.Object)
	header := &protocol.ReadHeader{Location: confirmed.location, Size: confirmed.label.Size, Length: length, RemainingTenure: confirmed.remainingTenure}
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
