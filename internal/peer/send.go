package peer

import (
	"context"
	"errors"
	"sync/atomic"

	"custody/internal/core/bandwidth"
	"custody/internal/core/holder"
	"custody/internal/network/stream"
	"custody/internal/storage/blobstore"
)

// streamer implements holder.Streamer.
type streamer struct{ peer *Peer }

// outgoingTransfer implements bandwidth.Stream.
type outgoingTransfer struct {
	holder.OutgoingStream
	cancel    context.CancelFunc
	sentBytes atomic.Int64
}

func (t *outgoingTransfer) GetSentBytes() int64 { return t.sentBytes.Load() }

func (t *outgoingTransfer) Cancel() { t.cancel() }

func (s streamer) SetRates(rates bandwidth.Rates) { s.peer.shaper.SetRates(rates.Ceiling, rates.Pace) }

func (s streamer) GetByteCounts() bandwidth.ByteCounts {
	statistics := s.peer.host.Endpoint.GetStatistics()
	return bandwidth.ByteCounts{Sent: statistics.SentByteCount, Received: statistics.ReceivedByteCount}
}

func (s streamer) Send(outgoing holder.OutgoingStream, done func(holder.SendResult)) bandwidth.Stream {
	ctx, cancel := context.WithCancel(s.peer.lifetime)
	transfer := &outgoingTransfer{OutgoingStream: outgoing, cancel: cancel}
	s.peer.tasks.Go(func() {
		defer cancel()
		result := s.peer.sendTransfer(ctx, transfer)
		s.peer.host.Run(func() { done(result) })
	})
	return transfer
}

func (p *Peer) sendTransfer(ctx context.Context, transfer *outgoingTransfer) holder.SendResult {
	exchange, err := p.host.Endpoint.OpenStream(ctx, transfer.Receiver)
	if err != nil {
		return holder.SendResult{Err: err}
	}
	exchange.EnablePacing()
	p.outgoingStreamCount.Add(1)
	defer p.outgoingStreamCount.Add(-1)
	reader := p.disk.store.NewReader(transfer.Header.Group, transfer.Sources)
	defer reader.Close()
	sent, err := stream.SendBatch(exchange, stream.Batch{
		Header:      &transfer.Header,
		WriteObject: reader.CopyObject,
		OnLastByte: func() {
			// The buffered bytes of a shaped stream may wait for a long time. After a failure the reply tells the cause.
			if !exchange.IsShaped() || exchange.Flush() == nil {
				p.host.Run(transfer.OnLastByte)
			}
		},
		OnWrite: func(byteCount int) {
			transfer.sentBytes.Add(int64(byteCount))
			p.streamedByteCount.Add(uint64(byteCount))
		},
	})
	result := holder.SendResult{Err: err}
	for _, skipped := range sent.Skipped {
		switch source := transfer.Sources[skipped.Index]; {
		case errors.Is(skipped.Err, blobstore.ErrMissing):
			result.Missing = append(result.Missing, source)
		case errors.Is(skipped.Err, blobstore.ErrCorrupt):
			result.Corrupt = append(result.Corrupt, source)
		}
	}
	for _, index := range sent.Rejected {
		result.Corrupt = append(result.Corrupt, transfer.Sources[index])
	}
	return result
}
