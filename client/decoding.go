package client

import (
	"context"
	"errors"
	"io"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/core/operation"
	"custody/internal/network/stream"
	"custody/internal/parity"
	"custody/internal/protocol"
)

// bodyCheckDelay is the time without a byte after which the sender of a body gets a ping. It exceeds a retransmission.
const bodyCheckDelay = time.Second

// columnExchange is the request for one shard. Its other fields are valid once it has reported a header.
type columnExchange struct {
	*exchangeHandle
	columns *stream.ColumnReader
	body    io.Reader
}

// startColumnExchange runs done as an event. The exchange stays open until it is cancelled, or ctx ends.
func (c *Client) startColumnExchange(ctx context.Context, peer PeerID, request *protocol.ColumnRequest, done func(*protocol.ColumnHeader, error)) *columnExchange {
	started := &columnExchange{exchangeHandle: newExchangeHandle(ctx)}
	go func() {
		var header *protocol.ColumnHeader
		connection, err := c.openStream(started.ctx, peer)
		if err == nil {
			started.columns = stream.RequestColumns(connection, request)
			header, started.body, err = started.columns.NextColumn()
			if err == nil && header.Length > 0 {
				connection.LimitRelayedStall(relayedBodyTimeout)
			} else {
				started.columns.Close()
			}
		}
		c.session.RunEvent(func() { done(header, err) })
	}()
	return started
}

func (e *columnExchange) Read(buffer []byte) (int, error) { return e.body.Read(buffer) }

// Close keeps the connection for reuse if the whole body has been read.
func (e *columnExchange) Close() error {
	e.columns.Close()
	e.Cancel()
	return nil
}

// decodedBody yields the sealed bytes of a Decoding. It holds one block of each source in memory.
type decodedBody struct {
	io.Reader
	decoding *operation.Decoding
	sources  []io.Closer
}

// openDecodedBody takes over the sources of decoding, also if it fails.
func (c *Client) openDecodedBody(decoding *operation.Decoding) (io.ReadCloser, error) {
	body, sources := &decodedBody{decoding: decoding}, make([]parity.Source, len(decoding.Sources))
	for index, source := range decoding.Sources {
		exchange := source.Exchange.(*columnExchange)
		watched := c.watchBody(exchange, exchange.exchangeHandle, source.Holder, func(context.Context) bool { return true })
		sources[index], body.sources = parity.Source{Shard: parity.GetShard(source.Shard), Reader: watched}, append(body.sources, watched)
	}
	var err error
	body.Reader, err = parity.NewMemberReader(parity.NewStripe(decoding.Stripe), decoding.Label.Object.GetSlot(), sources, decoding.Offset, decoding.Length)
	if err != nil {
		_ = body.Close()
		// The code of the cause would attribute the failure to the caller's arguments.
		return nil, classifyError(CodeInternal, err, "the group has reported an invalid stripe %s", decoding.Stripe.ID)
	}
	return body, nil
}

func (b *decodedBody) Close() error {
	for _, source := range b.sources {
		_ = source.Close() // It returns nil.
	}
	return nil
}

// reportFailure tells read why Read has failed. It must run as an event.
func (b *decodedBody) reportFailure(read *operation.Read, cause error) {
	failure, isSourceError := errors.AsType[*parity.SourceError](cause)
	if !isSourceError {
		read.RejectBytes(cause) // The digest is wrong.
		return
	}
	for _, source := range b.decoding.Sources {
		if parity.GetShard(source.Shard) == failure.Shard {
			read.AvoidSource(source.Shard)
		}
	}
}

// watchedBody cancels its exchange if a Read is blocked and the sender answers no ping. A paused peer would otherwise cost the whole timeout.
type watchedBody struct {
	io.ReadCloser
	exchange *exchangeHandle
	timer    *time.Timer // Runs during each Read.
}

// watchBody cancels exchange only if hasAlternative reports that other peers can supply the rest. Waiting is otherwise the best chance.
func (c *Client) watchBody(body io.ReadCloser, exchange *exchangeHandle, sender PeerID, hasAlternative func(context.Context) bool) io.ReadCloser {
	timer := time.AfterFunc(bodyCheckDelay, func() {
		for byteCount := exchange.GetByteCount(); ; {
			// On a congested link the failure of a ping proves nothing, and further sources would add load.
			isAbsent := !c.isCongested() && c.checkPresence(exchange.ctx, sender, ObjectID{}) != nil && !c.isCongested()
			if isAbsent && hasAlternative(exchange.ctx) && exchange.GetByteCount() == byteCount {
				exchange.Cancel()
			}
			if concurrency.SleepFor(exchange.ctx, bodyCheckDelay) != nil || exchange.GetByteCount() != byteCount {
				return
			}
		}
	})
	timer.Stop()
	return &watchedBody{body, exchange, timer}
}

func (b *watchedBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(bodyCheckDelay)
	count, err := b.ReadCloser.Read(buffer)
	b.timer.Stop()
	b.exchange.byteCount.Add(int64(count))
	return count, err
}
